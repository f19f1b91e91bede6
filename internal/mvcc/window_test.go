package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitInOnePhase applies a one-phase commit of mutations at commitTS.
func (f *fixture) commitInOnePhase(commitTS kv.Timestamp, mutations ...*pb.Mutation) {
	request, effects := newPrewrite(commitTS-1, mutations...), new(Effects)
	request.IsLeaderTimed = true
	_, _, err := f.EvaluatePrewrite(effects, request, commitTS)
	requireNoError(f.t, err)
	_, err = f.EvaluateOnePhaseCommit(effects, request, 1, commitTS, func(*Lock) (kv.Timestamp, error) { return commitTS, nil })
	requireNoError(f.t, err)
	f.applyEffects(effects)
	f.ReleaseMemoryLocks(effects)
}

// The leader applies a one-phase commit without the lock column, and the follower sorts its window. The keys differ within and
// after the abbreviation, so the order of each key's effects depends on both sorts.
func TestWindowOfOnePhaseCommitsMatchesTheLeader(t *testing.T) {
	leader, follower := newFixture(t), newFixture(t)
	for index := range 4 * minRadixSortCount {
		value := strings.Repeat("v", index%2*maxShortValueSize+index%7)
		leader.commitInOnePhase(kv.Timestamp(10+2*index), newPut(fmt.Sprintf("%04d/a/long/key/%d", rand.N(40), rand.N(3)), value),
			newDelete(fmt.Sprintf("%04d", rand.N(40))))
	}
	if count := leader.GetLockCount(); count != 0 || leader.locks.isModified {
		t.Errorf("lock_count=%d is_modified=%t: expected an untouched lock column", count, leader.locks.isModified)
	}
	requireNoError(t, follower.DeferEffects(leader.log))
	if getChecksum(t, follower.Range, 0) != getChecksum(t, leader.Range, 0) {
		t.Error("the follower's checksum differs from the leader's")
	}
}

func TestLockOutlivesTheMemoryOfItsEffect(t *testing.T) {
	leader := newFixture(t)
	leader.prewrite(newPrewrite(10, newPut("primary", "1"), newPut("secondary", "2")))
	follower, window := newFixture(t), &effectWindow{data: leader.log[0]}
	requireNoError(t, follower.applyWindow(window))
	clear(window.data)
	for name, replica := range map[string]*fixture{"leader": leader, "follower": follower} {
		if lock := replica.GetLock([]byte("secondary")); lock == nil || string(lock.PrimaryKey) != "primary" {
			t.Errorf("lock=%+v on the %s: expected primary_key=\"primary\"", lock, name)
		}
	}
}
