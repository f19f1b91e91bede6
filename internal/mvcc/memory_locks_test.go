package mvcc

import (
	"fmt"
	"slices"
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

// The newest record of "hot" has a start timestamp below that of the transaction whose primary it is.
func TestCommitIsFoundBehindTheRecordOfAQueuedKey(t *testing.T) {
	f := newFixture(t)
	f.write(20, newPut("hot", "transaction"))
	request, effects := newPrewrite(10, newPut("primary", ""), newPut("hot", "batch")), new(Effects)
	request.IsLeaderTimed = true
	_, _, err := f.EvaluateQueuedPrewrite(effects, request, 21, QueuedKeys{[]byte("hot")})
	requireNoError(t, err)
	requireNoError(t, f.EvaluateOnePhaseCommits(effects, []OnePhaseCommit{{Request: request}}, QueuedKeys{[]byte("hot")}, 1, 21,
		func(*Lock) (kv.Timestamp, error) { return 30, nil }))
	f.applyEffects(effects)
	f.ReleaseMemoryLocks(effects)
	f.expectValue("hot", 30, "batch")

	response := new(pb.CheckStatusResponse)
	requireNoError(t, f.EvaluateStatus(new(Effects), &pb.CheckStatusRequest{PrimaryKey: []byte("hot"), StartTs: 19}, 31, response))
	if response.CommitTs != 20 {
		t.Errorf("status=%v: expected the commit at 20", response)
	}
}

// The resolution of a primary is its commit point, so a read must not see it before it is replicated.
func TestOnlyASecondaryIsReadBeforeItsResolutionIsApplied(t *testing.T) {
	f := newFixture(t)
	request := newPrewrite(20, newPut("primary", "new"), newPut("secondary", "new"))
	f.prewrite(request)
	requireNoError(t, f.EvaluateResolution(new(Effects), &pb.LockResolution{StartTs: 20, CommitTs: 30, Keys: listKeys(request.Mutations)}))
	for key, expected := range map[string]string{"primary": "", "secondary": "new"} {
		if value, _, isHit := f.GetCachedValue([]byte(key), 30, nil); string(value) != expected || isHit != (expected != "") {
			t.Errorf("key=%q has value=%q and is_hit=%t: expected %q", key, value, isHit, expected)
		}
	}
}

func TestQueuedKeyShowsItsOldestMemoryLock(t *testing.T) {
	for _, releaseOrder := range [][]int{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}, {1, 2, 0}} {
		f, key := newFixture(t), []byte("hot")
		var commands [3]Effects
		for index := range commands {
			request := newPrewrite(kv.Timestamp(10+index), newPut(fmt.Sprint("primary", index), ""), newPut("hot", ""))
			request.IsLeaderTimed = true
			requireNoError(t, f.EvaluateOnePhaseCommits(&commands[index], []OnePhaseCommit{{Request: request}}, QueuedKeys{key}, 1, 21,
				func(*Lock) (kv.Timestamp, error) { return kv.Timestamp(30 + index), nil }))
		}
		for count, index := range releaseOrder {
			expected := kv.Timestamp(10 + slices.Min(releaseOrder[count:]))
			if lock := f.GetLock(key); lock == nil || lock.StartTS != expected || f.CountMemoryLocks(key) != len(commands)-count {
				t.Fatalf("release_order=%v: lock=%v after %d releases: expected start_ts=%d", releaseOrder, lock, count, expected)
			}
			f.ReleaseMemoryLocks(&commands[index])
		}
		if count := f.locks.filter.getCounter(hashKey(key)).Load(); count != 0 || len(f.locks.successors) != 0 || f.GetLock(key) != nil {
			t.Errorf("release_order=%v: filter_count=%d successors=%v: expected no lock", releaseOrder, count, f.locks.successors)
		}
	}
}
