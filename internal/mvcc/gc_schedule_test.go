package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const largeRowCount = 2 * smallVersionCount

// newLargeFixture returns a range of largeRowCount rows without garbage, and the puts of those rows.
func newLargeFixture(t *testing.T) (*fixture, []*pb.Mutation) {
	f := newOutcomeFixture(t)
	var puts []*pb.Mutation
	for index := range largeRowCount {
		puts = append(puts, newPut(fmt.Sprint(index), "1"))
	}
	f.write(10, puts...)
	f.deleteGarbageAt(11)
	return f, puts
}

// countPassRecords runs the pass that is due at safePoint, and returns the number of records that it has read.
func (f *fixture) countPassRecords(safePoint kv.Timestamp) int {
	pass, err := f.beginPass(safePoint)
	if requireNoError(f.t, err); pass == nil {
		return 0
	}
	err = pass.deleteSections(f.t.Context())
	visitedCount := countVisitedRecords(pass.iterator)
	requireNoError(f.t, errors.Join(err, pass.iterator.Close()))
	f.endPass(pass, true)
	return visitedCount
}

func (f *fixture) expectRecordCount(column byte, expected int) {
	f.t.Helper()
	if count := countRecords(f.t, f.engine, column); count != expected {
		f.t.Fatalf("column=%c record_count=%d: expected %d", column, count, expected)
	}
}

func TestFewWritesToALargeRangeAreCollectedWithoutAFullPass(t *testing.T) {
	f, _ := newLargeFixture(t)
	f.write(20, newPut("1", strings.Repeat("v", 300)))
	f.write(30, newPut("1", "3"), newDelete("2"), &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_LOCK, Key: []byte("3")})
	f.rollback(35, "4")
	f.write(40, newPut("1", "4"))
	for _, step := range []struct {
		safePoint                   kv.Timestamp
		versionCount, rollbackCount int
	}{{19, largeRowCount + 4, 1}, {35, largeRowCount, 1}, {36, largeRowCount, 0}, {40, largeRowCount - 1, 0}} {
		if visitedCount := f.countPassRecords(step.safePoint); visitedCount > 30 {
			t.Fatalf("safe_point=%d visited_count=%d: expected at most 30", step.safePoint, visitedCount)
		}
		f.expectRecordCount(columnWrite, step.versionCount)
		f.expectRecordCount(columnRollback, step.rollbackCount)
		f.expectValue("1", 40, "4")
	}
	f.expectRecordCount(columnData, 0)
	f.expectRecordCount(columnLockRecord, 0)
	f.expectValue("2", 40, absentValue)
	if outcome, err := f.FindOutcome([]byte("1"), 29); outcome.CommitTS != 30 || err != nil {
		t.Fatalf("outcome=%+v error=%v: expected commit_ts=30", outcome, err)
	}
	if oldestTS := f.getStatistics().oldestGarbageTS; oldestTS != maxTimestamp {
		t.Fatalf("oldest_garbage_ts=%d: expected no garbage", oldestTS)
	}
}

func TestFullPassFindsTheGarbageOfALostQueue(t *testing.T) {
	for name, loseQueue := range map[string]func(*fixture, []*pb.Mutation) *fixture{
		"overflow": func(f *fixture, puts []*pb.Mutation) *fixture {
			f.write(30, puts[:largeRowCount/4]...)
			return f
		},
		"no memory": func(f *fixture, puts []*pb.Mutation) *fixture {
			f.engine.queueBudget.availableSize.Store(0)
			f.write(30, puts[:100]...)
			return f
		},
		"restart": func(f *fixture, _ []*pb.Mutation) *fixture {
			f.flushCheckpoint()
			return f.crashAndReplay()
		},
		"split": func(f *fixture, _ []*pb.Mutation) *fixture {
			parts, err := f.Split(newState(1, "", "0", 0), []*pb.RangeState{newState(2, "0", "", 0)})
			requireNoError(f.t, err)
			f.Range = parts[0]
			return f
		},
		"interrupted pass": func(f *fixture, _ []*pb.Mutation) *fixture {
			pass, err := f.beginPass(25)
			requireNoError(f.t, errors.Join(err, pass.iterator.Close()))
			f.endPass(pass, false)
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, puts := newLargeFixture(t)
			f.write(20, newDelete("5000"))
			f = loseQueue(f, puts)
			f.deleteGarbageAt(20 + maxGarbageAge)
			f.expectRecordCount(columnWrite, largeRowCount-1)
		})
	}
}

func TestRestartKeepsTheWeightOfTheWrites(t *testing.T) {
	for writeCount, isDue := range map[int]bool{largeRowCount / 8: false, largeRowCount / 2: true} {
		f, puts := newLargeFixture(t)
		f.write(20, puts[:writeCount]...)
		f.flushCheckpoint()
		f = f.crashAndReplay()
		f.write(40, newPut("recent", "1"))
		if visitedCount := f.countPassRecords(30); visitedCount > 0 != isDue {
			t.Errorf("write_count=%d visited_count=%d: expected is_due=%v", writeCount, visitedCount, isDue)
		}
	}
}

