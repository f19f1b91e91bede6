package datadir

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ballastFS repeats an operation that finds no space with blocks and inodes of the ballast, and gives the space of deleted
// files back to it. It never repeats a sync.
type ballastFS struct {
	vfs.FS
	space *spaceState
}

// GetFS returns the file system for the node's files. When the disk has no space, it uses the ballast.
func (d *Directory) GetFS() vfs.FS { return d.fs }

func (f *ballastFS) Unwrap() vfs.FS { return f.FS }

func (f *ballastFS) openForWriting(
	open func(string, vfs.DiskWriteCategory) (vfs.File, error), name string, category vfs.DiskWriteCategory,
) (vfs.File, error) {
	var file vfs.File
	if err := f.space.runWithBallast(category, 0, func() (err error) {
		file, err = open(name, category)
		return err
	}); err != nil {
		return nil, err
	}
	return &ballastFile{file, f.space, category}, nil
}

func (f *ballastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(f.FS.Create, name, category)
}

func (f *ballastFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
		return f.FS.OpenReadWrite(name, category, options...)
	}, name, category)
}

func (f *ballastFS) MkdirAll(path string, permissions os.FileMode) error {
	return f.space.runWithBallast(vfs.WriteCategoryUnspecified, 0, func() error { return f.FS.MkdirAll(path, permissions) })
}

func (f *ballastFS) Link(oldName, newName string) error {
	return f.space.runWithBallast(vfs.WriteCategoryUnspecified, 0, func() error { return f.FS.Link(oldName, newName) })
}

func (f *ballastFS) Rename(oldName, newName string) error {
	defer f.space.reclaimSpace()
	return f.space.runWithBallast(vfs.WriteCategoryUnspecified, 0, func() error { return f.FS.Rename(oldName, newName) })
}

func (f *ballastFS) Remove(name string) error {
	defer f.space.reclaimSpace()
	return f.FS.Remove(name)
}

func (f *ballastFS) RemoveAll(name string) error {
	defer f.space.reclaimSpace()
	return f.FS.RemoveAll(name)
}

// ballastFile is a file that is open for writing.
type ballastFile struct {
	vfs.File
	space    *spaceState
	category vfs.DiskWriteCategory
}

func (f *ballastFile) Write(data []byte) (writtenSize int, err error) {
	err = f.space.runWithBallast(f.category, int64(len(data)), func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}

func (f *ballastFile) WriteAt(data []byte, offset int64) (writtenSize int, err error) {
	err = f.space.runWithBallast(f.category, int64(len(data)), func() (err error) {
		writtenSize, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenSize, err
}

func (f *ballastFile) Preallocate(offset, size int64) error {
	return f.space.runWithBallast(f.category, size, func() error { return f.File.Preallocate(offset, size) })
}
