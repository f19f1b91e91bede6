package eventlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type memoryFiles struct {
	contents   map[string][]byte
	writeError error
}

func (f *memoryFiles) ReadFile(name string) ([]byte, error) {
	if content, exists := f.contents[name]; exists {
		return content, nil
	}
	return nil, fs.ErrNotExist
}

func (f *memoryFiles) WriteUnsharedFile(name string, content []byte) error {
	if f.writeError == nil {
		f.contents[name] = content
	}
	return f.writeError
}

func addEvent(l *Log, kind string, nodeID uint32) {
	l.AddEvents([]*pb.Event{event.NewEvent(kind, event.Node{ID: nodeID}, "", time.Now(), 500*time.Millisecond)})
}

func getHistory(l *Log, duration time.Duration) *pb.GetHistoryResponse {
	response := &pb.GetHistoryResponse{}
	l.GetHistory(duration, response)
	return response
}

func requireNodes(t *testing.T, l *Log, expected ...uint32) {
	t.Helper()
	var nodeIDs []uint32
	for _, e := range getHistory(l, Retention).Events {
		nodeIDs = append(nodeIDs, e.NodeId)
	}
	if !slices.Equal(nodeIDs, expected) {
		t.Fatalf("the events have node_ids=%v: expected %v", nodeIDs, expected)
	}
}

// pullBlocks returns the next request, and the number of blocks that source has sent.
func pullBlocks(target, source *Log, request *pb.PullHistoryRequest) (*pb.PullHistoryRequest, int) {
	response := &pb.HistoryBlocks{}
	source.ServePull(request, response)
	target.MergeBlocks(response.Blocks)
	return response.NextRequest, len(response.Blocks)
}

func TestMembersConvergeAndThenExchangeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := NewLog(), NewLog()
		toFirst, toSecond, blockCount := &pb.PullHistoryRequest{}, &pb.PullHistoryRequest{}, 0
		exchangeBlocks := func() {
			var secondCount int
			toFirst, blockCount = pullBlocks(second, first, toFirst)
			toSecond, secondCount = pullBlocks(first, second, toSecond)
			blockCount += secondCount
		}
		for nodeID := range uint32(4) {
			addEvent([]*Log{first, second}[nodeID%2], event.KindPause, nodeID)
			time.Sleep(25 * time.Second)
			exchangeBlocks()
		}
		exchangeBlocks()
		if exchangeBlocks(); blockCount != 0 {
			t.Errorf("block_count=%d: expected no exchange without a change", blockCount)
		}
		requireNodes(t, first, 0, 1, 2, 3)
		requireNodes(t, second, 0, 1, 2, 3)

		restarted := NewLog() // Its change numbers start again, below that of toFirst.
		addEvent(restarted, event.KindPause, 4)
		pullBlocks(second, restarted, toFirst)
		requireNodes(t, second, 0, 1, 2, 3, 4)
	})
}

func TestFilesKeepOneDayAndSurviveFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, written := &memoryFiles{contents: map[string][]byte{}}, NewLog()
		for hour := range uint32(60) {
			time.Sleep(time.Hour)
			addEvent(written, event.KindPause, hour)
			if files.writeError = nil; hour == 58 {
				files.writeError = errors.New("disk is full")
			}
			if err := written.SaveFiles(files); !errors.Is(err, files.writeError) {
				t.Fatalf("error=%v: expected %v", err, files.writeError)
			}
		}
		files.contents[getFileName(getFileIndex(getMinute(time.Now().Add(-2*time.Hour))))] = []byte("corrupt")
		time.Sleep(19*time.Hour + 30*time.Minute)
		loaded := NewLog()
		if err := loaded.LoadFiles(files); err == nil || len(files.contents) != fileCount || loaded.HasUnsavedEvents() {
			t.Errorf("error=%v file_count=%d: expected an error, %d files and nothing to save", err, len(files.contents), fileCount)
		}
		requireNodes(t, loaded, 55, 56, 58, 59)
	})
}

func TestLossOfAZoneOfALargeClusterIsSummarized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLog()
		for rangeIndex := range uint32(20_000) {
			addEvent(l, event.KindElection, 1+rangeIndex%333)
		}
		addEvent(l, event.KindPause, 1000)
		events, electionCount := getHistory(l, time.Hour).Events, uint64(0)
		for _, e := range events[1:] {
			electionCount += e.Count
		}
		if len(events) != maxBlockEventCount+1 || events[0].NodeId != 1000 || electionCount != 20_000 {
			t.Errorf("event_count=%d first=%v election_count=%d: expected %d events, the pause first, and every election",
				len(events), events[0], electionCount, maxBlockEventCount+1)
		}
	})
}

func TestSizeLimitDropsTheOldestBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, padding := NewLog(), strings.Repeat("x", MaxSize/4)
		for nodeID := range uint32(5) {
			added := event.NewEvent(event.KindPause, event.Node{ID: nodeID}, "", time.Now(), 0)
			added.Source = padding
			l.AddEvents([]*pb.Event{added})
			time.Sleep(time.Minute)
		}
		requireNodes(t, l, 2, 3, 4)
	})
}

