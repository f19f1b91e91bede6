package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// scatterTimeout ends a scatter whose caller has stopped repeating the request.
	scatterTimeout = 5 * time.Second
	// scatterQuietPeriod is the time without moves after which a scatter is complete. It covers the delay between a
	// split and its report.
	scatterQuietPeriod = 300 * time.Millisecond
	// maxScatterFailureCount is the number of failed actions after which a scatter no longer waits for a range.
	maxScatterFailureCount = 4
	maxScatterCount        = 64
)

type scatter struct {
	span         *pb.KeySpan
	requestTime  time.Time
	activityTime time.Time // When a round last had a move for span.
	pendingCount int
}

// Scatter makes the following rounds balance the ranges of span among themselves, and returns the number of moves that
// have not finished. The scatter ends when the result is 0, or when the caller stops repeating the call.
func (e *Executor) Scatter(span *pb.KeySpan) (pendingCount int, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	index := slices.IndexFunc(e.scatters, func(s *scatter) bool { return proto.Equal(s.span, span) })
	if index < 0 {
		if len(e.scatters) == maxScatterCount {
			return 0, kv.NewError(pb.Code_CODE_OVERLOADED, "%d spans are being scattered: retry later", maxScatterCount)
		}
		index = len(e.scatters)
		e.scatters = append(e.scatters, &scatter{span: proto.CloneOf(span), activityTime: now, pendingCount: 1})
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
	moveCount := 0
	for _, action := range cluster.InFlight {
		if kv.HasOverlap(action.Range.Descriptor, bounds) {
			moveCount++
		}
	}
	for rangeID, failure := range e.failures {
		if cluster.Deferred[rangeID] && failure.count < maxScatterFailureCount && kv.HasOverlap(failure.descriptor, bounds) {
			moveCount++
		}
	}
	if moveCount > 0 {
		s.activityTime = cluster.Now
	} else if cluster.Now.Sub(s.activityTime) < scatterQuietPeriod {
		moveCount = 1
	}
	s.pendingCount = moveCount
}
