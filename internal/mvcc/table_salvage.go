package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// lostSpan holds the engine keys in [lower, upper), for which a damaged table may have had records.
type lostSpan struct{ lower, upper []byte }

// hasOverlap reports whether the span has a key in [lower, upper).
func (s lostSpan) hasOverlap(lower, upper []byte) bool {
	return bytes.Compare(s.lower, upper) < 0 && bytes.Compare(lower, s.upper) < 0
}

// tableSalvager reads one table from memory, so each of its read errors is damage and not a failure of the disk.
type tableSalvager struct {
	options *pebble.Options
	format  sstable.TableFormat
	content []byte
	bounds  lostSpan // From the manifest.
	// unsalvaged is set by salvageTable: the parts of content whose records the new table lacks.
	unsalvaged []byte
}

// salvageTable returns a table with the readable records, or nil if the table is intact.
func (s *tableSalvager) salvageTable() (salvaged []byte, lostSpans []lostSpan, err error) {
	s.unsalvaged = nil
	reader, err := sstable.NewReader(context.Background(), &tableReader{s.content}, s.options.MakeReaderOptions())
	if err == nil {
		defer reader.Close()
		table := s.newTable()
		lostSpans, err = s.copyRecords(reader, table.writer.Raw())
		if err = errors.Join(err, table.closeWriter()); err == nil {
			if len(lostSpans) == 0 && reader.ValidateBlockChecksums() == nil {
				return nil, nil, nil
			}
			return table.data, lostSpans, nil
		}
	}
	s.unsalvaged = s.content
	empty := s.newTable()
	err = empty.closeWriter()
	return empty.data, []lostSpan{s.bounds}, err
}

func (s *tableSalvager) newTable() *memoryTable {
	table, options := new(memoryTable), s.options.MakeWriterOptions(0, s.format)
	options.DisableValueBlocks = true // As in engine.NewPebbleOptions.
	table.writer = sstable.NewWriter(table, options)
	return table
}

// copyRecords copies the range deletions and the readable data blocks, with their sequence numbers.
func (s *tableSalvager) copyRecords(reader *sstable.Reader, writer sstable.RawWriter) (lostSpans []lostSpan, err error) {
	blocks, err := listSeparators(reader)
	if err != nil {
		return nil, err
	}
	blockSpan := lostSpan{upper: s.bounds.lower}
	for _, dataBlock := range blocks {
		// The engine opens no Pebble snapshot, so a table has one record for each key, and blocks share no key.
		blockSpan = lostSpan{blockSpan.upper, getNextEngineKey(dataBlock.separator)}
		if isCopied, err := copyBlock(reader, writer, blockSpan); err != nil {
			return nil, err
		} else if !isCopied {
			lostSpans = append(lostSpans, blockSpan)
			handle, size := dataBlock.handle, uint64(len(s.content))
			s.unsalvaged = append(s.unsalvaged, s.content[min(handle.Offset, size):min(handle.Offset+handle.Length+block.TrailerLen, size)]...)
		}
	}
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions == nil || err != nil {
		return lostSpans, err
	}
	defer deletions.Close()
	deletion, err := deletions.First()
	for ; deletion != nil; deletion, err = deletions.Next() {
		if err := writer.EncodeSpan(deletion.Clone()); err != nil {
			return nil, err
		}
	}
	return lostSpans, err
}

// copyBlock copies the data block whose keys are in span. It returns false if that block is damaged.
func copyBlock(reader *sstable.Reader, writer sstable.RawWriter, span lostSpan) (isCopied bool, err error) {
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false, err
	}
	defer iterator.Close() // An error after the first record concerns the next block.
	record := iterator.SeekGE(span.lower, 0)
	if iterator.Error() != nil {
		return false, nil //nolint:nilerr // Damage is a result.
	}
	for ; record != nil && bytes.Compare(record.K.UserKey, span.upper) < 0; record = iterator.Next() {
		if err := writer.Add(record.K, record.InPlaceValue(), false); err != nil {
			return false, err
		}
	}
	return true, nil
}

// getNextEngineKey returns a key above engineKey, such that no key of the engine is between the two.
func getNextEngineKey(engineKey []byte) []byte {
	if getPrefixSize(engineKey) < len(engineKey) {
		if prefix, timestamp := splitRecordKey(engineKey); timestamp > 0 {
			return appendSuffix(slices.Clone(prefix), timestamp-1)
		}
	}
	return append(slices.Clone(engineKey), 0)
}

// indexEntry locates a data block.
type indexEntry struct {
	separator []byte // At or above the block's keys, and below those of the next block.
	handle    block.Handle
}

// listSeparators returns the index entry of each data block.
func listSeparators(reader *sstable.Reader) (entries []indexEntry, err error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	for _, handle := range layout.Index {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		var index block.IndexBlockIterator = new(rowblk.IndexIter)
		if layout.Format.BlockColumnar() {
			index = new(colblk.IndexIter)
		}
		err = index.Init(reader.Comparer, buffer.BlockData(), sstable.NoTransforms)
		for isValid := err == nil && index.First(); isValid; isValid = index.Next() {
			var dataHandle block.HandleWithProperties
			if dataHandle, err = index.BlockHandleWithProperties(); err != nil {
				break
			}
			entries = append(entries, indexEntry{slices.Clone(index.Separator()), dataHandle.Handle})
		}
		if buffer.Release(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
