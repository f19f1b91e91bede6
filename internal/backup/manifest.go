// Package backup copies one snapshot of a cluster to a directory, and such a directory into an empty cluster.
//
// Invariants:
//  1. The manifest is written after every data file is durable, so a directory with a manifest is a whole backup.
//  2. The manifest holds a checksum of itself and of each file. No byte is used before its checksum is verified.
//  3. The files are in key order and do not overlap.
//  4. A cluster holds MarkerKey from before the first restored row until after the last.
//  5. The marker is deleted only after a snapshot has equalled the backup, and the GC safe point has passed its rows.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

const (
	FormatVersion   = 1
	manifestName    = "manifest.json"
	maxManifestSize = 1 << 30
)

// ErrDamaged reports a backup that is incomplete or whose content differs from its manifest.
var ErrDamaged = errors.New("backup is damaged or incomplete")

type manifest struct {
	FormatVersion int         `json:"format_version"`
	ClusterID     string      `json:"cluster_id"`
	Timestamp     uint64      `json:"timestamp"`
	Files         []fileEntry `json:"files"`
	Checksum      string      `json:"sha256"` // Of the compact JSON form in which this field is empty.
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

// writeManifest completes the backup in directory, whose files are synced.
func writeManifest(fs vfs.FS, directory string, m *manifest) error {
	m.Checksum = m.computeChecksum()
	content, _ := json.MarshalIndent(m, "", "  ")
	path := fs.PathJoin(directory, manifestName)
	if err := writeFile(fs, path+".tmp", append(content, '\n')); err != nil {
		return err
	}
	if err := fsutil.SyncDirectory(fs, directory); err != nil {
		return err
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(fs, directory)
}

func readManifest(fs vfs.FS, directory string) (*manifest, error) {
	path := fs.PathJoin(directory, manifestName)
	content, err := readFile(fs, path, maxManifestSize, nil)
	if err != nil {
		return nil, err
	}
	m := &manifest{}
	if err := json.Unmarshal(content, m); err != nil {
		return nil, fmt.Errorf("%w: parse %s: %w", ErrDamaged, path, err)
	}
	if m.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s has format_version %d: expected %d", path, m.FormatVersion, FormatVersion)
	}
	if m.Checksum != m.computeChecksum() {
		return nil, fmt.Errorf("%w: %s does not match its own checksum", ErrDamaged, path)
	}
	var previousKey []byte
	for index, file := range m.Files {
		if !filepath.IsLocal(file.Name) || bytes.Compare(file.FirstKey, previousKey) <= 0 {
			return nil, fmt.Errorf("%w: entry %d of %s has an invalid name or is out of order", ErrDamaged, index, path)
		}
		previousKey = file.LastKey
	}
	return m, nil
}

func writeFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// readFile reports a file that is absent or exceeds maxSize as ErrDamaged. It reuses the memory of buffer.
func readFile(fs vfs.FS, path string, maxSize int64, buffer []byte) ([]byte, error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is absent", ErrDamaged, path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if information.Size() > maxSize {
		return nil, fmt.Errorf("%w: %s has %d bytes: expected at most %d", ErrDamaged, path, information.Size(), maxSize)
	}
	content := slices.Grow(buffer[:0], int(information.Size()))[:information.Size()]
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}
