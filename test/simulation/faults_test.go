package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// fault is one kind of fault. inject returns after it has reverted what can be reverted.
type fault struct {
	name        string
	inject      func(*simulation, *rand.Rand)
	isExclusive bool // No other fault is active meanwhile.
}

func listDelayAndOldDiskFaults() []fault {
	return []fault{
		{"lose, delay and duplicate frames", (*simulation).disturbFrames, false},
		{"partial replication", (*simulation).replicatePartially, false},
		{"old disk", (*simulation).restoreOldDisk, false},
		{"old disks on all meta members", (*simulation).restoreAllMetaDisks, true},
	}
}

// listFaults returns the faults that listDelayAndOldDiskFaults omits.
func listFaults() []fault {
	return []fault{
		{"block links", (*simulation).blockLinks, false},
		{"partition", (*simulation).partitionHosts, false},
		{"reset connections", (*simulation).resetConnections, false},
		{"leadership returns", (*simulation).returnLeadership, false},
		{"slow links", (*simulation).slowLinks, false},
		{"pause", (*simulation).pauseNode, false},
		{"hidden election", (*simulation).hideElection, false},
		{"clock jump", (*simulation).jumpClock, false},
		{"graceful restart", (*simulation).restartNode, false},
		{"kill", (*simulation).killNode, false},
		{"power loss", (*simulation).cutPower, false},
		{"power loss between writes", (*simulation).cutPowerAtWrite, false},
		{"interrupted range change", (*simulation).interruptRangeChange, false},
		{"failed sync", (*simulation).failSync, false},
		{"slow or hung sync", (*simulation).delaySyncs, false},
		{"full disk", (*simulation).fillDisks, false},
		{"change a setting", (*simulation).changeSetting, false},
		{"raise the replica count", (*simulation).raiseReplicaCount, false},
		{"maintenance", (*simulation).maintainNode, false},
		{"add or remove a node", (*simulation).changeNodes, false},
		{"empty disk", (*simulation).wipeDisk, false},
		{"corrupt disk", (*simulation).corruptDisk, false},
		{"no majority", (*simulation).isolateMajority, true},
	}
}

// sleepDuringFault lasts from well below the failover time to, rarely, above the GC retention and the repair delay.
func sleepDuringFault(random *rand.Rand) {
	if random.IntN(12) == 0 {
		time.Sleep(drawDuration(random, 4*time.Second, 12*time.Second))
		return
	}
	time.Sleep(drawDuration(random, 0, drawElement(random, 200*time.Millisecond, 1500*time.Millisecond, 4*time.Second)))
}

func (s *simulation) listActiveNodes() []*testcluster.Node {
	return slices.DeleteFunc(s.cluster.ListNodes(), func(n *testcluster.Node) (isRemoved bool) {
		s.updateNode(n, func(state *nodeFaults) { isRemoved = state.isRemoved })
		return isRemoved
	})
}

func (s *simulation) listActiveNodesOfRole(role testcluster.Role) []*testcluster.Node {
	return slices.DeleteFunc(s.listActiveNodes(), func(n *testcluster.Node) bool { return n.Role != role })
}

func drawRole(random *rand.Rand) testcluster.Role {
	return drawElement(random, testcluster.RoleStore, testcluster.RoleStore, testcluster.RoleMeta)
}

// drawNode prefers stores and the meta leader.
func (s *simulation) drawNode(random *rand.Rand) *testcluster.Node {
	n := drawElement(random, s.listActiveNodesOfRole(drawRole(random))...)
	if n.Role == testcluster.RoleMeta && random.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		if leader, _ := s.cluster.FindMetaLeader(ctx); slices.Contains(s.listActiveNodes(), leader) {
			return leader
		}
	}
	return n
}

// drawNodes returns one, several or all nodes.
func (s *simulation) drawNodes(random *rand.Rand) []*testcluster.Node {
	switch random.IntN(5) {
	case 0:
		return s.listActiveNodes()
	case 1, 2:
		return []*testcluster.Node{s.drawNode(random), s.drawNode(random), s.drawNode(random)}
	}
	return []*testcluster.Node{s.drawNode(random)}
}

func (s *simulation) listHosts() (hosts []string) {
	for _, n := range s.cluster.ListNodes() {
		hosts = append(hosts, n.Name)
	}
	for index := range clientCount {
		hosts = append(hosts, getClientHost(index))
	}
	return hosts
}

func (s *simulation) disturbFrames(random *rand.Rand) {
	var mutex sync.Mutex
	frameRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	drawRate := func() float64 { return drawElement(random, 0, 0.01, 0.1) }
	dropRate, delayRate, duplicateRate := drawRate(), drawRate(), drawRate()
	maxDelay := drawElement(random, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second)
	s.cluster.Logger.Warn("simulation: filter", "drop", dropRate, "delay", delayRate, "duplicate", duplicateRate)
	s.network.SetFilter(func(_, _ string, _ simnet.FrameInfo) (action simnet.Action) {
		mutex.Lock()
		defer mutex.Unlock()
		action.Drop = frameRandom.Float64() < dropRate
		action.Duplicate = frameRandom.Float64() < duplicateRate
		if action.Duplicate || frameRandom.Float64() < delayRate {
			action.Delay = drawDuration(frameRandom, 0, maxDelay)
		}
		return action
	})
	time.Sleep(drawDuration(random, time.Second, 4*time.Second))
	s.network.SetFilter(nil)
}

