package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

const (
	maxFaultDuration = 3 * time.Second
	maxFaultInterval = 1500 * time.Millisecond
	adminTimeout     = 2 * time.Second
	maxChangeDelay   = 300 * time.Millisecond
	maxLinkDelay     = 400 * time.Millisecond
)

// injector draws and applies faults. The seed fixes the draws, but not which node leads when a fault begins.
type injector struct {
	*cluster
	random      *rand.Rand
	database    *client.Client // For the writes on which a fault depends.
	recorder    *history.Recorder
	kinds       []faultKind
	pending     []faultKind // Each kind runs once before any kind runs again.
	faultCounts map[string]int
	disks       diskFaults
	beginOutage func(isOracle bool) (endOutage func()) // Optional: a second recorder of outages.
	waitForLoad func(context.Context)                  // Optional: runs before two of three faults.

	recoveryCounts map[string]int // By the kind of their incidents.

	splitCount, moveCount, transferCount atomic.Int64
}

// faultKind begins a fault that involves target. begin returns the function that ends it, or nil if it does not apply.
type faultKind struct {
	name  string
	begin func(i *injector, target *node) (end func())
}

var faultKinds = []faultKind{
	{"SIGKILL", (*injector).killNode},
	{"SIGSTOP", (*injector).pauseNode},
	{"SIGTERM", func(_ *injector, n *node) func() { n.stopProcess(syscall.SIGTERM); return n.startProcess }},
	{"SIGKILL during recovery", (*injector).killRepeatedly},
	{"SIGKILL of all nodes", func(i *injector, _ *node) func() { return i.killNodes(i.nodes, history.KindOracleOutage) }},
	{"SIGKILL of a majority", (*injector).killMajority},
	{"empty disk", (*injector).wipeDisk},
	{"old disk", (*injector).restoreOldDisk},
	recentStoreImages,
	recentMetaImages,
	{"isolation", func(i *injector, n *node) func() { i.network.isolateNode(n); return i.network.healPartition }},
	{"one-way partition", (*injector).blockOneDirection},
	{"two-sided partition", (*injector).splitNetwork},
	{"random blocked links", (*injector).blockRandomLinks},
	{"random delayed links", (*injector).delayRandomLinks},
}

// overlappingKinds may begin while another fault lasts. They start no node that they did not stop.
var overlappingKinds = faultKinds[:2]

// newInjector also starts an operator, who declares empty disks lost until the test ends.
func newInjector(c *cluster, seed uint64, kinds []faultKind) *injector {
	i := &injector{
		cluster: c, random: rand.New(rand.NewPCG(seed, 0)), database: c.newClient(), kinds: kinds, faultCounts: map[string]int{},
		recoveryCounts: map[string]int{},
	}
	i.disks.hadOldDisk, i.disks.oldCounts = map[*node]bool{}, map[string]int{}
	c.t.Cleanup(testcluster.StartDeclaringLostStores(c.session.Meta))
	c.tasks.Go(func() { i.declareWipedMembersLost(c.t.Context()) })
	return i
}

func (i *injector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(i.random.Int64N(int64(limit)))
}

// injectFaults returns after ctx ends, with every node started and the network healed.
func (i *injector) injectFaults(ctx context.Context) {
	i.disks.roundCounts = map[string]int{}
	for retry.Sleep(ctx, i.drawDuration(maxFaultInterval)) == nil && !i.t.Failed() {
		if len(i.pending) == 0 {
			for _, index := range i.random.Perm(len(i.kinds)) {
				i.pending = append(i.pending, i.kinds[index])
			}
		}
		if i.waitForLoad != nil && len(i.pending)%3 != 0 {
			i.waitForLoad(ctx)
		}
		endFault := i.beginFault(i.pending[0], i.drawTarget(ctx))
		i.pending = i.pending[1:]
		_ = retry.Sleep(ctx, i.drawDuration(maxFaultDuration))
		other := i.nodes[i.random.IntN(len(i.nodes))]
		if kind := overlappingKinds[i.random.IntN(2)]; i.random.IntN(3) == 0 && other.process.Load() != nil {
			endOther := i.beginFault(kind, other)
			_ = retry.Sleep(ctx, i.drawDuration(maxFaultDuration/2))
			endFault()
			endFault = endOther
			_ = retry.Sleep(ctx, i.drawDuration(maxFaultDuration/2))
		}
		endFault()
	}
}

func (i *injector) beginFault(kind faultKind, target *node) (end func()) {
	record := history.Record{Kind: history.KindFault, InvokeTime: i.recorder.GetTime()}
	record.Error = kind.name + ": " + target.name
	endFault := kind.begin(i, target)
	if endFault == nil {
		return func() {}
	}
	i.faultCounts[kind.name]++
	i.t.Logf("%s begin %s", time.Now().Format("15:04:05.000"), record.Error)
	return func() {
		endFault()
		i.recorder.Append(record)
		i.t.Logf("%s end %s", time.Now().Format("15:04:05.000"), record.Error)
	}
}

// drawTarget returns the oracle leader for a quarter of the faults, and any node for the rest.
func (i *injector) drawTarget(ctx context.Context) *node {
	target := i.nodes[i.random.IntN(len(i.nodes))]
	if i.random.IntN(4) == 0 {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		if status, err := i.session.GetStatus(ctx); err == nil {
			return i.findNode(status.OracleLeaderAddress)
		}
	}
	return target
}

func (i *injector) killNode(n *node) func() {
	n.stopProcess(syscall.SIGKILL)
	return n.startProcess
}

