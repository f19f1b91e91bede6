package eventlog

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxClientCount bounds the names of one minute, of one response and of the metrics. Further ones count as otherClientName.
	maxClientCount  = 32
	otherClientName = "other"
)

// addClientLoad adds load to the element of clients with its name.
func addClientLoad(clients []*pb.ClientLoad, load *pb.ClientLoad) []*pb.ClientLoad {
	name := load.Name
	hasName := func(client *pb.ClientLoad) bool { return client.Name == name }
	if len(clients) >= maxClientCount && !slices.ContainsFunc(clients, hasName) {
		name = otherClientName
	}
	index := slices.IndexFunc(clients, hasName)
	if index < 0 {
		index, clients = len(clients), append(clients, &pb.ClientLoad{Name: name})
	}
	addCalls(clients[index], load)
	return clients
}

// addCalls adds the counts of source to those of target.
func addCalls(target, source *pb.ClientLoad) {
	for _, added := range source.Calls {
		index := slices.IndexFunc(target.Calls, func(counts *pb.CallCounts) bool { return counts.Call == added.Call })
		if index < 0 {
			index, target.Calls = len(target.Calls), append(target.Calls, &pb.CallCounts{Call: added.Call})
		}
		addCounts(target.Calls[index], added)
	}
}

func addCounts(sum, added *pb.CallCounts) {
	sum.TotalDurationUs += added.TotalDurationUs
	sum.ErrorCount += added.ErrorCount
	sum.BucketCounts = append(sum.BucketCounts, make([]uint64, max(len(added.BucketCounts)-len(sum.BucketCounts), 0))...)
	for index, count := range added.BucketCounts {
		sum.BucketCounts[index] += count
	}
}

// LoadSummary describes the calls of a client. A latency is 0 without calls.
type LoadSummary struct {
	ReadCount, WriteCount, BulkCount, ErrorCount uint64
	ReadP99, WriteP99                            time.Duration
}

// SummarizeLoad counts reads and scans as reads, and batches and commits as writes.
func SummarizeLoad(load *pb.ClientLoad) (summary LoadSummary) {
	var reads, writes pb.CallCounts
	for _, counts := range load.Calls {
		summary.ErrorCount += counts.ErrorCount
		switch event.Call(counts.Call) {
		case event.CallRead, event.CallScan:
			addCounts(&reads, counts)
		case event.CallBatch, event.CallCommit:
			addCounts(&writes, counts)
		case event.CallBulk:
			summary.BulkCount += countCalls(counts)
		}
	}
	summary.ReadCount, summary.WriteCount = countCalls(&reads), countCalls(&writes)
	summary.ReadP99, summary.WriteP99 = estimateP99(&reads), estimateP99(&writes)
	return summary
}

func countCalls(counts *pb.CallCounts) (callCount uint64) {
	for _, count := range counts.BucketCounts {
		callCount += count
	}
	return callCount
}

// estimateP99 interpolates linearly within a bucket, as Prometheus does.
func estimateP99(counts *pb.CallCounts) time.Duration {
	rank, lowerBound := 0.99*float64(countCalls(counts)), time.Duration(0)
	for index, count := range counts.BucketCounts {
		upperBound := event.GetBucketBound(index)
		if count > 0 && rank <= float64(count) {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/float64(count))
		}
		rank, lowerBound = rank-float64(count), upperBound
	}
	return 0
}
