// Package logqueue separates a server from the reader of its log: a write never blocks, and never fails.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedSize bounds the bytes that wait for the output, and likewise those of the write in progress.
const maxQueuedSize = 1 << 20

// Queue passes lines to its output in order, and drops those that do not fit. It is safe for concurrent use.
type Queue struct {
	output           io.Writer
	droppedLineCount atomic.Uint64
	reportedCount    uint64 // The part of droppedLineCount that the log has reported. It belongs to writeLines.

	mutex   sync.Mutex
	queued  []byte
	drained chan struct{} // Not nil while writeLines runs, which closes it.
}

// New returns an empty Queue. It has a goroutine only while it holds lines.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// Write queues or drops lines, which end with a newline.
func (q *Queue) Write(lines []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queued)+len(lines) > maxQueuedSize {
		q.dropLines(lines)
	} else {
		q.queued = append(q.queued, lines...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(lines), nil
}

func (q *Queue) dropLines(lines []byte) {
	q.droppedLineCount.Add(uint64(bytes.Count(lines, []byte{'\n'})))
}

// GetDroppedLineCount returns the number of lines that did not fit, or that the output refused.
func (q *Queue) GetDroppedLineCount() uint64 { return q.droppedLineCount.Load() }

// Flush waits until the queue is empty, for at most timeout.
func (q *Queue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (q *Queue) writeLines() {
	for lines := q.takeLines(); lines != nil; lines = q.takeLines() {
		writtenSize, err := q.output.Write(lines)
		q.dropLines(lines[writtenSize:])
		droppedCount := q.GetDroppedLineCount()
		if err == nil && droppedCount > q.reportedCount {
			slog.New(slog.NewTextHandler(q.output, nil)).Warn("log lines were dropped: the output was blocked or failed",
				"line_count", droppedCount-q.reportedCount)
			q.reportedCount = droppedCount
		}
	}
}

// takeLines empties the queue. After a nil result, the next Write starts another goroutine.
func (q *Queue) takeLines() (lines []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines, q.queued = q.queued, nil
	if lines == nil {
		close(q.drained)
		q.drained = nil
	}
	return lines
}
