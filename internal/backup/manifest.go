package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/perkv/perkv/internal/objectstore"
)

const (
	baseFormatVersion = 1
	manifestName      = "manifest.json"
	maxManifestSize   = 1 << 30
)

// ErrDamaged reports a backup that is incomplete or whose content differs from its manifest.
var ErrDamaged = errors.New("backup is damaged or incomplete")

// manifest lists the files of a base: a copy of one snapshot.
type manifest struct {
	FormatVersion int         `json:"format_version"`
	ClusterID     string      `json:"cluster_id"`
	Timestamp     uint64      `json:"timestamp"`
	Files         []fileEntry `json:"files"`
	Checksum      string      `json:"sha256"` // Of the compact JSON form in which this field is empty.

	directory string // Of the base, in its store.
}

type fileEntry struct {
	Name     string `json:"name"`
	FirstKey []byte `json:"first_key"`
	LastKey  []byte `json:"last_key"`
	RowCount int64  `json:"row_count"`
	DataSize int64  `json:"data_size"` // Bytes of the keys and values.
	FileSize int64  `json:"file_size"`
	Checksum string `json:"sha256"`
}

func computeChecksum(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

func (m manifest) computeChecksum() string {
	m.Checksum = ""
	content, _ := json.Marshal(m) // Every field is representable.
	return computeChecksum(content)
}

func (m *manifest) summarizeFiles() Summary {
	summary := Summary{ClusterID: m.ClusterID, Timestamp: m.Timestamp, FileCount: len(m.Files)}
	for _, file := range m.Files {
		summary.RowCount += file.RowCount
		summary.DataSize += file.DataSize
		summary.FileSize += file.FileSize
	}
	return summary
}

// writeManifest completes the base m, whose files are durable.
func (o *Options) writeManifest(ctx context.Context, m *manifest) error {
	m.Checksum = m.computeChecksum()
	content, _ := json.MarshalIndent(m, "", "  ")
	return o.putObject(ctx, m.directory+manifestName, append(content, '\n'))
}

func (o *Options) readManifest(ctx context.Context, directory string) (*manifest, error) {
	m, location := &manifest{directory: directory}, objectstore.FormatLocation(o.Store, directory+manifestName)
	if err := o.readJSON(ctx, directory+manifestName, maxManifestSize, m); err != nil {
		return nil, err
	}
	if m.FormatVersion != baseFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d: expected %d", location, m.FormatVersion, baseFormatVersion)
	}
	if m.Checksum != m.computeChecksum() {
		return nil, fmt.Errorf("%w: %s does not match its own checksum", ErrDamaged, location)
	}
	var previousKey []byte
	for index, file := range m.Files {
		if !filepath.IsLocal(file.Name) || bytes.Compare(file.FirstKey, previousKey) <= 0 {
			return nil, fmt.Errorf("%w: entry %d of %s has an invalid name or is out of order", ErrDamaged, index, location)
		}
		previousKey = file.LastKey
	}
	return m, nil
}
