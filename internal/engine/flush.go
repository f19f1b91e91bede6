package engine

import (
	"time"

	"github.com/perkv/perkv/internal/retry"
)

// FlushWrites makes every earlier write durable. It returns ErrDiskFull instead of waiting for disk space.
func (d *DB) FlushWrites() error {
	// While an earlier flush is slow or failing, another would only add a memtable to the queue, and stall writes.
	d.flushMutex.Lock()
	previous := d.lastFlush
	d.flushMutex.Unlock()
	running := d.health.getRunningFlush()
	if previous != nil {
		if err := d.health.waitForFlush(*previous); err != nil {
			return err
		}
	}
	// Pebble keeps one spare memtable, which a running flush occupies. Every write would wait for the allocation of another.
	if running != nil {
		if err := d.health.waitForFlush(running); err != nil {
			return err
		}
	}
	flushed, err := d.startFlushAfter(previous)
	if err != nil {
		return err
	}
	return d.health.waitForFlush(flushed)
}

// WaitForSpareMemTable precedes a FlushWrites that is not urgent. If a large memtable has filled up by itself, it waits until
// Pebble can probably reuse that one. Every write would otherwise wait while a new one is zeroed, which takes up to a
// second in a virtual machine. See journal/garbage-collector.md.
func (d *DB) WaitForSpareMemTable() {
	if running := d.health.getRunningFlush(); running != nil {
		_ = d.health.waitForFlush(running) // FlushWrites reports a failure.
	}
	if delay := time.Until(d.health.getSpareTime()); delay > 0 {
		_ = retry.Sleep(d.lifetime, delay)
	}
}

// startFlushAfter returns the end of a flush that began after previous. Concurrent callers share one.
func (d *DB) startFlushAfter(previous *<-chan struct{}) (<-chan struct{}, error) {
	d.flushMutex.Lock()
	defer d.flushMutex.Unlock()
	if d.lastFlush == previous {
		d.flushCount.Add(1)
		flushed, err := d.AsyncFlush()
		if err != nil {
			return nil, ClassifyError(err)
		}
		d.lastFlush = &flushed
	}
	return *d.lastFlush, nil
}

// GetFlushCount returns the number of the last flush that FlushWrites has started. The next one covers all earlier writes.
func (d *DB) GetFlushCount() uint64 { return d.flushCount.Load() }

// WaitForFlush returns once the flush with flushNumber has ended, or at once if that flush has not started.
func (d *DB) WaitForFlush(flushNumber uint64) (hasStarted bool, err error) {
	d.flushMutex.Lock()
	lastFlush, flushCount := d.lastFlush, d.flushCount.Load()
	d.flushMutex.Unlock()
	if flushNumber == flushCount && lastFlush != nil {
		return true, d.health.waitForFlush(*lastFlush)
	}
	return flushNumber <= flushCount, nil
}

// WaitForWrite waits until done is closed by a task that may depend on a flush. It returns ErrDiskFull if a flush finds
// no space first, and the error of an engine that has failed or is closed.
func (d *DB) WaitForWrite(done <-chan struct{}) error { return d.health.waitForFlush(done) }

// GetAdmittedSize estimates the memtable bytes of all writes since Open.
func (d *DB) GetAdmittedSize() int64 { return d.health.stall.admittedSize.Load() }

// GetUnflushedSize is the part of GetAdmittedSize that is not in tables yet.
func (d *DB) GetUnflushedSize() int64 {
	flushedSize := d.health.flushedSize.Load()
	return d.GetAdmittedSize() - flushedSize
}

// GetFlushOutputSize returns the bytes that the running flush has written.
func (d *DB) GetFlushOutputSize() int64 { return d.health.flushOutputSize.Load() }
