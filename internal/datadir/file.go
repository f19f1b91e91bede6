package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
)

// A checksummed file is checksum(4) version(4) clusterID(8) content. The checksum covers everything after it.
const fileHeaderSize = 16

// WriteFile atomically and durably replaces name, a checksummed file in the subdirectory of the current id.
func (d *Directory) WriteFile(name string, content []byte) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.WriteUnsharedFile(name, content)
}

// WriteUnsharedFile is WriteFile for a name that only one goroutine reads and writes. It delays the write of no other file.
func (d *Directory) WriteUnsharedFile(name string, content []byte) error {
	data, err := d.encodeFile(name, content)
	if err != nil {
		return err
	}
	return d.replaceFile(d.GetNodePath(name), data)
}

func (d *Directory) encodeFile(name string, content []byte) ([]byte, error) {
	identity := d.GetIdentity()
	if identity.NodeID == 0 {
		return nil, fmt.Errorf("write %q in data directory %q: the node has no id", name, d.path)
	}
	formatVersion := getFormatVersion(d.GetClusterVersion().Required)
	data := binary.LittleEndian.AppendUint32(make([]byte, 4, fileHeaderSize+len(content)), uint32(formatVersion))
	data = append(binary.LittleEndian.AppendUint64(data, identity.ClusterID), content...)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	return data, nil
}

// ReadFile returns what WriteFile wrote. The error wraps fs.ErrNotExist or ErrCorrupt where they apply.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return d.ReadNodeFile(d.GetIdentity().NodeID, name)
}

// ReadNodeFile is ReadFile for the subdirectory of nodeID, which may be a former id.
func (d *Directory) ReadNodeFile(nodeID kv.NodeID, name string) ([]byte, error) {
	path := d.fs.PathJoin(d.path, formatNodeDirectoryName(nodeID), name)
	d.writeMutex.Lock() // vfs.MemFS does not make Rename atomic for readers.
	data, err := d.readWholeFile(path)
	d.writeMutex.Unlock()
	if err != nil {
		return nil, err
	}
	if len(data) < fileHeaderSize || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) {
		return nil, fmt.Errorf("read %q: %w", path, ErrCorrupt)
	}
	version, clusterID := binary.LittleEndian.Uint32(data[4:]), binary.LittleEndian.Uint64(data[8:])
	if expectedID := d.GetIdentity().ClusterID; version > uint32(FormatVersion) || clusterID != expectedID {
		return nil, fmt.Errorf("read %q: has format version %d and cluster_id=%d, expected %d and %d",
			path, version, clusterID, FormatVersion, expectedID)
	}
	return data[fileHeaderSize:], nil
}

func (d *Directory) readWholeFile(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// replaceFile atomically and durably replaces path. It may modify data.
func (d *Directory) replaceFile(path string, data []byte) error {
	file, err := d.fs.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		if _, err = file.Write(data); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		err = d.fs.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	return fsutil.SyncDirectory(d.fs, d.fs.PathDir(path))
}
