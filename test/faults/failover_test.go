package faults

import (
	"cmp"
	"context"
	"errors"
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
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	failoverTarget = 2 * time.Second
	probeInterval  = 10 * time.Millisecond
	// An election begins only after 800 ms of silence, so a shorter wait shows that leadership was handed over.
	handoverTargetMS = 800
	// peakShare of the rate of a closed loop is the load that a cluster is sized for.
	peakShare = 0.8
)

// listProbes returns a transaction on one key of every range, and a batch on each of the hottest keys.
func (c *cluster) listProbes(database *client.Client) (probes []func(context.Context) error) {
	const maxHotKeyCount = 2
	ranges, err := c.session.ListRanges(c.t.Context())
	requireNoError(c.t, "list the ranges", err)
	for _, probed := range ranges {
		key := []byte(cmp.Or(probed.StartKey, "probe"))
		probes = append(probes, func(ctx context.Context) error {
			_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error {
				if _, _, err := transaction.GetValue(ctx, key); err != nil {
					return err
				}
				return transaction.LockKey(key)
			})
			return err
		})
	}
	hottestKeys := c.waitUntilHealthy().HottestKeys
	for _, hotKey := range hottestKeys[:min(len(hottestKeys), maxHotKeyCount)] {
		probes = append(probes, func(ctx context.Context) error {
			// A hot key may be the start of a scan, which the probe must not create.
			_, err := database.ExecuteBatch(ctx, client.RequireKey([]byte(hotKey.Key)), client.AddInt64([]byte(hotKey.Key), 0))
			if errors.Is(err, client.ErrConditionFailed) {
				return nil
			}
			return err
		})
	}
	return probes
}

// measureLongestGap repeats each of probes until ctx ends. It returns the longest time for which one had no commit.
func measureLongestGap(ctx context.Context, probes []func(context.Context) error) time.Duration {
	gaps := make([]time.Duration, len(probes))
	var group sync.WaitGroup
	for index, runProbe := range probes {
		group.Go(func() {
			for commitTime := time.Now(); retry.Sleep(ctx, probeInterval) == nil; {
				err := runProbe(ctx)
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

func requireFailover(t *testing.T, longestGap time.Duration, result *workload.Result) {
	t.Helper()
	if err := checkFailover(longestGap, result); err != nil {
		t.Error(err)
	}
}

// checkFailover also checks that no call failed or took longer than failoverTarget, from its scheduled arrival.
func checkFailover(longestGap time.Duration, result *workload.Result) error {
	slowestCall := time.Duration(max(result.TransferMaxMS, result.ReadMaxMS) * float64(time.Millisecond))
	if max(longestGap, slowestCall) > failoverTarget || result.ErrorCount > 0 {
		return fmt.Errorf("longest_gap=%v slowest_call=%v errors=%q: expected at most %v and no error",
			longestGap, slowestCall, result.Errors[:min(len(result.Errors), 3)], failoverTarget)
	}
	return nil
}

// TestFaultsAtFullCapacityDelayNoCall offers the rate of a closed loop, which leaves no capacity for a backlog.
func TestFaultsAtFullCapacityDelayNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, signal := range map[string]syscall.Signal{"failure": syscall.SIGKILL, "restart": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			const leadDuration = 3 * time.Second
			c := startMeasuredCluster(t, clusterConfig{})
			database, config := c.newClient(), newMeasuredMix(5*leadDuration)
			config.Rate = c.measurePeak(database)
			config.Concurrency = max(peakClientCount, int(config.Rate/5)) // Fewer callers in flight may not reach that rate.
			leader := c.findBusiestLeader(roleStore)
			mix := c.startWalletMix(database, config)
			time.Sleep(leadDuration)
			if leader.stopProcess(signal); signal == syscall.SIGTERM {
				leader.startProcess()
			}
			result := mix.awaitResult()
			t.Logf("rate=%.0f %s", config.Rate, formatResult(result))
			knownbug.TolerateMissedTarget(t, "a fault at the peak delays or fails calls", checkFailover(0, result))
		})
	}
}

// TestFaultsAtThePeakDelayNoCall offers peakShare. With the loss of a zone, it is that share of what the other zones carry.
func TestFaultsAtThePeakDelayNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	const zoneCount, leadDuration, loadDuration = 3, 2 * time.Second, 10 * time.Second
	c := startMeasuredCluster(t, clusterConfig{zoneCount: zoneCount, storeCount: 2 * zoneCount})
	database := c.newClient()
	rate := peakShare * c.measurePeak(database)
	var violation error
	for _, name := range []string{roleStore, roleMeta, "zone"} {
		config := newMeasuredMix(loadDuration)
		config.Rate, config.Concurrency = rate, max(peakClientCount, int(rate/5)) // Fewer callers in flight may not reach that rate.
		victims := []*node{c.findBusiestLeader(name)}
		if name == "zone" {
			zone := c.findBusiestLeader(roleMeta).zone
			victims = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.zone != zone })
			config.Rate *= float64(zoneCount-1) / zoneCount
		}
		mix := c.startWalletMix(database, config)
		time.Sleep(leadDuration)
		killProcesses(victims)
		result := mix.awaitResult()
		t.Logf("SIGKILL of %s: rate=%.0f %s", name, config.Rate, formatResult(result))
		if result.ErrorCount > 0 {
			t.Errorf("SIGKILL of %s: error_count=%d: expected 0", name, result.ErrorCount)
		}
		violation = errors.Join(violation, checkFailover(0, result))
		startProcesses(victims)
		c.waitUntilHealthy()
	}
	knownbug.TolerateMissedTarget(t, "a fault at the peak sometimes delays a transfer", violation)
}

