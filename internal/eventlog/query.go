package eventlog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxResponseEventCount  = 1000
	maxResponseSampleCount = 360
)

// GetHistory fills response for the last duration. The clients' counts cover whole minutes.
func (l *Log) GetHistory(duration time.Duration, response *pb.GetHistoryResponse) {
	duration = min(duration, Retention)
	since := time.Now().Add(-duration)
	var events []*pb.Event
	var samples []*pb.HistorySample
	clients := map[string]*pb.ClientLoad{}
	// A block is of the minute in which its events were received, which is not before their end.
	for _, stored := range l.listBlocks(func(block storedBlock) bool { return block.minute >= getMinute(since) }) {
		block := new(pb.HistoryBlock)
		_ = block.UnmarshalVT(stored.encoded) // It has been decoded or encoded before.
		events = append(events, slices.DeleteFunc(block.Events, func(e *pb.Event) bool { return e.EndTimeMs < since.UnixMilli() })...)
		samples = append(samples, slices.DeleteFunc(block.Samples, func(s *pb.HistorySample) bool { return s.TimeMs < since.UnixMilli() })...)
		for _, load := range block.Clients {
			clients[load.Name] = cmp.Or(clients[load.Name], &pb.ClientLoad{Name: load.Name})
			addCalls(clients[load.Name], load)
		}
	}
	response.Events, response.OmittedEventCount = combineEvents(events)
	response.Samples, response.SampleIntervalMs = combineSamples(samples)
	response.Clients = combineClients(slices.Collect(maps.Values(clients)))
}

func compareStartTimes(a, b *pb.Event) int {
	return cmp.Or(cmp.Compare(a.StartTimeMs, b.StartTimeMs), event.CompareImportance(a, b))
}

// combineEvents merges the parts of each event that spans several blocks, and keeps the most important results.
func combineEvents(parts []*pb.Event) (events []*pb.Event, omittedCount uint64) {
	slices.SortFunc(parts, compareStartTimes)
	latest := map[event.Key]*pb.Event{}
	for _, part := range parts {
		if previous := latest[event.GetSummaryKey(part)]; previous != nil && event.IsAdjacent(previous, part) {
			event.MergeEvent(previous, part)
		} else {
			events, latest[event.GetSummaryKey(part)] = append(events, part), part
		}
	}
	if len(events) > maxResponseEventCount {
		slices.SortFunc(events, event.CompareImportance)
		events, omittedCount = events[:maxResponseEventCount], uint64(len(events)-maxResponseEventCount)
		slices.SortFunc(events, compareStartTimes)
	}
	return events, omittedCount
}

// combineSamples reduces samples to about maxResponseSampleCount. It takes the highest of the latencies, so that a spike stays visible.
func combineSamples(samples []*pb.HistorySample) (combined []*pb.HistorySample, intervalMs int64) {
	slices.SortFunc(samples, func(a, b *pb.HistorySample) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	intervalMs = SampleInterval.Milliseconds()
	if len(samples) <= maxResponseSampleCount {
		return samples, intervalMs
	}
	intervalMs *= (samples[len(samples)-1].TimeMs-samples[0].TimeMs)/intervalMs/maxResponseSampleCount + 1
	var mergedCount float32
	for _, sample := range samples {
		if len(combined) == 0 || combined[len(combined)-1].TimeMs/intervalMs != sample.TimeMs/intervalMs {
			combined, mergedCount = append(combined, sample), 1
			continue
		}
		last := combined[len(combined)-1]
		last.TimeMs, mergedCount = sample.TimeMs, mergedCount+1
		last.ReadsPerSecond += (sample.ReadsPerSecond - last.ReadsPerSecond) / mergedCount
		last.CommitsPerSecond += (sample.CommitsPerSecond - last.CommitsPerSecond) / mergedCount
		last.ReadP99Ms, last.CommitP99Ms = max(last.ReadP99Ms, sample.ReadP99Ms), max(last.CommitP99Ms, sample.CommitP99Ms)
		last.ClientReadP99Ms = max(last.ClientReadP99Ms, sample.ClientReadP99Ms)
		last.ClientWriteP99Ms = max(last.ClientWriteP99Ms, sample.ClientWriteP99Ms)
	}
	return combined, intervalMs
}

// combineClients keeps the names of the busiest clients.
func combineClients(clients []*pb.ClientLoad) (combined []*pb.ClientLoad) {
	callCounts := make(map[string]uint64, len(clients))
	for _, client := range clients {
		for _, counts := range client.Calls {
			callCounts[client.Name] += countCalls(counts)
		}
	}
	slices.SortFunc(clients, func(a, b *pb.ClientLoad) int {
		return cmp.Or(cmp.Compare(callCounts[b.Name], callCounts[a.Name]), cmp.Compare(a.Name, b.Name))
	})
	for _, client := range clients {
		combined = addClientLoad(combined, client)
	}
	return combined
}
