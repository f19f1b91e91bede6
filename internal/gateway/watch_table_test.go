package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

func TestSupersededFeedsShareAMemoryLimit(t *testing.T) {
	table := &feedTable{open: map[*changeFeed]struct{}{}}
	defer table.closeFeeds()
	parkNewFeed := func(holdName string, afterTS client.Timestamp) *changeFeed {
		feed, _ := newChangeFeed(nil, feedPosition{holdName: holdName, options: client.WatchOptions{After: afterTS}})
		feed.batchSize.Store(maxSupersededSize / 2)
		table.open[feed] = struct{}{}
		table.parkFeed(feed, time.Hour)
		return feed
	}
	otherFeed := parkNewFeed("other", 1)
	var feeds []*changeFeed
	for afterTS := range client.Timestamp(10) {
		feeds = append(feeds, parkNewFeed("fraud", afterTS))
	}
	if expected := append([]*changeFeed{otherFeed}, feeds[7:]...); !slices.Equal(table.parked, expected) || len(table.open) != len(expected) {
		t.Fatalf("parked_count=%d open_count=%d: expected the other consumer's feed, and the last 3 of this one", len(table.parked), len(table.open))
	}
}

func TestFeedsOfAConsumerWithAMovingEndShareTheMemoryLimit(t *testing.T) {
	table := &feedTable{open: map[*changeFeed]struct{}{}}
	defer table.closeFeeds()
	for afterTS := range client.Timestamp(10) {
		feed, _ := newChangeFeed(nil, feedPosition{options: client.WatchOptions{After: afterTS, Until: 100 + afterTS}})
		feed.batchSize.Store(maxSupersededSize / 2)
		table.open[feed] = struct{}{}
		table.parkFeed(feed, time.Hour)
	}
	if len(table.parked) != 3 {
		t.Fatalf("parked_count=%d: expected the last 3", len(table.parked))
	}
}
