package placement

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// scatterTimeout ends a scatter whose caller has stopped repeating the request.
	scatterTimeout = 5 * time.Second
	// scatterQuietPeriod is the time without moves after which a scatter is complete. It covers the delay between a
	// split and its report.
	scatterQuietPeriod = 300 * time.Millisecond
	// scatterChangeTimeout bounds the wait for ranges that are splitting or changing their membership.
	scatterChangeTimeout = 10 * time.Second
	// A scatter waits for leader transfers until scatterTransferTimeout, plus scatterTransferTimePerRange for each of its ranges, after its
	// last replica move. They never end while the health of the stores keeps changing.
	scatterTransferTimeout      = 10 * time.Second
	scatterTransferTimePerRange = 2 * time.Millisecond
	// maxScatterFailureCount is the number of failed actions after which a scatter no longer waits for a range.
	maxScatterFailureCount = 4
	maxScatterCount        = 64
)

type scatter struct {
	span         *pb.KeySpan
	requestTime  time.Time
	activityTime time.Time // When a round last had a move for span.
	copyTime     time.Time // When a round last had a move of a replica for span.
	pendingCount int

	failureCounts map[kv.RangeID]int // Of the actions that have ended since the scatter began.
}

// Scatter makes the following rounds balance the ranges of span among themselves, and returns the number of moves that
// have not finished. The scatter ends when the result is 0, or when the caller stops repeating the call.
func (e *Executor) Scatter(span *pb.KeySpan) (pendingCount int, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	index := slices.IndexFunc(e.scatters, func(s *scatter) bool { return s.span.EqualVT(span) })
	if index < 0 {
		if len(e.scatters) == maxScatterCount {
			return 0, kv.NewError(pb.Code_CODE_OVERLOADED, "%d spans are being scattered: retry later", maxScatterCount)
		}
		index = len(e.scatters)
		e.scatters = append(e.scatters, &scatter{
			span: span.CloneVT(), activityTime: now, copyTime: now, pendingCount: 1, failureCounts: map[kv.RangeID]int{},
		})
	}
	e.scatters[index].requestTime, pendingCount = now, e.scatters[index].pendingCount
	if pendingCount == 0 {
		e.scatters = slices.Delete(e.scatters, index, index+1)
	}
	return pendingCount, nil
}

// listActiveScatters drops abandoned scatters and returns those that are not complete. The caller holds mutex.
func (e *Executor) listActiveScatters(now time.Time) []*scatter {
	e.scatters = slices.DeleteFunc(e.scatters, func(s *scatter) bool {
		return now.Sub(s.requestTime) > scatterTimeout && (s.pendingCount > 0 || now.Sub(s.requestTime) > time.Minute)
	})
	return slices.DeleteFunc(slices.Clone(e.scatters), func(s *scatter) bool { return s.pendingCount == 0 })
}

// updateScatter counts the moves of s after the round that planned for cluster. The caller holds mutex.
func (e *Executor) updateScatter(s *scatter, cluster *Cluster) {
	bounds := &pb.RangeDescriptor{StartKey: s.span.StartKey, EndKey: s.span.EndKey}
	rangeCount := 0
	for _, entry := range cluster.Ranges {
		if kv.HasOverlap(entry.Descriptor, bounds) {
			rangeCount++
		}
	}
	isExpired := cluster.Now.Sub(s.copyTime) > scatterTransferTimeout+time.Duration(rangeCount)*scatterTransferTimePerRange
	moveCount := 0
	countMove := func(descriptor *pb.RangeDescriptor, isTransfer bool) {
		if !kv.HasOverlap(descriptor, bounds) || s.failureCounts[descriptor.RangeId] >= maxScatterFailureCount || isTransfer && isExpired {
			return
		}
		if moveCount++; !isTransfer {
			s.copyTime = cluster.Now
		}
	}
	for _, action := range cluster.InFlight {
		countMove(action.Range.Descriptor, action.Reason == ReasonLeader)
	}
	for rangeID, failure := range e.failures {
		if cluster.Deferred[rangeID] && failure.count < maxScatterFailureCount {
			countMove(failure.descriptor, len(failure.targets) == 0)
		}
	}
	isChanging := func(entry *directory.Range) bool {
		return kv.HasOverlap(entry.Descriptor, bounds) && (!entry.IsConfirmed() || hasPendingChange(entry))
	}
	switch quietDuration := cluster.Now.Sub(s.activityTime); {
	case moveCount > 0:
		s.activityTime = cluster.Now
	case quietDuration < scatterQuietPeriod,
		quietDuration < scatterChangeTimeout && slices.ContainsFunc(cluster.Ranges, isChanging):
		moveCount = 1
	}
	s.pendingCount = moveCount
}
