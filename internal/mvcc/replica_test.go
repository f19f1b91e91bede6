package mvcc

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// logEntry holds effects, or a split if rightID is not 0.
type logEntry struct {
	effects  []byte
	splitKey string
	rightID  kv.RangeID
}

type rangeLogs map[kv.RangeID][]logEntry

type testReplica struct {
	*Range
	state *pb.RangeState
}

// testNode applies rangeLogs as a store does.
type testNode struct {
	memory   *vfs.MemFS
	engine   *Engine
	replicas map[kv.RangeID]*testReplica
}

func newTestNode(t failer) *testNode {
	n := &testNode{memory: vfs.NewCrashableMem()}
	n.openEngine(t)
	r, err := n.engine.CreateRange(newState(1, "", "", 0))
	requireNoError(t, err)
	n.addReplica(r)
	requireNoError(t, n.engine.Flush())
	return n
}

func (n *testNode) openEngine(t failer) {
	engine, ranges, err := OpenEngine(newConfig(n.memory))
	requireNoError(t, err)
	engine.emptySpanPolicy, engine.keyFilters.checkInterval = verifiedEmptySpanPolicy, 1
	n.engine, n.replicas = engine, map[kv.RangeID]*testReplica{}
	for _, r := range ranges {
		for _, other := range n.replicas {
			if kv.HasOverlap(other.state.Range, r.GetLoadedState().Range) {
				t.Fatalf("recovered ranges overlap: %v and %v", other.state, r.GetLoadedState())
			}
		}
		n.addReplica(r)
	}
}

func (n *testNode) addReplica(r *Range) {
	n.replicas[r.getRangeID()] = &testReplica{r, r.GetLoadedState().CloneVT()}
}

func (n *testNode) listRangeIDs() []kv.RangeID { return slices.Sorted(maps.Keys(n.replicas)) }

func (n *testNode) findReplica(key string) *testReplica {
	for _, replica := range n.replicas {
		if kv.ContainsKey(replica.state.Range, []byte(key)) {
			return replica
		}
	}
	return nil
}

func (n *testNode) crash(t failer, unsyncedPercent int, seed uint64) {
	clone := n.memory.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0)),
	})
	requireNoError(t, n.engine.Close())
	n.memory = clone
	n.openEngine(t)
}

// applyLog applies up to maxCount entries of one range, consecutive effects in one call.
func (n *testNode) applyLog(t failer, logs rangeLogs, rangeID kv.RangeID, maxCount int, isDeferred bool) {
	replica := n.replicas[rangeID]
	apply := replica.Apply
	if isDeferred {
		apply = replica.DeferEffects
	}
	entries := logs[rangeID][replica.state.AppliedIndex:]
	var pending [][]byte
	for _, entry := range entries[:min(maxCount, len(entries))] {
		if replica.state.AppliedIndex++; entry.rightID == 0 {
			pending = append(pending, entry.effects)
			continue
		}
		requireNoError(t, apply(pending))
		pending = nil
		right := newState(entry.rightID, entry.splitKey, string(replica.state.Range.EndKey), 0)
		replica.state = newState(rangeID, string(replica.state.Range.StartKey), entry.splitKey, replica.state.AppliedIndex)
		parts, err := replica.Split(replica.state, []*pb.RangeState{right})
		requireNoError(t, err)
		n.addReplica(parts[0])
	}
	requireNoError(t, apply(pending))
}

// copyRange installs source's snapshot, unless it overlaps another range of the node.
func (n *testNode) copyRange(t failer, source *testReplica) {
	var replaced *Range
	for rangeID, replica := range n.replicas {
		if rangeID == source.getRangeID() {
			replaced = replica.Range
		} else if kv.HasOverlap(replica.state.Range, source.state.Range) {
			return
		}
	}
	header, chunks := readSnapshot(t, source.Range, source.state)
	installed, err := installSnapshot(n.engine, header, chunks, replaced)
	requireNoError(t, err)
	n.addReplica(installed)
}

// catchUp applies every log, and copies the ranges that the node lacks from leader.
func (n *testNode) catchUp(t failer, logs rangeLogs, leader *testNode) {
	rangeIDs := slices.Sorted(maps.Keys(logs)) // A split's right range has a higher id than its left range.
	for _, rangeID := range rangeIDs {
		if n.replicas[rangeID] != nil {
			n.applyLog(t, logs, rangeID, len(logs[rangeID]), true)
			requireNoError(t, n.replicas[rangeID].FinishDeferredEffects()) // As before it serves.
		}
	}
	for _, rangeID := range rangeIDs {
		if n.replicas[rangeID] == nil {
			n.copyRange(t, leader.replicas[rangeID])
		}
	}
}
