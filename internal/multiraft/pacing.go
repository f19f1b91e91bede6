package multiraft

// The failure or return of a node wakes every group that it shares. If each then sent a message on every tick, 20,000 groups would
// outrun the receiver, whose delay would cause further retransmissions. A loop therefore bounds such work with windows, which the
// responses reopen. A group that finds its window full stays awake, and tries again at the next tick.
const (
	maxPendingHeartbeatCount = 512  // For each peer.
	maxPendingCampaignCount  = 1024 // Campaigns of groups that have not learnt of a leader since.
	maxPendingQueryCount     = 1024 // Leader queries of groups that cannot campaign. Most get no response.

	// Each tick expires 1/windowExpiryDivisor of a window, so lost messages slow it down without closing it.
	windowExpiryDivisor = 8
)

// requestWindow estimates the number of requests that await a response. Only a loop's goroutine uses it.
type requestWindow struct{ pendingCount int }

func (w *requestWindow) addRequest() { w.pendingCount++ }

// tryAddRequest returns false if limit requests are pending.
func (w *requestWindow) tryAddRequest(limit int) bool {
	if w.pendingCount >= limit {
		return false
	}
	w.addRequest()
	return true
}

func (w *requestWindow) recordResponse() { w.pendingCount = max(w.pendingCount-1, 0) }

func (w *requestWindow) expireRequests() {
	w.pendingCount -= (w.pendingCount + windowExpiryDivisor - 1) / windowExpiryDivisor
}

// expireWindows runs once for each tick.
func (l *loop) expireWindows() {
	l.campaignWindow.expireRequests()
	l.queryWindow.expireRequests()
	for _, box := range l.outboxes {
		box.heartbeatWindow.expireRequests()
	}
}

// admitHeartbeat reports whether f may cause a heartbeat now. One that a commit or a transfer may depend on never waits.
func (f *follower) admitHeartbeat() bool {
	g := f.group
	return f.outbox.heartbeatWindow.pendingCount < maxPendingHeartbeatCount || g.leader.transferTarget != nil ||
		g.commit < g.lastIndex && g.isServing()
}
