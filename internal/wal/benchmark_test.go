//go:build unix

package wal

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	benchmarkGroupCount = 500
	benchmarkEntrySize  = 240
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// appendBatch appends count single entries to the groups in turn, and syncs them.
func appendBatch(b *testing.B, l *Log, firstEntryNumber, count int) {
	data := make([]byte, benchmarkEntrySize)
	for i := range count {
		g := l.GetGroup(uint64((firstEntryNumber + i) % benchmarkGroupCount))
		index := g.getLastIndex()
		g.ReleaseCache(index)
		g.Append([]*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: data}})
	}
	syncLog(b, l)
}

// BenchmarkAppend reports the CPU time of the process per entry, including entry allocation, truncation and recycling.
func BenchmarkAppend(b *testing.B) {
	for _, entriesPerSync := range []int{1, 16, 256, 4096} {
		b.Run(fmt.Sprintf("entriesPerSync=%d", entriesPerSync), func(b *testing.B) {
			l := openLog(b, Config{FS: vfs.Default, Directory: b.TempDir()})
			entryCount := 0
			appendAndTruncate := func(count int) {
				appendBatch(b, l, entryCount, count)
				entryCount += count
				if l.GetSize() > 2*defaultSegmentSize {
					for groupID, index := range l.ListPinningGroups(defaultSegmentSize / 2) {
						l.GetGroup(groupID).Truncate(index)
					}
				}
			}
			for entryCount < 8*defaultSegmentSize/benchmarkEntrySize { // Reaches recycled segments.
				appendAndTruncate(4096)
			}
			startTime := getProcessCPUTime(b)
			for b.Loop() {
				appendAndTruncate(entriesPerSync)
			}
			b.ReportMetric(float64(getProcessCPUTime(b)-startTime)/1000/float64(b.N*entriesPerSync), "cpu-us/entry")
		})
	}
}

// BenchmarkRecover1GiB recovers from the page cache.
func BenchmarkRecover1GiB(b *testing.B) {
	config := Config{FS: vfs.Default, Directory: b.TempDir()}
	l := openLog(b, config)
	for entryCount := 0; l.GetSize() < 1<<30; entryCount += 4096 {
		appendBatch(b, l, entryCount, 4096)
	}
	requireNoError(b, l.Close())
	for b.Loop() {
		recovered, err := Open(config)
		requireNoError(b, err)
		requireNoError(b, recovered.Close())
	}
}
