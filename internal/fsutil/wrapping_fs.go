package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// wrappingFS applies wrap to every file and directory that can be written or synced. A TruncatableFile remains one.
type wrappingFS struct {
	vfs.FS
	wrap func(name string, file vfs.File) vfs.File
}

// truncatableWrapper is the wrapper of a TruncatableFile.
type truncatableWrapper struct {
	vfs.File
	truncatable TruncatableFile
}

func (f *truncatableWrapper) Truncate(size int64) error { return f.truncatable.Truncate(size) }

func (f *wrappingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if truncatable, isTruncatable := file.(TruncatableFile); isTruncatable {
		return &truncatableWrapper{f.wrap(name, file), truncatable}, nil
	}
	return f.wrap(name, file), nil
}

func (f *wrappingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *wrappingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file, err)
}

func (f *wrappingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return f.wrapFile(newName, file, err)
}

func (f *wrappingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	return f.wrapFile(name, directory, err)
}

func (f *wrappingFS) Unwrap() vfs.FS { return f.FS }
