package mvcc

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

// A reservation that read "old" with ReadTS=105 would overwrite the commit at 100 without a conflict.
func TestLatestValueReportsAMemoryLockUntilItsCommitIsApplied(t *testing.T) {
	f := newFixture(t)
	f.write(10, newPut("a", "old"))
	request, effects := newPrewrite(20, newPut("a", "new")), new(Effects)
	request.IsLeaderTimed = true
	requireLock := func(step string) {
		if latest, lock, err := f.GetLatestValue([]byte("a")); lock == nil || err != nil {
			t.Fatalf("%s: latest=%+v err=%v: expected the memory lock", step, latest, err)
		}
	}
	_, _, err := f.EvaluatePrewrite(effects, request, 21)
	requireNoError(t, err)
	_, err = f.EvaluateOnePhaseCommit(effects, request, 21, func(*Lock) (kv.Timestamp, error) {
		f.write(105, newPut("b", "other"))
		requireLock("during the fetch")
		return 100, nil
	})
	requireNoError(t, err)
	requireLock("after the fetch")
	f.applyEffects(effects)
	f.ReleaseMemoryLocks(effects)
	if latest, lock, err := f.GetLatestValue([]byte("a")); lock != nil || err != nil || string(latest.Value) != "new" {
		t.Fatalf(`latest=%+v lock=%v err=%v: expected "new"`, latest, lock, err)
	}
}
