package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
)

const (
	maxFrameSize = 1 << 20 // A frame exceeds it by at most one message.

	// A commit notice that no append has superseded joins a frame after minNoticeDelay, and gets its own frame after
	// maxNoticeDelay.
	minNoticeDelay = time.Millisecond
	maxNoticeDelay = 4 * time.Millisecond
)

// output collects what a turn sends and what it defers until the log is synced.
type output struct {
	outboxes           map[kv.NodeID]*outbox
	activeOutboxes     []*outbox
	syncedActions      []syncedAction
	requestedSyncCount uint64
	messageCount       int // Queued since flushOutput last added them to the metric.
	noticeTimer        *time.Timer
	noticeDeadline     time.Time // When noticeTimer fires.
}

// outbox holds one loop's messages for one peer.
type outbox struct {
	peer        *peer
	isActive    bool   // The outbox is in activeOutboxes.
	body        []byte // Sent at the end of the turn.
	syncedBody  []byte // Sent by the log's callback.
	notices     []*follower
	noticesTime time.Time // When notices[0] was queued.
}

// syncedAction calls run, or steps a message that group has addressed to itself.
type syncedAction struct {
	run     func()
	group   *Group
	message *raftpb.Message
}

func (l *loop) activateOutbox(replicaID kv.ReplicaID) *outbox {
	nodeID := kv.GetNodeID(replicaID)
	box := l.outboxes[nodeID]
	if box == nil {
		box = &outbox{peer: l.host.getPeer(nodeID)}
		l.outboxes[nodeID] = box
	}
	if !box.isActive {
		box.isActive, l.activeOutboxes = true, append(l.activeOutboxes, box)
	}
	return box
}

func (l *loop) sendMessage(m *message) {
	l.messageCount++
	box := l.activateOutbox(m.to)
	if box.body = appendMessage(box.body, m); len(box.body) >= maxFrameSize {
		box.sendBody()
	}
}

func (l *loop) sendAfterSync(m *message) {
	l.messageCount++
	box := l.activateOutbox(m.to)
	box.syncedBody = appendMessage(box.syncedBody, m)
}

// runAfterSync runs task on the loop once the mutations of this turn are durable.
func (l *loop) runAfterSync(task func()) {
	l.syncedActions = append(l.syncedActions, syncedAction{run: task})
}

func (l *loop) queueNotice(f *follower) {
	if f.isNoticeQueued {
		return
	}
	box := l.activateOutbox(f.replicaID)
	if len(box.notices) == 0 {
		box.noticesTime = l.now
	}
	f.isNoticeQueued, box.notices = true, append(box.notices, f)
}

func (box *outbox) sendBody() {
	box.peer.sendFrame(methodMessages, box.body)
	if box.body = box.body[:0]; cap(box.body) > 2*maxFrameSize {
		box.body = nil
	}
}

// appendDueNotices moves the commit notices into the frame if they are old enough.
func (box *outbox) appendDueNotices(now time.Time) (messageCount int) {
	age := now.Sub(box.noticesTime)
	if age < minNoticeDelay || age < maxNoticeDelay && len(box.body) == 0 {
		return 0
	}
	for _, f := range box.notices {
		f.isNoticeQueued = false
		if g := f.group; g.isLeader() && f.sentCommit < g.appliedIndex {
			box.body = appendMessage(box.body, new(g.newCommitNotice(f)))
			messageCount++
		}
	}
	box.notices = resetSlice(box.notices)
	return messageCount
}

// flushOutput requests one sync and sends one frame to each peer.
func (l *loop) flushOutput() {
	l.requestSync()
	remaining := l.activeOutboxes[:0]
	for _, box := range l.activeOutboxes {
		if len(box.notices) > 0 {
			l.messageCount += box.appendDueNotices(l.now)
		}
		if len(box.body) > 0 {
			box.sendBody()
		}
		if box.isActive = len(box.notices) > 0; !box.isActive {
			continue
		}
		remaining = append(remaining, box)
		if deadline := box.noticesTime.Add(maxNoticeDelay); !l.noticeDeadline.After(l.now) {
			l.noticeDeadline = deadline
			l.noticeTimer.Reset(deadline.Sub(l.now))
		}
	}
	l.activeOutboxes = remaining
	if l.messageCount > 0 {
		l.host.metrics.messageCount.Add(float64(l.messageCount))
		l.messageCount = 0
	}
}

// requestSync sends acknowledgements from the log's callback, so that a follower's loop wakes once for each append.
func (l *loop) requestSync() {
	type syncedFrame struct {
		peer *peer
		body []byte
	}
	var collected []syncedFrame
	for _, box := range l.activeOutboxes {
		if len(box.syncedBody) > 0 {
			collected = append(collected, syncedFrame{box.peer, append([]byte(nil), box.syncedBody...)})
			box.syncedBody = box.syncedBody[:0]
		}
	}
	if len(collected) == 0 && len(l.syncedActions) == 0 {
		return
	}
	frames, actions, startTime := collected, append([]syncedAction(nil), l.syncedActions...), l.now
	l.syncedActions = resetSlice(l.syncedActions)
	l.requestedSyncCount++
	l.host.log.Sync(func() {
		l.completedSyncCount.Add(1)
		for _, f := range frames {
			f.peer.sendFrame(methodMessages, f.body)
		}
		if len(actions) > 0 {
			l.updateInbox(func(in *inbox) { in.synced = append(in.synced, actions...) })
		}
		l.host.metrics.syncLatency.Observe(time.Since(startTime).Seconds())
	})
}
