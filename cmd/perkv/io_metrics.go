package main

import (
	"strconv"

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
	registerer.MustRegister(prometheus.CollectorFunc(collectFrameCounts))
	var logCounts, tableCounts, otherCounts fsutil.WriteCounts
	for kind, counts := range map[string]*fsutil.WriteCounts{"log": &logCounts, "table": &tableCounts, "other": &otherCounts} {
		labels := prometheus.Labels{"kind": kind}
		addCounter("perkv_disk_written_bytes_total", "Bytes written to files, by kind of file.", labels, counts.ByteCount.Load)
		addCounter("perkv_disk_syncs_total", "Calls of fsync and fdatasync, by kind of file.", labels, counts.SyncCount.Load)
	}
	return fsutil.NewCountingFS(fsutil.NewDiskFS(), func(name string) *fsutil.WriteCounts {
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

// collectFrameCounts emits one series for each method that the node has used.
func collectFrameCounts(metrics chan<- prometheus.Metric) {
	description := prometheus.NewDesc("perkv_transport_sent_frames_total",
		"Requests, replies and one-way messages written to sockets, by method number.", []string{"method"}, nil)
	for method, count := range transport.GetSentFrameCounts() {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), strconv.Itoa(int(method)))
	}
}
