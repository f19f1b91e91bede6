package feed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

const testMemoryLimit = 16 << 10

// generateChanges returns changes in key order, with commit timestamps from 1 to timestampCount.
func generateChanges(changeCount, timestampCount int) []kv.Change {
	random, changes := rand.New(rand.NewPCG(1, 2)), make([]kv.Change, changeCount)
	for index := range changes {
		changes[index] = kv.Change{Key: fmt.Appendf(nil, "%08d", index), CommitTS: 1 + random.Uint64N(uint64(timestampCount))}
		if index%3 > 0 {
			changes[index].Value = make([]byte, random.IntN(1000))
		}
	}
	return changes
}

// sortChanges returns the batches of changes, which it adds in blocks of 10.
func sortChanges(s *sorter, changes []kv.Change) (batches []Batch, err error) {
	defer s.closeFile()
	for page := range slices.Chunk(changes, 10) {
		var block []byte
		for _, change := range page {
			block = kv.AppendChange(block, &change)
		}
		if err := s.addBlock(block); err != nil {
			return nil, err
		}
		if s.bufferedSize > testMemoryLimit && s.minCommitTS < s.untilTS {
			return nil, fmt.Errorf("buffered_size=%d exceeds the memory limit", s.bufferedSize)
		}
	}
	builder := batchBuilder{deliver: func(batch Batch) error {
		batches = append(batches, batch)
		return nil
	}}
	if err := s.visitChanges(builder.addChange); err != nil {
		return nil, err
	}
	err = builder.flushBatch(s.untilTS)
	return batches, err
}

func requireSortedBatches(t *testing.T, batches []Batch, changes []kv.Change) {
	t.Helper()
	expected := slices.Clone(changes)
	slices.SortStableFunc(expected, func(a, b kv.Change) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
	for _, batch := range batches {
		count, _ := slices.BinarySearchFunc(expected, batch.ResolvedTS+1, func(c kv.Change, ts uint64) int { return cmp.Compare(c.CommitTS, ts) })
		if !slices.EqualFunc(batch.Changes, expected[:count], func(a, b kv.Change) bool {
			return bytes.Equal(kv.AppendChange(nil, &a), kv.AppendChange(nil, &b))
		}) {
			t.Fatalf("the batch at resolved_ts=%d has %d changes: expected the %d up to it, in order", batch.ResolvedTS, len(batch.Changes), count)
		}
		expected = expected[count:]
	}
	if len(expected) > 0 {
		t.Fatalf("%d changes are in no batch", len(expected))
	}
}

func TestBacklogIsSortedInAFileThatLeavesNothingBehind(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	changes, s := generateChanges(10_000, 500), newSorter(Config{MemoryLimit: testMemoryLimit, SpillLimit: 1 << 30}, 600)
	batches, err := sortChanges(s, changes)
	if err != nil || len(batches) < 3 || len(s.file.runs) < 100 {
		t.Fatalf("err=%v batch_count=%d run_count=%d: expected several batches from many runs", err, len(batches), len(s.file.runs))
	}
	requireSortedBatches(t, batches, changes)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the temporary directory has %v (err=%v): expected no file", entries, err)
	}
}

func TestOverflowSelectsAShorterInterval(t *testing.T) {
	for name, directory := range map[string]string{"size limit": t.TempDir(), "missing directory": filepath.Join(t.TempDir(), "absent")} {
		t.Setenv("TMPDIR", directory)
		_, err := sortChanges(newSorter(Config{MemoryLimit: testMemoryLimit, SpillLimit: 100 << 10}, 1000), generateChanges(1000, 1000))
		if overflow, _ := errors.AsType[*overflowError](err); overflow == nil || overflow.untilTS < 100 || overflow.untilTS > 450 {
			t.Errorf("%s: err=%v: expected an interval that ends near 250", name, err)
		}
	}
}

func TestSingleCommitMayExceedEveryLimit(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	changes := generateChanges(5000, 1)
	batches, err := sortChanges(newSorter(Config{MemoryLimit: testMemoryLimit, SpillLimit: 100 << 10}, 1), changes)
	if err != nil || len(batches) != 1 {
		t.Fatalf("err=%v batch_count=%d: expected one batch", err, len(batches))
	}
	requireSortedBatches(t, batches, changes)
}

func TestTruncatedBlockIsRejected(t *testing.T) {
	block := kv.AppendChange(nil, &kv.Change{Key: []byte("key"), Value: []byte("value"), PreviousValue: []byte("old"), CommitTS: 1})
	for size := 1; size < len(block); size++ {
		if err := newSorter(Config{MemoryLimit: testMemoryLimit}, 1).addBlock(block[:size]); !errors.Is(err, errMalformedPage) {
			t.Errorf("size=%d: err=%v: expected %v", size, err, errMalformedPage)
		}
	}
}
