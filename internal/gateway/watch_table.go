package gateway

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
)

const (
	// maxFeedCount bounds the memory of the feeds, each of which sorts its backlog.
	maxFeedCount = 64
	// maxSupersededSize bounds the memory of the parked feeds for which a later one may have the same consumer. A consumer leaves
	// such a feed whenever it repeats a request, or sends one to another gateway.
	maxSupersededSize = 128 << 20
)

// feedTable holds the open change feeds. Between two calls of WatchPage, a feed is parked: it is then only a cache, which
// a new feed may displace.
type feedTable struct {
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	open     map[*changeFeed]struct{}
	parked   []*changeFeed // In the order of their last use.
	isClosed bool
}

// takeParkedFeed returns a parked feed that is at position, or nil. If isCursorValid, it can also move one within its backlog.
// hasBacklog reports whether that would succeed.
func (t *feedTable) takeParkedFeed(position feedPosition, isCursorValid bool) (taken *changeFeed, hasBacklog bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var nearest *changeFeed
	for _, feed := range t.parked {
		if feed.seekPosition(position) {
			taken = feed
			break
		}
		if feed.hasBacklogAt(position) && (nearest == nil || feed.position.options.After > nearest.position.options.After) {
			nearest = feed
		}
	}
	if taken == nil && nearest != nil && isCursorValid {
		taken = nearest
		taken.seekInBacklog(position)
	}
	if taken != nil {
		t.unparkFeed(taken)
		taken.monitor.EndIdlePeriod()
	}
	return taken, nearest != nil
}

// startFeed returns a new feed at position. In a full table, it displaces the least recently used parked feed, if possible one without a backlog.
func (t *feedTable) startFeed(database *client.Client, position feedPosition) (*changeFeed, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.open) == maxFeedCount && len(t.parked) > 0 {
		t.removeFeed(t.parked[max(slices.IndexFunc(t.parked, func(feed *changeFeed) bool { return !feed.hasBacklog() }), 0)])
	}
	switch {
	case t.isClosed:
		return nil, fmt.Errorf("%w: the gateway is stopping", client.ErrUnavailable)
	case len(t.open) == maxFeedCount:
		return nil, fmt.Errorf("%w: the gateway serves %d change feeds, which is its limit: use another gateway",
			client.ErrOverloaded, maxFeedCount)
	case t.open == nil:
		t.open = make(map[*changeFeed]struct{})
	}
	feed, run := newChangeFeed(database, position)
	t.open[feed] = struct{}{}
	t.goroutines.Go(run)
	return feed, nil
}

// parkFeed keeps feed for the next call, up to idleTimeout.
func (t *feedTable) parkFeed(feed *changeFeed, idleTimeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return
	}
	feed.monitor.BeginIdlePeriod() // Another gateway may serve the next call.
	var timer *time.Timer
	timer = time.AfterFunc(idleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if feed.idleTimer == timer { // Otherwise a call has taken the feed.
			t.removeFeed(feed)
		}
	})
	feed.idleTimer, t.parked = timer, append(t.parked, feed)
	t.removeSupersededFeeds()
}

// removeSupersededFeeds removes those beyond maxSupersededSize that were used least recently.
func (t *feedTable) removeSupersededFeeds() {
	var size int64
	for index, feed := range slices.Backward(t.parked) { // A removal moves only the feeds that have been visited.
		if slices.ContainsFunc(t.parked[index+1:], func(later *changeFeed) bool { return later.position.hasSameConsumer(feed.position) }) {
			if feedSize := feed.batchSize.Load() + feed.monitor.GetSortedSize(); size+feedSize > maxSupersededSize {
				t.removeFeed(feed)
			} else {
				size += feedSize
			}
		}
	}
}

func (t *feedTable) unparkFeed(feed *changeFeed) {
	if index := slices.Index(t.parked, feed); index >= 0 {
		feed.idleTimer.Stop()
		feed.idleTimer, t.parked = nil, slices.Delete(t.parked, index, index+1)
	}
}

func (t *feedTable) removeFeed(feed *changeFeed) {
	t.unparkFeed(feed)
	delete(t.open, feed)
	feed.cancel()
}

func (t *feedTable) closeFeed(feed *changeFeed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeFeed(feed)
}

// closeFeeds ends every feed, and waits for their goroutines.
func (t *feedTable) closeFeeds() {
	t.mutex.Lock()
	t.isClosed = true
	for feed := range t.open {
		t.removeFeed(feed)
	}
	t.mutex.Unlock()
	t.goroutines.Wait()
}
