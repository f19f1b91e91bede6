package faults

import (
	"fmt"

	"github.com/perkv/perkv/internal/history/driver"
)

// startFeeds runs two consumers that divide the history's keys, one with a hold, until finishFeeds compares their replays
// with a snapshot.
func (r *round) startFeeds(drivers []*driver.Driver) (finishFeeds func()) {
	consumers := []*driver.FeedConsumer{
		drivers[0].NewFeedConsumer(0, historyKeyCount/3, fmt.Sprint("feed/", r.index)),
		drivers[1].NewFeedConsumer(historyKeyCount/3, historyKeyCount, ""),
	}
	stopConsumers := driver.StartFeedConsumers(consumers...)
	r.t.Cleanup(func() { _ = stopConsumers() }) // The test has already failed, unless finishFeeds has run.
	return func() {
		requireNoError(r.t, "consume the change feed", stopConsumers())
		for _, consumer := range consumers {
			r.waitUntil("the change feed equals a snapshot", consumer.Finish)
		}
	}
}
