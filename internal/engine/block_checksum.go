package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// minLargeBlockSize exceeds an ordinary data block, whose checksum is thus not computed twice. A larger block is verified before Pebble
// sees it: on a mismatch, Pebble would search for a flipped bit by computing the checksum up to 327,680 times, which takes over a minute for 4 MiB.
const minLargeBlockSize = 2 * DataBlockSize

// verifyBlock returns pebble.ErrCorruption if data, which is the block at offset with its trailer, has a wrong checksum.
func verifyBlock(data []byte, offset int64) error {
	size := len(data) - block.TrailerLen
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	actual, expected := checksummer.Checksum(data[:size], data[size]), binary.LittleEndian.Uint32(data[size+1:])
	if actual != expected {
		return fmt.Errorf("%w: block at offset=%d with size=%d has checksum=%x: expected %x",
			pebble.ErrCorruption, offset, size, actual, expected)
	}
	return nil
}
