package simulation

import (
	"context"
	"math"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// streamWritePause is above the streams of the injectors.
const streamWritePause = math.MaxUint32

// pauseWritesOnce pauses a span as a TiKV DeleteRange does, at a random time of the fault phase. In half of the runs the
// front end never resumes the writes. The history must stay valid, and the span must become writable again.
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

// writeIntoPausedSpan sets a key above those of the history. The final commits only lock keys, which no pause delays.
func (s *simulation) writeIntoPausedSpan(ctx context.Context) error {
	_, err := s.clients[0].RunTransaction(ctx, func(transaction *client.Transaction) error {
		return transaction.SetValue([]byte("\xff/after-pause"), []byte("1"))
	})
	return err
}