// blockDirections calls holdDirections for the duration of a fault.
func (s *simulation) blockDirections(random *rand.Rand, isBlocked func(from, to string) bool) {
	defer s.holdDirections(isBlocked)()
	sleepDuringFault(random)
}

// holdDirections stalls each direction for which isBlocked is true. The stalled bytes are delivered after release.
func (s *simulation) holdDirections(isBlocked func(from, to string) bool) (release func()) {
	var blocked [][2]string
	hosts := s.listHosts()
	for _, from := range hosts {
		for _, to := range hosts {
			if from != to && isBlocked(from, to) {
				blocked = append(blocked, [2]string{from, to})
				s.network.BlockLink(from, to)
			}
		}
	}
	s.cluster.Logger.Warn("simulation: block", "links", blocked)
	return func() {
		for _, direction := range blocked {
			s.network.UnblockLink(direction[0], direction[1])
		}
	}
}

// blockLinks makes a node unable to send or unable to receive, or blocks random directions.
func (s *simulation) blockLinks(random *rand.Rand) {
	host := s.drawNode(random).Name
	s.blockDirections(random, drawElement(random,
		func(from, _ string) bool { return from == host },
		func(_, to string) bool { return to == host },
		func(from, to string) bool { return (from == host || to == host) && random.IntN(3) == 0 },
		func(string, string) bool { return random.IntN(8) == 0 }))
}

// partitionHosts divides the nodes in two. Clients usually reach both sides, which exposes a deposed leader.
func (s *simulation) partitionHosts(random *rand.Rand) {
	sides := map[string]int{}
	for _, n := range s.cluster.ListNodes() {
		sides[n.Name] = -1
	}
	sides[getClientHost(0)] = drawElement(random, -1, 0, 1)
	sides[s.drawNode(random).Name], sides[s.drawNode(random).Name] = 1, 1
	s.blockDirections(random, func(from, to string) bool { return sides[from]*sides[to] < 0 })
}

func (s *simulation) resetConnections(random *rand.Rand) {
	hosts := s.listHosts()
	for range 60 {
		s.network.ResetConnections(drawElement(random, hosts...), drawElement(random, hosts...))
		time.Sleep(drawDuration(random, 0, 30*time.Millisecond))
	}
}

func (s *simulation) slowLinks(random *rand.Rand) {
	host, hosts := s.drawNode(random).Name, s.listHosts()
	setLinks := func(link simnet.Link) {
		for _, other := range hosts {
			if other != host {
				s.network.SetLink(host, other, link)
			}
		}
	}
	link := simnet.Link{Latency: drawDuration(random, 0, 100*time.Millisecond), Jitter: 50 * time.Millisecond}
	link.BytesPerSecond = drawElement(random, 0, 100<<10)
	s.cluster.Logger.Warn("simulation: slow links", "from", host, "link", link)
	setLinks(link)
	sleepDuringFault(random)
	setLinks(s.link)
}

// pauseNode stalls a node's network and disk. Unlike SIGSTOP, it leaves its timers running.
func (s *simulation) pauseNode(random *rand.Rand) {
	n := s.drawNode(random)
	s.network.PauseHost(n.Name)
	n.HangSyncs()
	sleepDuringFault(random)
	n.ResumeSyncs()
	s.network.ResumeHost(n.Name)
}

func (s *simulation) jumpClock(random *rand.Rand) {
	limit, nodes := drawElement(random, time.Second, time.Minute, 24*time.Hour), s.drawNodes(random)
	for _, n := range nodes {
		n.SetClockOffset(drawDuration(random, -limit, limit))
	}
	if sleepDuringFault(random); random.IntN(2) == 0 {
		for _, n := range nodes {
			n.SetClockOffset(0)
		}
	}
}

func (s *simulation) restartNode(random *rand.Rand) {
	n := s.drawNode(random)
	_ = n.Stop() // startNode judges the exit error.
	s.restartNodes(random, n)
}

func (s *simulation) killNode(random *rand.Rand) {
	n := s.drawNode(random)
	n.Kill()
	s.restartNodes(random, n)
}

func (s *simulation) restartNodes(random *rand.Rand, nodes ...*testcluster.Node) {
	sleepDuringFault(random)
	for _, n := range nodes {
		s.startNode(n)
		time.Sleep(drawDuration(random, 0, 100*time.Millisecond))
	}
}

func drawKeptPercent(random *rand.Rand) int { return drawElement(random, 0, 0, 50, 90) }

func (s *simulation) cutPower(random *rand.Rand) {
	nodes := s.drawNodes(random)
	for _, n := range nodes {
		n.CutPower(drawKeptPercent(random))
	}
	s.restartNodes(random, nodes...)
}

