// Package event records what explains a latency spike: slow calls with the time of each stage, pauses, stalls and elections.
//
// Each process has a Recorder, which logs its events and keeps them until a periodic request carries them to meta. Package eventlog
// stores them there. The client links this package, so it has no metrics library. See journal/events.md.
//
// Invariants:
//  1. A call that is not slow reads the monotonic clock, and neither allocates nor locks.
//  2. Recording performs no I/O. A separate goroutine writes the log.
//  3. Every list is bounded. Events beyond the limit are counted in one overflow event for each kind.
package event

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The kinds of events.
const (
	KindUnavailable = "unavailable" // Ranges have no leader that can commit.
	KindOutage      = "outage"      // A node is down or unreachable.
	KindPause       = "pause"       // A process did not run.
	KindDiskStall   = "disk_stall"  // A log sync or a table read was slow.
	KindRestart     = "restart"
	KindSlowNode    = "slow_node" // The verdict of package health.
	KindElection    = "election"  // Groups have replaced the node as their leader, without a transfer.
	KindSlowCall    = "slow_call"
)

// The causes of KindDiskStall.
const (
	CauseLogSync   = "log_sync"
	CauseTableRead = "table_read"
)

// GetRank orders the kinds, with causes before their effects. It returns -1 for an unknown kind.
func GetRank(kind string) int {
	return slices.Index([]string{KindUnavailable, KindOutage, KindPause, KindDiskStall, KindRestart, KindSlowNode, KindElection, KindSlowCall}, kind)
}

// MaxGap is the longest time between two occurrences of one event.
const MaxGap = 2 * time.Second

// Node identifies a node by its id, its address or both. The zero value is no node.
type Node struct {
	ID      uint32
	Address string
}

func (n Node) String() string {
	switch {
	case n.ID == 0:
		return n.Address
	case n.Address == "":
		return fmt.Sprintf("node %d", n.ID)
	}
	return fmt.Sprintf("node %d (%s)", n.ID, n.Address)
}

// NewEvent returns one occurrence on node that has lasted for duration, until endTime.
func NewEvent(kind string, node Node, cause string, endTime time.Time, duration time.Duration) *pb.Event {
	return &pb.Event{
		Kind: kind, NodeId: node.ID, Address: node.Address, Cause: cause, Count: 1,
		StartTimeMs: endTime.Add(-duration).UnixMilli(), EndTimeMs: endTime.UnixMilli(), DurationUs: duration.Microseconds(),
	}
}

// NewState returns a state of node that has lasted for at least duration at now.
func NewState(kind string, node Node, cause string, now time.Time, duration time.Duration) *pb.Event {
	state := NewEvent(kind, node, cause, now, duration)
	state.Count = 0
	return state
}

// Key is equal for the events that MergeEvent may combine.
type Key struct {
	kind, cause string
	node        Node
	isOverflow  bool
}

// GetKey returns the Key of e.
func GetKey(e *pb.Event) Key { return Key{e.Kind, e.Cause, Node{e.NodeId, e.Address}, e.IsOverflow} }

// GetSummaryKey is GetKey for a summary, in which the slow calls that have waited for one node are one event.
func GetSummaryKey(e *pb.Event) Key {
	key := GetKey(e)
	if e.Kind == KindSlowCall {
		key.cause = ""
	}
	return key
}

// IsAdjacent reports whether at most MaxGap separates a and b.
func IsAdjacent(a, b *pb.Event) bool {
	return max(a.StartTimeMs, b.StartTimeMs)-min(a.EndTimeMs, b.EndTimeMs) <= MaxGap.Milliseconds()
}

// MergeEvent adds the occurrences of source to target, which then shares the stages of source if that is longer.
func MergeEvent(target, source *pb.Event) {
	target.StartTimeMs, target.EndTimeMs = min(target.StartTimeMs, source.StartTimeMs), max(target.EndTimeMs, source.EndTimeMs)
	target.Count += source.Count
	if source.DurationUs > target.DurationUs {
		target.DurationUs, target.Call, target.Source, target.Stages = source.DurationUs, source.Call, source.Source, source.Stages
		target.Cause = source.Cause
	}
}

// CompareImportance orders the more important event first.
func CompareImportance(a, b *pb.Event) int {
	return cmp.Or(cmp.Compare(GetRank(a.Kind), GetRank(b.Kind)), cmp.Compare(b.DurationUs, a.DurationUs))
}

// AddEvent merges added into events, which takes ownership of it. The result has at most limit events beside its overflow events.
func AddEvent(events []*pb.Event, added *pb.Event, limit int) []*pb.Event {
	key, regularCount := GetKey(added), 0
	for _, existing := range events {
		if existing.NodeId == added.NodeId && GetKey(existing) == key && (added.IsOverflow || IsAdjacent(existing, added)) {
			MergeEvent(existing, added)
			return events
		}
		if !existing.IsOverflow {
			regularCount++
		}
	}
	if events = append(events, added); added.IsOverflow || regularCount < limit {
		return events
	}
	evictedIndex := len(events) - 1
	for index, existing := range events {
		if !existing.IsOverflow && CompareImportance(existing, events[evictedIndex]) > 0 {
			evictedIndex = index
		}
	}
	evicted := events[evictedIndex]
	evicted.NodeId, evicted.Address, evicted.Cause, evicted.IsOverflow = 0, "", "", true
	return AddEvent(slices.Delete(events, evictedIndex, evictedIndex+1), evicted, limit)
}

// GetDuration returns durationUs, rounded for display.
func GetDuration(durationUs int64) time.Duration {
	return (time.Duration(durationUs) * time.Microsecond).Round(time.Millisecond)
}

// DescribeStages returns a text such as "commit 498ms at node 5 (10.0.0.5:7403), other 2ms".
func DescribeStages(stages []*pb.EventStage) string {
	parts := make([]string, len(stages))
	for index, stage := range stages {
		parts[index] = fmt.Sprintf("%s %s", stage.Name, GetDuration(stage.DurationUs))
		if node := (Node{stage.NodeId, stage.Address}); node != (Node{}) {
			parts[index] += " at " + node.String()
		}
	}
	return strings.Join(parts, ", ")
}
