package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/syncutil"
)

// memTableEntryOverhead estimates the memtable bytes of a record beyond its key and value.
const memTableEntryOverhead = 64

// writeStall delays writes while flushes or compactions lag, before they enter Pebble. Pebble's own stall is disabled:
// it holds the commit mutex, so it also blocks flushes and ingestions, cannot be interrupted, and stops the virtual time
// of a simulation.
type writeStall struct {
	maxMemTableSize int64 // Of all memtables together.

	admittedSize atomic.Int64 // Estimated memtable bytes of all writes so far.
	sizeLimit    atomic.Int64 // The admittedSize at which the room that the last sample showed is used up.
	isStalled    atomic.Bool  // The last sample showed no room.
	limitChanged atomic.Pointer[chan struct{}]
}

// updateLimit takes the admittedSize from before metrics were read, and wakes the waiting writes.
func (s *writeStall) updateLimit(admittedSize int64, metrics *pebble.Metrics) {
	freeSize := s.maxMemTableSize - int64(metrics.MemTable.Size)
	if metrics.Levels[0].Sublevels >= stallSublevelCount {
		freeSize = 0
	}
	s.sizeLimit.Store(admittedSize + freeSize)
	s.isStalled.Store(freeSize <= 0)
	if previous := s.limitChanged.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}

func (s *writeStall) hasRoom() bool { return s.admittedSize.Load() < s.sizeLimit.Load() }

// estimateMemTableCount returns the sampled size of the memtables plus the writes since, in units of a full memtable.
func (s *writeStall) estimateMemTableCount() float64 {
	freeSize := s.sizeLimit.Load() - s.admittedSize.Load()
	return MaxMemTableCount * (1 - float64(freeSize)/float64(s.maxMemTableSize))
}

// AdmitBatch waits until batch may be committed, or returns the error of an engine that has failed or is closed.
func (d *DB) AdmitBatch(batch *pebble.Batch) error {
	h, s := d.health, &d.health.stall
	for limitChanged := s.limitChanged.Load(); !s.hasRoom(); limitChanged = s.limitChanged.Load() {
		if !s.isStalled.Load() {
			syncutil.SendSignal(h.metricsChanged) // Otherwise the end of a flush or compaction causes the next sample.
		}
		select {
		case <-*limitChanged:
		case <-h.failed:
			return h.getFailure()
		case <-h.lifetime.Done():
			return h.lifetime.Err()
		}
	}
	h.fill.addBatch(batch)
	s.admittedSize.Add(int64(batch.Len()) + memTableEntryOverhead*int64(batch.Count()))
	return nil
}
