package engine

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

// guardedFS delays Pebble's retries, and freezes its files after a failure. A manifest record whose sync failed may
// be on disk or not, so neither a further record nor the deletion of a table that it names is safe.
//
// An error on a directory or on any file but a table fails the engine and is hidden from Pebble, which would panic or
// retry forever, even inside Open. So Pebble's success proves nothing: callers check getFailure afterwards.
type guardedFS struct {
	vfs.FS
	health *healthMonitor
}

// runUnlessFailed runs operation unless the engine has failed, and fails the engine on its error.
func (h *healthMonitor) runUnlessFailed(operation func() error) {
	if h.getFailure() == nil {
		if err := operation(); err != nil {
			h.reportFailure(err)
		}
	}
}

// IsTableFile reports whether name is that of a table.
func IsTableFile(name string) bool { return strings.HasSuffix(name, ".sst") }

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if IsTableFile(name) {
		switch err := g.health.admitTableWrite(category); {
		case err == nil:
			if file, err = g.FS.Create(name, category); err == nil && g.health.isBusy != nil {
				file = &pacedFile{file, g.health.newPacer(), category == fsutil.FlushCategory}
			}
			return file, err
		case category == fsutil.FlushCategory:
			// An ingestion waits for a flush and cannot be interrupted, so the flush ends without writing.
			return &guardedFile{vfs.NewMemFile(nil), g.health}, nil
		default:
			return nil, err
		}
	}
	if strings.HasPrefix(g.PathBase(name), "marker.") {
		// Pebble syncs the directory only after it has created both a manifest and the marker that names it. A power
		// loss in between could keep the marker alone, and the engine would not open again.
		g.health.runUnlessFailed(func() error { return fsutil.SyncDirectory(g.FS, g.PathDir(name)) })
	}
	g.health.runUnlessFailed(func() (err error) {
		file, err = g.FS.Create(name, category)
		return err
	})
	if file == nil {
		file = vfs.NewMemFile(nil)
	} else if strings.HasPrefix(g.PathBase(name), "MANIFEST-") {
		file = newManifestFile(file, g.FS, name)
	}
	return &guardedFile{file, g.health}, nil
}

// Open presents Pebble's options file as empty, so that its corruption cannot prevent a start. Pebble replaces it on each
// start, and the manifest names the comparer too.
func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(g.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	if !IsTableFile(name) {
		return g.FS.Open(name, options...)
	}
	if err := g.health.admitTableRead(); err != nil {
		return nil, err
	}
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &guardedTable{file, g.health, name, info.Size()}, nil
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{directory, g.health}, nil
}

func (g *guardedFS) Remove(name string) error {
	if err := g.health.getFailure(); err != nil {
		return err
	}
	if IsTableFile(name) {
		return g.health.removeTable(g.FS, name)
	}
	return g.FS.Remove(name)
}

func (g *guardedFS) Rename(oldName, newName string) error {
	if err := g.health.getFailure(); err != nil {
		return err
	}
	return g.FS.Rename(oldName, newName)
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

type guardedFile struct {
	vfs.File
	health *healthMonitor
}

func (g *guardedFile) Write(data []byte) (int, error) {
	g.health.runUnlessFailed(func() error {
		_, err := g.File.Write(data)
		return err
	})
	return len(data), nil
}

func (g *guardedFile) Sync() error {
	g.health.runUnlessFailed(g.File.Sync)
	return nil
}

// guardedTable is a table that is open for reading.
type guardedTable struct {
	vfs.File
	health *healthMonitor
	path   string
	size   int64
}

func (g *guardedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := g.health.admitTableRead(); err != nil {
		return 0, err
	}
	size, err := g.File.ReadAt(buffer, offset)
	g.health.countTableRead(size)
	// Pebble marks neither a block past the end of its file nor a bad sector as corruption. A repair verifies both.
	if size < len(buffer) && errors.Is(err, io.EOF) {
		g.health.reportFailure(&TableError{g.path, err})
	} else if errors.Is(err, syscall.EIO) {
		g.health.reportFailure(fmt.Errorf("%w: %w", &TableError{g.path, fmt.Errorf("read at offset=%d", offset)}, err))
	} else if err == nil {
		err = VerifyTableRead(buffer, offset, g.size, func(data []byte, offset int64) error {
			_, err := g.ReadAt(data, offset)
			return err
		})
	}
	return size, err
}
