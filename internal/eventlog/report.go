package eventlog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A report whose send time differs from the local time by over maxDeliveryTime has come from a wrong clock.
	maxDeliveryTime = 5 * time.Second

	maxNameSize    = 64
	maxAddressSize = 128
	maxLabelSize   = 24 // Of the name of a call, a cause or a stage.
	// maxReportedCount bounds each count of one report, so that no sum overflows.
	maxReportedCount = 1 << 32
)

// NodeIndex completes the nodes of events. It is immutable, and its zero value is empty.
type NodeIndex struct {
	ids       map[string]uint32
	addresses map[uint32]string
}

// NewNodeIndex indexes records, which are in ascending order of id. An address thus belongs to its latest node.
func NewNodeIndex(records []*pb.NodeRecord) *NodeIndex {
	index := &NodeIndex{make(map[string]uint32, len(records)), make(map[uint32]string, len(records))}
	for _, record := range records {
		index.ids[record.Address], index.addresses[record.NodeId] = record.NodeId, record.Address
	}
	return index
}

func (i *NodeIndex) completeNode(nodeID uint32, address string) (uint32, string) {
	nodeID = cmp.Or(nodeID, i.ids[address])
	return nodeID, cmp.Or(i.addresses[nodeID], cleanText(address, maxAddressSize))
}

// cleanText returns a valid UTF-8 copy of the first maxSize bytes of text, which may alias a whole frame.
func cleanText(text string, maxSize int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxSize)], "?"))
}

// CleanReport returns a bounded copy of report, with complete nodes and times on the local clock. sender is the zero value for a
// client, whose only events are slow calls. The result has a load only if the client has made calls.
func CleanReport(report *pb.EventReport, sender event.Node, nodes *NodeIndex, now time.Time) *pb.EventReport {
	cleaned, isClient, source := &pb.EventReport{}, sender == event.Node{}, sender.String()
	if isClient {
		name := cmp.Or(cleanText(report.Load.GetName(), maxNameSize), "unnamed")
		cleaned.Load, source = cleanLoad(name, report.Load.GetCalls()), "client "+name
	}
	var offsetMs int64
	if now.Sub(time.UnixMilli(report.SendTimeMs)).Abs() > maxDeliveryTime {
		offsetMs = now.UnixMilli() - report.SendTimeMs
	}
	clampTime := func(timeMs int64) int64 {
		return min(max(timeMs+offsetMs, now.Add(-Retention).UnixMilli()), now.UnixMilli())
	}
	for _, e := range report.Events[:min(len(report.Events), 2*event.MaxReportEventCount)] {
		if event.GetRank(e.Kind) < 0 || isClient && e.Kind != event.KindSlowCall {
			continue
		}
		copied := &pb.Event{
			Kind: strings.Clone(e.Kind), StartTimeMs: clampTime(e.StartTimeMs), Count: min(e.Count, maxReportedCount),
			DurationUs: clampDuration(e.DurationUs), Call: cleanText(e.Call, maxLabelSize), Source: source, IsOverflow: e.IsOverflow,
		}
		copied.EndTimeMs = max(clampTime(e.EndTimeMs), copied.StartTimeMs)
		if !isClient && e.Source != "" { // The node has logged the event for a client.
			copied.Source = cleanText(e.Source, maxAddressSize)
		}
		if !e.IsOverflow {
			copied.NodeId, copied.Address = nodes.completeNode(e.NodeId, e.Address)
			copied.Cause = cleanText(e.Cause, maxLabelSize)
		}
		for _, stage := range e.Stages[:min(len(e.Stages), event.MaxStageCount)] {
			nodeID, address := nodes.completeNode(stage.NodeId, stage.Address)
			copied.Stages = append(copied.Stages, &pb.EventStage{
				Name: cleanText(stage.Name, maxLabelSize), NodeId: nodeID, Address: address, DurationUs: clampDuration(stage.DurationUs),
			})
		}
		cleaned.Events = append(cleaned.Events, copied)
	}
	return cleaned
}

func clampDuration(durationUs int64) int64 { return min(max(durationUs, 0), Retention.Microseconds()) }

// cleanLoad returns nil if calls has no known kind.
func cleanLoad(name string, calls []*pb.CallCounts) *pb.ClientLoad {
	load := &pb.ClientLoad{Name: name}
	for _, counts := range calls[:min(len(calls), int(event.CallCount))] {
		if counts.Call >= uint32(event.CallCount) {
			continue
		}
		copied := &pb.CallCounts{
			Call: counts.Call, BucketCounts: slices.Clone(counts.BucketCounts[:min(len(counts.BucketCounts), event.BucketCount)]),
			TotalDurationUs: min(counts.TotalDurationUs, maxReportedCount<<16), ErrorCount: min(counts.ErrorCount, maxReportedCount),
		}
		for index, count := range copied.BucketCounts {
			copied.BucketCounts[index] = min(count, maxReportedCount)
		}
		load.Calls = append(load.Calls, copied)
	}
	if len(load.Calls) == 0 {
		return nil
	}
	return load
}
