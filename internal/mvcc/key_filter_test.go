package mvcc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// readNewestVersion bypasses the version cache. It also reports whether the key filter gave the answer.
func readNewestVersion(t *testing.T, r *Range, key string) (commitTS kv.Timestamp, isFiltered bool) {
	t.Helper()
	reader := r.engine.acquireReader()
	defer reader.release()
	requireNoError(t, r.findNewestVersion(reader, []byte(key), hashKey([]byte(key))))
	return reader.record.commitTS, reader.iterator == nil
}

func expectNewestVersion(t *testing.T, r *Range, key string, expectedTS kv.Timestamp) {
	t.Helper()
	if commitTS, _ := readNewestVersion(t, r, key); commitTS != expectedTS {
		t.Fatalf("key=%q has commit_ts=%d: expected %d", key, commitTS, expectedTS)
	}
}

func countFilteredKeys(t *testing.T, r *Range, keyCount int) (filteredCount int) {
	for index := range keyCount {
		if _, isFiltered := readNewestVersion(t, r, fmt.Sprint("absent", index)); isFiltered {
			filteredCount++
		}
	}
	return filteredCount
}

func requireKeyFilter(t *testing.T, r *Range) {
	t.Helper()
	requireNoError(t, r.buildKeyFilter())
	if r.getKeyFilter() == nil {
		t.Fatal("the range has no complete key filter")
	}
}

func TestKeyFilterIsBuiltOnceAbsentKeysHavePaidForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = keysPerBuildIterator + 1000
		f := newFixture(t)
		mutations := newPuts(keyCount, "v")
		f.write(10, mutations...)
		f.engine.keyFilters.checkInterval = 1
		countFilteredKeys(t, f.Range, keyCount/versionsPerAbsentKey)
		if synctest.Wait(); f.keyFilter.current.Load() != nil {
			t.Fatal("the range has a key filter: expected none yet")
		}
		countFilteredKeys(t, f.Range, 1)
		f.engine.keyFilters.waitForBuild()
		if count := countFilteredKeys(t, f.Range, 1000); count < 950 {
			t.Fatalf("the filter denied %d of 1000 absent keys: expected at least 950", count)
		}
		for _, mutation := range mutations[keysPerBuildIterator-500:] {
			expectNewestVersion(t, f.Range, string(mutation.Key), 10)
		}
	})
}

// waitForBuild runs in virtual time.
func (b *keyFilterBuilder) waitForBuild() {
	for b.isRunning.Load() {
		time.Sleep(time.Millisecond)
	}
}

func (f *fixture) loadRow(key string, valueSize int, commitTS kv.Timestamp) {
	var effects Effects
	options := IngestionOptions{ReadTS: commitTS - 2, StartTS: commitTS - 1, CommitTS: commitTS}
	_, _, err := f.EvaluateIngestion(&effects, kv.AppendRow(nil, []byte(key), make([]byte, valueSize)), options)
	requireNoError(f.t, err)
	requireNoError(f.t, f.ApplyIngestion(effects.Data))
}

// Each source of versions writes the key "x\x00" at 20, while the range has a filter, and returns the range that then has the key.
func TestKeyFilterMissesNoSourceOfVersions(t *testing.T) {
	const key = "x\x00"
	writeTo := func(f *fixture, r *Range) *Range {
		(&fixture{Range: r, t: f.t}).write(20, newPut(key, "v"))
		return r
	}
	for name, write := range map[string]func(t *testing.T, f *fixture) *Range{
		"apply": func(_ *testing.T, f *fixture) *Range { return writeTo(f, f.Range) },
		"window": func(t *testing.T, f *fixture) *Range {
			source := newFixture(t)
			source.write(20, newPut(key, "v"))
			requireNoError(t, errors.Join(f.DeferEffects(source.log), f.FinishDeferredEffects()))
			return f.Range
		},
		"small load": func(_ *testing.T, f *fixture) *Range { f.loadRow(key, 1, 20); return f.Range },
		"ingestion":  func(_ *testing.T, f *fixture) *Range { f.loadRow(key, minIngestedSize, 20); return f.Range },
		"split": func(t *testing.T, f *fixture) *Range {
			parts, err := f.Split(newState(1, "", "m", 1), []*pb.RangeState{newState(2, "m", "", 1)})
			requireNoError(t, err)
			requireKeyFilter(t, f.Range)
			return writeTo(f, parts[0])
		},
		"reassignment": func(t *testing.T, f *fixture) *Range {
			parts, err := f.Reassign([]*pb.RangeState{newState(2, "m", "", 1)})
			requireNoError(t, err)
			return writeTo(f, parts[0])
		},
		"snapshot": func(t *testing.T, f *fixture) *Range {
			source := newFixture(t)
			header, chunks := readSnapshot(t, writeTo(source, source.Range), source.getState())
			installed, err := installSnapshot(f.engine, header, chunks, f.Range)
			requireNoError(t, err)
			return installed
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			requireKeyFilter(t, f.Range)
			if _, isFiltered := readNewestVersion(t, f.Range, key); !isFiltered {
				t.Fatal("the filter did not deny the absent key")
			}
			owner := write(t, f)
			// A read that began before the change still uses the old range, and fills the cache that the new one shares.
			expectNewestVersion(t, f.Range, key, 20)
			expectNewestVersion(t, owner, key, 20)
			requireKeyFilter(t, owner)
			expectNewestVersion(t, owner, key, 20)
			requireNoError(t, errors.Join(owner.Destroy(), f.Destroy()))
			if size := f.engine.keyFilters.budget.availableSize.Load(); size != engine.MinMemoryLimit/keyFilterMemoryDivisor {
				t.Fatalf("available_size=%d: expected the whole budget", size)
			}
		})
	}
}

