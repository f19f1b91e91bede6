package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"
)

// blockedOutputTimeout is how long a write may take after a signal.
const blockedOutputTimeout = 2 * time.Second

var errOutputBlocked = errors.New("interrupted while the output was blocked, so it is incomplete")

// standardOutput carries the results of every command. Function main makes it interruptible.
var standardOutput io.Writer = os.Stdout

// interruptibleWriter gives up a write that is still blocked blockedOutputTimeout after ctx has ended, so that a stalled reader cannot
// keep a command from ending on a signal. Every later write fails too.
type interruptibleWriter struct {
	ctx         context.Context
	writer      io.Writer
	isAbandoned atomic.Bool
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if w.isAbandoned.Load() {
		return 0, errOutputBlocked
	}
	var size int
	result, ownData := make(chan error, 1), bytes.Clone(data) // An abandoned write outlives this call.
	go func() {
		var err error
		size, err = w.writer.Write(ownData)
		result <- err
	}()
	select {
	case err := <-result:
		return size, err
	case <-w.ctx.Done():
	}
	select {
	case err := <-result:
		return size, err
	case <-time.After(blockedOutputTimeout):
		w.isAbandoned.Store(true)
		return 0, errOutputBlocked
	}
}
