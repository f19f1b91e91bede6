package mvcc

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// memTableBytesPerWord sizes a generation at 16 bits or more for each version of a full memtable.
const memTableBytesPerWord = 512

// memTableFilter proves that no memtable has a record of a key's versions, so that a point read may skip the memtables.
// Pebble has no filter for them, and a seek in one costs more than the filters of all tables. See journal/memtable-filter.md.
//
// Invariant: from before a batch is committed until its memtable is flushed, one of the two generations holds its keys.
type memTableFilter struct {
	mutex       sync.Mutex // Guards the replacement of generations, and their writerCount and lastSequence.
	generations atomic.Pointer[filterGenerations]
}

// filterGenerations is immutable. Batches are added to current.
type filterGenerations struct{ current, previous *filterGeneration }

// filterGeneration holds the prefixes of the versions in some batches.
type filterGeneration struct {
	words            bloomFilter
	hasRangeDeletion atomic.Bool

	writerCount  int           // Batches that are being committed.
	lastSequence pebble.SeqNum // The highest of the committed batches.
}

func (f *memTableFilter) initialize(memTableSize int64) {
	wordCount := getPowerOfTwo(memTableSize/memTableBytesPerWord, 1, math.MaxInt32)
	f.generations.Store(&filterGenerations{newFilterGeneration(wordCount), newFilterGeneration(wordCount)})
}

func newFilterGeneration(wordCount int) *filterGeneration {
	return &filterGeneration{words: make(bloomFilter, wordCount)}
}

func (g *filterGeneration) mayContain(hash uint64) bool {
	return g.words.mayContain(hash) || g.hasRangeDeletion.Load()
}

func (g *filterGeneration) addBatch(batch *pebble.Batch) error {
	hashes := make([]uint64, 0, bloomBatchSize)
	for reader := batch.Reader(); ; {
		kind, key, _, hasRecord, err := reader.Next()
		if !hasRecord || len(hashes) == cap(hashes) {
			g.words.addHashes(hashes)
			hashes = hashes[:0]
		}
		switch {
		case !hasRecord:
			return err
		case kind == pebble.InternalKeyKindRangeDelete && key[0] <= columnWrite:
			g.hasRangeDeletion.Store(true)
		case key[0] == columnWrite:
			hashes = append(hashes, hashKey(key[:getPrefixSize(key)]))
		}
	}
}

// commitBatch adds the keys of batch to the filter, and then commits it.
func (f *memTableFilter) commitBatch(batch *pebble.Batch) error {
	if batch.Empty() {
		return nil
	}
	f.mutex.Lock()
	generation := f.generations.Load().current
	generation.writerCount++
	f.mutex.Unlock()

	encoded := batch.Repr() // Pebble writes the sequence number into it, and a large batch then gives it up.
	err := generation.addBatch(batch)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	sequence := batchrepr.ReadSeqNum(encoded)
	if sequence == 0 {
		sequence = math.MaxUint64 // Nothing can prove that this batch is flushed.
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	generation.writerCount, generation.lastSequence = generation.writerCount-1, max(generation.lastSequence, sequence)
	return err
}

// handleFlushEnd starts a generation if all batches of the previous one are in tables. Memtables flush whole and in
// order, and Pebble reports a flush after new iterators see its tables.
func (f *memTableFilter) handleFlushEnd(info pebble.FlushInfo) {
	if info.Err != nil {
		return
	}
	var flushedSequence pebble.SeqNum
	for index := range info.Output {
		flushedSequence = max(flushedSequence, info.Output[index].LargestSeqNum)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if g := f.generations.Load(); g.previous.writerCount == 0 && g.previous.lastSequence <= flushedSequence {
		f.generations.Store(&filterGenerations{newFilterGeneration(len(g.current.words)), g.current})
	}
}

// mayContain reports whether a memtable may hold, or delete, a record of columnWrite with prefix. If not, the tables of
// an iterator that is created afterwards show every such record that was committed before the call.
func (f *memTableFilter) mayContain(prefix []byte) bool {
	return f.generations.Load().mayContain(prefix)
}

func (g *filterGenerations) mayContain(prefix []byte) bool {
	hash := hashKey(prefix)
	return g.current.mayContain(hash) || g.previous.mayContain(hash)
}