func TestRollingRestartAtThePeakDelaysNoCall(t *testing.T) {
	testtier.RequireIntegration(t)
	const restartInterval = 4 * time.Second // A store needs longer to catch up at this rate.
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	violation := c.checkRollingRestart(database, peakShare*c.measurePeak(database), restartInterval)
	knownbug.TolerateMissedTarget(t, "a rolling restart at the peak delays transfers", violation)
}

func TestFailoverServesEveryKeyWithinTwoSeconds(t *testing.T) {
	testtier.RequireIntegration(t)
	const leadDuration, faultDuration, healedDuration = time.Second, 4 * time.Second, 3 * time.Second
	for _, kindNames := range [][]string{{"SIGKILL", "SIGSTOP"}, {"isolation"}} {
		t.Run(strings.Join(kindNames, ","), func(t *testing.T) {
			c := startMeasuredCluster(t, clusterConfig{hasProxies: kindNames[0] == "isolation"})
			database := c.newClient()
			config := newMeasuredMix(2*leadDuration + faultDuration + healedDuration)
			config.Rate = c.selectRate(database)
			for _, kind := range faultKinds {
				for _, role := range []string{roleStore, roleMeta} {
					if !slices.Contains(kindNames, kind.name) {
						continue
					}
					c.waitUntilHealthy()
					mix := c.startWalletMix(database, config)
					time.Sleep(leadDuration) // The stores report their hot keys.
					probes := c.listProbes(database)
					ctx, cancel := context.WithTimeout(t.Context(), faultDuration+healedDuration)
					gap := make(chan time.Duration, 1)
					go func() { gap <- measureLongestGap(ctx, probes) }()
					endFault := kind.begin(&injector{cluster: c}, c.findBusiestLeader(role))
					time.Sleep(faultDuration)
					endFault()
					longestGap, result := <-gap, mix.awaitResult()
					cancel()
					t.Logf("%s of %s: rate=%.0f probe_count=%d longest_gap=%v %s", kind.name, role, config.Rate, len(probes),
						longestGap.Round(time.Millisecond), formatResult(result))
					requireFailover(t, longestGap, result)
				}
			}
		})
	}
}

// TestHotKeyLeaderIsReplacedWithinTwoSeconds relies on the mix's verification, which finds a transfer that was lost or
// paid twice.
func TestHotKeyLeaderIsReplacedWithinTwoSeconds(t *testing.T) {
	testtier.RequireIntegration(t)
	const leadDuration = 3 * time.Second
	c := startMeasuredCluster(t, clusterConfig{})
	config := newMeasuredMix(4 * leadDuration)
	config.Skew = workload.SkewSingle
	mix := c.startWalletMix(c.newClient(), config)
	time.Sleep(leadDuration)
	hottestKeys := c.waitUntilHealthy().HottestKeys
	ranges, err := c.session.ListRanges(t.Context())
	if err != nil || len(hottestKeys) == 0 {
		t.Fatalf("hottest_keys=%v err=%v: expected a hot key and the ranges", hottestKeys, err)
	}
	index := slices.IndexFunc(ranges, func(r admin.Range) bool { return r.EndKey == "" || hottestKeys[0].Key < r.EndKey })
	c.findNode(ranges[index].LeaderAddress).stopProcess(syscall.SIGKILL)
	result := mix.awaitResult()
	t.Logf("hot_key=%s longest_commit_gap_ms=%.0f %s", hottestKeys[0].Key, result.LongestCommitGapMS, formatResult(result))
	requireFailover(t, time.Duration(result.TransferMaxMS*float64(time.Millisecond)), result)
}

func getMedianP99MS(samples []workload.Sample) float64 {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b workload.Sample) int {
		return cmp.Compare(a.TransferP99MS, b.TransferP99MS)
	})
	return sorted[len(sorted)/2].TransferP99MS
}

