package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

// Pebble takes a directory without a manifest marker for a new database, and any damage to its manifest for a torn last
// write. It then deletes the tables that it does not know. The engine therefore records how much of the manifest is
// synced, and checks that before Pebble opens.
const (
	manifestExtentName = "manifest-extent"
	manifestExtentSize = 32 // The fields of manifestExtent, and their checksum.
)

// manifestExtent describes the synced prefix of a manifest.
type manifestExtent struct{ nameHash, size, contentHash uint64 }

// manifestFile is a manifest that is being written. Pebble acts on a record only after Sync has returned.
type manifestFile struct {
	vfs.File
	fs     vfs.FS
	path   string
	size   uint64
	digest *xxhash.Digest
}

func newManifestFile(file vfs.File, fs vfs.FS, path string) *manifestFile {
	return &manifestFile{File: file, fs: fs, path: path, digest: xxhash.New()}
}

func (m *manifestFile) Write(data []byte) (int, error) {
	m.size += uint64(len(data))
	_, _ = m.digest.Write(data) // A hash accepts every write.
	return m.File.Write(data)
}

// Sync syncs the manifest and then overwrites the extent file, which thus never exceeds the durable prefix.
func (m *manifestFile) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	file, err := m.fs.OpenReadWrite(m.fs.PathJoin(m.fs.PathDir(m.path), manifestExtentName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var content []byte
	for _, field := range []uint64{xxhash.Sum64String(m.fs.PathBase(m.path)), m.size, m.digest.Sum64()} {
		content = binary.LittleEndian.AppendUint64(content, field)
	}
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// readManifestExtent returns the zero extent if the file is absent or torn.
func readManifestExtent(fs vfs.FS, directory string) (manifestExtent, error) {
	content, err := fsutil.ReadOptionalFile(fs, fs.PathJoin(directory, manifestExtentName))
	if err != nil || len(content) < manifestExtentSize {
		return manifestExtent{}, err
	}
	readField := func(index int) uint64 { return binary.LittleEndian.Uint64(content[8*index:]) }
	extent := manifestExtent{readField(0), readField(1), readField(2)}
	if readField(3) != xxhash.Sum64(content[:manifestExtentSize-8]) {
		return manifestExtent{}, nil
	}
	return extent, nil
}

// checkManifest returns ErrCorrupt if the tables in directory lack a marker or a synced part of their manifest.
// It changes no file.
func checkManifest(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil || !slices.ContainsFunc(names, IsTableFile) {
		return err
	}
	database, err := pebble.Peek(directory, fs)
	switch {
	case err != nil:
		return err
	case !database.Exists:
		return fmt.Errorf("%w: it has tables, but no file marker.manifest.*", ErrCorrupt)
	case database.FormatMajorVersion == pebble.FormatDefault:
		return fmt.Errorf("%w: it has tables, but no file marker.format-version.*", ErrCorrupt)
	}
	name := fs.PathBase(database.ManifestFilename)
	extent, err := readManifestExtent(fs, directory)
	if err != nil || extent.nameHash != xxhash.Sum64String(name) { // A new manifest is synced before its marker exists.
		return err
	}
	file, err := fs.Open(database.ManifestFilename)
	if err != nil {
		return classifyOpenError(err)
	}
	defer file.Close()
	digest := xxhash.New()
	size, err := io.Copy(digest, io.LimitReader(file, int64(extent.size)))
	if err == nil && digest.Sum64() != extent.contentHash {
		return fmt.Errorf("%w: %s is truncated or damaged: its first %d bytes differ from the %d bytes that were synced",
			ErrCorrupt, name, size, extent.size)
	}
	return err
}
