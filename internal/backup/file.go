package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
)

// A data file is a header line, then one row block of package kv, compressed with S2. A file is small enough to be
// verified and decoded in memory.
const (
	targetBlockSize = 16 << 20
	maxBlockSize    = targetBlockSize + kv.MaxKeySize + kv.MaxValueSize + 2*binary.MaxVarintLen32
)

func (m *manifest) formatFileHeader() []byte {
	return fmt.Appendf(nil, "perkv backup format_version=%d cluster_id=%s timestamp=%d\n",
		m.FormatVersion, m.ClusterID, m.Timestamp)
}

// fileBuilder collects the rows of one file at a time, and reuses its buffers.
type fileBuilder struct {
	entry          fileEntry
	block, content []byte
}

func (b *fileBuilder) addRow(row client.KeyValue) {
	if b.entry.RowCount == 0 {
		b.entry.FirstKey = bytes.Clone(row.Key)
	}
	b.entry.LastKey = append(b.entry.LastKey[:0], row.Key...)
	b.entry.RowCount++
	b.entry.DataSize += int64(len(row.Key) + len(row.Value))
	if size := len(b.block) + len(row.Key) + len(row.Value); size > max(cap(b.block), targetBlockSize/64) {
		b.block = slices.Grow(b.block, maxBlockSize-len(b.block)) // Growth in small steps would copy it five times.
	}
	b.block = kv.AppendRow(b.block, row.Key, row.Value)
}

// finishFile returns the entry and content of the file, and empties the builder. The next call overwrites content.
func (b *fileBuilder) finishFile(name string, header []byte) (entry fileEntry, content []byte) {
	b.content = slices.Grow(append(b.content[:0], header...), s2.MaxEncodedLen(len(b.block)))
	content = b.content[:len(header)+len(s2.Encode(b.content[len(header):cap(b.content)], b.block))]
	entry = b.entry
	entry.Name, entry.FileSize, entry.Checksum = name, int64(len(content)), computeChecksum(content)
	b.entry, b.block = fileEntry{}, b.block[:0]
	return entry, content
}

// fileReader verifies and decodes one file at a time, and reuses its buffers.
type fileReader struct {
	*Options
	content, block []byte
	rows           []client.KeyValue
	rowCount       int
}

// readFile loads file and checks it against m.
func (r *fileReader) readFile(ctx context.Context, m *manifest, file fileEntry) error {
	path := objectstore.FormatLocation(r.Store, m.directory+file.Name)
	content, err := r.getObject(ctx, m.directory+file.Name, 2*maxBlockSize, r.content)
	if err != nil {
		return err
	}
	r.content = content
	if int64(len(r.content)) != file.FileSize {
		return fmt.Errorf("%w: %s has %d bytes: expected %d", ErrDamaged, path, len(r.content), file.FileSize)
	}
	if checksum := computeChecksum(r.content); checksum != file.Checksum {
		return fmt.Errorf("%w: %s has sha256 %s: expected %s", ErrDamaged, path, checksum, file.Checksum)
	}
	if err := r.decodeBlock(m.formatFileHeader(), file); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return nil
}

func (r *fileReader) decodeBlock(header []byte, file fileEntry) error {
	compressed, hasHeader := bytes.CutPrefix(r.content, header)
	size, err := s2.DecodedLen(compressed)
	if !hasHeader || err != nil || size > maxBlockSize {
		return errors.New("the header or the block size is invalid")
	}
	if r.block, err = s2.Decode(slices.Grow(r.block[:0], size), compressed); err != nil {
		return err
	}
	summary, err := kv.ValidateRowBlock(r.block)
	if r.rowCount = summary.RowCount; err != nil {
		return fmt.Errorf("row %d: %v", summary.RowCount, err)
	}
	if int64(summary.RowCount) != file.RowCount || !bytes.Equal(summary.FirstKey, file.FirstKey) ||
		!bytes.Equal(summary.LastKey, file.LastKey) {
		return fmt.Errorf("its %d rows differ from row_count, first_key or last_key in the manifest", summary.RowCount)
	}
	return nil
}

// listRows returns the rows of the file that readFile has accepted. The next readFile overwrites them.
func (r *fileReader) listRows() []client.KeyValue {
	r.rows = slices.Grow(r.rows[:0], r.rowCount)[:r.rowCount]
	block := r.block
	for index := range r.rows {
		r.rows[index].Key, r.rows[index].Value, block = kv.CutRow(block)
	}
	return r.rows
}