// TestLatencyRecoversWhileReplicasAreRebuilt shortens the repair delay, so that the rebuild starts within the 10 s.
func TestLatencyRecoversWhileReplicasAreRebuilt(t *testing.T) {
	testtier.RequireIntegration(t)
	const leadSeconds, recoverySeconds, finalSeconds, repairDelayMS = 15, 10, 15, 5000
	c := startMeasuredCluster(t, clusterConfig{settings: &pb.ClusterSettings{StoreRepairDelayMs: repairDelayMS}})
	database := c.newClient()
	config := newMeasuredMix((leadSeconds + recoverySeconds + finalSeconds) * time.Second)
	config.Rate = c.selectRate(database)
	mix := c.startWalletMix(database, config)
	time.Sleep((leadSeconds - 1) * time.Second)
	killed := c.findBusiestLeader(roleStore)
	stores := c.waitUntilHealthy().Stores
	killedID := stores[slices.IndexFunc(stores, func(n admin.Node) bool { return n.Address == killed.address })].NodeID
	killed.stopProcess(syscall.SIGKILL)
	killTime := time.Now()
	c.waitUntil("no range has a replica on the killed store", func(ctx context.Context) error {
		ranges, err := c.session.ListRanges(ctx)
		if slices.ContainsFunc(ranges, func(r admin.Range) bool { return slices.Contains(r.VoterNodeIDs, killedID) }) {
			return fmt.Errorf("node_id=%d is still a voter", killedID)
		}
		return err
	})
	rebuildTime, result := time.Since(killTime), mix.awaitResult()
	beforeMS, afterMS := getMedianP99MS(result.Timeline[:leadSeconds]), getMedianP99MS(result.Timeline[leadSeconds+recoverySeconds:])
	t.Logf("rate=%.0f rebuild_time=%v median_p99_ms_before=%.0f median_p99_ms_after=%.0f %s",
		config.Rate, rebuildTime.Round(time.Millisecond), beforeMS, afterMS, formatResult(result))
	if requireFailover(t, 0, result); afterMS > 1.5*beforeMS {
		t.Error("expected the median of each second's transfer p99 within 1.5 times its earlier level")
	}
}

// TestReturningStoreDelaysNoTransfer measures the seconds in which a store catches up and takes leaders again.
func TestReturningStoreDelaysNoTransfer(t *testing.T) {
	testtier.RequireIntegration(t)
	const leadSeconds, faultSeconds, returnSeconds = 6, 8, 12
	for _, kind := range faultKinds {
		if kind.name != "SIGKILL" && kind.name != "SIGSTOP" {
			continue
		}
		t.Run(kind.name, func(t *testing.T) {
			c := startMeasuredCluster(t, clusterConfig{})
			database := c.newClient()
			config := newMeasuredMix((leadSeconds + faultSeconds + returnSeconds) * time.Second)
			config.Rate = c.selectRate(database)
			mix := c.startWalletMix(database, config)
			time.Sleep((leadSeconds - 1) * time.Second)
			endFault := kind.begin(&injector{cluster: c}, c.findBusiestLeader(roleStore))
			time.Sleep(faultSeconds * time.Second)
			endFault()
			result := mix.awaitResult()
			worstMS := 0.0
			for _, sample := range result.Timeline[leadSeconds+faultSeconds:] {
				worstMS = max(worstMS, sample.TransferP99MS)
			}
			t.Logf("rate=%.0f worst_p99_ms_after_return=%.0f %s", config.Rate, worstMS, formatResult(result))
			if result.ErrorCount > 0 || worstMS > handoverTargetMS {
				t.Errorf("errors=%q: expected no error and no transfer p99 above %d ms", result.Errors, handoverTargetMS)
			}
		})
	}
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	if err := c.checkRollingRestart(database, c.selectRate(database), 2*time.Second); err != nil {
		t.Error(err)
	}
}

// checkRollingRestart restarts every node under a load of rate, at most one in each restartInterval. It fails the test if a call
// fails, and returns an error if one is slow.
func (c *cluster) checkRollingRestart(database *client.Client, rate float64, restartInterval time.Duration) error {
	t := c.t
	config := newMeasuredMix(time.Duration(len(c.nodes)+2) * restartInterval) // It also bounds the time of the restarts.
	config.Rate = rate
	mix := c.startWalletMix(database, config)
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
	t.Logf("rolling restart: rate=%.0f %s", rate, formatResult(result))
	if result.ErrorCount > 0 {
		t.Fatalf("error_count=%d errors=%q: expected none", result.ErrorCount, result.Errors)
	}
	if slowestMS := max(result.ReadMaxMS, result.TransferMaxMS); slowestMS > handoverTargetMS {
		return fmt.Errorf("slowest_call_ms=%.0f: expected at most %d", slowestMS, handoverTargetMS)
	}
	return nil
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
	testtier.RequireIntegration(t)
	c := startMeasuredCluster(t, clusterConfig{})
	database := c.newClient()
	config := newMeasuredMix(*faultDuration)
	config.Rate = 0.8 * c.measurePeak(database)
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
