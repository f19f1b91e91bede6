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
//
// A queued key can have the memory locks of several commands. Each of them fetches its commit timestamps after its predecessor was
// proposed, and commits only if that one does. Requests see the oldest lock: a read that may ignore it may ignore its successors.

// QueuedKeys are the keys that the transactions of one command may have in common: a queued key and its companion. An unused one is nil.
type QueuedKeys [2][]byte

// FindKey returns the index of key, or -1.
func (q *QueuedKeys) FindKey(key []byte) int {
	for index, queuedKey := range q {
		if queuedKey != nil && bytes.Equal(queuedKey, key) {
			return index
		}
	}
	return -1
}

// EvaluateOnePhaseCommit commits request, which contains its primary key, at the result of fetch. The caller has appended the
// effect of EvaluatePrewrite with the same minCommitTS, as the leader of term. Whatever the result, it calls ReleaseMemoryLocks
// before it releases the latches.
func (r *Range) EvaluateOnePhaseCommit(effects *Effects, request *pb.PrewriteRequest, term uint64, minCommitTS kv.Timestamp,
	fetch func(*Lock) (kv.Timestamp, error),
) (kv.Timestamp, error) {
	commits := [1]OnePhaseCommit{{Request: request}}
	err := r.EvaluateOnePhaseCommits(effects, commits[:], QueuedKeys{}, term, minCommitTS, fetch)
	return commits[0].CommitTS, err
}

// OnePhaseCommit is one of the transactions that a command commits in order.
type OnePhaseCommit struct {
	Request      *pb.PrewriteRequest
	PrewriteSize int          // Of its effect. The effects of all end Effects.Data, in order.
	CommitTS     kv.Timestamp // The result.
	primary      *Lock
}

// EvaluateOnePhaseCommits is EvaluateOnePhaseCommit for transactions that have no common key other than queuedKeys, which are the primaries
// of none. fetch returns the first of len(commits) consecutive timestamps.
//
// Each of queuedKeys has only the memory lock of its first transaction. A read that may ignore that one may ignore the others, which commit later.
// The key may still have the memory locks of proposed commands, whose last value the caller has then used.
func (r *Range) EvaluateOnePhaseCommits(effects *Effects, commits []OnePhaseCommit, queuedKeys QueuedKeys, term uint64, minCommitTS kv.Timestamp,
	fetch func(*Lock) (kv.Timestamp, error),
) error {
	locks, err := newMemoryLocks(commits, queuedKeys, minCommitTS)
	if err != nil {
		return err
	}
	for index := range locks {
		// The coordinator has given this request up and has prewritten the key. Its commit request decides the transaction.
		lock := &locks[index]
		if existing := r.locks.getLock(lock.Key, lock.keyHash); existing != nil && (!existing.IsInMemory() || queuedKeys.FindKey(lock.Key) < 0) {
			err := kv.NewError(pb.Code_CODE_KEY_LOCKED, "one-phase commit of start_ts=%d: key=%q is already prewritten", lock.StartTS, lock.Key)
			err.Timestamp = lock.StartTS
			return err
		}
	}
	if err := r.locks.addMemoryLocks(locks, queuedKeys, term); err != nil {
		return err
	}
	effects.memoryLocks = locks
	for _, commit := range commits[1:] {
		commit.primary.commitTS.Store(pendingCommitTS)
	}
	if effects.onePhaseCommitTS, err = r.SelectCommitTS(commits[0].primary, fetch); err != nil {
		return err
	}
	laterSize := 0
	for _, commit := range commits[1:] {
		laterSize += commit.PrewriteSize
	}
	// Each commit must precede the next prewrite of a queued key.
	firstEnd := len(effects.Data) - laterSize
	laterPrewrites := bytes.Clone(effects.Data[firstEnd:])
	effects.Data = effects.Data[:firstEnd]
	for index := range commits {
		commit := &commits[index]
		if commit.CommitTS = effects.onePhaseCommitTS + kv.Timestamp(index); index > 0 {
			commit.primary.commitTS.Store(commit.CommitTS)
			r.locks.notifyWatchers(commit.primary)
			effects.Data, laterPrewrites = append(effects.Data, laterPrewrites[:commit.PrewriteSize]...), laterPrewrites[commit.PrewriteSize:]
		}
		writer := r.newCommitWriter(effects, commit.Request.StartTs, commit.CommitTS)
		// The locks of a one-phase commit are always leader-timed, so Apply cannot identify an external coordinator by them.
		writer.header.marksSecondaries = writer.header.marksSecondaries && !commit.Request.IsExternal
		for _, mutation := range commit.Request.Mutations {
			if mutation.Kind != pb.MutationKind_MUTATION_KIND_CHECK {
				writer.addKey(mutation.Key)
			}
		}
		writer.finish(effects)
	}
	return nil
}

