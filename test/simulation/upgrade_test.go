package simulation

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/releasecheck"
)

const (
	upgradeSeedPeriod = 5
	streamUpgrade     = 100
	finalizeTimeout   = 3 * time.Second
)

// upgradeState belongs to a seed that starts at the previous release's cluster version, and finalizes under faults.
type upgradeState struct {
	checker     *releasecheck.Checker // Nil for a seed that starts finalized.
	isFinalized atomic.Bool
}

func (s *simulation) startsUnfinalized() bool { return s.seed%upgradeSeedPeriod == 2 }

// isFinalized reports whether a fault or a workload may rely on the features of the latest cluster version.
func (s *simulation) isFinalized() bool {
	return !s.startsUnfinalized() || s.upgrade.isFinalized.Load()
}

// startReleaseCheck precedes the start of the cluster.
func (s *simulation) startReleaseCheck() {
	if s.startsUnfinalized() {
		s.upgrade.checker = releasecheck.NewChecker(s.network)
	}
}

// runUpgrade attempts the finalization from a random time until it succeeds or ctx ends. Each attempt races with the return of
// a node to the old binary, which either makes it fail or gets the node rejected.
func (s *simulation) runUpgrade(ctx context.Context) {
	random := s.newRandom(streamUpgrade)
	for pause := drawDuration(random, 0, s.faultPhaseDuration); !s.isFinalized() && retry.Sleep(ctx, pause) == nil; {
		s.checkReleasedDisks()
		rollbackDone := make(chan struct{})
		go func() {
			defer close(rollbackDone)
			s.rollBackNode(random)
		}()
		attemptContext, cancel := context.WithTimeout(ctx, finalizeTimeout)
		err := s.cluster.FinalizeUpgrade(attemptContext)
		cancel()
		s.upgrade.isFinalized.Store(err == nil)
		s.cluster.Logger.Warn("simulation: finalize", "error", err)
		<-rollbackDone
		pause = drawDuration(random, 0, time.Second)
	}
}

// rollBackNode runs one node with the old binary for a moment, in half of the calls. It counts as a fault.
func (s *simulation) rollBackNode(random *rand.Rand) {
	time.Sleep(drawDuration(random, 0, drawElement(random, 10*s.link.Latency, 500*time.Millisecond)))
	if random.IntN(2) == 0 || !s.faults.slots.TryAcquire(1) {
		return
	}
	defer s.faults.slots.Release(1)
	n := s.drawNode(random)
	if !n.IsRunning() { // Another fault decides when it starts.
		return
	}
	for _, isOld := range []bool{true, false} {
		s.cluster.Logger.Warn("simulation: change the binary", "host", n.Name, "is_old", isOld)
		n.SetOldBinary(isOld)
		if n.IsRunning() {
			n.Kill()
			s.startNode(n)
		}
		time.Sleep(drawDuration(random, 0, time.Second))
	}
}

// isVersionRejection reports whether exitErr rejects the old binary of rollBackNode.
func (s *simulation) isVersionRejection(exitErr error) bool {
	return s.startsUnfinalized() && strings.Contains(exitErr.Error(), "start the newer binary")
}

func (s *simulation) checkReleasedDisks() {
	for _, n := range s.cluster.ListNodes() {
		var hasBadDisk bool
		if s.updateNode(n, func(state *nodeFaults) { hasBadDisk = state.hasBadDisk }); !hasBadDisk {
			s.upgrade.checker.CheckDisks(n)
		}
	}
}

// finishUpgrade requires that the recovered cluster finalizes, and that no node has used a feature before that.
func (s *simulation) finishUpgrade() {
	if !s.startsUnfinalized() {
		return
	}
	s.checkReleasedDisks()
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	s.requireNoError("finalize the upgrade", s.runSupervised(func() error {
		return retry.WaitUntil(ctx, func() error { return s.cluster.FinalizeUpgrade(ctx) })
	}))
	s.upgrade.isFinalized.Store(true)
	s.requireNoError("check the feature gates", s.upgrade.checker.GetError())
}