// cutPowerAtWrite crashes a node inside a sequence of disk operations, and sometimes again inside its recovery.
func (s *simulation) cutPowerAtWrite(random *rand.Rand) {
	n := s.drawNode(random)
	for range 1 + random.IntN(2) {
		n.CutPowerAtWrite(1+random.IntN(12), drawElement(random, "", "", ".sst", "MANIFEST"), drawKeptPercent(random))
		for deadline := time.Now().Add(2 * time.Second); n.IsRunning() && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
		n.CancelScheduledFaults()
		time.Sleep(drawDuration(random, 0, time.Second))
		s.startNode(n)
	}
}

// interruptRangeChange aims a fault at the few round trips of a split, move or leader transfer.
func (s *simulation) interruptRangeChange(random *rand.Rand) {
	var change sync.WaitGroup
	defer change.Wait()
	changeRandom, isSplit := rand.New(rand.NewPCG(random.Uint64(), 0)), random.IntN(3) == 0
	change.Go(func() { s.changeRange(context.Background(), changeRandom, isSplit) })
	stepDuration := 2*s.link.Latency + s.link.Jitter + s.syncDelay
	time.Sleep(drawDuration(random, 0, drawElement[time.Duration](random, 6, 25)*stepDuration))
	stores := s.listActiveNodesOfRole(testcluster.RoleStore)
	random.Shuffle(len(stores), func(a, b int) { stores[a], stores[b] = stores[b], stores[a] })
	if random.IntN(3) == 0 {
		s.blockDirections(random, func(from, to string) bool {
			return from == stores[0].Name && !strings.HasPrefix(to, "client")
		})
		return
	}
	stores = stores[:drawElement(random, 1, 2, len(stores))]
	for _, n := range stores {
		n.CutPower(drawKeptPercent(random))
	}
	s.restartNodes(random, stores...)
}

func (s *simulation) failSync(random *rand.Rand) {
	n := s.drawNode(random)
	s.updateNode(n, func(state *nodeFaults) { state.failedSyncCount++ })
	n.FailSync(1+random.IntN(3), drawElement(random, "", "", ".sst", "MANIFEST"))
	sleepDuringFault(random)
}

func (s *simulation) delaySyncs(random *rand.Rand) {
	n := s.drawNode(random)
	if random.IntN(2) == 0 {
		n.HangSyncs()
	} else {
		n.SetSyncDelay(drawElement(random, 50*time.Millisecond, 500*time.Millisecond))
	}
	sleepDuringFault(random)
	n.ResumeSyncs()
	n.SetSyncDelay(s.syncDelay)
}

func (s *simulation) fillDisks(random *rand.Rand) {
	nodes, isExhausted := s.drawNodes(random), random.IntN(2) == 0
	for _, n := range nodes {
		n.SetDiskFull(true)
		n.SetDiskExhausted(isExhausted)
	}
	time.Sleep(drawDuration(random, time.Second, 3*time.Second))
	for _, n := range nodes {
		n.SetDiskFull(false)
		n.SetDiskExhausted(false)
	}
}

// changeNodes adds a node, or removes one if its role has two more nodes than a range has replicas, or five meta members.
func (s *simulation) changeNodes(random *rand.Rand) {
	role := drawRole(random)
	nodes, maxCount := s.listActiveNodesOfRole(role), 5
	if role == testcluster.RoleStore {
		maxCount = s.shape.replicaCount + 2
	}
	if len(nodes) < maxCount {
		if _, err := s.cluster.AddNode(role); err != nil {
			s.t.Errorf("add a %s: %v", role, err)
		}
	} else if n := drawElement(random, nodes...); s.beginDamage(role) {
		s.drainNode(n)
	}
	sleepDuringFault(random)
}

// drainNode asks for the removal of n, which exits when that is complete.
func (s *simulation) drainNode(n *testcluster.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	nodeID, err := s.cluster.GetNodeID(ctx, n)
	if err != nil {
		return
	}
	s.updateNode(n, func(state *nodeFaults) { state.isDraining = true })
	s.cluster.Logger.Warn("simulation: remove", "host", n.Name, "error", s.cluster.RemoveNode(ctx, nodeID))
}

func (s *simulation) wipeDisk(random *rand.Rand) {
	if n := s.drawNode(random); s.beginDamage(n.Role) {
		s.wipeNode(n)
		s.restartNodes(random, n)
	}
}

// isolateMajority cuts off all nodes of a role but one, and records that nothing may be served meanwhile.
func (s *simulation) isolateMajority(random *rand.Rand) {
	survivor := s.drawNode(random)
	for _, n := range s.cluster.ListNodes() {
		if n.Role == survivor.Role && n != survivor {
			s.network.IsolateHost(n.Name)
		}
	}
	outage := history.Record{Kind: history.KindOracleOutage, InvokeTime: s.recorder.GetTime()}
	if survivor.Role == testcluster.RoleStore {
		outage.Kind, outage.Scan = history.KindRangeOutage, &history.Scan{}
	}
	sleepDuringFault(random)
	s.recorder.Append(outage)
	s.network.HealPartitions()
}
