package simulation

import (
	"context"

	"github.com/perkv/perkv/internal/retry"
)

const (
	streamSequences, streamWalletSplits = 310, 311
	walletSplitCount                    = 4
)

func (s *simulation) drawSequenceRate() float64 {
	return drawElement(s.newRandom(streamSequences), 0, 0.1, 0.4)
}

// splitWallets separates the balances, the counters and the rows of some wallets during the fault phase.
func (s *simulation) splitWallets(ctx context.Context) {
	random := s.newRandom(streamWalletSplits)
	for range walletSplitCount {
		if s.drawSequenceRate() == 0 || retry.Sleep(ctx, drawDuration(random, 0, 2*s.faultPhaseDuration/walletSplitCount)) != nil {
			return
		}
		_ = s.cluster.SplitRange(ctx, s.drivers[0].DrawWalletSplitKey(random)) // A fault may prevent it.
	}
}
