package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxInjectorCount = 3
	maxRestartCount  = 3 // Of a node with a corrupt disk, before the disk is replaced.
)

// faultState is what the concurrent injectors share.
type faultState struct {
	slots         *semaphore.Weighted // An exclusive fault takes all.
	injectedCount atomic.Int64

	mutex        sync.Mutex
	nodes        map[*testcluster.Node]*nodeFaults
	damageCounts map[testcluster.Role]int // The nodes of the role that may lack data that they have acknowledged.
}

// nodeFaults says why a node may exit, or must stay down.
type nodeFaults struct {
	failedSyncCount int // Each permits one exit.
	hasBadDisk      bool
	wasWiped        bool
	restartCount    int
	isDraining      bool
	isRemoved       bool
	nodeID          kv.NodeID // Of an initial node, until its disk is damaged.
}

func (s *simulation) updateNode(n *testcluster.Node, update func(*nodeFaults)) {
	s.faults.mutex.Lock()
	defer s.faults.mutex.Unlock()
	if s.faults.nodes[n] == nil {
		s.faults.nodes[n] = &nodeFaults{}
	}
	update(s.faults.nodes[n])
}

// drawFaults returns a random subset of the faults, which reaches deeper states than a uniform mix of all faults does.
// A third of the seeds have only old disks and delayed messages, whose combinations would otherwise be rare.
func drawFaults(random *rand.Rand) []fault {
	faults := listDelayAndOldDiskFaults()
	if random.IntN(3) > 0 {
		faults = append(faults, listFaults()...)
	}
	random.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
	return faults[:2+random.IntN(len(faults)-1)]
}

// injectFaults runs the result of drawFaults, administrative changes and freeDisks, for faultPhaseDuration.
func (s *simulation) injectFaults(random *rand.Rand, freeDisks func(context.Context)) {
	s.faults.slots = semaphore.NewWeighted(maxInjectorCount)
	s.faults.nodes, s.faults.damageCounts = map[*testcluster.Node]*nodeFaults{}, map[testcluster.Role]int{}
	for _, n := range s.cluster.ListNodes() {
		nodeID, err := s.cluster.GetNodeID(s.t.Context(), n)
		s.requireNoError("get a node id", err)
		s.faults.nodes[n] = &nodeFaults{nodeID: nodeID}
	}
	faults := drawFaults(random)
	maxPause := drawElement(random, 500*time.Millisecond, 3*time.Second)

	ctx, cancel := context.WithTimeout(context.Background(), s.faultPhaseDuration)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { s.changeRanges(ctx, s.newRandom(streamAdmin)) })
	group.Go(func() { s.runExternalCoordinator(ctx, s.newRandom(streamExternalCoordinator)) })
	group.Go(func() { s.pauseWritesOnce(ctx) })
	group.Go(func() { s.splitWallets(ctx) })
	group.Go(func() { s.deleteSpans(ctx) })
	group.Go(func() { s.sendBursts(ctx) })
	group.Go(func() { s.sendSequencedBursts(ctx) })
	group.Go(func() { s.sendExpiringWrites(ctx) })
	group.Go(func() { s.sendBlindWrites(ctx) })
	group.Go(func() { s.revertWindows(ctx) })
	group.Go(func() { s.runUpgrade(ctx) })
	group.Go(func() { freeDisks(ctx) })
	for index := range 1 + random.Uint64N(maxInjectorCount) {
		group.Go(func() { s.runInjector(ctx, s.newRandom(streamFaults+index), faults, maxPause) })
	}
	_ = s.runSupervised(func() error {
		group.Wait()
		return nil
	})
	s.cluster.Logger.Info("simulation: faults have ended")
	for _, n := range s.cluster.ListNodes() {
		n.CancelScheduledFaults()
	}
	s.startAllNodes()
}

func (s *simulation) runInjector(ctx context.Context, random *rand.Rand, faults []fault, maxPause time.Duration) {
	for {
		time.Sleep(drawDuration(random, 0, maxPause))
		selected, slotCount := drawElement(random, faults...), int64(1)
		if selected.isExclusive {
			slotCount = maxInjectorCount
		}
		faultRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		if s.faults.slots.Acquire(ctx, slotCount) != nil {
			return
		}
		s.faults.injectedCount.Add(1)
		s.cluster.Logger.Warn("simulation: begin " + selected.name)
		selected.inject(s, faultRandom)
		s.cluster.Logger.Warn("simulation: end " + selected.name)
		s.faults.slots.Release(slotCount)
	}
}

