package event

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

var firstNode, secondNode = Node{4, "a:1"}, Node{5, "b:1"}

func waitForNode(ctx context.Context, r *Recorder, stage string, node Node, duration time.Duration) {
	start := r.ReadClock()
	time.Sleep(duration)
	r.RecordWait(ctx, stage, node, start)
}

func takeEvents(r *Recorder) []*pb.Event {
	r.Close()
	return r.TakeReport().GetEvents()
}

func requireStages(t *testing.T, events []*pb.Event, expected string) {
	t.Helper()
	if len(events) != 1 || DescribeStages(events[0].Stages) != expected {
		t.Fatalf("events=%v: expected one with the stages %q", events, expected)
	}
	if longest := events[0].Stages[0]; events[0].NodeId != longest.NodeId || events[0].Cause != longest.Name {
		t.Errorf("event=%v: expected the node and the name of its longest stage", events[0])
	}
}

func TestSlowCallListsItsStages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, trace := NewRecorder(Config{}), new(Trace)
		ctx := trace.Start(t.Context(), r.ReadClock())
		waitForNode(ctx, r, StageOracle, Node{Address: "m:1"}, 2*time.Millisecond)
		waitForNode(ctx, r, StagePrewrite, firstNode, 20*time.Millisecond)
		waitForNode(ctx, r, StageCommit, secondNode, 300*time.Millisecond)
		waitForNode(ctx, r, StageCommit, secondNode, 200*time.Millisecond)
		r.FinishTrace(trace, "batch")
		requireStages(t, takeEvents(r), "commit 500ms at node 5 (b:1), prewrite 20ms at node 4 (a:1), other 2ms")
	})
}

func TestRetriesAreAttributedToTheFirstNodeAtFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, trace := NewRecorder(Config{}), new(Trace)
		ctx := trace.Start(t.Context(), r.ReadClock())
		for _, node := range []Node{{}, secondNode, firstNode} {
			RecordFailure(ctx, node)
			time.Sleep(100 * time.Millisecond)
		}
		r.FinishTrace(trace, "read")
		requireStages(t, takeEvents(r), "retry 300ms at node 5 (b:1)")
	})
}

func TestPauseOfTheCallerIsNotAttributedToItsPeer(t *testing.T) {
	for name, hasDetectorRun := range map[string]bool{"detector first": true, "call first": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := NewRecorder(Config{})
				start := r.ReadClock()
				due := start + Instant(20*time.Millisecond)
				r.pauses.dueInstant.Store(int64(due))
				time.Sleep(500 * time.Millisecond)
				if hasDetectorRun {
					r.recordTimerDelay(due, r.ReadClock())
					r.pauses.dueInstant.Store(int64(r.ReadClock() + Instant(pauseCheckInterval)))
				}
				r.RecordWait(t.Context(), StageRead, firstNode, start)
				r.RecordDiskDelay(CauseLogSync, 500*time.Millisecond)
				requireStages(t, takeEvents(r), "pause 480ms, read 20ms at node 4 (a:1)")
			})
		})
	}
}

func TestThresholdAllowsForTheLowestRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRecorder(Config{})
		r.RecordRoundTrip(30 * time.Millisecond)
		r.RecordRoundTrip(time.Second)
		waitForNode(t.Context(), r, StageRead, firstNode, 339*time.Millisecond)
		waitForNode(t.Context(), r, StageRead, secondNode, 340*time.Millisecond)
		requireStages(t, takeEvents(r), "read 340ms at node 5 (b:1)")
	})
}

func TestFastCallAllocatesAndRecordsNothing(t *testing.T) {
	r, trace := NewRecorder(Config{Threshold: time.Hour}), new(Trace)
	var load LoadMeter
	allocationCount := testing.AllocsPerRun(100, func() {
		ctx := trace.Start(context.Background(), r.ReadClock())
		r.RecordWait(ctx, StageCommit, firstNode, r.ReadClock())
		r.RecordDiskDelay(CauseLogSync, time.Millisecond)
		load.RecordCall(CallBatch, time.Millisecond, false)
		r.FinishTrace(trace, "batch")
	})
	if events := takeEvents(r); allocationCount != 0 || len(events) > 0 {
		t.Errorf("allocation_count=%v events=%v: expected none", allocationCount, events)
	}
}

func TestStormIsBoundedInTheLogAndInTheReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		r := NewRecorder(Config{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		const secondCount, nodeCount = 10, 200
		r.RecordEvent(NewEvent(KindPause, firstNode, "", time.Now(), 100*time.Millisecond))
		for range secondCount {
			for nodeID := range uint32(nodeCount) {
				r.RecordEvent(NewEvent(KindSlowCall, Node{ID: nodeID + 1}, StageRead, time.Now(), time.Second))
			}
			time.Sleep(time.Second)
		}
		events, totalCount := takeEvents(r), uint64(0)
		for _, e := range events {
			totalCount += e.Count
		}
		hasPause := slices.ContainsFunc(events, func(e *pb.Event) bool { return e.Kind == KindPause && e.NodeId == firstNode.ID })
		if len(events) != MaxReportEventCount+1 || totalCount != secondCount*nodeCount+1 || !hasPause {
			t.Errorf("event_count=%d total_count=%d has_pause=%t: expected the limit, one overflow event, every occurrence and the pause",
				len(events), totalCount, hasPause)
		}
		maxLineCount := logBurstLineCount + int(secondCount*time.Second/logInterval)
		if lineCount := strings.Count(output.String(), "\n"); lineCount > maxLineCount || !strings.Contains(output.String(), "omitted_line_count") {
			t.Errorf("line_count=%d: expected at most %d, and a count of the omitted ones", lineCount, maxLineCount)
		}
	})
}

type blockedWriter chan struct{}

func (w blockedWriter) Write(line []byte) (int, error) {
	<-w
	return len(line), nil
}

func TestBlockedLogDelaysNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := make(blockedWriter)
		r := NewRecorder(Config{Logger: slog.New(slog.NewTextHandler(writer, nil))})
		for range 5 {
			waitForNode(t.Context(), r, StageRead, firstNode, time.Second)
		}
		close(writer)
		if events := takeEvents(r); len(events) != 1 || events[0].Count != 5 {
			t.Errorf("events=%v: expected one with count=5", events)
		}
	})
}

func BenchmarkFastCall(b *testing.B) {
	r := NewRecorder(Config{Threshold: time.Hour})
	var load LoadMeter
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			start := r.ReadClock()
			r.RecordWait(context.Background(), StageRead, firstNode, r.ReadClock())
			load.RecordCall(CallRead, time.Duration(r.ReadClock()-start), false)
		}
	})
}
