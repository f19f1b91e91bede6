package feed

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"github.com/perkv/perkv/internal/kv"
)

// samplesPerRun is the number of commit timestamps that are sampled from each Config.MemoryLimit bytes.
const samplesPerRun = 256

// overflowError reports that the changes of an interval exceed the memory and the temporary file.
type overflowError struct {
	untilTS kv.Timestamp // It ends a shorter interval that is not empty.
}

func (e *overflowError) Error() string {
	return fmt.Sprintf("the changes after timestamp %d exceed the space for sorting", e.untilTS)
}

// sortEntry is one encoded change.
type sortEntry struct {
	commitTS kv.Timestamp
	encoded  []byte
}

const sortEntrySize = int64(unsafe.Sizeof(sortEntry{}))

// sorter orders the changes of one interval by commit timestamp, with an external merge sort.
type sorter struct {
	memoryLimit int64
	untilTS     kv.Timestamp
	file        runFile

	entries      []sortEntry // Those that are not in file.
	bufferedSize int64       // Of entries and their changes.

	totalSize   int64
	changeCount int64
	minCommitTS kv.Timestamp
	samples     []kv.Timestamp // They are evenly spaced in totalSize.
}

func newSorter(config Config, untilTS kv.Timestamp) *sorter {
	return &sorter{memoryLimit: config.MemoryLimit, untilTS: untilTS, minCommitTS: untilTS, file: runFile{sizeLimit: config.SpillLimit}}
}

func (s *sorter) closeFile() { s.file.closeFile() }

// estimateChangeCount returns how many of the changes have encodedSize bytes together.
func (s *sorter) estimateChangeCount(encodedSize int64) int {
	return int(s.changeCount * encodedSize / max(s.totalSize-s.changeCount*sortEntrySize, encodedSize))
}

// addBlock adds the changes of block, which it retains.
func (s *sorter) addBlock(block []byte) error {
	sampleSpacing := max(s.memoryLimit/samplesPerRun, 1)
	for len(block) > 0 {
		var change kv.Change
		remainder, isValid := kv.CutChange(block, &change)
		if !isValid {
			return errMalformedPage
		}
		encoded := block[:len(block)-len(remainder)]
		s.entries, block = append(s.entries, sortEntry{change.CommitTS, encoded}), remainder
		size := int64(len(encoded)) + sortEntrySize
		s.changeCount++
		s.bufferedSize, s.totalSize, s.minCommitTS = s.bufferedSize+size, s.totalSize+size, min(s.minCommitTS, change.CommitTS)
		for int64(len(s.samples))*sampleSpacing < s.totalSize {
			s.samples = append(s.samples, change.CommitTS)
		}
	}
	if s.bufferedSize <= s.memoryLimit {
		return nil
	}
	return s.freeMemory()
}

// freeMemory moves the entries to the file, or returns an *overflowError. A single commit may exceed the memory limit,
// because no shorter interval exists and its batch needs that memory anyway.
func (s *sorter) freeMemory() error {
	if s.file.hasSpace(s.bufferedSize) && s.file.appendRun(s.sortEntries()) {
		clear(s.entries)
		s.entries, s.bufferedSize = s.entries[:0], 0
		return nil
	}
	if s.minCommitTS == s.untilTS {
		return checkCommitSize(s.untilTS, s.totalSize)
	}
	// The spans that are not read yet have changes too, so the shorter interval has only a quarter of the present ones.
	slices.Sort(s.samples)
	return &overflowError{min(s.samples[len(s.samples)/4], s.untilTS-1)}
}

func (s *sorter) sortEntries() []sortEntry {
	slices.SortFunc(s.entries, func(a, b sortEntry) int { return cmp.Compare(a.commitTS, b.commitTS) })
	return s.entries
}

// visitChanges calls visit with each encoded change, by ascending commit timestamp. visit may retain its argument.
func (s *sorter) visitChanges(visit func(encoded []byte) error) error {
	entries := s.sortEntries()
	visitUntil := func(commitTS kv.Timestamp) error {
		for ; len(entries) > 0 && entries[0].commitTS <= commitTS; entries = entries[1:] {
			if err := visit(entries[0].encoded); err != nil {
				return err
			}
		}
		return nil
	}
	err := s.file.mergeRuns(func(entry sortEntry) error {
		if err := visitUntil(entry.commitTS); err != nil {
			return err
		}
		return visit(entry.encoded)
	})
	if err != nil {
		return err
	}
	return visitUntil(s.untilTS)
}