// newMemoryLocks returns the locks of commits, which share no memory with their requests, and sets the primary of each.
func newMemoryLocks(commits []OnePhaseCommit, queuedKeys QueuedKeys, minCommitTS kv.Timestamp) ([]Lock, error) {
	keyCount, keySize := 0, 0
	for _, commit := range commits {
		minCommitTS, keyCount = max(minCommitTS, commit.Request.StartTs+1), keyCount+len(commit.Request.Mutations)
		for _, mutation := range commit.Request.Mutations {
			keySize += len(mutation.Key)
		}
	}
	locks, keys, now := make([]Lock, 0, keyCount), make([]byte, 0, keySize), time.Now()
	var isLocked [len(queuedKeys)]bool
	for commitIndex := range commits {
		commit, firstIndex := &commits[commitIndex], len(locks)
		request := commit.Request
		for _, mutation := range request.Mutations {
			kind, queuedIndex := mutation.Kind, queuedKeys.FindKey(mutation.Key)
			isQueued := queuedIndex >= 0
			if kind == pb.MutationKind_MUTATION_KIND_CHECK || isQueued && isLocked[queuedIndex] {
				continue
			}
			if isQueued { // Readers ignore a lock that only locks, but a later transaction may write the key.
				kind, isLocked[queuedIndex] = pb.MutationKind_MUTATION_KIND_PUT, true
			}
			keys = append(keys, mutation.Key...)
			locks = append(locks, Lock{
				Lock: percolator.Lock{
					Key: keys[len(keys)-len(mutation.Key) : len(keys) : len(keys)], StartTS: request.StartTs, MinCommitTS: minCommitTS,
					Kind: kind, IsLeaderTimed: true,
				},
				keyHash: hashKey(mutation.Key), ttlMS: request.LockTtlMs, appliedAt: now,
			})
			if !isQueued && bytes.Equal(mutation.Key, request.PrimaryKey) {
				commit.primary = &locks[len(locks)-1]
			}
		}
		if commit.primary == nil || !request.IsLeaderTimed {
			return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"one-phase commit of start_ts=%d: expected is_leader_timed and a mutation that locks primary_key=%q",
				request.StartTs, request.PrimaryKey)
		}
		for index := firstIndex; index < len(locks); index++ {
			locks[index].PrimaryKey = commit.primary.Key
		}
	}
	return locks, nil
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
		for lock := entry.lock; lock != nil; {
			successor := t.successors[lock]
			t.removeMemoryLock(lock)
			lock = successor
		}
	}
}

// removeMemoryLock has no effect if StartTerm has removed lock. The caller holds the mutex.
func (t *lockTable) removeMemoryLock(lock *Lock) {
	oldest, _ := t.memoryTree.Delete(newLockEntry(lock.Key, nil))
	successor := t.successors[lock]
	switch {
	case oldest.lock == nil:
		return
	case oldest.lock != lock:
		t.memoryTree.Set(oldest)
		predecessor := t.findPredecessor(oldest.lock, lock)
		if predecessor == nil {
			return
		}
		if delete(t.successors, predecessor); successor != nil {
			t.successors[predecessor] = successor
		}
	case successor != nil:
		t.memoryTree.Set(newLockEntry(successor.Key, successor))
	}
	delete(t.successors, lock)
	t.filter.getCounter(lock.keyHash).Add(-1)
	lock.notifyWatchers()
}

// findPredecessor returns the memory lock from oldest on whose successor is lock, or nil. If lock is nil, that is the newest one.
func (t *lockTable) findPredecessor(oldest, lock *Lock) *Lock {
	for oldest != nil && t.successors[oldest] != lock {
		oldest = t.successors[oldest]
	}
	return oldest
}

func (t *lockTable) addMemoryLocks(locks []Lock, queuedKeys QueuedKeys, term uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term < t.memoryTerm {
		return kv.NewError(pb.Code_CODE_NOT_LEADER, "one-phase commit was evaluated in term=%d: expected term=%d", term, t.memoryTerm)
	}
	commandNumber := t.lastCommandNumber.Add(1)
	for index := range locks {
		lock := &locks[index]
		lock.commandNumber = commandNumber
		t.filter.getCounter(lock.keyHash).Add(1)
		oldest, isReplaced := t.memoryTree.Set(newLockEntry(lock.Key, lock))
		if !isReplaced {
			continue
		}
		if queuedKeys.FindKey(lock.Key) < 0 {
			panic("two one-phase commits hold a memory lock on a key that is not queued: expected the latch to exclude that")
		}
		t.memoryTree.Set(oldest)
		if t.successors == nil {
			t.successors = map[*Lock]*Lock{}
		}
		t.successors[t.findPredecessor(oldest.lock, nil)] = lock
	}
	return nil
}

// CountMemoryLocks returns the number of commands that have a memory lock on key.
func (r *Range) CountMemoryLocks(key []byte) (count int) {
	r.locks.mutex.Lock()
	defer r.locks.mutex.Unlock()
	entry, _ := r.locks.memoryTree.Get(newLockEntry(key, nil))
	for lock := entry.lock; lock != nil; lock = r.locks.successors[lock] {
		count++
	}
	return count
}

// GetNextCommandNumber returns a number that only the memory locks from after this call reach. Their commit timestamps are fetched later
// still, so a read that has arrived by now may ignore them. It would otherwise wait for one round of a hot key after another.
func (r *Range) GetNextCommandNumber() uint64 { return r.locks.lastCommandNumber.Load() + 1 }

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
