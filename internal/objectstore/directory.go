package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
)

// NewDiskFS returns the operating system's file system, for NewDirectory.
func NewDiskFS() vfs.FS { return diskFS{vfs.Default} }

type diskFS struct{ vfs.FS }

// Lock creates path exclusively. A network file system may have no file locks, or keep them local to each host.
func (diskFS) Lock(path string) (io.Closer, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

type directoryStore struct {
	fs   vfs.FS
	root string
}

// NewDirectory returns the Store whose objects are the files below root. The name of an object has an extension, and that of a
// directory has none, so that a listing needs no further system calls.
func NewDirectory(fs vfs.FS, root string) Store { return &directoryStore{fs, root} }

func (s *directoryStore) GetLocation() string { return s.root }

func (s *directoryStore) CreateRoot() error { return fsutil.CreateDirectory(s.fs, s.root) }

func (s *directoryStore) getPath(name string) string { return s.fs.PathJoin(s.root, name) }

func (s *directoryStore) checkRoot() error {
	_, err := s.fs.Stat(s.root)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("directory %s is %w", s.root, ErrNotFound)
	}
	return err
}

func (s *directoryStore) PutObject(_ context.Context, name string, content []byte) error {
	if err := s.checkRoot(); err != nil {
		return err
	}
	finalPath := s.getPath(name)
	directory, temporaryPath := s.fs.PathDir(finalPath), finalPath+"."+rand.Text()+".tmp"
	if _, err := s.fs.Stat(directory); err != nil {
		if err := fsutil.CreateDirectory(s.fs, directory); err != nil {
			return err
		}
	}
	err := s.writeFile(temporaryPath, content)
	if err == nil {
		err = s.fs.Rename(temporaryPath, finalPath)
	}
	if err != nil {
		_ = s.fs.Remove(temporaryPath) // Readers ignore a leftover file.
		return err
	}
	return fsutil.SyncDirectory(s.fs, directory)
}

func (s *directoryStore) writeFile(path string, content []byte) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (s *directoryStore) GetObject(_ context.Context, name string, maxSize int64, buffer []byte) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is %w", s.getPath(name), ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := readContent(file, s.getPath(name), information.Size(), maxSize, buffer)
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EISDIR) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return content, err
}

func (s *directoryStore) HasObject(_ context.Context, name string) (bool, error) {
	_, err := s.fs.Stat(s.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, s.checkRoot()
	}
	return err == nil, err
}

// readContent reads the size bytes of the object at location.
func readContent(reader io.Reader, location string, size, maxSize int64, buffer []byte) ([]byte, error) {
	if size < 0 || size > maxSize {
		return nil, fmt.Errorf("%w: %s has %d bytes: expected at most %d", ErrCorrupt, location, size, maxSize)
	}
	content := slices.Grow(buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, content); err != nil {
		return nil, fmt.Errorf("read %s: %w", location, err)
	}
	return content, nil
}

func (s *directoryStore) ListDirectory(_ context.Context, directory, startAfter string) ([]string, error) {
	names, err := s.fs.List(s.getPath(directory))
	if errors.Is(err, os.ErrNotExist) {
		return nil, s.checkRoot()
	}
	for index, name := range names {
		if path.Ext(name) == "" {
			names[index] += "/"
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= startAfter || name == "lost+found/" })
	slices.Sort(names)
	return names, err
}

func (s *directoryStore) DeleteObject(_ context.Context, name string) error {
	if err := s.fs.Remove(s.getPath(strings.TrimSuffix(name, "/"))); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (s *directoryStore) AcquireLock(context.Context) (releaseLock func(), err error) {
	lock, err := s.fs.Lock(s.getPath(LockName))
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("%w: %s", ErrLocked, s.getPath(LockName))
	} else if err != nil {
		return nil, err
	}
	return func() { // A restore ignores a leftover lock file.
		_ = lock.Close()
		_ = s.fs.Remove(s.getPath(LockName))
	}, nil
}
