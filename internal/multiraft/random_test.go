package multiraft

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of each TestRandom test")
	seedCount = flag.Uint64("seed-count", 6, "number of seeds of each TestRandom test")
)

const (
	randomNodeCount     = 5
	maxRandomGroupCount = 6
)

// randomRun records what the clients of TestRandomFaults were told.
type randomRun struct {
	*testCluster
	ctx context.Context

	mutex      sync.Mutex
	groupCount uint64
	parentIDs  [maxRandomGroupCount + 1]uint64 // For each group id, the group in which its split was proposed.
	applied    map[uint64][]string
	refused    map[uint64][]string
	readCount  atomic.Int64
}

// TestRandomFaults checks that, under any mix of faults, splits and moves, acknowledged values survive exactly once,
// refused ones never appear, confirmed reads are current, and every group recovers.
func TestRandomFaults(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSeededCluster(t, randomNodeCount, seed, 256<<10, func(t *testing.T, c *testCluster) {
				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
				defer cancel()
				r := &randomRun{
					testCluster: c, ctx: ctx, groupCount: 2, applied: map[uint64][]string{}, refused: map[uint64][]string{},
				}
				c.bootstrapGroup(1, 1, 2, 3)
				c.bootstrapGroup(2, 3, 4, 5)
				c.network.SetDefaultLink(simnet.Link{Latency: testLatency, Jitter: 2 * time.Millisecond})
				var actors sync.WaitGroup
				for i, act := range []func(*rand.Rand){r.writeValue, r.writeValue, r.readValues, r.changeMembership, r.injectFault} {
					actors.Go(func() {
						for random := rand.New(rand.NewPCG(seed, uint64(i))); ctx.Err() == nil; {
							act(random)
						}
					})
				}
				actors.Wait()
				r.healFaults()
				r.checkOutcomes()
			})
		})
	}
}

func pickNode(random *rand.Rand) kv.NodeID { return 1 + random.Uint32N(randomNodeCount) }

func sleepUpTo(random *rand.Rand, limit time.Duration) {
	time.Sleep(1 + time.Duration(random.Int64N(int64(limit))))
}

// pickReplica returns any replica that believes that it serves, current or not, or nil.
func (r *randomRun) pickReplica(random *rand.Rand) *listMachine {
	groupID := 1 + random.Uint64N(maxRandomGroupCount)
	for _, i := range random.Perm(randomNodeCount) {
		if m := r.findMachine(groupID, kv.NodeID(i+1)); m != nil && m.group.GetLeadership().IsServing {
			return m
		}
	}
	return nil
}

func (r *randomRun) proposeValue(m *listMachine, value string) {
	m.group.Propose(m.group.GetTerm(), []byte(value+strings.Repeat(" ", 500)), func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		switch {
		case m.process.isCrashed.Load(), errors.Is(err, ErrOutcomeUnknown):
		case err == nil:
			r.applied[m.groupID] = append(r.applied[m.groupID], value)
		default:
			r.refused[m.groupID] = append(r.refused[m.groupID], value)
		}
	})
}

func (r *randomRun) writeValue(random *rand.Rand) {
	sleepUpTo(random, 50*time.Millisecond)
	if m := r.pickReplica(random); m != nil {
		r.proposeValue(m, fmt.Sprint(random.Uint64()))
	}
}

func (r *randomRun) readValues(random *rand.Rand) {
	sleepUpTo(random, 20*time.Millisecond)
	m := r.pickReplica(random)
	if m == nil {
		return
	}
	r.mutex.Lock()
	acknowledged := r.applied[m.groupID]
	r.mutex.Unlock()
	leadership := m.group.GetLeadership()
	values := m.getState().Values
	if len(acknowledged) == 0 || !leadership.IsServing {
		return
	}
	m.group.ConfirmLeadership(leadership.Term, func(err error) {
		if err != nil {
			return
		}
		r.readCount.Add(1)
		if newest := acknowledged[len(acknowledged)-1]; !slices.Contains(values, newest) {
			r.t.Errorf("node_id=%d confirmed a read of group_id=%d that misses value=%s", m.getNodeID(), m.groupID, newest)
		}
	})
}

