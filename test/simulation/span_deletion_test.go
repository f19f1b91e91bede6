package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/retry"
)

const (
	streamSpanDeletions = 312
	deletedRowCount     = 6
)

// deleteSpans runs the deletion of Client.DeleteRange beside writes to its span, on new keys each time, until ctx ends.
func (s *simulation) deleteSpans(ctx context.Context) {
	random := s.newRandom(streamSpanDeletions)
	for round := 0; retry.Sleep(ctx, drawDuration(random, 0, time.Second)) == nil; round++ {
		roundContext, cancel := context.WithTimeout(ctx, callTimeout)
		s.checkSpanDeletion(roundContext, random, fmt.Appendf(nil, "retention/%04d/", round))
		cancel()
	}
}

// checkSpanDeletion requires that a row remains if its last commit follows the deletion's timestamp, and otherwise only if the deletion
// has failed. It checks nothing if a fault prevents a write or a read.
func (s *simulation) checkSpanDeletion(ctx context.Context, random *rand.Rand, prefix []byte) {
	database := s.clients[0]
	keys, operations := make([][]byte, deletedRowCount), make([]client.Operation, deletedRowCount)
	for index := range keys {
		keys[index] = fmt.Append(nil, string(prefix), index)
		operations[index] = client.SetValue(keys[index], nil)
	}
	if _, err := database.ExecuteBatch(ctx, operations...); err != nil {
		return
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	rewrites, rewriteErrs := make([]client.BatchResult, len(keys)), make([]error, len(keys))
	for index := range len(keys) / 2 {
		delay := drawDuration(random, 0, 12*s.link.Latency+3*s.syncDelay)
		writers.Go(func() {
			time.Sleep(delay)
			rewrites[index], rewriteErrs[index] = database.ExecuteBatch(ctx, operations[index])
		})
	}
	time.Sleep(drawDuration(random, 0, 6*s.link.Latency+s.syncDelay))
	boundTS, err := s.cluster.Admin.Meta.GetTimestamp(ctx)
	if err != nil {
		return
	}
	deletion := coordinator.SpanDeletion{BoundTS: boundTS, ArrivalTS: boundTS}
	deletion.StartKey, deletion.EndKey = client.GetPrefixRange(prefix)
	deletionErr := s.cluster.Admin.Coordinator.DeleteSpan(client.WithPriority(ctx, client.PriorityLow), deletion)
	writers.Wait()
	snapshot, err := database.OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	values, err := snapshot.GetValues(ctx, keys)
	for index := 0; index < len(keys) && err == nil; index++ {
		_, isPresent := values[string(keys[index])]
		isLater := uint64(rewrites[index].CommitTS) > boundTS
		if rewriteErrs[index] == nil && isPresent != isLater && (isLater || deletionErr == nil) {
			s.t.Errorf("key=%q has is_present=%t with rewrite_ts=%d, after a deletion at bound_ts=%d with err=%v",
				keys[index], isPresent, rewrites[index].CommitTS, boundTS, deletionErr)
		}
	}
}
