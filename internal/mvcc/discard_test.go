package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDiscardQuarantinesARangeUnlessItsCheckpointIsNewer(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("a", "1"))
	f.flushCheckpoint()
	appliedIndex := f.getState().AppliedIndex
	if err := f.Discard(appliedIndex - 1); err == nil {
		t.Fatalf("the discard up to index=%d succeeded: expected a failure", appliedIndex-1)
	}
	f.crashAndReplay().expectValue("a", 20, "1")

	requireNoError(t, f.Discard(appliedIndex))
	engine, ranges, err := OpenEngine(newConfig(f.memory.CrashClone(vfs.CrashCloneCfg{})))
	requireNoError(t, err)
	defer func() { requireNoError(t, engine.Close()) }()
	if versionCount := countRecords(t, engine, columnWrite); len(ranges) > 0 || versionCount > 0 || !engine.HasQuarantine() {
		t.Fatalf("range_count=%d version_count=%d has_quarantine=%t: expected only a quarantine", len(ranges), versionCount, engine.HasQuarantine())
	}
}
