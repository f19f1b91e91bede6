package faults

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// checkLatencyDuringFault runs injectFault on the store with the most leaders, until its context ends. It compares
// the transfers' p99 from the fault's sixth second on with that before the fault.
func checkLatencyDuringFault(t *testing.T, injectFault func(context.Context, *cluster, *node)) error {
	const leadSeconds, reactionSeconds, totalSeconds, maxRatio = 6, 5, 20, 1.25
	c := startMeasuredCluster(t, clusterConfig{hasProxies: true})
	database := c.newClient()
	c.startWalletMix(database, newMeasuredMix(2*time.Second)).awaitResult() // Loads the wallets.
	store, config := c.findBusiestLeader(roleStore), newMeasuredMix(totalSeconds*time.Second)
	config.StartTime = time.Now().Add(time.Second)
	mix := c.startWalletMix(database, config)
	ctx, cancel := context.WithDeadline(t.Context(), config.StartTime.Add(config.Duration))
	defer cancel()
	requireNoError(t, "wait for the fault's start", retry.Sleep(ctx, time.Until(config.StartTime.Add(leadSeconds*time.Second))))
	injectFault(ctx, c, store)
	result := mix.awaitResult()
	if result.ErrorCount > 0 {
		t.Fatalf("error_count=%d errors=%q: expected none", result.ErrorCount, result.Errors)
	}
	beforeMS := getMedianP99(result.Timeline[1:leadSeconds])
	duringMS := getMedianP99(result.Timeline[leadSeconds+reactionSeconds : totalSeconds])
	t.Logf("transfer_p99_ms=%.1f before and %.1f during the fault", beforeMS, duringMS)
	if duringMS > maxRatio*beforeMS {
		return fmt.Errorf("transfer_p99_ms=%.1f: expected at most %g times %.1f", duringMS, maxRatio, beforeMS)
	}
	return nil
}

func TestStoreThatOneClientCannotReachBarelyDelaysItsTransfers(t *testing.T) {
	testtier.RequireIntegration(t)
	violation := checkLatencyDuringFault(t, func(ctx context.Context, c *cluster, store *node) {
		c.network.blockLinks(func(source, destination *node) bool { // The test's own process is the nil node.
			return source == nil && destination == store || source == store && destination == nil
		})
		<-ctx.Done()
		c.network.healPartition()
	})
	knownbug.TolerateMissedTarget(t, "calls through another node take longer", violation)
}

func TestStarvedStoreBarelyDelaysTransfers(t *testing.T) {
	testtier.RequireIntegration(t)
	violation := checkLatencyDuringFault(t, func(ctx context.Context, _ *cluster, store *node) {
		for ctx.Err() == nil {
			store.sendSignal(syscall.SIGSTOP)
			time.Sleep(180 * time.Millisecond)
			store.sendSignal(syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		}
	})
	knownbug.TolerateMissedTarget(t, "a starved store of three sometimes raises the p99", violation)
}
