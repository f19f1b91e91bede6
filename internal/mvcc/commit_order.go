package mvcc

import (
	"sync"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// commitOrder bounds how far a one-phase commit can follow commits with higher timestamps in a range's log. Such a commit has no
// earlier entry, so GetCompleteTS could not otherwise exclude it. The bound compares timestamps, and reads no clock.
//
// Invariant: a one-phase commit's timestamp exceeds that of every earlier commit in the log, less kv.MaxUnvalidatedCommitLead.
// The commits of earlier leaders, of a parent range and of bulk loads were applied before that timestamp was fetched.
type commitOrder struct {
	mutex     sync.Mutex
	highestTS kv.Timestamp // Of the commits that this replica has evaluated.
}

// recordCommit precedes the proposal of every commit.
func (o *commitOrder) recordCommit(commitTS kv.Timestamp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.highestTS = max(o.highestTS, commitTS)
}

// RecordIdleMark precedes the proposal of a command that carries markTS, which the oracle has issued, and no commit.
func (r *Range) RecordIdleMark(markTS kv.Timestamp) { r.commitOrder.recordCommit(markTS) }

// ProposeInOrder calls propose, which fixes the position of effects in the log and does not block. It returns an error instead if
// effects has a one-phase commit that a much later commit may precede there.
func (r *Range) ProposeInOrder(effects *Effects, propose func()) error {
	if effects.memoryLocks != nil {
		o := &r.commitOrder
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if effects.onePhaseCommitTS+kv.MaxUnvalidatedCommitLead <= o.highestTS {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the one-phase commit at commit_ts=%d has no effect, because it was delayed "+
				"until its range had commit_ts=%d", effects.onePhaseCommitTS, o.highestTS)
		}
	}
	propose()
	return nil
}
