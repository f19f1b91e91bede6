package multiraft

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
)

const (
	tickInterval = 100 * time.Millisecond

	// unreachableTicks without a frame make a peer unreachable. Followers grant pre-votes from suspectTicks on, because
	// they count ticks at different phases.
	unreachableTicks  = 8
	suspectTicks      = 5
	subscriptionTicks = 20

	// Each tick that finds a sync, read or snapshot installation older than slowSyncDelay adds slowSyncScore, and each other
	// tick subtracts 1. The disk is slow from slowDiskScore until slowDiskHoldTicks after the score was last that high.
	slowSyncDelay     = 400 * time.Millisecond
	slowSyncScore     = 10
	slowDiskScore     = 50
	slowDiskHoldTicks = 150

	stalledSyncDelay = 2 * time.Second
	stalledLoopTicks = 30

	// A node announces that it is disconnected well before it yields, and for disconnectedHoldTicks after it has stopped
	// yielding. When the service itself fails and returns, every peer therefore looks disconnected and no leader moves.
	disconnectedSilence   = 600 * time.Millisecond
	yieldSilence          = 1200 * time.Millisecond
	disconnectedHoldTicks = 15
	yieldRetryTicks       = 5
)

// monitor is the failure detector for the local disk, the loops and the peers.
type monitor struct {
	host                          *Host
	diskScore, holdTicks          int
	recentSyncDelay               time.Duration
	disconnectedTicks, yieldTicks int
	wasSlow                       bool
	loopProgress                  []uint64
	loopStalledTicks              []int
}

func (h *Host) runMonitor() {
	m := monitor{host: h, loopProgress: make([]uint64, len(h.loops)), loopStalledTicks: make([]int, len(h.loops))}
	for {
		change := healthChange{isLocal: m.checkLocalHealth()}
		change.isLocal = m.checkService() || change.isLocal
		if isSlow := h.latency.isSlow.Load(); isSlow != m.wasSlow {
			m.wasSlow, change.isLocal = isSlow, true
		}
		peers := h.listPeers()
		h.latency.proposalInterval.Store(int64(computeProposalInterval(peers, h.config.Server.GetCPUWriteRate())))
		for _, p := range peers {
			if p.advanceTick() {
				change.nodeIDs = append(change.nodeIDs, p.nodeID)
			}
		}
		for _, l := range h.loops {
			l.postTick(change)
		}
		updateRanks(peers)
		h.metrics.logSize.Set(float64(h.log.GetSize()))
		// A ticker would deliver two ticks in quick succession after a delay.
		if !h.waitForTick() {
			return
		}
	}
}

// healthChange names the nodes whose status or incarnation has changed.
type healthChange struct {
	isLocal bool
	nodeIDs []kv.NodeID
}

// checkLocalHealth updates isDiskSlow and isStalled, and reports whether isDiskSlow changed.
func (m *monitor) checkLocalHealth() bool {
	h := m.host
	syncDelay := h.log.GetSyncDelay()
	m.recentSyncDelay = max(min(syncDelay, stalledSyncDelay), m.recentSyncDelay-m.recentSyncDelay/16)
	h.syncDelayTicks.Store(int32(m.recentSyncDelay / tickInterval))
	m.holdTicks = max(m.holdTicks-1, 0)
	if h.stuckLeaderTicks.Load() > 0 {
		h.stuckLeaderTicks.Add(-1)
	}
	var readDelay time.Duration
	if h.config.GetReadDelay != nil {
		readDelay = h.config.GetReadDelay()
	}
	h.config.Pool.Events.RecordDiskDelay(event.CauseLogSync, syncDelay)
	h.config.Pool.Events.RecordDiskDelay(event.CauseTableRead, readDelay)
	if max(syncDelay, readDelay, m.sampleLoops()) >= slowSyncDelay {
		m.diskScore = min(m.diskScore+slowSyncScore, slowDiskScore)
	} else {
		m.diskScore = max(m.diskScore-1, 0)
	}
	if m.diskScore == slowDiskScore {
		m.holdTicks = slowDiskHoldTicks
	}
	if h.exhaustedTicks.Add(1); h.getDiskState() != DiskExhausted {
		h.exhaustedTicks.Store(0)
	}
	isDiskSlow := m.holdTicks > 0 || h.exhaustedTicks.Load() > 0
	// A blocked loop cannot hand over its groups, so only their followers can take them from a slow disk.
	blockedTicks := slices.Max(m.loopStalledTicks)
	h.isStalled.Store(isDiskSlow && syncDelay >= stalledSyncDelay || m.holdTicks > 0 && blockedTicks >= unreachableTicks ||
		blockedTicks >= stalledLoopTicks)
	if h.isDiskSlow.Swap(isDiskSlow) == isDiskSlow {
		return false
	}
	h.logger.Warn("log disk health changed", "is_slow", isDiskSlow, "sync_delay", syncDelay, "read_delay", readDelay)
	return true
}

