package simulation

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const streamBlindWrites = 341

// sendBlindWrites runs continuous blind writers from time to time, until ctx ends. Half of the seeds have none, which bounds their cost.
func (s *simulation) sendBlindWrites(ctx context.Context) {
	random := s.newRandom(streamBlindWrites)
	for isEnabled := random.IntN(2) == 0; isEnabled && retry.Sleep(ctx, drawDuration(random, 0, 5*time.Second)) == nil; {
		if err := drawElement(random, s.drivers...).RunBlindWrites(ctx); err != nil {
			s.t.Errorf("blind writes: %v", err)
		}
	}
}