func (i *injector) pauseNode(n *node) func() {
	n.sendSignal(syscall.SIGSTOP)
	return func() { n.sendSignal(syscall.SIGCONT) }
}

func (i *injector) killRepeatedly(n *node) func() {
	for range 3 {
		i.killNode(n)()
		time.Sleep(i.drawDuration(300 * time.Millisecond))
	}
	return i.killNode(n)
}

// killMajority leaves one node of target's role, so that no group of that role has a majority.
func (i *injector) killMajority(target *node) func() {
	nodes, outageKind := i.listNodes(target.role), history.KindRangeOutage
	if target.role == roleMeta {
		outageKind = history.KindOracleOutage
	}
	return i.killNodes(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n == target }), outageKind)
}

// killNodes records an outage, during which the history checker accepts no successful call.
func (i *injector) killNodes(nodes []*node, outageKind history.Kind) func() {
	killProcesses(nodes)
	endOutage := i.recordOutage(outageKind)
	return func() {
		endOutage()
		startProcesses(nodes)
	}
}

func (i *injector) recordOutage(outageKind history.Kind) (end func()) {
	outage := history.Record{Kind: outageKind, InvokeTime: i.recorder.GetTime(), Scan: &history.Scan{}}
	endOutage := func() {}
	if i.beginOutage != nil {
		endOutage = i.beginOutage(outageKind == history.KindOracleOutage)
	}
	return func() {
		endOutage()
		i.recorder.Append(outage)
	}
}

func (i *injector) blockOneDirection(n *node) func() {
	isOutbound := i.random.IntN(2) == 0
	i.network.blockLinks(func(source, destination *node) bool {
		return isOutbound && source == n || !isOutbound && destination == n
	})
	return i.network.healPartition
}

// splitNetwork divides the nodes into two sides, both of which the clients reach.
func (i *injector) splitNetwork(target *node) func() {
	isOnFirstSide := map[*node]bool{}
	for _, n := range i.nodes {
		isOnFirstSide[n] = n == target || i.random.IntN(3) == 0
	}
	i.network.blockLinks(func(source, destination *node) bool {
		return source != nil && destination != nil && isOnFirstSide[source] != isOnFirstSide[destination]
	})
	return i.network.healPartition
}

func (i *injector) blockRandomLinks(*node) func() {
	isBlocked, hosts := map[[2]*node]bool{}, slices.Concat(i.nodes, []*node{nil})
	for _, source := range hosts {
		for _, destination := range hosts {
			isBlocked[[2]*node{source, destination}] = i.random.IntN(6) == 0
		}
	}
	i.network.blockLinks(func(source, destination *node) bool { return isBlocked[[2]*node{source, destination}] })
	return i.network.healPartition
}

func (i *injector) delayRandomLinks(*node) func() {
	delays, hosts := map[[2]*node]time.Duration{}, slices.Concat(i.nodes, []*node{nil})
	for _, source := range hosts {
		for _, destination := range hosts {
			if i.random.IntN(3) == 0 {
				delays[[2]*node{source, destination}] = i.drawDuration(maxLinkDelay)
			}
		}
	}
	i.network.delayLinks(func(source, destination *node) time.Duration { return delays[[2]*node{source, destination}] })
	return i.network.healPartition
}

// changeRanges splits ranges, moves replicas and transfers leadership until ctx ends. Faults make many attempts fail.
func (i *injector) changeRanges(ctx context.Context, random *rand.Rand, drawKey func(*rand.Rand) []byte) {
	for retry.Sleep(ctx, time.Duration(random.Int64N(int64(maxChangeDelay)))) == nil {
		changeContext, cancel := context.WithTimeout(ctx, adminTimeout)
		if counter, err := i.changeRange(changeContext, random, drawKey(random)); err == nil {
			counter.Add(1)
		}
		cancel()
	}
}

func (i *injector) changeRange(ctx context.Context, random *rand.Rand, key []byte) (*atomic.Int64, error) {
	status, err := i.session.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	ranges, err := i.session.ListRanges(ctx)
	index := slices.IndexFunc(ranges, func(r admin.Range) bool { return r.EndKey == "" || string(key) < r.EndKey })
	if index < 0 {
		return nil, fmt.Errorf("no range holds key %q: %w", key, err)
	}
	voterIDs := ranges[index].VoterNodeIDs
	voterID := voterIDs[random.IntN(len(voterIDs))]
	spareStores := slices.DeleteFunc(status.Stores, func(store admin.Node) bool {
		return store.State != admin.StateUp || slices.Contains(voterIDs, store.NodeID)
	})
	switch choice := random.IntN(10); {
	case choice == 0:
		return &i.splitCount, i.session.SplitRange(ctx, key)
	case choice < 5 && len(spareStores) > 0:
		return &i.moveCount, i.session.MoveReplica(ctx, key, voterID, spareStores[random.IntN(len(spareStores))].NodeID)
	default:
		return &i.transferCount, i.session.TransferLeader(ctx, key, voterID)
	}
}

func (i *injector) formatCounts() string {
	text := fmt.Sprintf("splits=%d moves=%d leader_transfers=%d blocked_deliveries=%d delayed_deliveries=%d %s",
		i.splitCount.Load(), i.moveCount.Load(), i.transferCount.Load(), i.network.blockedCount.Load(),
		i.network.delayedCount.Load(), i.disks.formatCounts())
	for _, name := range slices.Sorted(maps.Keys(i.faultCounts)) {
		text += fmt.Sprintf(" %q=%d", name, i.faultCounts[name])
	}
	return text
}
