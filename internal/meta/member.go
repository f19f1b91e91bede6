package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	logDirectoryName  = "log"
	minLogSegmentSize = 256 << 10
	maxLogSegmentSize = 4 << 20
	logSegmentCount   = 4
	watchInterval     = time.Second
	resignTimeout     = 2 * time.Second
)

// member is the node under one id.
type member struct {
	server     *Server
	nodeID     kv.NodeID
	machine    *machine
	host       *multiraft.Host
	outbox     *incident.Outbox
	history    *eventHistory
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup

	clusterCheck clusterCheck // Only the goroutine of serveRequests uses it.
	isDiskFull   atomic.Bool
	capacities   stateCapacities
	memberHealth memberHealth

	isStarted    atomic.Bool
	diskCheck    diskCheck
	leaderNodeID atomic.Uint32
	leader       atomic.Pointer[leader]
	// stuckMemberIDs is the last result of sampleFollowers.
	stuckMemberIDs atomic.Pointer[[]kv.NodeID]

	positionMutex  sync.Mutex
	storePositions map[kv.NodeID]*pb.LogPosition // The highest position of each meta member that a store has sent.
}

// runMemberDespiteDamage is runMember, repeated after a read has found damage in the log.
func (s *Server) runMemberDespiteDamage(ctx context.Context) error {
	err := s.runMember(ctx)
	for errors.Is(err, multiraft.ErrLogDamaged) && retry.Sleep(ctx, probeInterval) == nil {
		err = s.runMember(ctx)
	}
	return err
}

// runMember obtains an id if the node has none, and serves under it until ctx ends or the member fails.
func (s *Server) runMember(ctx context.Context) error {
	stored, err := s.loadState()
	isNew := err == nil && stored.MetaState == nil
	if isNew {
		s.presentEpoch(nil)
		stored, err = s.waitForCluster(ctx)
	}
	if err != nil {
		return err
	}
	s.presentEpoch(stored.Genesis)
	m := &member{server: s, nodeID: s.directory.GetIdentity().NodeID, storePositions: map[kv.NodeID]*pb.LogPosition{}}
	m.diskCheck.isNewDisk = isNew
	m.diskCheck.isHistoryWitnessed.Store(isNew)
	// A copy of a data directory must exit before a peer or a store can prove that it is old.
	if err := m.checkRecord(stored.GetNode(m.nodeID), false); err != nil {
		return err
	}
	if err := m.loadUnverifiedStarts(); err != nil {
		return err
	}
	// The member outlives ctx while it hands over leadership.
	m.ctx, m.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	defer m.stop(nil)
	m.machine = newMachine(s.directory, stored, m.setLeadership)
	m.machine.preserveState = m.preserveDivergedState
	m.outbox = incident.OpenOutbox(s.directory, m.areIncidentsActive, s.logger)
	hostMetrics := node.NewScopedRegisterer(s.config.Metrics)
	defer hostMetrics.UnregisterAll()
	if err := m.openHost(hostMetrics); err != nil {
		return err
	}
	m.history = newEventHistory(m)
	hostMetrics.MustRegister(m.history.metrics)
	m.history.startTasks()
	s.member.Store(m)
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	err = m.serveRequests(runContext, isNew)
	if cause := context.Cause(m.ctx); cause != nil {
		err = cause
	} else if ctx.Err() != nil && m.isStarted.Load() {
		if l := s.getLeader(); l != nil {
			l.stopOracle(m.ctx)
		}
		resignContext, cancel := context.WithTimeout(m.ctx, resignTimeout)
		m.host.ResignLeadership(resignContext)
		cancel()
	}
	s.rebuild.lastState.Store(m.getFullState().MetaState)
	s.member.Store(nil)
	s.formerPeerAddresses, s.mayHaveForked = m.listPeerAddresses(), len(m.listUnverifiedStarts()) > 0
	m.stop(nil)
	closeError := m.host.Close()
	m.goroutines.Wait()
	return errors.Join(err, closeError)
}

