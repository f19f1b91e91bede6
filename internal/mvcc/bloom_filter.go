package mvcc

import (
	"math/bits"
	"sync/atomic"
)

// bloomBatchSize is the number of hashes that a call of addHashes should have.
const bloomBatchSize = 32

// bloomFilter is a Bloom filter in which a hash sets three bits of one word. It is safe for concurrent use.
type bloomFilter []atomic.Uint64

func (f bloomFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f bloomFilter) mayContain(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}

// addHashes returns the number of hashes that f did not match before. It loads the words before it sets any, because the cache
// misses of loads overlap and those of Or do not.
func (f bloomFilter) addHashes(hashes []uint64) (addedCount int64) {
	for _, hash := range hashes {
		word, _ := f.locateBits(hash)
		word.Load()
	}
	for _, hash := range hashes {
		if word, mask := f.locateBits(hash); word.Load()&mask != mask {
			word.Or(mask)
			addedCount++
		}
	}
	return addedCount
}
