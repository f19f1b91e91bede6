package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/fsutil"
)

var (
	// ErrCorrupt reports corrupt files.
	ErrCorrupt = errors.New("storage engine is corrupt")
	// ErrDiskFull reports that an operation found no disk space. The engine stays usable, and the caller may retry.
	// It satisfies fsutil.IsOutOfSpace, by which package multiraft tells it from a fatal error.
	ErrDiskFull = fmt.Errorf("storage engine: %w", syscall.ENOSPC)
)

// TableError is corruption that a read has found in the table at Path.
type TableError struct {
	Path  string
	Cause error
}

func (e *TableError) Error() string {
	return fmt.Sprintf("%v: file %s: %v", ErrCorrupt, e.Path, e.Cause)
}

func (e *TableError) Unwrap() error { return ErrCorrupt }

// ClassifyError marks Pebble's reports of corrupt files with ErrCorrupt, and of a full disk with ErrDiskFull.
func ClassifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case fsutil.IsOutOfSpace(err):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

// classifyOpenError also counts a missing file as corruption, which Pebble does not mark as such.
func classifyOpenError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return ClassifyError(err)
}
