package admission

// minBackloggedCallsPerStore is more calls than a fast network holds, so they mostly wait in the queues of the client and the stores.
const minBackloggedCallsPerStore = 256

// IsBacklogged reports whether the client has hundreds of calls in flight for each store. Unlike the pending requests of its connections,
// they include the calls that wait for the client's own processors and mutexes.
func (l *Limiter) IsBacklogged() bool {
	count := l.getLimitedCount()
	return count >= minBackloggedCallsPerStore && count >= minBackloggedCallsPerStore*int64(l.signals.GetStoreCount())
}
