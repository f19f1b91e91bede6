package batch

import (
	"errors"
	"slices"
	"sort"
	"time"
)

// One conflict aborts a whole group, so a large group rarely commits where other homes compete for its keys, and its
// retries make the next group larger. A home therefore admits only a window of members, which shrinks after an abort
// and grows after a commit. The other batches wait without reservations. See journal/scale.md.
const (
	minWindowSize = 128
	maxWindowSize = 2 * maxGroupBatchCount // A running group and the next one.
)

var errQueueDelay = errors.New("earlier batches have occupied the home key")

// window belongs to the home's mutex.
type window struct {
	windowSize    int
	deferred      []*member // In the order of priority.
	admittedCount int       // Members that have left deferred and have not joined yet.
}

// deferMember reports whether m must wait for signalDone and then join again.
func (h *home) deferMember(m *member) bool {
	if m.isAdmitted {
		m.isAdmitted, h.admittedCount = false, h.admittedCount-1
		return false
	}
	if len(h.deferred) == 0 && len(h.members)+h.admittedCount < h.windowSize {
		return false
	}
	index := sort.Search(len(h.deferred), func(i int) bool { return h.deferred[i].priority > m.priority })
	h.deferred = slices.Insert(h.deferred, index, m)
	return true
}

// resizeWindow accounts for a group of batchCount batches that has committed or aborted.
func (h *home) resizeWindow(batchCount int, isAborted bool) {
	switch {
	case isAborted && batchCount >= minWindowSize/2:
		h.windowSize = max(min(h.windowSize*2/3, 2*batchCount), minWindowSize)
	case !isAborted:
		h.windowSize = min(h.windowSize+h.windowSize/4, maxWindowSize)
	}
}

// releaseDeferred adds to d the deferred members that have expired or that the window has room for.
func (h *home) releaseDeferred(d *departure) {
	if len(h.deferred) == 0 {
		return
	}
	now := time.Now()
	h.deferred = slices.DeleteFunc(h.deferred, func(m *member) bool {
		switch {
		case m.isExpired(now):
			m.retryCause = errQueueDelay
		case len(h.members)+h.admittedCount < h.windowSize:
			m.isAdmitted, h.admittedCount = true, h.admittedCount+1
		default:
			return false
		}
		d.members = append(d.members, m)
		return true
	})
}