func TestOutageOfSeveralMinutesIsOneEventAndASpikeStaysInTheChart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLog()
		var sampler Sampler
		for second := range 2 * 3600 {
			statistics := &pb.StoreStatistics{CommitsPerSecond: 50, CommitP99Ms: 5}
			if second == 1234 {
				statistics.CommitP99Ms = 500
			}
			if sample := sampler.AddMeasurement([]*pb.StoreStatistics{statistics, statistics}, time.Now()); sample != nil {
				l.AddSample(sample)
			}
			if second <= 300 {
				l.AddEvents([]*pb.Event{event.NewState(event.KindOutage, event.Node{ID: 4}, "down", time.Now(), 0)})
			}
			time.Sleep(time.Second)
		}
		history := getHistory(l, Retention)
		if len(history.Events) != 1 || history.Events[0].EndTimeMs-history.Events[0].StartTimeMs != 300_000 {
			t.Errorf("events=%v: expected one of 300 s", history.Events)
		}
		spikes := slices.DeleteFunc(slices.Clone(history.Samples), func(s *pb.HistorySample) bool { return s.CommitP99Ms == 5 })
		if len(history.Samples) > maxResponseSampleCount+1 || len(spikes) != 1 || spikes[0].CommitP99Ms != 500 || spikes[0].CommitsPerSecond != 100 {
			t.Errorf("sample_count=%d spikes=%v: expected about %d samples, and one spike", len(history.Samples), spikes, maxResponseSampleCount)
		}
		if events := getHistory(l, time.Hour).Events; len(events) > 0 {
			t.Errorf("events=%v in the last hour: expected none", events)
		}
	})
}

func TestReportOfAClientIsBoundedAndMovedToTheLocalClock(t *testing.T) {
	now, nodes := time.UnixMilli(1e12), NewNodeIndex([]*pb.NodeRecord{{NodeId: 2, Address: "m:1"}})
	slowCall := event.NewEvent(event.KindSlowCall, event.Node{Address: "m:1"}, strings.Repeat("c", 1000), now.Add(time.Hour), time.Second)
	slowCall.Stages = slices.Repeat([]*pb.EventStage{{DurationUs: -1}}, 100)
	cleaned := CleanReport(&pb.EventReport{
		SendTimeMs: now.Add(time.Hour + 2*time.Second).UnixMilli(),
		Events:     []*pb.Event{slowCall, {Kind: event.KindOutage, NodeId: 2}, {Kind: "unknown"}},
		Load: &pb.ClientLoad{Name: "\xff" + strings.Repeat("é", 100), Calls: []*pb.CallCounts{
			{Call: 99}, {Call: uint32(event.CallRead), BucketCounts: slices.Repeat([]uint64{math.MaxUint64}, 100)},
		}},
	}, event.Node{}, nodes, now)
	if len(cleaned.Events) != 1 {
		t.Fatalf("events=%v: expected only the slow call", cleaned.Events)
	}
	if e := cleaned.Events[0]; e.NodeId != 2 || e.StartTimeMs != now.UnixMilli()-3000 || len(e.Cause) != maxLabelSize ||
		len(e.Stages) != event.MaxStageCount || e.Stages[0].DurationUs != 0 {
		t.Errorf("event=%v: expected node_id=2, a start 3 s ago and bounded fields", e)
	}
	expectedName := "?" + strings.Repeat("é", 31) + "?"
	if count := SummarizeLoad(cleaned.Load).ReadCount; cleaned.Load.Name != expectedName || count != event.BucketCount*maxReportedCount {
		t.Errorf("name=%q read_count=%d: expected %q and bounded buckets", cleaned.Load.Name, count, expectedName)
	}
}

func TestClientNamesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, metrics, registry := NewLog(), NewMetrics(), prometheus.NewPedanticRegistry()
		registry.MustRegister(metrics)
		addLoad := func(name string) {
			var meter event.LoadMeter
			meter.RecordCall(event.CallBatch, 3*time.Millisecond, true)
			load := &pb.ClientLoad{Name: name, Calls: meter.TakeCounts()}
			l.AddLoad(load)
			metrics.AddLoad(load)
		}
		requireSeriesCount := func(expected int) {
			t.Helper()
			if families, err := registry.Gather(); err != nil || len(families[0].Metric) != expected {
				t.Errorf("families=%v error=%v: expected %d series in the first", families, err, expected)
			}
		}
		for index := range 100 {
			addLoad(fmt.Sprintf("\"}\n%d", index))
		}
		clients := getHistory(l, time.Hour).Clients
		if summary := SummarizeLoad(clients[0]); len(clients) > maxClientCount+1 || clients[0].Name != otherClientName ||
			summary.WriteCount < 100-maxClientCount || summary.ErrorCount != summary.WriteCount || summary.WriteP99.Milliseconds() != 3 {
			t.Errorf("client_count=%d first=%+v: expected the further names to count as %q", len(clients), summary, otherClientName)
		}
		requireSeriesCount(maxClientCount + 1)
		time.Sleep(idleClientTimeout + time.Second)
		addLoad("new")
		requireSeriesCount(1)
	})
}
