package mvcc

import (
	"bytes"

	"github.com/perkv/perkv/internal/kv"
)

// The commit timestamp of a leader-timed transaction is fetched by its primary's leader, which marks the primary's lock
// first. A reader that finds no mark may ignore the transaction, provided that a quorum confirms the leader after the
// reader arrived: this leader and every later one then fetch a timestamp after the reader has fetched its own. The mark
// needs no replication, because a serving leader has applied every commit of the earlier ones.
// See journal/reader-waits.md.

// pendingCommitTS marks a lock whose commit timestamp is being fetched. It is below every read timestamp.
const pendingCommitTS = 1

// SelectCommitTS returns the result of fetch as the commit timestamp of the primary lock, whose key the caller latches.
func (r *Range) SelectCommitTS(lock *Lock, fetch func(*Lock) (kv.Timestamp, error)) (kv.Timestamp, error) {
	previous := lock.commitTS.Swap(pendingCommitTS)
	commitTS, err := fetch(lock)
	if err != nil {
		lock.commitTS.Store(previous)
		return 0, err
	}
	lock.commitTS.Store(commitTS)
	r.locks.notifyWatchers(lock)
	return commitTS, nil
}

// IsFetchingCommitTS reports whether SelectCommitTS is running for l.
func (l *Lock) IsFetchingCommitTS() bool { return l.commitTS.Load() == pendingCommitTS }

// CommitsAfter reports whether l is a leader-timed primary lock whose transaction cannot commit at or before readTS,
// which the oracle has issued. The caller confirms that it leads l's range.
func (l *Lock) CommitsAfter(readTS kv.Timestamp) bool {
	if !l.IsLeaderTimed || !bytes.Equal(l.Key, l.PrimaryKey) {
		return false
	}
	commitTS := l.commitTS.Load()
	return commitTS == 0 || commitTS > max(readTS, pendingCommitTS)
}

// NotifyWatchers wakes the callers of WatchLock for lock.
func (r *Range) NotifyWatchers(lock *Lock) { r.locks.notifyWatchers(lock) }

// notifyWatchers wakes the callers of WatchLock, unless lock has left the table.
func (t *lockTable) notifyWatchers(lock *Lock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.findVisibleLock(lock.Key) == lock {
		lock.notifyWatchers()
	}
}

// GetHighestCommitTS returns an upper bound on the commit timestamps that the range has applied. After a split, it may be one
// of the parent range.
func (r *Range) GetHighestCommitTS() kv.Timestamp { return r.publishedCommitTS.Load() }
