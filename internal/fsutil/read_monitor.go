package fsutil

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadMonitor is a file system that tracks how long Open, and ReadAt on the opened files, have been pending. A read
// costs no clock reading: it joins the current one of two generations, and GetReadDelay times the other.
type ReadMonitor struct {
	vfs.FS
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int64
	switchTime    time.Time // When generation last changed. Owned by the caller of GetReadDelay.
}

// GetReadDelay returns a lower bound of the age of the oldest pending read. One goroutine calls it periodically.
func (m *ReadMonitor) GetReadDelay() time.Duration {
	if previous := 1 - m.generation.Load(); m.pendingCounts[previous].Load() == 0 {
		m.generation.Store(previous)
		m.switchTime = time.Now()
		return 0
	}
	return time.Since(m.switchTime)
}

// beginRead returns the counter that the caller decrements after the read.
func (m *ReadMonitor) beginRead() *atomic.Int64 {
	pendingCount := &m.pendingCounts[m.generation.Load()]
	pendingCount.Add(1)
	return pendingCount
}

// Open implements vfs.FS.
func (m *ReadMonitor) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer m.beginRead().Add(-1)
	file, err := m.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m}, nil
}

// Unwrap implements vfs.FS.
func (m *ReadMonitor) Unwrap() vfs.FS { return m.FS }

type monitoredFile struct {
	vfs.File
	monitor *ReadMonitor
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.beginRead().Add(-1)
	return f.File.ReadAt(buffer, offset)
}
