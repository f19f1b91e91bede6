package syncutil

// IOMutex is a mutex whose holder may wait for a disk. A wait for a sync.Mutex would stop the virtual time of a
// testing/synctest bubble, and with it the simulated disk.
type IOMutex chan struct{}

// NewIOMutex returns an unlocked mutex.
func NewIOMutex() IOMutex { return make(IOMutex, 1) }

// Lock implements sync.Locker.
func (m IOMutex) Lock() { m <- struct{}{} }

// Unlock implements sync.Locker.
func (m IOMutex) Unlock() { <-m }
