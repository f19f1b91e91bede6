// Package objectstore stores the objects of a backup in a directory or an S3 bucket, optionally encrypted.
//
// Invariants:
//  1. An object is visible only once it is whole, and durable once PutObject has returned.
//  2. A call that has failed may still take effect later.
//  3. A listing may omit objects. The empty mount point of an unmounted file system looks like an empty store.
package objectstore

import (
	"context"
	"errors"
)

// LockName is the object that exists while a caller of Store.AcquireLock holds the lock.
const LockName = "perkv-backup.lock"

var (
	// ErrNotFound reports an absent object, directory or bucket.
	ErrNotFound = errors.New("not found")
	// ErrLocked reports that LockName exists.
	ErrLocked = errors.New("the lock object exists")
	// ErrUnavailable reports a failure that a retry may cure.
	ErrUnavailable = errors.New("storage unavailable")
	// ErrCorrupt reports an object that is too large, is unreadable on its disk, or fails its authentication.
	ErrCorrupt = errors.New("corrupt object")
)

// Store is safe for concurrent use. A name is a relative path with slashes, and that of a directory is empty or ends with a slash.
type Store interface {
	// GetLocation returns the path or the URL of the root.
	GetLocation() string
	// CreateRoot creates the root if it is an absent directory. No other call does.
	CreateRoot() error
	// PutObject creates or replaces an object. It may overwrite content.
	PutObject(ctx context.Context, name string, content []byte) error
	// GetObject returns an object of at most maxSize bytes. It reuses the memory of buffer.
	GetObject(ctx context.Context, name string, maxSize int64, buffer []byte) ([]byte, error)
	// HasObject reports whether an object exists. Unlike a listing, it proves an absence.
	HasObject(ctx context.Context, name string) (bool, error)
	// ListDirectory returns the ascending names, relative to directory, of its objects and subdirectories that are above startAfter.
	// It returns none for an absent directory below the root.
	ListDirectory(ctx context.Context, directory, startAfter string) ([]string, error)
	// DeleteObject deletes an object or an empty directory, if it exists.
	DeleteObject(ctx context.Context, name string) error
	// AcquireLock creates LockName, unless it exists.
	AcquireLock(ctx context.Context) (releaseLock func(), err error)
}

// FormatLocation returns the path or the URL of name, for a message.
func FormatLocation(store Store, name string) string { return store.GetLocation() + "/" + name }
