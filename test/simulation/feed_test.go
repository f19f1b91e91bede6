package simulation

import (
	"context"
	"errors"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history/driver"
)

const streamFeeds = 300

// startFeeds runs two consumers that divide the keys, one with a hold, until finishFeeds compares their replays with a
// snapshot. Half of the seeds have none, because a feed resolves the orphaned locks that other requests should meet.
func (s *simulation) startFeeds() (finishFeeds func()) {
	random := s.newRandom(streamFeeds)
	if random.IntN(2) == 0 {
		return func() {}
	}
	splitIndex := 1 + random.IntN(s.keyCount-1)
	consumers := []*driver.FeedConsumer{
		s.drivers[0].NewFeedConsumer(0, splitIndex, "feed"), s.drivers[1].NewFeedConsumer(splitIndex, s.keyCount, ""),
	}
	stopConsumers := driver.StartFeedConsumers(consumers...)
	s.t.Cleanup(func() { _ = stopConsumers() }) // The test has already failed, unless finishFeeds has run.
	return func() {
		s.requireNoError("consume the change feed", stopConsumers())
		for _, consumer := range consumers {
			s.runCheck("compare the change feed with a snapshot", func(ctx context.Context) error {
				if err := consumer.Finish(ctx); !errors.Is(err, client.ErrSnapshotTooOld) {
					return err
				}
				return consumer.Finish(ctx) // The consumer's last pause has outlasted the GC retention.
			})
		}
	}
}