func (r *randomRun) changeMembership(random *rand.Rand) {
	sleepUpTo(random, 500*time.Millisecond)
	m := r.pickReplica(random)
	if m == nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	membership, addNodeID, removeNodeID := m.getState().Membership, pickNode(random), pickNode(random)
	switch choice := random.IntN(8); {
	case choice == 0 && r.groupCount < maxRandomGroupCount:
		r.groupCount++
		r.parentIDs[r.groupCount] = m.groupID
		r.proposeValue(m, fmt.Sprint("split=", r.groupCount))
	case choice == 1:
		_ = m.group.TransferLeadership(ctx, addNodeID)
	case len(membership.Voters) > 3:
		_ = m.group.ChangeReplicas(ctx, 0, removeNodeID)
	default:
		_ = m.group.ChangeReplicas(ctx, addNodeID, removeNodeID)
	}
}

func (r *randomRun) injectFault(random *rand.Rand) {
	sleepUpTo(random, 1500*time.Millisecond)
	id, otherID := pickNode(random), pickNode(random)
	switch random.IntN(10) {
	case 0, 1:
		r.nodes[id].crash(simnet.CrashMode(random.IntN(2)))
	case 2:
		r.network.IsolateHost(getHostName(id))
	case 3:
		r.network.BlockLink(getHostName(id), getHostName(otherID))
	case 4:
		r.nodes[id].syncDelay.Store(random.Int64N(int64(time.Second)))
	case 5:
		r.network.SetFilter(func(string, string, simnet.FrameInfo) simnet.Action {
			action := simnet.Action{Drop: rand.IntN(10) == 0, Duplicate: rand.IntN(20) == 0}
			if rand.IntN(10) == 0 {
				action.Delay = rand.N(2 * time.Second)
			}
			return action
		})
	default:
		r.healFaults()
	}
}

func (r *randomRun) healFaults() {
	r.network.HealPartitions()
	r.network.SetFilter(nil)
	var stoppedIDs []kv.NodeID
	for id, n := range r.nodes {
		n.syncDelay.Store(0)
		if p := r.getProcess(id); p == nil {
			stoppedIDs = append(stoppedIDs, id)
		} else if err := p.getFailure(); err != nil {
			r.t.Errorf("node_id=%d failed: %v", id, err)
		}
	}
	r.startNodes(stoppedIDs...)
}

// recordVoidSplits follows the last commit of parentID. A removed replica keeps its data until the application has resolved its splits.
func (r *randomRun) recordVoidSplits(parentID uint64) {
	values := r.waitForLeader(parentID, time.Second).getState().Values
	for childID, proposerID := range r.parentIDs {
		if proposerID == parentID && !slices.Contains(values, fmt.Sprint("split=", childID)) {
			r.voidSplitIDs.Store(uint64(childID), nil)
		}
	}
}

func (r *randomRun) checkOutcomes() {
	groupIDs, appliedCount := []uint64{1, 2}, 0
	for i := 0; i < len(groupIDs); i++ {
		groupID := groupIDs[i]
		r.waitUntil(10*time.Second, fmt.Sprint("a commit in group_id=", groupID), func() bool {
			leader := r.findLeader(groupID)
			return leader != nil && leader.proposeValue(fmt.Sprint("final", rand.Uint64())) == nil
		})
		r.recordVoidSplits(groupID)
		r.waitForConvergence(groupID, 10*time.Second)
		counts := map[string]int{}
		for _, value := range r.waitForLeader(groupID, time.Second).getState().Values {
			var childID uint64
			if _, err := fmt.Sscanf(value, "split=%d", &childID); err == nil {
				groupIDs = append(groupIDs, childID)
			}
			counts[value]++
		}
		r.mutex.Lock()
		for expectedCount, values := range [][]string{r.refused[groupID], r.applied[groupID]} {
			for _, value := range values {
				if counts[value] != expectedCount {
					r.t.Errorf("group_id=%d has value=%s %d times: expected %d", groupID, value, counts[value], expectedCount)
				}
			}
		}
		appliedCount += len(r.applied[groupID])
		r.mutex.Unlock()
	}
	if appliedCount == 0 || r.readCount.Load() == 0 {
		r.t.Errorf("applied_count=%d read_count=%d: expected both to be positive", appliedCount, r.readCount.Load())
	}
}
