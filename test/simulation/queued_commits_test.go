package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	streamQueuedCommits = 210
	burstBatchCount     = 10
)

// sendBursts sends batches that increment one counter at about the same time, so that they share the rounds of its queue, until ctx
// ends. Each also inserts a row beside the counter and one in another range. In an odd seed, every second burst also increments a counter in that
// range, on the client that sends pairs.
func (s *simulation) sendBursts(ctx context.Context) {
	random := s.newRandom(streamQueuedCommits)
	for burst := 0; retry.Sleep(ctx, drawDuration(random, 0, time.Second)) == nil; burst++ {
		burstContext, cancel := context.WithTimeout(ctx, callTimeout)
		s.checkBurst(burstContext, random, fmt.Sprintf("%04d/", burst), s.seed%2 == 1 && burst%2 == 1)
		cancel()
	}
}

// checkBurst requires that each snapshot has as many rows on both sides as the counter says, and that the snapshot of a commit
// has at least the value that its batch returned. It checks nothing where a fault prevents a write or a read.
func (s *simulation) checkBurst(ctx context.Context, random *rand.Rand, name string, hasPartner bool) {
	database, counterKey := s.clients[0], []byte("z/burst/"+name)
	keys := [][]byte{counterKey}
	for index := range burstBatchCount {
		keys = append(keys, fmt.Append(nil, "a/burst/", name, index), fmt.Append(nil, string(counterKey), index))
	}
	partnerKey := []byte("a/burst/" + name)
	if hasPartner {
		database, keys = s.clients[2], append(keys, partnerKey)
	}
	checkSnapshot := func(minCount uint64, snapshot *client.Snapshot, err error) {
		if err != nil {
			return
		}
		defer snapshot.Close()
		values, err := snapshot.GetValues(ctx, keys)
		if partner := values[string(partnerKey)]; hasPartner && !bytes.Equal(partner, values[string(counterKey)]) {
			s.t.Errorf("key=%q has value=%x at read_ts=%d: expected that of its pair, %x", partnerKey, partner, snapshot.GetTimestamp(), values[string(counterKey)])
		}
		delete(values, string(partnerKey))
		var count uint64
		if value, isFound := values[string(counterKey)]; isFound {
			count = binary.BigEndian.Uint64(value)
			delete(values, string(counterKey))
		}
		if err == nil && (uint64(len(values)) != 2*count || count < minCount) {
			s.t.Errorf("key=%q has count=%d and %d rows at read_ts=%d: expected two rows for each, and a count of at least %d",
				counterKey, count, len(values), snapshot.GetTimestamp(), minCount)
		}
	}
	writeSpan := drawDuration(random, 0, 8*s.link.Latency+2*s.syncDelay) // A long one pipelines several rounds.
	var calls sync.WaitGroup
	defer calls.Wait()
	for index := range burstBatchCount {
		writeDelay, readDelay := drawDuration(random, 0, writeSpan), drawDuration(random, 0, 16*s.link.Latency+4*s.syncDelay)
		calls.Go(func() {
			time.Sleep(writeDelay)
			operations := []client.Operation{client.InsertValue(keys[1+2*index], nil), client.AddInt64(counterKey, 1), client.SetValue(keys[2+2*index], nil)}
			if hasPartner {
				operations = slices.Insert(operations, 1, client.AddInt64(partnerKey, 1))
			}
			callContext, cancel := context.WithCancel(ctx)
			defer cancel()
			if index == 0 { // This caller may leave before its response.
				defer time.AfterFunc(readDelay, cancel).Stop()
			}
			result, err := database.ExecuteBatch(callContext, operations...)
			if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
				s.checkAbandonedInsert(ctx, unknown.Token, keys[1+2*index], writeDelay)
			}
			if errors.Is(err, client.ErrKeyExists) {
				s.t.Errorf("the only batch with key=%q has failed with %v: expected no attempt after its commit", keys[1+2*index], err)
			}
			if err == nil && result.Values != nil {
				snapshot, err := database.OpenSnapshotAt(ctx, result.CommitTS)
				checkSnapshot(binary.BigEndian.Uint64(result.Values[1]), snapshot, err)
			}
		})
		calls.Go(func() {
			time.Sleep(readDelay)
			snapshot, err := s.clients[1].OpenSnapshot(ctx)
			checkSnapshot(0, snapshot, err)
		})
	}
}

// checkAbandonedInsert resolves token after delay, and requires that insertedKey is absent unless the batch has committed.
func (s *simulation) checkAbandonedInsert(ctx context.Context, token client.CommitToken, insertedKey []byte, delay time.Duration) {
	time.Sleep(delay)
	if _, isCommitted, err := s.clients[1].ResolveCommit(ctx, token); err != nil || isCommitted {
		return
	}
	time.Sleep(16*s.link.Latency + 4*s.syncDelay)
	snapshot, err := s.clients[1].OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	if _, isFound, err := snapshot.GetValue(ctx, insertedKey); err == nil && isFound {
		s.t.Errorf("key=%q exists at read_ts=%d: expected no row of a batch that was resolved as not committed", insertedKey, snapshot.GetTimestamp())
	}
}
