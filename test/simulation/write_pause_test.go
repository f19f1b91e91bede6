package simulation

import (
	"context"
	"math"
	"time"

	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// streamWritePause is above the streams of the injectors.
const streamWritePause = math.MaxUint32

// pauseWritesOnce pauses a span as a TiKV DeleteRange does, at a random time of the fault phase. In half of the runs the
// front end never resumes the writes. The history must stay valid, and the final writes must find the span writable.
func (s *simulation) pauseWritesOnce(ctx context.Context) {
	random, coordinator := s.newRandom(streamWritePause), s.cluster.Admin.Coordinator
	if retry.Sleep(ctx, drawDuration(random, 0, s.faultPhaseDuration)) != nil || !coordinator.CanPauseWrites() {
		return
	}
	span := &pb.KeySpan{StartKey: s.drivers[0].GetKey(random.IntN(s.keyCount))}
	resume, err := coordinator.PauseWrites(ctx, 1, span)
	if err == nil && random.IntN(2) == 0 { // It fails only at the end of the fault phase.
		time.Sleep(drawDuration(random, 0, 500*time.Millisecond))
		resume()
	}
}
