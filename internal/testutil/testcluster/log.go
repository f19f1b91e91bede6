package testcluster

import (
	"bytes"
	"io"
	"sync"
)

const maxLogSize = 16 << 20

// logBuffer holds the most recent log lines of all nodes, in order.
type logBuffer struct {
	mutex  sync.Mutex
	data   []byte
	output io.Writer // If not nil, replaces data.
}

// Write implements io.Writer.
func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.output != nil {
		return b.output.Write(line)
	}
	if b.data = append(b.data, line...); len(b.data) > maxLogSize {
		b.data = append(b.data[:0], b.data[maxLogSize/2:]...)
	}
	return len(line), nil
}

// GetLogs returns the last lines, at most maxSize bytes, of the merged log of the nodes and the injected faults.
func (c *Cluster) GetLogs(maxSize int) string {
	c.logs.mutex.Lock()
	defer c.logs.mutex.Unlock()
	data := c.logs.data
	if len(data) > maxSize {
		_, data, _ = bytes.Cut(data[len(data)-maxSize:], []byte("\n"))
	}
	return string(data)
}

// processLog drops what a process logs after its crash.
type processLog struct {
	buffer *logBuffer
	mount  *mount
}

// Write implements io.Writer.
func (l processLog) Write(line []byte) (int, error) {
	if l.mount.isDetached() {
		return len(line), nil
	}
	return l.buffer.Write(line)
}
