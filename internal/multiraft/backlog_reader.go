package multiraft

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/perkv/perkv/internal/wal"
)

// maxBacklogReadSize bounds the memory of a backlogReader.
const maxBacklogReadSize = 4 * maxAppendSize

// backlogReader reads the entries that lagging followers need from the disk, for one follower at a time, while its loop
// serves the other groups. Only the loop's goroutine uses it, except for getReadDelay.
type backlogReader struct {
	followers    []*follower               // Those with a backlogIndex. The read for the first is in progress.
	progressTime atomic.Pointer[time.Time] // When the read in progress began its current entry, or nil.
	entries      []*raftpb.Entry           // The result of a read, only while sendEntries offers it to Raft.
	isSending    bool                      // sendEntries is running.
}

// requestRead makes Raft send f the entries of its round from index on. It replaces an earlier request for f. Only a real
// message causes a read: two followers could otherwise request reads for each other without end.
func (r *backlogReader) requestRead(f *follower, index uint64) {
	if r.isSending {
		return
	}
	isQueued := f.backlogIndex != 0
	f.backlogIndex = index
	if !isQueued {
		if r.followers = append(r.followers, f); len(r.followers) == 1 {
			r.startRead()
		}
	}
}

// startRead drops the requests that have become obsolete, and starts the first of the others.
func (r *backlogReader) startRead() {
	for ; len(r.followers) > 0; r.removeFirst() {
		f := r.followers[0]
		g := f.group
		firstIndex, _ := g.log.FirstIndex()
		lastIndex, _ := g.log.LastIndex()
		endIndex := min(f.round.endIndex, lastIndex+1)
		if !f.isCurrent() || f.backlogIndex < firstIndex || f.backlogIndex >= endIndex {
			continue
		}
		read := g.log.PrepareRead(f.backlogIndex, endIndex, maxBacklogReadSize)
		g.host.startGoroutine(func() {
			recordProgress := func() { r.progressTime.Store(new(time.Now())) }
			recordProgress()
			read.ReadSegments(recordProgress)
			r.progressTime.Store(nil)
			g.loop.postTask(func() {
				r.sendEntries(f, read)
				r.removeFirst()
				r.startRead()
			})
		})
		return
	}
}

func (r *backlogReader) removeFirst() {
	r.followers[0].backlogIndex = 0
	r.followers = slices.Delete(r.followers, 0, 1)
}

// sendEntries steps heartbeat responses, each of which makes Raft ask for the next append to f. Entries that Raft does not
// take are dropped: it asks again after the next real response.
func (r *backlogReader) sendEntries(f *follower, read *wal.EntryRead) {
	g := f.group
	if !f.isCurrent() { // Only a leader's log is never replaced.
		return
	}
	entries, err := read.Finish()
	if errors.Is(err, raft.ErrCompacted) || !g.checkError(err) {
		return
	}
	r.isSending = true
	for _, target := range g.leader.followers {
		// Raft does not say for which follower it reads, so the request may have been for another one that lacks the entries.
		if target != f && (target.match >= entries[0].GetIndex() || target.peer.getStatus() != 0) {
			continue
		}
		// The acknowledgement of the empty probe that is in flight would make Raft send the entries a second time.
		if target.match+1 == entries[0].GetIndex() && target.isProbed() {
			continue
		}
		response := message{kind: raftpb.MsgHeartbeatResp, from: target.replicaID, to: g.replicaID, term: g.term}
		r.entries = entries
		for previousCount := 0; len(r.entries) > 0 && len(r.entries) != previousCount; {
			previousCount = len(r.entries)
			g.stepRaft(&response)
		}
	}
	r.entries, r.isSending = nil, false
}

// isProbed reports whether Raft awaits the response to one append before it sends f the next.
func (f *follower) isProbed() (isProbed bool) {
	f.group.ensureRaft().WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbed = isProbed || replicaID == f.replicaID && progress.State == tracker.StateProbe
	})
	return isProbed
}

// takeEntries returns nil unless sendEntries offers the entry at low. Otherwise it returns one chunk of the entries below high,
// because a follower with a full disk may have space for no larger append.
func (r *backlogReader) takeEntries(low, high uint64) (taken []*raftpb.Entry) {
	if len(r.entries) == 0 || r.entries[0].GetIndex() != low {
		return nil
	}
	var count, size uint64
	for _, entry := range r.entries {
		if size += uint64(len(entry.Data)) + entryOverhead; count > 0 && size > catchUpChunkSize || low+count >= high {
			break
		}
		count++
	}
	taken, r.entries = r.entries[:count:count], r.entries[count:]
	return taken
}

// getReadDelay returns the time for which the read of an entry has waited for the disk, or 0.
func (r *backlogReader) getReadDelay() time.Duration {
	if progressTime := r.progressTime.Load(); progressTime != nil {
		return time.Since(*progressTime)
	}
	return 0
}