func TestQueuesReturnTheirMemory(t *testing.T) {
	f, puts := newLargeFixture(t)
	budget := f.engine.config.MemoryLimit / queueMemoryDivisor
	for index, emptyQueue := range []func(){
		func() { f.deleteGarbageAt(20) },
		func() { f.write(35, puts...) },
		func() { requireNoError(t, f.Destroy()) },
	} {
		f.write(20+10*kv.Timestamp(index), puts[:100]...)
		usedSize := budget - f.engine.queueBudget.availableSize.Load()
		if emptyQueue(); usedSize == 0 || f.engine.queueBudget.availableSize.Load() != budget {
			t.Fatalf("step=%d used_size=%d available_size=%d: expected a charge, and then %d available bytes",
				index, usedSize, f.engine.queueBudget.availableSize.Load(), budget)
		}
	}
}

func TestFullPassOfABusyRangeFollowsWhatItsWritesCanFree(t *testing.T) {
	const hour = maxGarbageAge / 24
	for name, test := range map[string]struct {
		count       int
		newMutation func(key string) *pb.Mutation
		safePoint   kv.Timestamp
		isDue       bool
	}{
		"puts after hours": {largeRowCount / 8, func(key string) *pb.Mutation { return newPut(key, "2") }, 5 * hour, false},
		"puts after a day": {largeRowCount / 8, func(key string) *pb.Mutation { return newPut(key, "2") }, 25 * hour, true},
		"deletes":          {largeRowCount / 8, newDelete, 30, true},
		"long values":      {largeRowCount / 8, func(key string) *pb.Mutation { return newPut(key, strings.Repeat("v", 300)) }, 30, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, puts := newLargeFixture(t)
			var mutations []*pb.Mutation
			for _, put := range puts[:test.count] {
				mutations = append(mutations, test.newMutation(string(put.Key)))
			}
			f.write(20, mutations...)
			f.write(30*hour, newPut("recent", "1"))
			if visitedCount := f.countPassRecords(test.safePoint); visitedCount > 0 != test.isDue {
				t.Fatalf("visited_count=%d: expected is_due=%v", visitedCount, test.isDue)
			}
		})
	}
}

// TestQueuedPassesLeaveWhatFullPassesLeave compares a large range with one whose disk is full and that has no queue.
func TestQueuedPassesLeaveWhatFullPassesLeave(t *testing.T) {
	queued, _ := newLargeFixture(t)
	scanned, _ := newLargeFixture(t)
	scanned.engine.queueBudget.availableSize.Store(0)
	scanned.engine.config.IsDiskFull = func() bool { return true }
	random := rand.New(rand.NewPCG(1, 2))
	for timestamp := kv.Timestamp(100); timestamp < 1100; timestamp += 2 {
		key, operation := fmt.Sprint(random.IntN(10)), random.IntN(5)
		mutation := []*pb.Mutation{newPut(key, "2"), newPut(key, strings.Repeat("v", 300)), newDelete(key),
			{Kind: pb.MutationKind_MUTATION_KIND_LOCK, Key: []byte(key)}, nil}[operation]
		safePoint := timestamp - 30 + random.Uint64N(3)
		var keyLists [2]string
		for index, f := range []*fixture{queued, scanned} {
			if mutation == nil {
				f.rollback(timestamp, key)
			} else {
				f.write(timestamp, mutation)
			}
			if timestamp%50 == 0 {
				f.deleteGarbageAt(safePoint)
				keyLists[index] = f.listRecordKeys()
			}
		}
		if keyLists[0] != keyLists[1] {
			t.Fatalf("safe_point=%d: the engines have different records", safePoint)
		}
	}
}

func (f *fixture) listRecordKeys() string {
	iterator, err := f.engine.db.NewIter(&pebble.IterOptions{LowerBound: []byte{columnData}})
	requireNoError(f.t, err)
	var keys []byte
	for iterator.First(); iterator.Valid(); iterator.Next() {
		keys = appendBytes(keys, iterator.Key())
	}
	requireNoError(f.t, iterator.Close())
	return string(keys)
}

func TestPartialDeleteReturnsItsSpace(t *testing.T) {
	const rowCount, valueSize = 2000, 2000
	for name, test := range map[string]struct {
		deletedOfTen, stepCount int
		isBusy                  bool
	}{"40% at once": {4, 1, true}, "40% in steps": {4, 4, true}, "10% of an idle range": {1, 1, false}} {
		t.Run(name, func(t *testing.T) {
			f, random := newFixtureWithConfig(t, newConfig(vfs.NewMem())), rand.NewChaCha8([32]byte{})
			var puts []*pb.Mutation
			deletes := make([][]*pb.Mutation, test.stepCount)
			for index := range rowCount {
				value := make([]byte, valueSize)
				_, _ = random.Read(value)
				if puts = append(puts, newPut(fmt.Sprint(index), string(value))); index%10 < test.deletedOfTen {
					step := index * test.stepCount / rowCount
					deletes[step] = append(deletes[step], newDelete(fmt.Sprint(index)))
				}
			}
			f.write(10, puts...)
			requireNoError(t, f.engine.compactSections(t.Context(), listColumnSections(f.span)))
			getTableSize := func() int64 { return f.engine.db.Metrics().Total().TablesSize }
			expectedSize := getTableSize() - int64(test.deletedOfTen)*rowCount/10*valueSize*9/10
			for step, mutations := range deletes {
				f.write(20+10*kv.Timestamp(step), mutations...)
			}
			if test.isBusy {
				f.write(1000, newPut("recent", "1"))
			}
			for step := range deletes {
				requireNoError(t, f.CollectGarbage(t.Context(), 20+10*kv.Timestamp(step)))
			}
			if size := getTableSize(); size > expectedSize {
				t.Fatalf("table_size=%d: expected at most %d", size, expectedSize)
			}
		})
	}
}
