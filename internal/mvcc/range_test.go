package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newPuts(count int, value string) (mutations []*pb.Mutation) {
	for index := range count {
		mutations = append(mutations, newPut(fmt.Sprintf("key%06d", index), value))
	}
	return mutations
}

func TestLargeTransactionSurvivesCheckpointAndSplit(t *testing.T) {
	const keyCount = 100_000
	f, mutations := newFixture(t), newPuts(keyCount, "value")
	f.prewrite(newPrewrite(10, mutations...))
	f.flushCheckpoint()
	f = f.crashAndReplay()
	// The locks cannot affect this snapshot, but there are too many for one page to examine.
	for _, isReverse := range []bool{false, true} {
		rows, pageCount := scanRows(t, f.Range, &pb.ScanRequest{IsReverse: isReverse}, ReadOptions{ReadTS: 5})
		if len(rows) != 0 || pageCount < keyCount/(maxExaminedLockCount+1) {
			t.Fatalf("scan returned %d rows in %d pages", len(rows), pageCount)
		}
	}
	parts, err := f.Split(newState(1, "", "key040000", 0), []*pb.RangeState{newState(2, "key040000", "", 0)})
	requireNoError(t, err)
	if f.GetLockCount() != 40_000 || parts[0].GetLockCount() != 60_000 {
		t.Fatalf("the parts have %d and %d locks", f.GetLockCount(), parts[0].GetLockCount())
	}
	f.commit(listKeys(mutations[:40_000]), 10, 20)
	f.expectValue("key039999", 20, "value")
}

func TestPagesAreBounded(t *testing.T) {
	f := newFixture(t)
	var deletes []*pb.Mutation
	for _, mutation := range newPuts(3*maxSkippedKeyCount, "") {
		deletes = append(deletes, newDelete("deleted"+string(mutation.Key)))
	}
	large := newPuts(5, strings.Repeat("v", pageSize/2))
	f.write(10, large...)
	f.write(20, deletes...)
	for _, isReverse := range []bool{false, true} {
		for _, readTS := range []uint64{15, 25} {
			f.emptySpans.spans = nil // An earlier scan's spans would spare this one the deleted keys.
			rows, pageCount := scanRows(t, f.Range, &pb.ScanRequest{IsReverse: isReverse}, ReadOptions{ReadTS: readTS})
			if len(rows) != 5 || pageCount < 5 {
				t.Fatalf("scan at %d returned %d rows in %d pages", readTS, len(rows), pageCount)
			}
		}
	}
	var response pb.GetResponse
	for range 2 {
		if _, err := f.GetValues(listKeys(large), ReadOptions{ReadTS: 10}, &response); err != nil ||
			len(response.Values) != 2 || len(response.Found) != 2 {
			t.Fatalf("the response has %d values: expected 2 (%v)", len(response.Values), err)
		}
	}
}

func TestSizeAndSplitKeyCoverUnflushedData(t *testing.T) {
	for _, keyCount := range []int{600, 60_000} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.write(10, newPuts(keyCount, strings.Repeat("v", 100))...)
			expectSize := func(r *Range, rowCount int) {
				t.Helper()
				_, err := r.EstimateSize()
				requireNoError(t, err)
				synctest.Wait()
				if size, _ := r.EstimateSize(); size < uint64(109*rowCount) || size > uint64(130*rowCount) {
					t.Fatalf("size is %d bytes for %d rows of 109 bytes", size, rowCount)
				}
			}
			expectSize(f.Range, keyCount)
			splitKey, err := f.FindSplitKey()
			requireNoError(t, err)
			if index, _ := strconv.Atoi(string(splitKey[3:])); index < keyCount*48/100 || index > keyCount*52/100 {
				t.Fatalf("split key of %d keys is %q", keyCount, splitKey)
			}
			boundary := fmt.Sprintf("key%06d", keyCount/10)
			parts, err := f.Split(newState(1, "", boundary, 0), []*pb.RangeState{newState(2, boundary, "", 0)})
			requireNoError(t, err)
			expectSize(f.Range, keyCount/10)
			expectSize(parts[0], keyCount-keyCount/10)
		})
	}
}