// runSupervised calls run, and meanwhile restarts the nodes that exit.
func (s *simulation) runSupervised(run func() error) error {
	result := make(chan error)
	go func() { result <- run() }()
	for {
		for _, n := range s.cluster.ListNodes() {
			if n.GetExitError() != nil {
				s.startNode(n)
			}
		}
		select {
		case err := <-result:
			return err
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func (s *simulation) startAllNodes() {
	for _, n := range s.cluster.ListNodes() {
		s.startNode(n)
	}
}

// startNode starts n unless it was removed. It fails the test if n has exited without an injected cause.
func (s *simulation) startNode(n *testcluster.Node) {
	var isRemoved, needsNewDisk bool
	s.updateNode(n, func(state *nodeFaults) {
		switch exitErr := n.TakeExitError(); {
		case state.isRemoved, exitErr == nil, s.isVersionRejection(exitErr):
		case fsutil.IsOutOfSpace(exitErr) && strings.Contains(exitErr.Error(), "data directory") &&
			strings.Contains(exitErr.Error(), "identity.json"): // A new directory cannot be created on a full disk.
		case state.isDraining && kv.HasCode(exitErr, pb.Code_CODE_NODE_REMOVED):
			state.isRemoved = true
		case state.failedSyncCount > 0:
			state.failedSyncCount--
		case state.hasBadDisk:
			state.restartCount++
			needsNewDisk = state.restartCount > maxRestartCount
		default:
			s.t.Errorf("%s exited without an injected cause: %v", n.Name, exitErr)
			state.isRemoved = true
		}
		if isRemoved = state.isRemoved; needsNewDisk {
			state.hasBadDisk = false
		}
	})
	if needsNewDisk {
		s.wipeNode(n)
	}
	if !isRemoved {
		_ = n.Start() // An error is the exit error that the next call judges.
	}
}

// checkNodeIDs fails if a node has rejected an undamaged disk. Its peers would otherwise conceal the loss by repairing it.
func (s *simulation) checkNodeIDs(ctx context.Context) error {
	for _, n := range s.cluster.ListNodes() {
		var expected nodeFaults
		s.updateNode(n, func(state *nodeFaults) { expected = *state })
		if expected.nodeID == 0 || expected.isDraining {
			continue
		}
		if nodeID, err := s.cluster.GetNodeID(ctx, n); err != nil || nodeID != expected.nodeID {
			return fmt.Errorf("%s has node_id=%d error=%v: expected node_id=%d", n.Name, nodeID, err, expected.nodeID)
		}
	}
	return nil
}

// changeRanges splits ranges, moves replicas and transfers leaders. Under faults, any of these may fail.
func (s *simulation) changeRanges(ctx context.Context, random *rand.Rand) {
	maxPause := drawElement(random, 200*time.Millisecond, time.Second)
	for splitCount := drawElement(random, 2, 6, 12); ctx.Err() == nil; {
		time.Sleep(drawDuration(random, 0, maxPause))
		isSplit := random.IntN(3) == 0 && splitCount > 0
		if isSplit {
			splitCount--
		}
		s.changeRange(ctx, rand.New(rand.NewPCG(random.Uint64(), 0)), isSplit)
	}
}

func (s *simulation) changeRange(ctx context.Context, random *rand.Rand, isSplit bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	key := s.drivers[0].GetKey(random.IntN(s.keyCount))
	if isSplit {
		s.cluster.Logger.Info("simulation: split", "key", string(key), "error", s.cluster.SplitRange(ctx, key))
	} else if err := s.changeReplicas(ctx, random, key, random.IntN(3) > 0); err != nil {
		s.cluster.Logger.Info("simulation: move or transfer failed", "key", string(key), "error", err)
	}
}

func (s *simulation) changeReplicas(ctx context.Context, random *rand.Rand, key []byte, isMove bool) error {
	route, err := s.cluster.LocateKey(ctx, key)
	if err != nil {
		return err
	}
	status, err := s.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	if len(route.Range.Membership.Voters) < int(s.getInitialReplicaCount()) {
		s.t.Errorf("range has fewer voters than replica_count=%d: %v", s.getInitialReplicaCount(), route.Range)
	}
	var targetIDs []kv.NodeID
	for _, store := range status.Stores {
		if store.State == "up" && kv.FindReplica(route.Range.Membership, store.NodeId) == 0 {
			targetIDs = append(targetIDs, store.NodeId)
		}
	}
	slices.Sort(targetIDs)
	voterID := kv.GetNodeID(drawElement(random, route.Range.Membership.Voters...))
	if isMove && len(targetIDs) > 0 {
		targetID := drawElement(random, targetIDs...)
		s.cluster.Logger.Info("simulation: move", "range_id", route.Range.RangeId, "from", voterID, "to", targetID)
		return s.cluster.MoveReplica(ctx, key, voterID, targetID)
	}
	s.cluster.Logger.Info("simulation: transfer the leader", "range_id", route.Range.RangeId, "to", voterID)
	return s.cluster.TransferLeader(ctx, key, voterID)
}
