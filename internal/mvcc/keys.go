package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
)

// A record's engine key is a prefix and a suffix:
//
//	prefix: column, user key with each 0x00 followed by 0xff, 0x00 0x01
//	suffix: inverted big-endian timestamp, suffixSize
//
// No prefix extends another, so byte order is the order by column, user key and descending timestamp.
// A key without a suffix never ends with the byte suffixSize.
const (
	columnEngine     = 'a' // Format version, cluster id and safe points.
	columnCheckpoint = 'c' // Range states and lock columns.
	columnData       = 'd' // Long values, at their start timestamps.
	columnLockRecord = 'l' // Commit records of lock-only mutations, at their commit timestamps.
	columnRollback   = 'r' // Rollback records, at their start timestamps.
	columnWrite      = 'w' // Commit records of puts and deletes (versions), at their commit timestamps.
	columnOutcome    = 'x' // The outcomes of collected commit records. See outcome_keys.go.

	suffixSize   = 9
	maxTimestamp = kv.Timestamp(math.MaxUint64)
)

// recordColumns lists, in key order, the columns that are keyed by user key.
const recordColumns = string(rune(columnData)) + string(rune(columnLockRecord)) + string(rune(columnRollback)) +
	string(rune(columnWrite))

func appendPrefix(buffer []byte, column byte, key []byte) []byte {
	buffer = append(buffer, column)
	for {
		index := bytes.IndexByte(key, 0)
		if index < 0 {
			return append(append(buffer, key...), 0, 1)
		}
		buffer = append(append(buffer, key[:index+1]...), 0xff)
		key = key[index+1:]
	}
}

// appendPrefixEnd appends an engine key that follows the records with prefix, and precedes every later prefix.
func appendPrefixEnd(buffer, prefix []byte) []byte {
	buffer = append(buffer, prefix...)
	buffer[len(buffer)-1]++ // The terminator becomes 0x00 0x02.
	return buffer
}

func appendSuffix(prefix []byte, timestamp kv.Timestamp) []byte {
	return append(binary.BigEndian.AppendUint64(prefix, ^timestamp), suffixSize)
}

func appendRecordKey(buffer []byte, column byte, key []byte, timestamp kv.Timestamp) []byte {
	return appendSuffix(appendPrefix(buffer, column, key), timestamp)
}

// splitRecordKey returns the prefix and timestamp of a record's key.
func splitRecordKey(recordKey []byte) ([]byte, kv.Timestamp) {
	prefixSize := len(recordKey) - suffixSize
	return recordKey[:prefixSize], ^binary.BigEndian.Uint64(recordKey[prefixSize:])
}

// appendUserKey appends the user key that prefix encodes.
func appendUserKey(buffer, prefix []byte) []byte {
	escaped := prefix[1 : len(prefix)-2]
	index := bytes.IndexByte(escaped, 0)
	if index < 0 {
		return append(buffer, escaped...)
	}
	// Zeros come in runs, as in a big-endian integer, so a search and a copy for each would cost more than this loop.
	size := len(buffer) + index
	for buffer = append(buffer, escaped...); index < len(escaped); index, size = index+1, size+1 {
		if buffer[size] = escaped[index]; escaped[index] == 0 {
			index++
		}
	}
	return buffer[:size]
}

// isRecordKey reports whether appendRecordKey can produce recordKey.
func isRecordKey(recordKey []byte) bool {
	if len(recordKey) < 3+suffixSize || recordKey[len(recordKey)-1] != suffixSize {
		return false
	}
	prefix, _ := splitRecordKey(recordKey)
	escaped, hasTerminator := bytes.CutSuffix(prefix[1:], []byte{0, 1})
	return hasTerminator && bytes.Count(escaped, []byte{0}) == bytes.Count(escaped, []byte{0, 0xff})
}

// getColumnBounds returns the engine keys that enclose the records of the user keys in [startKey, endKey).
func getColumnBounds(column byte, startKey, endKey []byte) (lower, upper []byte) {
	buffer := appendPrefix(make([]byte, 0, len(startKey)+len(endKey)+6), column, startKey)
	lowerSize := len(buffer)
	if len(endKey) == 0 {
		buffer = append(buffer, column+1, 0, 0)
	} else {
		buffer = appendPrefix(buffer, column, endKey)
	}
	return buffer[:lowerSize:lowerSize], buffer[lowerSize:]
}

func getPrefixSize(engineKey []byte) int {
	if size := len(engineKey); size >= suffixSize && engineKey[size-1] == suffixSize {
		return size - suffixSize
	}
	return len(engineKey)
}

// appendSeparator appends a short key in [low, high), for an index block.
func appendSeparator(buffer, low, high []byte) []byte {
	limit := min(getPrefixSize(low), getPrefixSize(high)-1)
	for index := range limit {
		if low[index] != high[index] {
			if high[index] == suffixSize {
				break
			}
			return append(buffer, high[:index+1]...)
		}
	}
	return append(buffer, low...)
}

func newComparer() *pebble.Comparer {
	return &pebble.Comparer{
		Name:                 "perkv.mvcc.1",
		Compare:              bytes.Compare,
		Equal:                bytes.Equal,
		ComparePointSuffixes: bytes.Compare,
		CompareRangeSuffixes: bytes.Compare,
		AbbreviatedKey:       pebble.DefaultComparer.AbbreviatedKey,
		FormatKey:            pebble.DefaultComparer.FormatKey,
		Split:                getPrefixSize,
		Separator:            appendSeparator,
		Successor:            func(buffer, key []byte) []byte { return append(buffer, key...) },
		ImmediateSuccessor:   appendPrefixEnd,
	}
}