// sampleLoops updates loopStalledTicks, and returns the longest time for which the installation of a snapshot has blocked a
// loop, or the disk a backlogReader.
func (m *monitor) sampleLoops() (diskDelay time.Duration) {
	for i, l := range m.host.loops {
		// Every tick makes progress on a loop that is not blocked.
		m.loopStalledTicks[i]++
		if progress := l.progress.Load(); progress != m.loopProgress[i] {
			m.loopProgress[i], m.loopStalledTicks[i] = progress, 0
		}
		diskDelay = max(diskDelay, l.backlogReader.getReadDelay())
		if l.isInstalling.Load() {
			diskDelay = max(diskDelay, time.Duration(m.loopStalledTicks[i])*tickInterval)
		}
	}
	return diskDelay
}

// checkService updates isDisconnected and prefersConnectedLeader, and reports whether leaders should try to yield now.
func (m *monitor) checkService() bool {
	h := m.host
	if h.config.GetServiceSilence == nil {
		return false
	}
	silence := h.config.GetServiceSilence()
	if m.disconnectedTicks = max(m.disconnectedTicks-1, 0); silence >= disconnectedSilence {
		m.disconnectedTicks = disconnectedHoldTicks
	}
	if m.yieldTicks++; silence < yieldSilence {
		m.yieldTicks = 0
	}
	h.isDisconnected.Store(m.disconnectedTicks > 0)
	h.prefersConnectedLeader.Store(m.yieldTicks > 0)
	return m.yieldTicks%yieldRetryTicks == 1
}

// advanceTick sends a heartbeat if the peer is monitored, and reports whether its status or incarnation has changed.
func (p *peer) advanceTick() bool {
	if p.isNeeded() {
		// The heartbeats outlast the need as long as the peer's subscription does. The peer would otherwise find this node silent,
		// fence it, and be told to watch it, after which the same would happen in the other direction.
		p.subscriptionTicks.Store(subscriptionTicks)
	} else if p.subscriptionTicks.Load() > 0 {
		p.subscriptionTicks.Add(-1)
	}
	p.progress.advanceTick()
	p.trackUsage()
	if p.isMonitored() {
		if p.hasExited() {
			p.silentTicks.Store(unreachableTicks)
		}
		if p.silentTicks.Load() >= unreachableTicks || p.latency.countsSilentTick() && p.silentTicks.Add(1) >= unreachableTicks {
			p.reportedStatus.Store(0)
			p.resolveAddress()
		}
		p.sendHeartbeat()
	} else {
		// Silence is no evidence against a peer that has no reason to send.
		p.isHeard.Store(false)
		p.silentTicks.Store(0)
		p.reportedStatus.Store(0)
	}
	status, incarnation := p.getStatus(), p.incarnation.Load()
	if (status^p.notifiedStatus)&peerUnreachable != 0 {
		p.host.logger.Info("peer reachability changed", "peer_id", p.nodeID, "is_reachable", status&peerUnreachable == 0)
	}
	hasChanged := status != p.notifiedStatus || incarnation != p.notifiedIncarnation
	p.notifiedStatus, p.notifiedIncarnation = status, incarnation
	return hasChanged
}

// hasExited reports whether the peer's machine refuses connections, and no frame has arrived for a whole tick. A frame that the
// process sent before its end would otherwise restart the count of silentTicks.
func (p *peer) hasExited() bool {
	route := p.route.Load()
	return route != nil && p.silentTicks.Load() > 0 && route.connection.TakeServerExit()
}

// IsDiskSlow reports whether the node is refusing leadership because of its disk. It is false while no peer is healthy,
// as when all nodes share one slow disk.
func (h *Host) IsDiskSlow() bool {
	return h.isDiskSlow.Load() &&
		slices.ContainsFunc(h.listPeers(), func(p *peer) bool { return p.isMonitored() && p.getStatus()&^peerSlow == 0 })
}

// isAvoidingLeadership reports whether healthy voters should lead in preference to this node.
func (h *Host) isAvoidingLeadership() bool {
	return h.isUnfitToLead() || h.latency.isSlow.Load()
}

// isUnfitToLead omits a verdict of slowness, which up to a fifth of the stores may have, and which is no reason to delay an election.
func (h *Host) isUnfitToLead() bool {
	return h.isResigning.Load() || h.isDiskSlow.Load() || h.wasStuckLeader()
}
