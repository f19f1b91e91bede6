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

// waitQueue holds waiters in the order of arrival. The Limiter's mutex guards it and its groups.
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

// removeGroup marks the oldest group as started, or the newest if isNewest, and returns it. It returns nil if there is none.
func (q *waitQueue) removeGroup(isNewest bool) *waiterGroup {
	element := q.groups.Front()
	if isNewest {
		element = q.groups.Back()
	}
	if element == nil {
		return nil
	}
	group := q.groups.Remove(element).(*waiterGroup)
	group.isStarted = true
	return group
}
