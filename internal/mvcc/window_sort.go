package mvcc

import (
	"bytes"
	"cmp"
	"slices"
)

// minRadixSortCount is the number of entries from which a radix sort is faster than a comparison sort.
const minRadixSortCount = 128

// sortEntries orders x.entries, which are in log order, by key and then by offset. A comparison sort of a whole window
// mispredicts a branch in every other comparison, and reads the keys of tied abbreviations many times.
func (x *windowIndex) sortEntries() {
	compareEntries := func(a, b windowEntry) int {
		if a.abbreviation != b.abbreviation {
			return cmp.Compare(a.abbreviation, b.abbreviation)
		}
		return cmp.Or(bytes.Compare(x.getKey(a), x.getKey(b)), cmp.Compare(a.offset, b.offset))
	}
	if len(x.entries) < minRadixSortCount {
		slices.SortFunc(x.entries, compareEntries)
		return
	}
	x.sortByAbbreviation()
	for entries := x.entries; len(entries) > 0; {
		tieCount := 1
		for tieCount < len(entries) && entries[tieCount].abbreviation == entries[0].abbreviation {
			tieCount++
		}
		if tieCount > 1 {
			slices.SortFunc(entries[:tieCount], compareEntries)
		}
		entries = entries[tieCount:]
	}
}

// sortByAbbreviation is a stable radix sort, with one pass for each byte in which the abbreviations differ.
func (x *windowIndex) sortByAbbreviation() {
	var varyingBits uint64
	for _, entry := range x.entries {
		varyingBits |= entry.abbreviation ^ x.entries[0].abbreviation
	}
	source, target := x.entries, slices.Grow(x.spareEntries[:0], len(x.entries))[:len(x.entries)]
	for shift := 0; shift < 64; shift += 8 {
		if uint8(varyingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for _, entry := range source {
			offsets[uint8(entry.abbreviation>>shift)]++
		}
		total := uint32(0)
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, entry := range source {
			offset := &offsets[uint8(entry.abbreviation>>shift)]
			target[*offset] = entry
			*offset++
		}
		source, target = target, source
	}
	x.entries, x.spareEntries = source, target
}
