package simulation

import (
	"context"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/revert"
)

const streamReverts = 340

// revertWindows reverts recent windows in random spans of the drivers' keys, until ctx ends. Half of the seeds have none, because a
// revert resolves the orphaned locks that other requests should meet.
func (s *simulation) revertWindows(ctx context.Context) {
	random := s.newRandom(streamReverts)
	for isEnabled := random.IntN(2) == 0; isEnabled && retry.Sleep(ctx, drawDuration(random, 0, 2*time.Second)) == nil; {
		afterTS, afterErr := s.cluster.Admin.Meta.GetTimestamp(ctx)
		time.Sleep(drawDuration(random, 0, 500*time.Millisecond))
		untilTS, untilErr := s.cluster.Admin.Meta.GetTimestamp(ctx)
		time.Sleep(drawDuration(random, 0, 200*time.Millisecond))
		if afterErr != nil || untilErr != nil || !s.isFinalized() {
			continue
		}
		startIndex := random.IntN(s.keyCount) * random.IntN(2)
		options := revert.Options{AfterTS: client.Timestamp(afterTS), UntilTS: client.Timestamp(untilTS), MemoryLimit: drawElement(random, 0, 2<<10)}
		options.AllowsPartialTransactions = random.IntN(2) == 0
		if err := s.drivers[0].RevertWindow(ctx, s.cluster.Admin, startIndex, startIndex+1+random.IntN(s.keyCount-startIndex), options); err != nil {
			s.t.Errorf("revert: %v", err)
		}
	}
}
