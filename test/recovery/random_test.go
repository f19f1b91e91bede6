package recovery

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the random recoveries")
	seedCount = flag.Uint64("seed-count", 6, "the number of seeds of each kind of random recovery")
)

const keyCount = 60

// randomRun is a cluster under a recorded workload, with random splits, moves and partitions.
type randomRun struct {
	*scenario.Scenario
	random *rand.Rand
	seed   uint64
}

// recordedWorkload is one history, on keys of its own.
type recordedWorkload struct {
	*driver.Driver
	run     *randomRun
	records bytes.Buffer
	stop    func() // It waits for the calls in progress.
}

func runSeeds(t *testing.T, script func(*randomRun)) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := []testcluster.Config{{StoreCount: 3}, {StoreCount: 5}, {StoreCount: 6, Settings: &pb.ClusterSettings{ReplicaCount: 5}}}[seed%3]
			config.Seed, config.SyncDelay = seed, time.Millisecond
			scenario.Run(t, config, func(s *scenario.Scenario) { script(&randomRun{s, rand.New(rand.NewPCG(seed, 0)), seed}) })
		})
	}
}

func (r *randomRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *randomRun) drawNodes(nodes []*testcluster.Node, count int) []*testcluster.Node {
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (r *randomRun) startWorkload(keyPrefix string) *recordedWorkload {
	w := &recordedWorkload{run: r}
	w.Driver = driver.NewDriver(r.Client, history.NewRecorder(&w.records, keyPrefix), driver.Config{
		Seed: r.seed, KeyPrefix: keyPrefix, KeyCount: keyCount, WorkerCount: 4, MeanThinkTime: 40 * time.Millisecond, CallTimeout: time.Second,
		BatchRate: 0.4, CrashRate: 0.02,
	})
	ctx, cancel := context.WithCancel(r.Context)
	var workers sync.WaitGroup
	workers.Go(func() {
		if err := w.Run(ctx); err != nil {
			r.T.Error(err)
		}
	})
	w.stop = func() {
		cancel()
		workers.Wait()
	}
	r.T.Cleanup(w.stop)
	return w
}

func (w *recordedWorkload) checkHistory(options history.Options) {
	records, err := history.ReadRecords(&w.records)
	w.run.Require(err)
	result := history.Check(records, options)
	if w.run.Require(result.GetError()); result.CommitCount == 0 || result.CheckedKeyCount == 0 {
		w.run.T.Fatalf("the history proves nothing: %v", result)
	}
}

// finishAndCheck requires that every acknowledged commit has survived.
func (w *recordedWorkload) finishAndCheck() {
	w.stop()
	w.run.Require(w.ResolveOutcomes(w.run.Context))
	w.run.Require(w.ReadFinalState(w.run.Context))
	w.checkHistory(history.Options{})
}

// changeRanges starts splits, moves and partitions between stores, some of which are unfinished when it returns.
func (r *randomRun) changeRanges(w *recordedWorkload) {
	storeIDs := listNodeIDs(r.Scenario, r.ListStores()...)
	time.Sleep(2 * time.Second) // Every range gets a timestamp up to which it is complete.
	for range 12 {
		key, ctx := w.GetKey(r.random.IntN(keyCount)), r.WithTimeout(r.drawDuration(400*time.Millisecond))
		switch stores := r.drawNodes(r.ListStores(), 2); r.random.IntN(5) {
		case 0, 1:
			_ = r.SplitRange(ctx, key)
		case 2:
			_ = r.MoveReplica(ctx, key, storeIDs[r.random.IntN(len(storeIDs))], storeIDs[r.random.IntN(len(storeIDs))])
		case 3:
			r.Network.BlockLink(stores[0].Name, stores[1].Name)
		default:
			r.Network.HealPartitions()
			r.Network.PartitionHosts([]string{stores[0].Name}, listNames(scenario.ExcludeNodes(r.ListStores(), stores[0])...))
		}
		time.Sleep(r.drawDuration(200 * time.Millisecond))
	}
}

// repeatDespiteFaults interrupts the first calls of attempt, and cuts the power of a running node during each.
func (r *randomRun) repeatDespiteFaults(attempt func(context.Context) error) {
	for range r.random.IntN(3) {
		running := slices.DeleteFunc(r.ListNodes(), func(n *testcluster.Node) bool { return !n.IsRunning() })
		target := r.drawNodes(running, 1)[0]
		target.CutPowerAtWrite(1+r.random.IntN(40), "", r.random.IntN(100))
		_ = attempt(r.WithTimeout(r.drawDuration(2 * time.Second)))
		target.CancelScheduledFaults()
		r.Require(target.Start())
	}
	r.Require(retry.WaitUntil(r.Context, func() error { return attempt(r.WithTimeout(time.Minute)) }))
}

// The history from before the loss must hold at the reported timestamp, and a new one must hold entirely.
func TestRandomLossesOfStores(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		stores := r.ListStores()
		lost := r.drawNodes(stores, len(stores)/2+1)
		lostIDs, before := listNodeIDs(r.Scenario, lost...), r.startWorkload("key/")
		r.changeRanges(before)
		for _, store := range lost {
			store.CutPower(0)
		}
		before.stop()
		r.Network.HealPartitions()

		ranges, completeTS := r.OpenRangeRecovery(), kv.NewTimestamp(time.Now().Add(-100*time.Millisecond))
		var plan *recovery.Plan
		r.repeatDespiteFaults(func(ctx context.Context) (err error) {
			if plan == nil {
				if plan, err = ranges.CreatePlan(ctx, r.listRegisteredStores(ctx, lostIDs)); errors.Is(err, recovery.ErrNothingToRecover) {
					return r.declareLost(ctx, lostIDs)
				} else if err != nil {
					return err
				}
			}
			report, err := ranges.ApplyPlan(ctx, plan, r.LogStep)
			if err == nil {
				completeTS = min(completeTS, report.CompleteTS)
			} else if ctx.Err() == nil || r.random.IntN(2) == 0 { // An interrupted plan may be repeated or replaced.
				r.LogStep(err.Error())
				plan = nil
			}
			return err
		})
		if r.T.Logf("has_complete_ts=%t", completeTS > 0); completeTS > 0 {
			r.Require(before.ReadStateAt(r.Context, client.Timestamp(completeTS)))
		}
		before.checkHistory(history.Options{EndsWithDataLoss: true})

		after := r.startWorkload("key/0000003/") // These keys lie between those of the first workload.
		for _, store := range lost {
			store.WipeDisk()
		}
		startNodes(r.Scenario, lost...)
		r.changeRanges(after)
		r.Network.HealPartitions()
		after.finishAndCheck()
	})
}

