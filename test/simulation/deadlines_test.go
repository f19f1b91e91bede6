package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	streamDeadlines    = 260
	expiringWriteCount = 6
)

// sendExpiringWrites starts groups of writers of one counter until ctx ends. Their deadlines pass while they wait for its latch, its round,
// its pair or its home, or while their commands are replicated.
func (s *simulation) sendExpiringWrites(ctx context.Context) {
	random := s.newRandom(streamDeadlines)
	for burst := 0; retry.Sleep(ctx, drawDuration(random, 0, 2*time.Second)) == nil; burst++ {
		name, database := fmt.Sprintf("deadline/%04d/", burst), s.clients[burst%3]
		var writers sync.WaitGroup
		for index := range expiringWriteCount {
			startDelay := drawDuration(random, 0, 4*s.link.Latency+s.syncDelay)
			timeout := drawDuration(random, time.Millisecond, 10*time.Millisecond+24*s.link.Latency+6*s.syncDelay)
			writers.Go(func() {
				time.Sleep(startDelay)
				s.checkExpiringWrite(ctx, database, name, index, timeout)
			})
		}
		writers.Wait()
	}
}

// checkExpiringWrite requires that the rows of a batch exist if it has committed, and that they never appear after a definite failure.
func (s *simulation) checkExpiringWrite(ctx context.Context, database *client.Client, name string, index int, timeout time.Duration) {
	rowKeys := [][]byte{fmt.Append(nil, "a/", name, index), fmt.Append(nil, "z/", name, index)}
	writeContext, cancelWrite := context.WithTimeout(ctx, timeout)
	defer cancelWrite()
	_, writeErr := database.ExecuteBatch(writeContext, client.InsertValue(rowKeys[0], nil), client.AddInt64([]byte("a/"+name), 1),
		client.AddInt64([]byte("z/"+name), 1), client.SetValue(rowKeys[1], nil))
	if errors.Is(writeErr, client.ErrKeyExists) {
		s.t.Errorf("the only batch with key=%q has failed with %v: expected no attempt after its commit", rowKeys[0], writeErr)
	}
	time.Sleep(16*s.link.Latency + 4*s.syncDelay)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	snapshot, err := database.OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	rows, err := snapshot.GetValues(ctx, rowKeys)
	isExpected := len(rows) == 0 && writeErr != nil || len(rows) == len(rowKeys) && (writeErr == nil || errors.Is(writeErr, client.ErrCommitUnknown))
	if err == nil && !isExpected {
		s.t.Errorf("batch with key=%q and error=%v has row_count=%d at read_ts=%d: expected both rows after a commit, and none after a failure",
			rowKeys[0], writeErr, len(rows), snapshot.GetTimestamp())
	}
}
