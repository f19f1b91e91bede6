package engine

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/syncutil"
)

const tableBufferSize = 128 << 10

type tableBuffer = [tableBufferSize]byte

// bufferedFS buffers the sequential writes and reads of tables. Pebble makes a system call for each 4 KiB, which is a
// quarter of a compaction's CPU time.
type bufferedFS struct {
	vfs.FS
	buffers syncutil.Pool[tableBuffer]
}

// NewBufferedFS returns fs with buffers for its tables.
func NewBufferedFS(fs vfs.FS) vfs.FS {
	return &bufferedFS{FS: fs}
}

func (f *bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !IsTableFile(name) {
		return file, err
	}
	return &bufferedWriter{bufferedFile: f.wrapFile(file)}, nil
}

// Open buffers a file that is opened for sequential reads. Pebble gives such a file to a single iterator.
func (f *bufferedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !IsTableFile(name) || !slices.Contains(options, vfs.SequentialReadsOption) {
		return file, err
	}
	return &bufferedReader{bufferedFile: f.wrapFile(file)}, nil
}

func (f *bufferedFS) Unwrap() vfs.FS { return f.FS }

func (f *bufferedFS) wrapFile(file vfs.File) bufferedFile {
	return bufferedFile{file, f, f.buffers.Get()[:0]}
}

type bufferedFile struct {
	vfs.File
	fs     *bufferedFS
	buffer []byte // Nil once the file is closed.
}

func (f *bufferedFile) Close() error {
	if f.buffer == nil {
		return nil
	}
	f.fs.buffers.Put((*tableBuffer)(f.buffer[:tableBufferSize]))
	f.buffer = nil
	return f.File.Close()
}

// bufferedWriter supports the calls of Pebble's table writer, which appends and syncs.
type bufferedWriter struct {
	bufferedFile
	err error // Of the first failed write. Every later write and sync returns it.
}

func (w *bufferedWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0 && w.err == nil; {
		size := min(len(remaining), tableBufferSize-len(w.buffer))
		if w.buffer, remaining = append(w.buffer, remaining[:size]...), remaining[size:]; len(w.buffer) == tableBufferSize {
			_ = w.flushBuffer()
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *bufferedWriter) flushBuffer() error {
	if len(w.buffer) > 0 {
		_, w.err = w.File.Write(w.buffer)
		if w.buffer = w.buffer[:0]; w.err != nil {
			// Pebble does not close a file whose sync fails, and an open file keeps its disk space.
			_ = w.bufferedFile.Close()
		}
	}
	return w.err
}

func (w *bufferedWriter) runAfterFlush(operation func() error) error {
	if err := w.flushBuffer(); err != nil {
		return err
	}
	return operation()
}

func (w *bufferedWriter) Sync() error     { return w.runAfterFlush(w.File.Sync) }
func (w *bufferedWriter) SyncData() error { return w.runAfterFlush(w.File.SyncData) }
func (w *bufferedWriter) Close() error    { return w.runAfterFlush(w.bufferedFile.Close) }

func (w *bufferedWriter) SyncTo(length int64) (isFullSync bool, err error) {
	if err := w.flushBuffer(); err != nil {
		return false, err
	}
	return w.File.SyncTo(length)
}

// bufferedReader reads ahead when a read begins where the previous one ended.
type bufferedReader struct {
	bufferedFile
	bufferOffset, nextOffset int64
}

func (r *bufferedReader) ReadAt(data []byte, offset int64) (int, error) {
	isSequential := offset == r.nextOffset
	r.nextOffset = offset + int64(len(data))
	if offset < r.bufferOffset || r.nextOffset > r.bufferOffset+int64(len(r.buffer)) {
		if !isSequential || len(data) > tableBufferSize/2 {
			return r.File.ReadAt(data, offset)
		}
		size, err := r.File.ReadAt(r.buffer[:tableBufferSize], offset)
		if r.buffer, r.bufferOffset = r.buffer[:size], offset; size < len(data) || err != nil && !errors.Is(err, io.EOF) {
			r.buffer = r.buffer[:0]
			return 0, err
		}
	}
	return copy(data, r.buffer[offset-r.bufferOffset:]), nil
}