func TestKeyFilterHasTheWritesDuringItsBuild(t *testing.T) {
	f := newHookedFixture(t)
	f.write(10, newPut("old", "v"))
	requireNoError(t, f.engine.Flush())
	f.prewrite(newPrewrite(19, newPut("new", "v")))
	var hasCommitted atomic.Bool
	f.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isCalledBy("buildKeyFilter") && !hasCommitted.Swap(true) {
			f.commit([][]byte{[]byte("new")}, 19, 20)
			if f.keyFilter.current.Load().isComplete.Load() {
				t.Error("the filter is complete before its build has read a key")
			}
		}
		return nil
	})
	if requireKeyFilter(t, f.Range); !hasCommitted.Load() {
		t.Fatal("the build read no table: expected a commit during it")
	}
	expectNewestVersion(t, f.Range, "old", 10)
	expectNewestVersion(t, f.Range, "new", 20)
}

func TestKeyFilterIsNotBuiltDuringAnIngestion(t *testing.T) {
	f := newHookedFixture(t)
	var hasTried atomic.Bool
	f.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isCalledBy("applyIngestion") && !hasTried.Swap(true) {
			if requireNoError(t, f.buildKeyFilter()); f.keyFilter.current.Load() != nil {
				t.Error("the range has a filter, which lacks the ingested key")
			}
		}
		return nil
	})
	if f.loadRow("loaded", minIngestedSize, 20); !hasTried.Load() {
		t.Fatal("the load created no file: expected an ingestion")
	}
}

func TestKeyFilterIsDroppedAfterAReadError(t *testing.T) {
	f, errRead := newHookedFixture(t), errors.New("injected read error")
	f.write(10, newPuts(5000, "v")...)
	requireNoError(t, f.engine.Flush())
	var readCount atomic.Int64
	f.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isCalledBy("buildKeyFilter") && readCount.Add(1) == 8 {
			return errRead
		}
		return nil
	})
	if err := f.buildKeyFilter(); !errors.Is(err, errRead) || f.keyFilter.current.Load() != nil {
		t.Fatalf("err=%v filter=%p: expected the injected error and no filter", err, f.keyFilter.current.Load())
	}
}

func TestKeyFiltersHaveBoundedMemoryAndFalsePositives(t *testing.T) {
	f := newFixture(t)
	requireKeyFilter(t, f.Range)
	if f.write(10, newPuts(minKeyFilterWordCount*64/4, "v")...); f.keyFilter.current.Load() != nil {
		t.Fatal("the range has kept a filter with 4 bits for each key")
	}
	f.engine.keyFilters.budget.availableSize.Store(8 * minKeyFilterWordCount)
	if requireNoError(t, f.buildKeyFilter()); f.keyFilter.current.Load() != nil {
		t.Fatal("the range has a filter beyond the budget")
	}
}

func TestIncompleteKeyFilterDeniesNoKey(t *testing.T) {
	f := newFixture(t)
	if f.write(10, newPut("old", "v")); f.createKeyFilter() == nil {
		t.Fatal("the range has no key filter")
	}
	expectNewestVersion(t, f.Range, "old", 10)
}
