package admission

import "container/list"

// Up to maxGroupSize waiters start together, because starting each one alone made the mutex the bottleneck of a client with many CPUs.
// A group may exceed the limit, and so has at most one waiter for each groupDivisor calls of it.
const maxGroupSize, groupDivisor = 32, 16

// waiterGroup is consecutive waiters of one queue.
type waiterGroup struct {
	started     chan struct{} // Closed after isStarted is set.
	isStarted   bool
	waiterCount int64
	element     *list.Element
}

// waitQueue is a FIFO queue. The Limiter's mutex guards it and its groups.
type waitQueue struct {
	groups list.List // Of *waiterGroup, none of which is empty.
}

func (q *waitQueue) addWaiter(limit int64) (group *waiterGroup) {
	if last := q.groups.Back(); last != nil {
		group = last.Value.(*waiterGroup)
	}
	if group == nil || group.waiterCount >= min(limit/groupDivisor, maxGroupSize) {
		group = &waiterGroup{started: make(chan struct{})}
		group.element = q.groups.PushBack(group)
	}
	group.waiterCount++
	return group
}

func (q *waitQueue) removeWaiter(group *waiterGroup) {
	if group.waiterCount--; group.waiterCount == 0 {
		q.groups.Remove(group.element)
	}
}

// removeFirstGroup marks the oldest group as started and returns it, or returns nil.
func (q *waitQueue) removeFirstGroup() *waiterGroup {
	if q.groups.Len() == 0 {
		return nil
	}
	group := q.groups.Remove(q.groups.Front()).(*waiterGroup)
	group.isStarted = true
	return group
}
