package wal

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTruncationKeepsReleasedSegmentsUpToTheReusedSize(t *testing.T) {
	const segmentCount, entrySize = 48, 40 << 10 // A segment holds one entry.
	for _, test := range []struct{ reusedCount, liveCount, expectedSpareCount int }{
		{0, 24, maxSpareCount},
		{16, 24, 16},
		{32, 12, 12},
		{32, 1, maxSpareCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			config := newTestConfig(fs)
			config.ReusedSize = int64(test.reusedCount) * testSegmentSize
			l := openLog(t, config)
			entries := appendSyncedEntries(t, l, segmentCount, entrySize)
			entries = entries[len(entries)-test.liveCount:]
			l.GetGroup(1).Truncate(entries[0].GetIndex() - 1)
			syncLog(t, l)
			synctest.Wait()
			if spareCount := len(l.recycler.spares); len(l.segments) != test.liveCount || spareCount != test.expectedSpareCount {
				t.Errorf("%+v: live_count=%d spare_count=%d", test, len(l.segments), spareCount)
			}
			// A log without ReusedSize, like that of an earlier release, writes to these spares too.
			recovered := openLog(t, newTestConfig(cloneSynced(fs)))
			entries = append(entries, appendSyncedEntries(t, recovered, segmentCount, entrySize)...)
			requireEntries(t, recovered.GetGroup(1), entries)
		})
	}
}
