package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/wal"
)

// registerIOMetrics registers the counters of a node's socket and disk writes, and returns the file system whose writes
// they count.
func registerIOMetrics(registerer prometheus.Registerer) vfs.FS {
	addCounter := func(name, help string, labels prometheus.Labels, getValue func() uint64) {
		options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}
		registerer.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(getValue()) }))
	}
	addCounter("perkv_transport_socket_writes_total", "Writes of queued frames to sockets.", nil,
		transport.GetSocketWriteCount)
	var logCounts, tableCounts, otherCounts fsutil.WriteCounts
	for kind, counts := range map[string]*fsutil.WriteCounts{"log": &logCounts, "table": &tableCounts, "other": &otherCounts} {
		labels := prometheus.Labels{"kind": kind}
		addCounter("perkv_disk_written_bytes_total", "Bytes written to files, by kind of file.", labels, counts.ByteCount.Load)
		addCounter("perkv_disk_syncs_total", "Calls of fsync and fdatasync, by kind of file.", labels, counts.SyncCount.Load)
	}
	return fsutil.NewCountingFS(vfs.Default, func(name string) *fsutil.WriteCounts {
		switch {
		case wal.IsSegmentFile(name):
			return &logCounts
		case engine.IsTableFile(name):
			return &tableCounts
		default:
			return &otherCounts
		}
	})
}
