package mvcc

import (
	"bytes"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/percolator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A one-phase commit locks and commits the keys of the primary's range in one command. The keys must still be locked before the
// commit timestamp is fetched, so the leader holds a memory lock on each from before the fetch until the command is applied or
// its leadership has ended. A memory lock needs no replication, for the same reason as the mark of SelectCommitTS.
//
// Memory locks have their own tree, because checkpoints, snapshots and splits copy the replicated one. Every lookup of a
// request sees both.
//
// A memory lock is valid only in its term. Its latch excludes no write of another leader, so in a later term it could hide that
// leader's lock on the key, or its commit of the same transaction.

// EvaluateOnePhaseCommit commits request, which contains its primary key, at the result of fetch. The caller has appended the
// effect of EvaluatePrewrite with the same minCommitTS, as the leader of term. Whatever the result, it calls ReleaseMemoryLocks
// before it releases the latches.
func (r *Range) EvaluateOnePhaseCommit(effects *Effects, request *pb.PrewriteRequest, term uint64, minCommitTS kv.Timestamp,
	fetch func(*Lock) (kv.Timestamp, error),
) (kv.Timestamp, error) {
	locks, primary := newMemoryLocks(request, max(minCommitTS, request.StartTs+1))
	if primary == nil || !request.IsLeaderTimed {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"one-phase commit of start_ts=%d: expected is_leader_timed and a mutation that locks primary_key=%q",
			request.StartTs, request.PrimaryKey)
	}
	for index := range locks {
		// The coordinator has given this request up and has prewritten the key. Its commit request decides the transaction.
		if key := locks[index].Key; r.locks.getLock(key, locks[index].keyHash) != nil {
			return 0, kv.NewError(pb.Code_CODE_KEY_LOCKED, "one-phase commit of start_ts=%d: key=%q is already prewritten",
				request.StartTs, key)
		}
	}
	if err := r.locks.addMemoryLocks(locks, term); err != nil {
		return 0, err
	}
	effects.memoryLocks = locks
	commitTS, err := r.SelectCommitTS(primary, fetch)
	if err != nil {
		return 0, err
	}
	effects.onePhaseCommitTS = commitTS
	writer := r.newCommitWriter(effects, request.StartTs, commitTS)
	for index := range locks {
		writer.addKey(locks[index].Key)
	}
	writer.finish(effects)
	return commitTS, nil
}

// newMemoryLocks returns the locks of request, which share no memory with it. primary is nil if request does not lock that key.
func newMemoryLocks(request *pb.PrewriteRequest, minCommitTS kv.Timestamp) (locks []Lock, primary *Lock) {
	keySize := 0
	for _, mutation := range request.Mutations {
		keySize += len(mutation.Key)
	}
	locks = make([]Lock, 0, len(request.Mutations))
	keys, now := make([]byte, 0, keySize), time.Now()
	for _, mutation := range request.Mutations {
		if mutation.Kind == pb.MutationKind_MUTATION_KIND_CHECK {
			continue
		}
		keys = append(keys, mutation.Key...)
		locks = append(locks, Lock{
			Lock: percolator.Lock{
				Key: keys[len(keys)-len(mutation.Key) : len(keys) : len(keys)], StartTS: request.StartTs, MinCommitTS: minCommitTS,
				Kind: mutation.Kind, IsLeaderTimed: true,
			},
			keyHash: hashKey(mutation.Key), ttlMS: request.LockTtlMs, appliedAt: now,
		})
		if bytes.Equal(mutation.Key, request.PrimaryKey) {
			primary = &locks[len(locks)-1]
		}
	}
	for index := 0; primary != nil && index < len(locks); index++ {
		locks[index].PrimaryKey = primary.Key
	}
	return locks, primary
}

// ReleaseMemoryLocks removes the memory locks of effects, if it has any. The command was applied, was never proposed, or was
// proposed by a leader that no longer serves. A timeout is no reason: the command could still commit below a later read.
func (r *Range) ReleaseMemoryLocks(effects *Effects) {
	if effects.memoryLocks == nil {
		return
	}
	t := &r.locks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range effects.memoryLocks {
		t.removeMemoryLock(&effects.memoryLocks[index])
	}
	effects.memoryLocks = nil
}

// StartTerm removes the memory locks of the terms before term, and rejects further ones. A leader calls it before it serves in term,
// when each command of those terms is either applied or certain never to be.
func (r *Range) StartTerm(term uint64) {
	t := &r.locks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term <= t.memoryTerm {
		return
	}
	t.memoryTerm = term
	for _, entry := range t.memoryTree.Items() {
		t.removeMemoryLock(entry.lock)
	}
}

// removeMemoryLock has no effect if StartTerm has removed lock: the latch excludes a successor. The caller holds the mutex.
func (t *lockTable) removeMemoryLock(lock *Lock) {
	if _, isRemoved := t.memoryTree.Delete(newLockEntry(lock.Key, nil)); isRemoved {
		t.filter.getCounter(lock.keyHash).Add(-1)
		lock.notifyWatchers()
	}
}

func (t *lockTable) addMemoryLocks(locks []Lock, term uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term < t.memoryTerm {
		return kv.NewError(pb.Code_CODE_NOT_LEADER, "one-phase commit was evaluated in term=%d: expected term=%d", term, t.memoryTerm)
	}
	for index := range locks {
		lock := &locks[index]
		t.filter.getCounter(lock.keyHash).Add(1)
		if _, isReplaced := t.memoryTree.Set(newLockEntry(lock.Key, lock)); isReplaced {
			panic("two one-phase commits hold a memory lock on one key: expected the latch to exclude that")
		}
	}
	return nil
}

// findVisibleLock returns the memory lock on key, or else the replicated lock, or nil. The caller holds the mutex.
func (t *lockTable) findVisibleLock(key []byte) *Lock {
	if entry, isFound := t.memoryTree.Get(newLockEntry(key, nil)); isFound {
		return entry.lock
	}
	return t.findLock(key)
}

// IsPrimaryAbsent reports whether primaryKey has no lock, commit record or rollback record of startTS. It needs no latch. If it
// returns true, any commit timestamp is fetched after the call began, provided that the replica leads and that startTS is not below
// the safe point.
func (r *Range) IsPrimaryAbsent(primaryKey []byte, startTS kv.Timestamp) bool {
	reader := r.engine.acquireReader()
	defer reader.release()
	state, err := r.loadState(reader, primaryKey, startTS, startTS, false) // It looks for the lock before the records.
	return err == nil && !state.HasOwnLock() && state.OwnCommitTS == 0 && !state.IsRolledBack
}
