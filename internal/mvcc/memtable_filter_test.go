package mvcc

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (f *fixture) expectFiltered(key string, expected bool) {
	f.t.Helper()
	if isFiltered := !f.engine.memTableFilter.mayContain(appendPrefix(nil, columnWrite, []byte(key))); isFiltered != expected {
		f.t.Fatalf("key=%q has is_filtered=%v: expected %v", key, isFiltered, expected)
	}
}

// flushTwice retires both generations of the filter.
func (f *fixture) flushTwice() {
	f.flushCheckpoint()
	f.flushCheckpoint()
}

func TestMemTableFilterHoldsKeysUntilTheyAreFlushed(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("written", "value"))
	f.expectFiltered("written", false)
	f.expectFiltered("absent", true)
	f.flushTwice()
	f.expectFiltered("written", true)

	var mutations []*pb.Mutation // Pebble queues a batch above half a memtable as a memtable of its own.
	for index := range f.engine.config.GetMemTableSize() / 64 {
		mutations = append(mutations, newPut(fmt.Sprintf("large/%032d", index), "value"))
	}
	f.write(20, mutations...)
	f.expectValue(string(mutations[0].Key), 20, "value")
	f.flushTwice()
	f.expectFiltered(string(mutations[0].Key), true)
}

func TestMemTableFilterKeepsAGenerationThatAFlushDoesNotCover(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("key", "value"))
	filter := &f.engine.memTableFilter
	generation := filter.generations.Load().current
	reportFlushes := func(sequence pebble.SeqNum, err error) {
		for range 2 {
			filter.handleFlushEnd(pebble.FlushInfo{Output: []pebble.TableInfo{{LargestSeqNum: sequence}}, Err: err})
		}
	}
	reportFlushes(generation.lastSequence-1, nil)
	f.expectFiltered("key", false)
	reportFlushes(generation.lastSequence, ErrDiskFull)
	f.expectFiltered("key", false)
	generation.writerCount++
	reportFlushes(generation.lastSequence, nil)
	f.expectFiltered("key", false)
	generation.writerCount--
	reportFlushes(generation.lastSequence, nil)
	f.expectFiltered("key", true)
}

func TestPointReadSeesAnUnflushedRangeDeletion(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("key", "value"))
	f.flushTwice()
	requireNoError(t, f.Destroy())
	var err error
	f.Range, err = f.engine.CreateRange(newState(2, "", "", 0))
	requireNoError(t, err)
	f.expectValue("key", 10, absentValue)
}

func TestPointReadsSeeEveryWriteWhileMemTablesFlush(t *testing.T) {
	const writeCount, keySize = 3000, 300 // The version cache does not hold such keys.
	f := newFixture(t)
	getKey := func(index int64) string { return fmt.Sprintf("%0*d", keySize, index) }
	var writtenCount atomic.Int64
	var group errgroup.Group
	runUntilWritten := func(step func(writtenCount int64) error) {
		group.Go(func() (err error) {
			for count := int64(0); count < writeCount && err == nil; count = writtenCount.Load() {
				err = step(count)
			}
			return err
		})
	}
	runUntilWritten(func(int64) error { return f.engine.Flush() })
	runUntilWritten(func(count int64) error {
		for index := max(count-64, 0); index < count; index++ {
			if latest, _, err := f.GetLatestValue([]byte(getKey(index))); err != nil || !latest.Found {
				return fmt.Errorf("write %d of %d is not visible: err=%v", index, count, err)
			}
		}
		return nil
	})
	for index := range int64(writeCount) {
		f.write(kv.Timestamp(10*index+10), newPut(getKey(index), "value"))
		writtenCount.Add(1)
	}
	requireNoError(t, group.Wait())
}
