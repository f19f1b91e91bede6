package admin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/eventlog"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// History is the result of `perkv events --json`. EscapeBytes has been applied to each of its strings.
type History struct {
	Events            []Event      `json:"events"` // The oldest first.
	OmittedEventCount uint64       `json:"omitted_event_count"`
	Clients           []ClientLoad `json:"clients"` // The busiest first.
	Samples           []Sample     `json:"samples"`
	SampleIntervalMS  int64        `json:"sample_interval_ms"`
}

// Event stands for occurrences of one kind on one node, which were close in time.
type Event struct {
	Time    time.Time `json:"time"`
	EndTime time.Time `json:"end_time"`
	Kind    string    `json:"kind"`
	NodeID  uint32    `json:"node_id"` // The node that failed or was waited for, or 0.
	Address string    `json:"address"`
	Cause   string    `json:"cause"`
	Count   uint64    `json:"count"`
	Summary string    `json:"summary"`
	// These describe the longest occurrence.
	DurationMS float64 `json:"duration_ms"`
	Call       string  `json:"call,omitempty"`
	Source     string  `json:"source,omitempty"`
	Stages     []Stage `json:"stages,omitempty"`
}

// Stage is a part of a slow call.
type Stage struct {
	Name       string  `json:"name"`
	NodeID     uint32  `json:"node_id"`
	Address    string  `json:"address"`
	DurationMS float64 `json:"duration_ms"`
}

// ClientLoad describes the calls of the clients that have one name.
type ClientLoad struct {
	Name       string  `json:"name"`
	ReadCount  uint64  `json:"read_count"`
	WriteCount uint64  `json:"write_count"`
	BulkCount  uint64  `json:"bulk_count"`
	ErrorCount uint64  `json:"error_count"`
	ReadP99MS  float64 `json:"read_p99_ms"`
	WriteP99MS float64 `json:"write_p99_ms"`
}

// Sample is one point of the charts.
type Sample struct {
	TimeMS           int64   `json:"time_ms"`
	ReadsPerSecond   float32 `json:"reads_per_second"`
	CommitsPerSecond float32 `json:"commits_per_second"`
	ReadP99MS        float32 `json:"read_p99_ms"`
	CommitP99MS      float32 `json:"commit_p99_ms"`
	ClientReadP99MS  float32 `json:"client_read_p99_ms"`
	ClientWriteP99MS float32 `json:"client_write_p99_ms"`
}

// GetHistory returns the history of the last duration. It needs no meta leader.
func (s *Session) GetHistory(ctx context.Context, duration time.Duration) (*History, error) {
	if active := version.DecodePair(s.Meta.GetCluster().ClusterVersion).Active; !active.Includes(version.EventHistory) {
		if _, err := s.RequireFeature(ctx, version.EventHistory, "the event history"); err != nil {
			return nil, err
		}
	}
	request, response := &pb.GetHistoryRequest{DurationMs: max(duration.Milliseconds(), 1)}, &pb.GetHistoryResponse{}
	if err := s.Meta.CallAnyMember(ctx, transport.MethodGetHistory, request, response); err != nil {
		return nil, err
	}
	return newHistory(response), nil
}

func escapeText(text string) string { return EscapeBytes([]byte(text)) }

func newHistory(response *pb.GetHistoryResponse) *History {
	history := &History{
		Events: []Event{}, Clients: []ClientLoad{}, Samples: []Sample{},
		OmittedEventCount: response.OmittedEventCount, SampleIntervalMS: response.SampleIntervalMs,
	}
	for _, e := range response.Events {
		history.Events = append(history.Events, newEvent(e, findFault(e, response.Events)))
	}
	for _, load := range response.Clients {
		summary := eventlog.SummarizeLoad(load)
		history.Clients = append(history.Clients, ClientLoad{
			escapeText(load.Name), summary.ReadCount, summary.WriteCount, summary.BulkCount, summary.ErrorCount,
			float64(summary.ReadP99.Microseconds()) / 1000, float64(summary.WriteP99.Microseconds()) / 1000,
		})
	}
	for _, s := range response.Samples {
		history.Samples = append(history.Samples, Sample{
			s.TimeMs, s.ReadsPerSecond, s.CommitsPerSecond, s.ReadP99Ms, s.CommitP99Ms, s.ClientReadP99Ms, s.ClientWriteP99Ms,
		})
	}
	return history
}

// findFault returns one of events that is a fault of a node during the slow call e, or nil. It prefers the node that e has waited for,
// and then the nearest start, so that a lasting fault does not hide a new one.
func findFault(e *pb.Event, events []*pb.Event) (fault *pb.Event) {
	rankFault := func(candidate *pb.Event) int64 {
		if candidate.NodeId == e.NodeId {
			return 0
		}
		return 1 + max(candidate.StartTimeMs-e.StartTimeMs, e.StartTimeMs-candidate.StartTimeMs)
	}
	for _, candidate := range events {
		isFault := candidate.Kind == event.KindOutage || candidate.Kind == event.KindPause || candidate.Kind == event.KindDiskStall ||
			candidate.Kind == event.KindElection
		if e.Kind == event.KindSlowCall && isFault && !candidate.IsOverflow && candidate.StartTimeMs <= e.EndTimeMs &&
			candidate.EndTimeMs >= e.StartTimeMs && (fault == nil || rankFault(candidate) < rankFault(fault)) {
			fault = candidate
		}
	}
	return fault
}

// newEvent converts e, which coincides with fault unless that is nil.
func newEvent(e, fault *pb.Event) Event {
	if e.Count == 0 && e.Kind != event.KindDiskStall { // A state has lasted for the whole event.
		e.DurationUs = (e.EndTimeMs - e.StartTimeMs) * 1000
	}
	converted := Event{
		Time: time.UnixMilli(e.StartTimeMs).UTC(), EndTime: time.UnixMilli(e.EndTimeMs).UTC(), Kind: escapeText(e.Kind), NodeID: e.NodeId,
		Address: escapeText(e.Address), Cause: escapeText(e.Cause), Count: max(e.Count, 1), Summary: escapeText(describeEvent(e)),
		DurationMS: float64(e.DurationUs) / 1000, Call: escapeText(e.Call), Source: escapeText(e.Source),
	}
	if fault != nil {
		converted.Summary = fmt.Sprintf("during the %s of node %d; %s", fault.Kind, fault.NodeId, converted.Summary)
	}
	for _, stage := range e.Stages {
		converted.Stages = append(converted.Stages, Stage{
			escapeText(stage.Name), stage.NodeId, escapeText(stage.Address), float64(stage.DurationUs) / 1000,
		})
	}
	return converted
}

func describeEvent(e *pb.Event) string {
	summary := map[string]string{
		event.KindUnavailable: "some ranges had no leader that could commit",
		event.KindOutage:      "the node was " + cmp.Or(e.Cause, "down or unreachable"),
		event.KindPause:       "the process did not run: it was stopped, throttled, swapped out or without a CPU",
		event.KindDiskStall:   "the disk was slow: " + cmp.Or(e.Cause, "log_sync or table_read"),
		event.KindRestart:     "the store restarted",
		event.KindSlowNode:    "the node responded much later than the others: " + cmp.Or(e.Cause, "unknown cause"),
		event.KindElection:    "Raft groups elected a successor to the node",
		event.KindSlowCall:    fmt.Sprintf("%s of %s: %s", e.Call, e.Source, event.DescribeStages(e.Stages)),
	}[e.Kind]
	if e.IsOverflow {
		return "further nodes, beyond the limit of one minute: " + summary
	}
	return summary
}
