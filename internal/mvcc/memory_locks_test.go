package mvcc

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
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
	_, err = f.EvaluateOnePhaseCommit(effects, request, 1, 21, func(*Lock) (kv.Timestamp, error) {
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

func TestMemoryLockEndsWithItsTerm(t *testing.T) {
	f := newFixture(t)
	key, request, effects := []byte("a"), newPrewrite(20, newPut("a", "new")), new(Effects)
	request.IsLeaderTimed = true
	f.StartTerm(1)
	_, err := f.EvaluateOnePhaseCommit(effects, request, 1, 21, func(*Lock) (kv.Timestamp, error) {
		if f.StartTerm(1); f.GetLock(key) == nil {
			t.Fatal("the lock is absent in term=1: expected it to remain")
		}
		if f.StartTerm(3); f.GetLock(key) != nil {
			t.Fatal("the lock remains in term=3: expected its removal")
		}
		return 100, nil
	})
	requireNoError(t, err)
	f.ReleaseMemoryLocks(effects)

	_, err = f.EvaluateOnePhaseCommit(new(Effects), request, 1, 21, func(*Lock) (kv.Timestamp, error) { return 100, nil })
	if count := f.locks.filter.getCounter(hashKey(key)).Load(); !kv.HasCode(err, pb.Code_CODE_NOT_LEADER) || count != 0 {
		t.Fatalf("err=%v filter_count=%d after an evaluation of term=1: expected CODE_NOT_LEADER and 0", err, count)
	}
}
