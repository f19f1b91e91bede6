package mvcc

import (
	"github.com/prometheus/client_golang/prometheus"
)

func (e *Engine) registerMetrics() {
	if e.config.Metrics == nil {
		return
	}
	register := func(collector prometheus.Collector) {
		if err := e.config.Metrics.Register(collector); err != nil {
			e.config.Logger.Warn("cannot register a storage metric", "error", err)
			return
		}
		e.collectors = append(e.collectors, collector)
	}
	addGauge := func(name, help string, getValue func() float64) {
		register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "perkv_storage_" + name, Help: help}, getValue))
	}
	addCounter := func(name, help string, getValue func() float64) {
		register(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "perkv_storage_" + name, Help: help}, getValue))
	}
	addGauge("disk_bytes", "Size of the storage engine's files.", func() float64 { return float64(e.GetDiskSize()) })
	addGauge("outcome_bytes", "Disk space of the outcomes of collected commits.",
		func() float64 { return float64(e.EstimateOutcomeDiskSize(nil)) })
	addGauge("lock_bytes", "Memory that locks use.", func() float64 { return float64(e.GetLockSize()) })
	addGauge("read_amplification", "Sorted runs that a read may have to search.",
		func() float64 { return float64(e.db.GetSampledMetrics().ReadAmp()) })
	addGauge("waiting_reads", "Block reads that wait for the disk to finish others.", func() float64 { return float64(e.GetWaitingReadCount()) })
	addGauge("compaction_debt_bytes", "Estimated bytes that compactions still have to rewrite.",
		func() float64 { return float64(e.db.GetSampledMetrics().Compact.EstimatedDebt) })
	addGauge("key_filter_bytes", "Memory of the filters that prove keys absent.",
		func() float64 {
			return float64(e.config.MemoryLimit/keyFilterMemoryDivisor - e.keyFilters.budget.availableSize.Load())
		})
	addGauge("version_cache_bytes", "Memory that the version cache has allocated.",
		func() float64 { return float64(e.cache.getStatistics().allocatedSize) })
	addCounter("version_cache_hits_total", "Lookups that the version cache answered.",
		func() float64 { return float64(e.cache.getStatistics().hitCount) })
	addCounter("version_cache_misses_total", "Lookups that the version cache did not answer.",
		func() float64 { return float64(e.cache.getStatistics().missCount) })
	addCounter("block_cache_hits_total", "Block reads that the block cache answered.",
		func() float64 { return float64(e.db.GetSampledMetrics().BlockCache.Hits) })
	addCounter("block_cache_misses_total", "Block reads that went to a file.",
		func() float64 { return float64(e.db.GetSampledMetrics().BlockCache.Misses) })
	addCounter("flushes_total", "Flushes of memtables.", func() float64 { return float64(e.db.GetSampledMetrics().Flush.Count) })
	addCounter("flushed_bytes_total", "Bytes of the tables that flushes wrote.",
		func() float64 { return float64(e.db.GetSampledMetrics().Levels[0].TableBytesFlushed) })
	addCounter("compacted_bytes_total", "Bytes of the tables that compactions wrote.",
		func() float64 { return float64(e.db.GetSampledMetrics().Total().TableBytesCompacted) })
	addCounter("scanned_records_total", "Records that scans stepped over, with old versions and tombstones.",
		func() float64 { return float64(e.scannedCount.Load()) })
	addCounter("collected_records_total", "Records that garbage collection deleted.",
		func() float64 { return float64(e.collectedCount.Load()) })
}
