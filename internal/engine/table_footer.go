package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// Every release has written its tables in tableFormat, whose footer has no checksum. Pebble trusts that footer: with another version it
// returns wrong values or panics, and a wrong handle may select another block with a valid checksum. A footer is the checksum type, the
// handles of the metaindex and of the index, padding, the version and a magic number.
const (
	tableFormat = sstable.TableFormatPebblev4
	// maxMetaindexSize is far above the few handles that a metaindex lists.
	maxMetaindexSize = 4 << 10
	filterNamePrefix = "fullfilter."
)

// VerifyTableRead returns pebble.ErrCorruption if data, which Pebble has read at offset of a table of tableSize bytes, has a fault that
// Pebble would miss or handle badly. Each read of a local table is either its end or one block with its trailer. readAt reads from the table.
func VerifyTableRead(data []byte, offset, tableSize int64, readAt func(data []byte, offset int64) error) error {
	switch {
	case offset+int64(len(data)) == tableSize:
		return verifyFooter(data, tableSize, readAt)
	case len(data) >= minLargeBlockSize:
		return verifyBlock(data, offset)
	}
	return nil
}

// verifyFooter compares each field of the footer at the end of tail with a constant, or with data that has a checksum.
func verifyFooter(tail []byte, tableSize int64, readAt func(data []byte, offset int64) error) error {
	footerSize := tableFormat.FooterSize()
	footer := tail[max(len(tail)-footerSize, 0):]
	errFooter := fmt.Errorf("%w: the table's footer %x is invalid", pebble.ErrCorruption, footer)
	magic, version := tableFormat.AsTuple()
	suffix := append(binary.LittleEndian.AppendUint32(nil, version), magic...)
	if len(footer) < footerSize || footer[0] != byte(block.ChecksumTypeCRC32c) || !bytes.HasSuffix(footer, suffix) {
		return errFooter
	}
	metaindex, handleSize := block.DecodeHandle(footer[1:])
	index, _ := block.DecodeHandle(footer[1+handleSize:])
	footerOffset := uint64(tableSize) - uint64(footerSize)
	if metaindex.Length > maxMetaindexSize || metaindex.Offset > footerOffset || getBlockEnd(metaindex) != footerOffset ||
		index.Length == 0 || max(index.Offset, index.Length) > metaindex.Offset || getBlockEnd(index) > metaindex.Offset {
		return errFooter
	}
	content := make([]byte, metaindex.Length+block.TrailerLen)
	if err := readAt(content, int64(metaindex.Offset)); err != nil {
		return err
	}
	if err := verifyBlock(content, int64(metaindex.Offset)); err != nil {
		return err
	}
	entries, err := rowblk.NewRawIter(bytes.Compare, content[:metaindex.Length])
	if err != nil {
		return err
	}
	defer entries.Close()
	for isValid := entries.First(); isValid; isValid = entries.Next() {
		// The data blocks precede the filter, and the index follows it.
		listed, _ := block.DecodeHandle(entries.Value())
		if listed.Offset == index.Offset || bytes.HasPrefix(entries.Key().UserKey, []byte(filterNamePrefix)) && listed.Offset > index.Offset {
			return errFooter
		}
	}
	return nil
}

func getBlockEnd(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen }
