package kv

import (
	"bytes"
	"encoding/binary"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A row block holds rows in strictly ascending key order, each a key and a value with uvarint lengths.

// AppendRow appends a row to block.
func AppendRow(block, key, value []byte) []byte { return appendField(appendField(block, key), value) }

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// CutRow returns the first row of block and the remaining rows, which all alias block. key is nil if the row is
// truncated.
func CutRow(block []byte) (key, value, remainder []byte) {
	key, remainder = cutField(block)
	if value, remainder = cutField(remainder); value == nil {
		return nil, nil, nil
	}
	return key, value, remainder
}

func cutField(data []byte) (field, remainder []byte) {
	size, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || size > uint64(len(data)-prefixSize) {
		return nil, nil
	}
	return data[prefixSize:][:size:size], data[prefixSize:][size:]
}

// RowBlockSummary describes a row block. The keys alias the block.
type RowBlockSummary struct {
	FirstKey, LastKey []byte
	RowCount          int
}

// ValidateRowBlock checks that block has at least one row, and the encoding, limits and order of all rows.
func ValidateRowBlock(block []byte) (summary RowBlockSummary, err error) {
	for summary.RowCount == 0 || len(block) > 0 {
		var key, value []byte
		key, value, block = CutRow(block)
		if err := ValidateRow(summary.LastKey, key, value); err != nil {
			return summary, err
		}
		if summary.RowCount == 0 {
			summary.FirstKey = key
		}
		summary.LastKey = key
		summary.RowCount++
	}
	return summary, nil
}

// ValidateRow checks the limits of a row, and that its key is above previousKey.
func ValidateRow(previousKey, key, value []byte) error {
	if err := ValidateKey(key); err != nil {
		return err
	}
	if bytes.Compare(key, previousKey) <= 0 {
		return NewError(pb.Code_CODE_INVALID_ARGUMENT, "key=%.64q follows key=%.64q: expected strictly ascending keys",
			key, previousKey)
	}
	return ValidateValue(value)
}