func TestWatchEndsWhenLockChanges(t *testing.T) {
	key := []byte("x")
	for name, change := range map[string]func(*fixture){
		"commit":   func(f *fixture) { f.commit([][]byte{key}, 10, 20) },
		"rollback": func(f *fixture) { f.rollback(10, "x") },
		"push": func(f *fixture) {
			var effects Effects
			appendKeyEffect(&effects, operationPush, key, 10, 30)
			f.applyEffects(&effects)
		},
		"split": func(f *fixture) {
			_, err := f.Split(newState(1, "", "m", 0), []*pb.RangeState{newState(2, "m", "", 0)})
			requireNoError(t, err)
		},
		"destroy": func(f *fixture) { requireNoError(t, f.Destroy()) },
	} {
		f := newFixture(t)
		f.prewrite(newPrewrite(10, newPut("x", "1")))
		isClosed := func(channel <-chan struct{}) bool {
			select {
			case <-channel:
				return true
			default:
				return false
			}
		}
		lock := f.GetLock(key)
		watch := f.WatchLock(lock)
		wasClosed := isClosed(watch)
		if change(f); wasClosed || !isClosed(watch) || !isClosed(f.WatchLock(lock)) {
			t.Errorf("the watch does not end with the %s", name)
		}
	}
}

func TestFreshPrewriteDoesNotReadPebble(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("a", "1"))
	f.rollback(11, "a")
	f.flushCheckpoint()
	f = f.crashAndReplay()
	f.write(20, newPut("a", "2"))
	f.expectValue("absent", 20, absentValue)
	reader := f.engine.acquireReader()
	defer reader.release()
	_, err := f.loadState(reader, []byte("a"), 21, 20, false)
	requireNoError(t, err)
	_, err = f.loadState(reader, []byte("absent"), 21, 21, true)
	requireNoError(t, err)
	if requireNoError(t, f.checkBatchIDs(reader, []byte("a"), []uint64{12, 13})); reader.iterator != nil {
		t.Fatal("the checks opened an iterator")
	}
}

// Each transaction sets every key to its commit timestamp, and a follower's Apply gets several at once.
func TestConcurrentReadsSeeWholeSnapshots(t *testing.T) {
	const lastTS = 12_000
	f, keys := newFixture(t), listKeys(newPuts(4, ""))
	f.write(2, newPuts(4, "2")...)
	var lockedTS atomic.Uint64 // Every transaction that commits at or below it has locked its keys.
	lockedTS.Store(2)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for readTS := uint64(0); readTS < lastTS && !t.Failed(); {
				readTS = lockedTS.Load()
				var fetched pb.GetResponse
				var scanned ScanPage
				_, getErr := f.GetValues(keys, ReadOptions{ReadTS: readTS}, &fetched)
				_, scanErr := f.Scan(&pb.ScanRequest{}, ReadOptions{ReadTS: readTS}, &scanned)
				for _, value := range append(fetched.Values, scanned.Values...) {
					if string(value) != fmt.Sprint(readTS) || getErr != nil || scanErr != nil {
						t.Errorf("read at %d returned %q (%v, %v)", readTS, value, getErr, scanErr)
					}
				}
				key := keys[rand.IntN(len(keys))]
				if latest, lock, _ := f.GetLatestValue(key); lock == nil && latest.ReadTS != latest.CommitTS {
					t.Errorf("the version at %d is not the newest at read_ts=%d", latest.CommitTS, latest.ReadTS)
				}
				// A long value evicts the entry, so that fills keep racing with writes.
				f.engine.cache.updateVersion(&cacheKey{key, hashKey(key), f.generation.Load()}, &version{}, true)
			}
		})
	}
	var effects Effects
	for commitTS := uint64(4); commitTS <= lastTS; commitTS += 2 {
		prewrite := newEffectWriter(&effects, operationPrewrite, commitTS-1, commitTS)
		for _, mutation := range newPuts(4, fmt.Sprint(commitTS)) {
			prewrite.addMutation(mutation)
		}
		if prewrite.finish(&effects); commitTS%3 == 0 {
			f.applyEffects(&effects)
			lockedTS.Store(commitTS)
			effects = Effects{}
		}
		for _, key := range keys {
			appendKeyEffect(&effects, operationCommit, key, commitTS-1, commitTS)
		}
	}
	readers.Wait()
}
