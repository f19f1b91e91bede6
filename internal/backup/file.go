package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
)

// A data file is a header line, then one S2 block. The block holds rows in ascending key order, each a key and a value
// with varint lengths. A file is small enough to be verified and decoded in memory.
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
	b.block = protowire.AppendBytes(protowire.AppendBytes(b.block, row.Key), row.Value)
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

// readRows returns the rows of file after checking them against the manifest.
func (m *manifest) readRows(fs vfs.FS, directory string, file fileEntry) ([]client.KeyValue, error) {
	path := fs.PathJoin(directory, file.Name)
	content, err := readFile(fs, path, 2*maxBlockSize)
	if err != nil {
		return nil, err
	}
	if int64(len(content)) != file.FileSize {
		return nil, fmt.Errorf("%w: %s has %d bytes: expected %d", ErrDamaged, path, len(content), file.FileSize)
	}
	if checksum := computeChecksum(content); checksum != file.Checksum {
		return nil, fmt.Errorf("%w: %s has sha256 %s: expected %s", ErrDamaged, path, checksum, file.Checksum)
	}
	rows, err := decodeRows(content, m.formatFileHeader(), file)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return rows, nil
}

func decodeRows(content, header []byte, file fileEntry) ([]client.KeyValue, error) {
	compressed, hasHeader := bytes.CutPrefix(content, header)
	if size, err := s2.DecodedLen(compressed); !hasHeader || err != nil || size > maxBlockSize {
		return nil, errors.New("the header or the block size is invalid")
	}
	block, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	rows := make([]client.KeyValue, 0, min(max(file.RowCount, 0), int64(len(block)/3)))
	var previousKey []byte
	for len(block) > 0 {
		key, keySize := protowire.ConsumeBytes(block)
		value, valueSize := protowire.ConsumeBytes(block[max(keySize, 0):])
		if keySize < 0 || valueSize < 0 || len(key) > kv.MaxKeySize || len(value) > kv.MaxValueSize ||
			bytes.Compare(key, previousKey) <= 0 {
			return nil, fmt.Errorf("row %d is truncated, too large or out of order", len(rows))
		}
		rows, previousKey, block = append(rows, client.KeyValue{Key: key, Value: value}), key, block[keySize+valueSize:]
	}
	if len(rows) == 0 || int64(len(rows)) != file.RowCount || !bytes.Equal(rows[0].Key, file.FirstKey) ||
		!bytes.Equal(previousKey, file.LastKey) {
		return nil, fmt.Errorf("its %d rows differ from row_count, first_key or last_key in the manifest", len(rows))
	}
	return rows, nil
}
