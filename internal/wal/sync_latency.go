package wal

import "time"

// expectedWriteRate, in bytes per second, is what any usable disk exceeds.
const expectedWriteRate = 32 << 20

// recordSyncLatency discounts the time that size bytes take at expectedWriteRate, so that large frames do not make
// a disk seem slow.
func (l *Log) recordSyncLatency(duration time.Duration, size int) {
	duration -= time.Duration(size) * time.Second / expectedWriteRate
	l.syncLatency.Store(int64(max(duration, 1)))
	if l.config.OnSync != nil {
		l.config.OnSync(duration)
	}
}

// TakeSyncLatency returns the latency of the last write and sync, and whether there was one since the previous call.
func (l *Log) TakeSyncLatency() (latency time.Duration, hasSynced bool) {
	latency = time.Duration(l.syncLatency.Swap(0))
	return latency, latency != 0
}
