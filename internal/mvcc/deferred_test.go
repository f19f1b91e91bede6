package mvcc

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
)

// newLeaderLog returns a leader that has overwritten keys with a long common prefix, and holds one lock.
func newLeaderLog(t *testing.T, transactionCount int) *fixture {
	leader := newFixture(t)
	for index := range transactionCount {
		startTS, value := uint64(10+2*index), fmt.Sprintf("%0*d", 1+index%300, index)
		request := newPrewrite(startTS, newPut(fmt.Sprintf("common/prefix/%012d", index%97), value), newPut("common/hot", value))
		leader.prewrite(request)
		var effects Effects
		_, err := leader.EvaluateCommit(&effects, listKeys(request.Mutations), startTS, startTS+1)
		requireNoError(t, err)
		leader.applyEffects(&effects)
	}
	leader.prewrite(newPrewrite(1<<30, newPut("common/hot", "locked")))
	return leader
}

func TestDeferredEffectsBeyondTheMemoryBoundMatchTheLeader(t *testing.T) {
	leader, follower := newLeaderLog(t, 5000), newFixture(t)
	for _, encoded := range leader.log {
		requireNoError(t, follower.DeferEffects([][]byte{encoded}))
		if size := follower.engine.deferredSize.Load(); size > engine.MinMemoryLimit/deferredMemoryDivisor {
			t.Fatalf("deferred_size=%d: expected at most %d", size, engine.MinMemoryLimit/deferredMemoryDivisor)
		}
	}
	if getChecksum(t, follower.Range, 0) != getChecksum(t, leader.Range, 0) {
		t.Fatal("the follower's checksum differs from the leader's")
	}
}

func TestFlushIncludesADeferredCheckpoint(t *testing.T) {
	leader, follower := newLeaderLog(t, 500), newFixture(t)
	requireNoError(t, follower.DeferEffects(leader.log))
	requireNoError(t, follower.WriteCheckpoint(leader.getState()))
	requireNoError(t, follower.engine.Flush())
	recovered := openFixture(t, follower.memory.CrashClone(vfs.CrashCloneCfg{}))
	if index := recovered.GetLoadedState().AppliedIndex; index != uint64(len(leader.log)) {
		t.Fatalf("recovered applied_index=%d: expected %d", index, len(leader.log))
	}
	if getChecksum(t, recovered.Range, 0) != getChecksum(t, leader.Range, 0) {
		t.Fatal("the recovered checksum differs from the leader's")
	}
}

func TestIdleFollowerAppliesItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newLeaderLog(t, 3), newFixture(t)
		requireNoError(t, follower.DeferEffects(leader.log))
		time.Sleep(maxWindowAge)
		synctest.Wait()
		if count, size := follower.GetLockCount(), follower.engine.deferredSize.Load(); count != 1 || size != 0 {
			t.Fatalf("lock_count=%d deferred_size=%d: expected 1 and 0", count, size)
		}
	})
}

func TestMalformedDeferredEffectPreventsTheNextCheckpoint(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.DeferEffects([][]byte{{0x7f}}))
	requireNoError(t, f.WriteCheckpoint(newState(1, "", "", 1)))
	if err := f.engine.Flush(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("flush returned %v: expected ErrCorrupt", err)
	}
	if err := f.FinishDeferredEffects(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("FinishDeferredEffects returned %v: expected ErrCorrupt", err)
	}
}
