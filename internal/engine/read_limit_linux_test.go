package engine

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestPageCacheAndCompactionsBypassWaitingReads(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "1.sst"), bytes.Repeat([]byte("0123456789"), 1000)
	requireNoError(t, os.WriteFile(path, content, 0o600))
	synctest.Test(t, func(t *testing.T) {
		fs, buffer := newLimitedFS(vfs.Default), make([]byte, 5000)
		random, err := fs.Open(path)
		requireNoError(t, err)
		defer random.Close()
		if _, err := unix.Preadv2(int(random.Fd()), [][]byte{buffer}, 0, unix.RWF_NOWAIT); err != nil {
			t.Skipf("the file system of the temporary directory cannot read without waiting: %v", err)
		}
		sequential, err := fs.Open(path, vfs.SequentialReadsOption)
		requireNoError(t, err)
		defer sequential.Close()
		requireNoError(t, fs.randomReads.slots.Acquire(t.Context(), MaxRandomReadCount))

		// No page cache holds the bytes beyond the end, so such a read needs a slot.
		readBeyondEnd := func(file vfs.File) {
			if size, err := file.ReadAt(make([]byte, 100), int64(len(content)-10)); size != 10 || !errors.Is(err, io.EOF) {
				t.Errorf("size=%d err=%v: expected 10 bytes and io.EOF", size, err)
			}
		}
		go readBeyondEnd(random)
		if synctest.Wait(); fs.randomReads.waitingCount.Load() != 1 {
			t.Errorf("waiting_count=%d: expected 1", fs.randomReads.waitingCount.Load())
		}
		readBeyondEnd(sequential)
		_, err = random.ReadAt(buffer, 3)
		if requireNoError(t, err); !bytes.Equal(buffer, content[3:5003]) {
			t.Errorf("the read returned %.20q: expected %.20q", buffer, content[3:])
		}
		fs.randomReads.slots.Release(MaxRandomReadCount)
		synctest.Wait()
	})
}
