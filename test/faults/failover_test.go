package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/workload"
)

const (
	failoverTarget = 2 * time.Second
	probeInterval  = 10 * time.Millisecond
)

// measureLongestGap reads and writes one key of every range until ctx ends. It returns the longest time for which one
// of those keys had no commit.
func (c *cluster) measureLongestGap(ctx context.Context, database *client.Client) time.Duration {
	ranges, err := c.session.ListRanges(ctx)
	if err != nil {
		c.t.Errorf("list the ranges: %v", err)
		return 0
	}
	gaps := make([]time.Duration, len(ranges))
	var group sync.WaitGroup
	for index, probed := range ranges {
		key := []byte(cmp.Or(probed.StartKey, "probe"))
		group.Go(func() {
			for commitTime := time.Now(); retry.Sleep(ctx, probeInterval) == nil; {
				_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error {
					if _, _, err := transaction.GetValue(ctx, key); err != nil {
						return err
					}
					return transaction.LockKey(key)
				})
				if gaps[index] = max(gaps[index], time.Since(commitTime)); err == nil {
					commitTime = time.Now()
				}
			}
		})
	}
	group.Wait()
	return slices.Max(gaps)
}

// findBusiestLeader returns the oracle leader, or the store that leads the most ranges.
func (c *cluster) findBusiestLeader(role string) *node {
	status := c.waitUntilHealthy()
	if role == roleMeta {
		return c.findNode(status.OracleLeaderAddress)
	}
	compareLeaderCounts := func(a, b admin.Node) int { return cmp.Compare(a.LeaderCount, b.LeaderCount) }
	return c.findNode(slices.MaxFunc(status.Stores, compareLeaderCounts).Address)
}

func TestFailoverServesEveryKeyWithinTwoSeconds(t *testing.T) {
	const faultDuration, healedDuration = 4 * time.Second, 3 * time.Second
	for _, kind := range faultKinds {
		if !slices.Contains([]string{"SIGKILL", "SIGSTOP", "isolation"}, kind.name) {
			continue
		}
		t.Run(kind.name, func(t *testing.T) {
			c := startMeasuredCluster(t, kind.name == "isolation")
			database := c.newClient()
			for _, role := range []string{roleStore, roleMeta} {
				mix := c.startWalletMix(database, newMeasuredMix(faultDuration+healedDuration+2*time.Second))
				ctx, cancel := context.WithTimeout(t.Context(), faultDuration+healedDuration)
				gap := make(chan time.Duration, 1)
				go func() { gap <- c.measureLongestGap(ctx, database) }()
				endFault := kind.begin(&injector{cluster: c}, c.findBusiestLeader(role))
				time.Sleep(faultDuration)
				endFault()
				longestGap, result := <-gap, mix.awaitResult()
				cancel()
				t.Logf("%s: longest_gap=%v %s", role, longestGap.Round(time.Millisecond), formatResult(result))
				if longestGap > failoverTarget || result.ErrorCount > 0 {
					t.Errorf("%s: longest_gap=%v errors=%q: expected at most %v and no error",
						role, longestGap, result.Errors, failoverTarget)
				}
			}
		})
	}
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	c := startMeasuredCluster(t, false)
	const restartInterval = 2 * time.Second
	mix := c.startWalletMix(c.newClient(), newMeasuredMix(time.Duration(len(c.nodes)+2)*restartInterval))
	for _, n := range c.nodes {
		nextRestart := time.After(restartInterval)
		n.stopProcess(syscall.SIGTERM)
		n.startProcess()
		c.waitUntilHealthy()
		<-nextRestart
	}
	select {
	case <-mix.finished:
		t.Fatal("the wallet mix ended before the last restart")
	default:
	}
	result := mix.awaitResult()
	t.Log(formatResult(result))
	// An election begins only after 800 ms of silence, so a shorter wait shows that leadership was handed over.
	const handoverTargetMS = 800
	if result.ErrorCount > 0 || max(result.TransferMaxMS, result.ReadMaxMS) > handoverTargetMS {
		t.Errorf("errors=%q timeline=%+v: expected no error and no latency above %d ms",
			result.Errors, result.Timeline, handoverTargetMS)
	}
}

func formatResult(result *workload.Result) string {
	text := fmt.Sprintf("transfers_per_second=%.0f errors=%d transfer_p99_ms=%.1f transfer_max_ms=%.0f read_p99_ms=%.1f "+
		"read_max_ms=%.0f transfer_p99_ms_by_second=", result.TransfersPerSecond, result.ErrorCount, result.TransferP99MS,
		result.TransferMaxMS, result.ReadP99MS, result.ReadMaxMS)
	for _, sample := range result.Timeline {
		text += fmt.Sprintf("%.0f,", sample.TransferP99MS)
	}
	return text
}

// TestSteadyLoadCausesNoSpuriousElection runs at 80% of the peak for -duration. A follower campaigns unasked only after
// it has found its leader's node unreachable or its disk slow, which the logs record.
func TestSteadyLoadCausesNoSpuriousElection(t *testing.T) {
	c := startMeasuredCluster(t, false)
	database := c.newClient()
	config := newMeasuredMix(*faultDuration)
	config.Rate = 0.8 * c.measurePeak(database, config.Skew)
	logSizes := map[*node]int{}
	for _, n := range c.nodes {
		logSizes[n] = len(n.readLog())
	}
	result := c.startWalletMix(database, config).awaitResult()
	result.Timeline = nil
	t.Logf("rate=%.0f: %s", config.Rate, formatResult(result))
	for _, n := range c.nodes {
		for line := range strings.Lines(string(n.readLog()[logSizes[n]:])) {
			if strings.Contains(line, "is_reachable=false") || strings.Contains(line, "is_slow=true") ||
				strings.Contains(line, "leading the meta group") {
				t.Errorf("%s: %s", n.name, line)
			}
		}
	}
}