// listRegisteredStores omits the ids that meta has removed after an earlier attempt.
func (r *randomRun) listRegisteredStores(ctx context.Context, nodeIDs []kv.NodeID) []kv.NodeID {
	status, err := r.GetStatus(ctx)
	if err != nil { // The caller's next request fails alike.
		return nodeIDs
	}
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID kv.NodeID) bool {
		return !slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == nodeID })
	})
}

// No commit is lost with meta, so one history spans the recovery.
func TestRandomLossesOfMeta(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		w := r.startWorkload("key/")
		r.changeRanges(w)
		lost := r.drawNodes(r.ListMetaMembers(), 2+r.random.IntN(2))
		for _, member := range r.ListMetaMembers() {
			member.SetClockOffset(-time.Hour)
		}
		for _, member := range lost {
			member.WipeDisk()
		}
		r.Network.HealPartitions()
		r.RestartNodes(append(lost, r.drawNodes(r.ListStores(), r.random.IntN(4))...)...)
		r.repeatDespiteFaults(func(ctx context.Context) error {
			_, err := r.OpenMetaRecovery(0).Recover(ctx, r.LogStep)
			return err
		})
		r.changeRanges(w)
		r.Network.HealPartitions()
		w.finishAndCheck()
	})
}

// declareLost is the remedy if every range has a majority, because the lost stores may still be a write quorum of the witnesses.
func (r *randomRun) declareLost(ctx context.Context, lostIDs []kv.NodeID) error {
	for _, nodeID := range r.listRegisteredStores(ctx, lostIDs) {
		if err := r.Admin.Meta.Call(ctx, transport.MethodDeclareNodeLost, &pb.DeclareNodeLostRequest{NodeId: nodeID}, &pb.Empty{}); err != nil {
			return err
		}
	}
	return nil
}
