package client

import (
	"bytes"
	"encoding/binary"
)

const int64Size = 8

// EncodeInt64 returns the 8 big-endian bytes of value, as AddInt64 stores them. The results for values from 0 on sort in numeric order.
func EncodeInt64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

// DecodeInt64 is the inverse of EncodeInt64. As for AddInt64, an absent key counts as 0, so a nil value decodes to 0. Any other value
// without 8 bytes yields ErrInvalidArgument.
func DecodeInt64(value []byte) (int64, error) {
	switch {
	case value == nil:
		return 0, nil
	case len(value) != int64Size:
		return 0, newError(ErrInvalidArgument, "value=%.64q has %d bytes: expected an int64 of %d bytes", value, len(value), int64Size)
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

// GetPrefixRange returns the bounds of the keys that start with prefix, for ScanRange, DeleteRange and WatchChanges. end is empty,
// which means unbounded, if prefix is empty or has only 0xff bytes. The results share no memory with prefix.
func GetPrefixRange(prefix []byte) (start, end []byte) {
	size := len(prefix)
	for size > 0 && prefix[size-1] == 0xff {
		size--
	}
	if size > 0 {
		end = bytes.Clone(prefix[:size])
		end[size-1]++
	}
	return bytes.Clone(prefix), end
}