// loadState returns the content of the state file, or no state if the node has never run under its current id.
func (s *Server) loadState() (state.State, error) {
	if s.directory.GetIdentity().NodeID == 0 {
		return state.State{}, nil
	}
	var stored state.State
	err := s.directory.CheckSubdirectories(logDirectoryName)
	if err == nil {
		stored, err = readStateFile(s.directory)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := s.config.FS.Stat(s.directory.GetNodePath(logDirectoryName)); errors.Is(err, fs.ErrNotExist) {
			return state.State{}, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", multiraft.ErrStaleDisk, err)
	}
	return stored, err
}

func (m *member) openHost(registerer *node.ScopedRegisterer) (err error) {
	s, stored := m.server, m.machine.getState()
	segmentSize := min(max(s.config.MemoryLimit/512, minLogSegmentSize), maxLogSegmentSize) &^ (minLogSegmentSize - 1)
	resumption, err := s.loadResumption()
	if err != nil {
		return err
	}
	m.host, err = multiraft.OpenHost(multiraft.Config{
		NodeID: m.nodeID, ClusterID: stored.Genesis.ClusterId, Address: s.config.AdvertiseAddress,
		FS: s.directory.GetFS(), Directory: s.directory.GetNodePath(logDirectoryName), Server: s.listener, Pool: s.pool,
		Application: m.machine, ResolveAddress: m.resolveAddress, LoopCount: 1,
		LogSegmentSize: segmentSize, MaxLogSize: logSegmentCount * segmentSize, LogCacheSize: segmentSize,
		MaxQueueSize: admission.GetMemoryShares(s.config.MemoryLimit).RaftQueues,
		Logger:       s.logger, Metrics: registerer, OnFailure: m.stop, IsPeerDispensable: m.isPeerDispensable,
		IsDiskConfirmed:    m.isDiskConfirmed,
		GetNewerMembership: func(uint64) *pb.Membership { return m.getNewestState().Membership },
		Resumption:         resumption,
		GetCPUTime:         s.config.GetCPUTime,
		DiscardsConflicts:  true, // See preserveDivergedState.
	})
	if err != nil || stored.AppliedIndex == 0 {
		return err
	}
	checkpoint := multiraft.Checkpoint{
		Index:      stored.AppliedIndex,
		Term:       stored.AppliedTerm,
		Membership: stored.Membership,
	}
	isFirstFounder := m.nodeID == 1 && m.host.GetPosition().GetIncarnation() == 0
	group, err := m.host.AddGroup(groupID, checkpoint, m.machine, isFirstFounder)
	if errors.Is(err, multiraft.ErrReplicaRemoved) {
		err = m.machine.Destroy()
	}
	if err != nil {
		return errors.Join(err, m.host.Close())
	}
	m.machine.group.Store(group)
	return nil
}

// serveRequests checks the disk, starts Raft, and then watches the member's record at its peers until ctx ends.
func (m *member) serveRequests(ctx context.Context, isNew bool) error {
	if err := m.verifyDisk(ctx, isNew); err != nil {
		return err
	}
	if err := m.server.directory.MarkInitialized(); err != nil {
		return err
	}
	if err := m.recordUnverifiedStart(); err != nil {
		return err
	}
	if err := m.host.Start(ctx); err != nil {
		return err
	}
	m.isStarted.Store(true)
	m.goroutines.Go(func() { m.runRoundTripProbes(m.ctx) })
	m.goroutines.Go(func() { m.runMemberHealth(m.ctx) })
	m.goroutines.Go(m.sampleFollowers)
	m.goroutines.Go(func() { m.outbox.DeliverReports(m.ctx, m.sendIncidentReport) })
	for retry.Sleep(ctx, watchInterval) == nil {
		m.checkDiskSpace()
		if m.leader.Load() == nil || !m.clusterCheck.isConfirmed {
			if _, err := m.consultPeers(ctx); err != nil {
				return err
			}
		}
		if err := errors.Join(m.recordClusterVersion(nil), m.deleteFormerData(), m.clearVerifiedStarts()); err != nil {
			return err
		}
	}
	return nil
}

// sampleFollowers takes the samples of progress by which a leader steps down if no quorum acknowledges its entries.
func (m *member) sampleFollowers() {
	for retry.Sleep(m.ctx, watchInterval) == nil {
		sample, _ := m.host.ListServingGroups() // It fails only when the host closes.
		stuckIDs := sample.StuckNodeIDs
		// An undeliverable frame makes a stuck member unreachable at times, and the list omits those.
		unreachableIDs, _ := m.host.ListUnreachablePeers()
		for _, nodeID := range unreachableIDs {
			if previous := m.stuckMemberIDs.Load(); previous != nil && slices.Contains(*previous, nodeID) {
				stuckIDs = append(stuckIDs, nodeID)
			}
		}
		m.stuckMemberIDs.Store(&stuckIDs)
	}
}

// listLaggingMembers returns the members that acknowledge no entries of this leader, even if they answer its probes.
func (m *member) listLaggingMembers() []kv.NodeID {
	nodeIDs, _ := m.host.ListUnreachablePeers()
	if stuckIDs := m.stuckMemberIDs.Load(); stuckIDs != nil {
		nodeIDs = append(nodeIDs, *stuckIDs...)
	}
	return nodeIDs
}

// consultPeers returns the answers of the peers that have opened their logs, or an error if one knows that this
// member must not serve.
func (m *member) consultPeers(ctx context.Context) (opened []probe, err error) {
	current := m.machine.getState()
	answers := m.server.probeMembers(ctx, m.listPeerAddresses())
	err = cmp.Or(checkFencing(answers), m.clusterCheck.checkProbes(&m.server.config, answers, m.leaderNodeID.Load() != 0),
		m.recordClusterVersion(answers), m.checkRecord(current.GetNode(m.nodeID), current.IsExcludedMember(m.nodeID)))
	peerWait := ""
	for _, answer := range answers {
		peerWait = cmp.Or(peerWait, answer.GetWait())
		if err == nil && answer.GetClusterId() == current.Genesis.ClusterId {
			for _, nodeID := range answer.FormerNodeIds {
				m.diskCheck.lostNodeIDs.Store(nodeID, true)
			}
			if answer.IsDiskStale {
				m.diskCheck.lostNodeIDs.Store(answer.Member.GetNodeId(), true)
			}
			if answer.Genesis != nil {
				opened = append(opened, answer)
			}
			if err = m.checkRecord(answer.Caller, answer.IsCallerExcluded); err == nil {
				err = m.checkPositions(answer.CallerPositions)
			}
			if err == nil && m.isStarted.Load() {
				m.followWitnessedEntry(answer.WitnessedEntry)
			}
		}
	}
	m.diskCheck.peerWait.Store(&peerWait)
	m.diskCheck.runningPeers.Store(new(opened))
	return opened, err
}

// checkRecord lets a replaced member run until isExcluded, because the group may have no quorum without it. record and
// isExcluded come from an applied state, so both are committed.
func (m *member) checkRecord(record *pb.NodeRecord, isExcluded bool) error {
	switch {
	case record == nil:
		return nil
	case record.Phase == pb.NodePhase_NODE_PHASE_REMOVED:
		return newRemovedError(m.nodeID)
	case record.Address != m.server.config.AdvertiseAddress:
		return newMemberAddressError(record, m.server.config.AdvertiseAddress)
	case isExcluded:
		return fmt.Errorf("%w: meta member node_id=%d was replaced", node.ErrIDRetired, m.nodeID)
	}
	return nil
}

func newRemovedError(nodeID kv.NodeID) error {
	return kv.NewError(pb.Code_CODE_NODE_REMOVED, "meta member node_id=%d was removed from the cluster: "+
		"start it with an empty data directory to add it again", nodeID)
}

// newMemberAddressError refuses a member at address that has the data directory of record.
func newMemberAddressError(record *pb.NodeRecord, address string) error {
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
		"meta member node_id=%d is registered at %s, not at %s: restore that --advertise address, or "+
			"start with an empty data directory to add a new member", record.NodeId, record.Address, address)
}

