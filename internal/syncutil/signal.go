// Package syncutil holds synchronization functions that several layers share.
package syncutil

// SendSignal wakes the receiver of a channel with capacity 1, unless a signal is already pending. It does not block.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
