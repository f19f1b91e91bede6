package kv

import (
	"bytes"
	"encoding/binary"
)

// PrefixedKey is a key with a copy of its first 16 bytes, for the entries of an ordered index. Most comparisons then read no other
// cache line.
type PrefixedKey struct {
	high, low uint64 // Big-endian, padded with zeros.
	Key       []byte
}

// NewPrefixedKey returns key, which it retains, with its prefix.
func NewPrefixedKey(key []byte) PrefixedKey {
	prefixed := PrefixedKey{Key: key}
	if len(key) < 8 {
		for index, value := range key {
			prefixed.high |= uint64(value) << (56 - 8*index)
		}
		return prefixed
	}
	// The second load overlaps the first if the key is shorter than 16 bytes. A copy to an array would stall both loads.
	size := min(len(key), 16)
	prefixed.high, prefixed.low = binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[size-8:])<<(8*(16-size))
	return prefixed
}

// IsBefore reports whether k.Key sorts before other.Key.
func (k *PrefixedKey) IsBefore(other *PrefixedKey) bool {
	switch {
	case k.high != other.high:
		return k.high < other.high
	case k.low != other.low:
		return k.low < other.low
	}
	return bytes.Compare(k.Key, other.Key) < 0
}

// FindFloorIndex returns the index of the last of the ascending keys that is not after key, or -1.
func FindFloorIndex(keys []PrefixedKey, key []byte) int {
	target, start, end := NewPrefixedKey(key), 0, len(keys)
	for start < end {
		if middle := (start + end) / 2; target.IsBefore(&keys[middle]) {
			end = middle
		} else {
			start = middle + 1
		}
	}
	return start - 1
}