// deleteFormerData deletes the data of each retired id that the applied membership lacks, once this member votes in it.
// That membership is committed, so no quorum counts on the retired id, and this member has every earlier entry.
func (m *member) deleteFormerData() error {
	membership := m.machine.getState().Membership
	for _, formerID := range m.server.directory.GetIdentity().FormerNodeIDs {
		if isVoter(membership, m.nodeID) && kv.FindReplica(membership, formerID) == 0 {
			if err := m.server.directory.DeleteFormerNode(formerID); err != nil {
				return err
			}
		}
	}
	return nil
}

func isVoter(membership *pb.Membership, nodeID kv.NodeID) bool {
	return slices.Contains(membership.GetVoters(), kv.FindReplica(membership, nodeID))
}

func (m *member) listPeerAddresses() []string {
	addresses := slices.Clone(m.server.config.JoinAddresses)
	if address := m.diskCheck.newerPeerAddress.Load(); address != nil && !m.isStarted.Load() {
		addresses = append(addresses, *address)
	}
	// The applied state of a removed replica has no index, but may list later members than the logs did at the start.
	for _, known := range []state.State{m.machine.getState(), m.getNewestState()} {
		for record := range known.ListMembers() {
			addresses = append(addresses, record.Address)
		}
	}
	return addresses
}

// resolveAddress returns "" for an excluded member that was replaced, whose address now belongs to its successor.
func (m *member) resolveAddress(nodeID kv.NodeID) string {
	current := m.machine.getState()
	record := cmp.Or(current.GetNode(nodeID), m.getNewestState().GetNode(nodeID))
	if record.GetPhase() == pb.NodePhase_NODE_PHASE_REPLACED && current.IsExcludedMember(nodeID) {
		return ""
	}
	return record.GetAddress()
}

// getDiskFault returns the disk_fault of a probe response.
func (m *member) getDiskFault() string {
	switch {
	case m.isDiskFull.Load():
		return "full"
	case m.host.IsDiskSlow():
		return "slow"
	case m.host.IsStalled():
		return "stalled"
	}
	return ""
}

// setLeadership ends the previous term's leader and starts that of a new term. It runs on the event loop.
func (m *member) setLeadership(leadership multiraft.Leadership) {
	if m.leaderNodeID.Store(leadership.LeaderNodeID); leadership.LeaderNodeID != 0 {
		m.diskCheck.peerWait.Store(nil)
	}
	previous := m.leader.Load()
	if previous != nil && leadership.IsServing && previous.term == leadership.Term {
		return
	}
	if previous != nil {
		m.leader.Store(nil)
		previous.stop()
	}
	if leadership.IsServing && m.ctx.Err() == nil {
		m.leader.Store(startLeader(m, leadership.Term))
	}
}
