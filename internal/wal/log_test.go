package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEntriesSurviveRestartOnDisk(t *testing.T) {
	config := newTestConfig(vfs.Default)
	config.Directory = t.TempDir()
	l := openLog(t, config)
	entries := appendSyncedEntries(t, l, 200, 3000)
	l.GetGroup(1).Truncate(150)
	entries = append(entries[150:], appendSyncedEntries(t, l, 100, 3000)...)
	requireNoError(t, l.Close())
	requireEntries(t, openLog(t, config).GetGroup(1), entries)
}

func TestEntryLargerThanSegmentSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	entries := appendSyncedEntries(t, l, 2, 100)
	entries = append(entries, appendSyncedEntries(t, l, 1, 16<<20)...)
	entries = append(entries, appendSyncedEntries(t, l, 2, 0)...)
	requireEntries(t, openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1), entries)
}
