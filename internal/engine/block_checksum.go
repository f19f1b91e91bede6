package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// minLargeBlockSize exceeds a table's footer and an ordinary data block, whose checksums are thus not computed twice.
const minLargeBlockSize = 2 * DataBlockSize

// VerifyLargeBlock returns pebble.ErrCorruption if data, which Pebble has read at offset, is a large block with a wrong
// checksum. On a mismatch, Pebble would search for a flipped bit by computing the checksum up to 327,680 times, which
// takes over a minute for 4 MiB. Each read of a local table is either the footer or one block with its trailer.
func VerifyLargeBlock(data []byte, offset int64) error {
	if len(data) < minLargeBlockSize {
		return nil
	}
	size := len(data) - block.TrailerLen
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	actual, expected := checksummer.Checksum(data[:size], data[size]), binary.LittleEndian.Uint32(data[size+1:])
	if actual != expected {
		return fmt.Errorf("%w: block at offset=%d with size=%d has checksum=%x: expected %x",
			pebble.ErrCorruption, offset, size, actual, expected)
	}
	return nil
}
