package kv

import (
	"encoding/binary"
	"slices"
)

// A change block is a sequence of changes. Each is a key with a uvarint length, a little-endian commit timestamp, a byte
// of flags, and then the value and the previous value, if present, with uvarint lengths.
const (
	changeHasValue = 1 << iota
	changeHasPreviousValue

	changeHeaderSize = 9 // The commit timestamp and the flags.
)

// MaxChangeSpanCount bounds the spans of one pb.ReadChangesRequest.
const MaxChangeSpanCount = 8192

// Change is one committed version of a key.
type Change struct {
	Key           []byte
	Value         []byte // Nil for a delete.
	PreviousValue []byte // Nil if the key had no value, or if previous values were not requested.
	CommitTS      Timestamp
}

// AppendChange appends change to block.
func AppendChange(block []byte, change *Change) []byte {
	block = slices.Grow(block, len(change.Key)+len(change.Value)+len(change.PreviousValue)+changeHeaderSize+3*binary.MaxVarintLen32)
	block = binary.LittleEndian.AppendUint64(appendField(block, change.Key), change.CommitTS)
	flagsIndex := len(block)
	block = append(block, 0)
	if change.Value != nil {
		block[flagsIndex] |= changeHasValue
		block = appendField(block, change.Value)
	}
	if change.PreviousValue != nil {
		block[flagsIndex] |= changeHasPreviousValue
		block = appendField(block, change.PreviousValue)
	}
	return block
}

// CutChange sets change to the first change of block, whose memory it aliases, and returns the remaining changes.
func CutChange(block []byte, change *Change) (remainder []byte, isValid bool) {
	key, remainder := cutField(block)
	if len(remainder) < changeHeaderSize {
		return nil, false
	}
	*change = Change{Key: key, CommitTS: binary.LittleEndian.Uint64(remainder)}
	flags := remainder[changeHeaderSize-1]
	remainder = remainder[changeHeaderSize:]
	if flags&changeHasValue != 0 {
		change.Value, remainder = cutField(remainder)
	}
	if flags&changeHasPreviousValue != 0 {
		change.PreviousValue, remainder = cutField(remainder)
	}
	return remainder, remainder != nil
}
