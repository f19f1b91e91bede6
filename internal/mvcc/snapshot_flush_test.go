package mvcc

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/engine"
)

func TestSnapshotIsNotIngestedBeforeItsSpanIsFlushed(t *testing.T) {
	for _, isDestroyed := range []bool{true, false} {
		for _, isFlushRunning := range []bool{true, false} {
			t.Run(fmt.Sprintf("is_destroyed=%t/is_flush_running=%t", isDestroyed, isFlushRunning), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkSnapshotWaitsForFlush(t, isDestroyed, isFlushRunning) })
			})
		}
	}
}

func checkSnapshotWaitsForFlush(t *testing.T, isDestroyed, isFlushRunning bool) {
	sender, receiver := newFixture(t), newHookedFixture(t)
	sender.write(20, newPut("a", "new"))
	header, chunks := readSnapshot(t, sender.Range, sender.getState())
	receiver.write(10, newPut("a", "old"))
	replaced, syncsResumed := receiver.Range, make(chan struct{})
	if isDestroyed {
		requireNoError(t, replaced.Destroy())
		replaced = nil
	}
	receiver.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && engine.IsTableFile(operation.Path) && !strings.Contains(operation.Path, "staging") {
			<-syncsResumed
		}
		return nil
	})
	var calls errgroup.Group
	if isFlushRunning {
		calls.Go(receiver.engine.Flush)
		synctest.Wait()
	}
	var installed *Range
	calls.Go(func() (err error) {
		installed, err = installSnapshot(receiver.engine, header, chunks, replaced)
		return err
	})
	synctest.Wait()
	if receiver.engine.db.IsIngesting() {
		t.Error("an ingestion is running while the flush is blocked: expected none")
	}
	close(syncsResumed)
	requireNoError(t, calls.Wait())
	if value := getValue(t, installed, "a", 20); value != "new" {
		t.Fatalf("value=%q: expected that of the snapshot", value)
	}
}
