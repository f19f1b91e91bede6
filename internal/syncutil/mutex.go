package syncutil

import "context"

// IOMutex is a mutex whose holder may wait for a disk. A wait for a sync.Mutex would stop the virtual time of a
// testing/synctest bubble, and with it the simulated disk.
type IOMutex chan struct{}

// NewIOMutex returns an unlocked mutex.
func NewIOMutex() IOMutex { return make(IOMutex, 1) }

// Lock implements sync.Locker.
func (m IOMutex) Lock() { m <- struct{}{} }

// LockWithContext is Lock, unless ctx ends first. Waiters acquire m in the order of their arrival.
func (m IOMutex) LockWithContext(ctx context.Context) error {
	select {
	case m <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Unlock implements sync.Locker.
func (m IOMutex) Unlock() { <-m }
