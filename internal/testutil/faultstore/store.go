// Package faultstore is an object store in memory whose calls a test can intercept.
package faultstore

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/objectstore"
)

// ErrOutage is the transient failure of an unreachable store.
var ErrOutage = fmt.Errorf("%w: injected outage", objectstore.ErrUnavailable)

// Call is an intercepted call. Run performs it, and may be called later or never if IsWrite is set.
type Call struct {
	Name    string
	IsWrite bool
	Run     func() error
}

// IsLogWrite reports whether the call writes a log object.
func (c Call) IsLogWrite() bool { return c.IsWrite && strings.HasSuffix(c.Name, ".log") }

// Store intercepts the reads, writes and listings of the embedded store, which a test may also use directly.
type Store struct {
	objectstore.Store
	interceptor atomic.Pointer[func(Call) error]
}

// NewStore returns an empty store.
func NewStore() *Store {
	fs := vfs.NewMem()
	_ = fs.MkdirAll("/backup", 0o750) // It cannot fail in an empty file system.
	return &Store{Store: objectstore.NewDirectory(fs, "/backup")}
}

// NewView returns a Store with the same objects and its own interceptor, for another process.
func (s *Store) NewView() *Store { return &Store{Store: s.Store} }

// SetInterceptor makes intercept decide each later call. Nil ends the interception.
func (s *Store) SetInterceptor(intercept func(Call) error) { s.interceptor.Store(&intercept) }

// StartOutage fails each call until the next SetInterceptor.
func (s *Store) StartOutage() { s.SetInterceptor(func(Call) error { return ErrOutage }) }

func (s *Store) runCall(call Call) error {
	if intercept := s.interceptor.Load(); intercept != nil && *intercept != nil {
		return (*intercept)(call)
	}
	return call.Run()
}

// PutObject implements objectstore.Store.
func (s *Store) PutObject(ctx context.Context, name string, content []byte) error {
	content = bytes.Clone(content)
	return s.runCall(Call{name, true, func() error { return s.Store.PutObject(ctx, name, bytes.Clone(content)) }})
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, maxSize int64, buffer []byte) (content []byte, err error) {
	err = s.runCall(Call{Name: name, Run: func() (err error) {
		content, err = s.Store.GetObject(ctx, name, maxSize, buffer)
		return err
	}})
	return content, err
}

// HasObject implements objectstore.Store.
func (s *Store) HasObject(ctx context.Context, name string) (isPresent bool, err error) {
	err = s.runCall(Call{Name: name, Run: func() (err error) {
		isPresent, err = s.Store.HasObject(ctx, name)
		return err
	}})
	return isPresent, err
}

// ListDirectory implements objectstore.Store.
func (s *Store) ListDirectory(ctx context.Context, directory, startAfter string) (names []string, err error) {
	err = s.runCall(Call{Name: directory, Run: func() (err error) {
		names, err = s.Store.ListDirectory(ctx, directory, startAfter)
		return err
	}})
	return names, err
}
