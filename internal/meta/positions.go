package meta

import (
	"cmp"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Without a leader, a restarted member that needs no store still waits up to storeContactTimeout for the stores, which
// can reveal that all members have old disks.
const storeContactTimeout = 1500 * time.Millisecond

// diskCheck is the evidence that a restarted member has collected about its disk.
type diskCheck struct {
	// newestState is the newest state at the end of the local log or of a peer's. An old disk lacks later nodes.
	newestState atomic.Pointer[pb.MetaState]
	// replayedState is the state at the end of the local log. Unlike the part that a peer sends, it has every field.
	replayedState atomic.Pointer[pb.MetaState]
	// storeAnswers maps a store's id to true once it has found the log current.
	storeAnswers       sync.Map
	askedStoreIDs      sync.Map // Its keys are the stores to which askStores has a call in progress.
	registeredStoreIDs sync.Map // Its keys are the stores that were registered when they answered.
	startAnswers       sync.Map // Maps a store's id to false during a call, and to true once it has saved this incarnation.
	// See isStartWitnessed.
	isTermSkipRequested, isTermSkipSynced atomic.Bool
	isNewDisk                             bool // The member has created its log in this run.
	// isHistoryWitnessed is set once the log is known to be no second history, whichever stores are the witnesses later.
	isHistoryWitnessed atomic.Bool
	// startRecordIndex is an applied index at which the state has a position of this incarnation, or 0. Only the goroutine of
	// serveRequests uses it.
	startRecordIndex uint64
	// newerPeerAddress belongs to the last member that has probed this one as a voter although newestState lacks it, or is nil.
	newerPeerAddress atomic.Pointer[string]
	// hasQuorumState is set once newestState is the newest of a quorum of the voters.
	hasQuorumState atomic.Bool
	// unverifiedStarts holds the position of the log at each start since the witnesses last found it current, oldest first.
	unverifiedStarts atomic.Pointer[pb.LogPositions]

	awaitedNodeIDs atomic.Pointer[[]kv.NodeID] // The voters that have not answered, until the member starts.
	lostNodeIDs    sync.Map                    // Its keys are the members that are declared lost, retired or on stale disks.
	runningPeers   atomic.Pointer[[]probe]     // The last result of consultPeers.
	peerWait       atomic.Pointer[string]      // The wait that a peer reported at the last probe, or "".
}

// replayLog sets newestState from the local log, without changing the applied state.
func (m *member) replayLog() error {
	stored := m.machine.getState()
	replayed := newMachine(nil, stored, nil)
	if stored.AppliedIndex > 0 {
		if err := m.host.ReplayLog(groupID, stored.AppliedIndex, replayed); err != nil {
			return err
		}
	}
	m.diskCheck.newestState.Store(replayed.getState().MetaState)
	m.diskCheck.replayedState.Store(replayed.getState().MetaState)
	return nil
}

func (m *member) getNewestState() state.State {
	applied, newest := m.machine.getState(), m.diskCheck.newestState.Load()
	if newest.GetAppliedIndex() > applied.AppliedIndex {
		return state.State{MetaState: newest}
	}
	return applied
}

// describeLoggedState returns what a restarted peer needs of the newest state.
func (m *member) describeLoggedState() *pb.MetaState {
	newest := m.getNewestState()
	return &pb.MetaState{
		AppliedIndex: newest.AppliedIndex, Membership: newest.Membership, Nodes: newest.Nodes,
		Positions: newest.Positions, LostNodeIds: newest.LostNodeIds,
		Witnesses: newest.Witnesses, Genesis: newest.Genesis, Administration: newest.Administration,
	}
}

// verifyDisk compares the local log with what the peers and the stores remember of it. It waits, without a timeout,
// until the member has no majority with the voters whose answers it lacks, or enough witnesses have answered.
func (m *member) verifyDisk(ctx context.Context, isNew bool) error {
	if err := m.replayLog(); err != nil {
		return err
	}
	for deadline := time.Now().Add(storeContactTimeout); ; {
		m.askStores()
		answers, err := m.consultPeers(ctx)
		if err != nil {
			return err
		}
		for _, answer := range answers {
			if answer.LoggedState.GetAppliedIndex() > m.getNewestState().AppliedIndex {
				m.diskCheck.newestState.Store(answer.LoggedState)
			}
		}
		hasWaited := slices.ContainsFunc(answers, probe.GetIsLeader) || !time.Now().Before(deadline)
		awaitedNodeIDs, hasEnoughVoters := m.checkVoterAnswers(answers)
		m.diskCheck.awaitedNodeIDs.Store(&awaitedNodeIDs)
		m.diskCheck.hasQuorumState.Store(hasVoterQuorum(m.getNewestState().Membership,
			func(id kv.NodeID) bool { return id == m.nodeID || hasAnswerFrom(answers, id) }))
		if isNew || m.hasEnoughWitnesses() || hasWaited && hasEnoughVoters {
			return ctx.Err()
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

// checkVoterAnswers returns the voters that are not among answers and cannot be skipped, and whether they and this member
// are no majority. A sole voter needs one store, which reveals an old disk from before the group grew.
func (m *member) checkVoterAnswers(answers []probe) (awaitedNodeIDs []kv.NodeID, isEnough bool) {
	membership := m.getNewestState().Membership
	isEnough = membership != nil
	for _, voters := range [][]kv.ReplicaID{membership.GetVoters(), membership.GetOutgoingVoters()} {
		unansweredCount := 0
		for _, voter := range voters {
			nodeID := kv.GetNodeID(voter)
			if nodeID == m.nodeID {
				unansweredCount++
			} else if !hasAnswerFrom(answers, nodeID) && !m.canSkipVoter(nodeID) {
				unansweredCount, awaitedNodeIDs = unansweredCount+1, append(awaitedNodeIDs, nodeID)
			}
		}
		isEnough = isEnough && (unansweredCount <= len(voters)/2 || len(voters) == 1 && m.hasStoreAnswer())
	}
	return awaitedNodeIDs, isEnough
}

func hasAnswerFrom(answers []probe, nodeID kv.NodeID) bool {
	return slices.ContainsFunc(answers, func(p probe) bool { return p.Member.GetNodeId() == nodeID })
}

// hasVoterQuorum reports whether isSelected holds for a quorum of membership, which may be nil.
func hasVoterQuorum(membership *pb.Membership, isSelected func(kv.NodeID) bool) bool {
	hasMajority := func(voters []kv.ReplicaID) bool {
		isOmitted := func(voter kv.ReplicaID) bool { return !isSelected(kv.GetNodeID(voter)) }
		return len(slices.DeleteFunc(slices.Clone(voters), isOmitted)) > len(voters)/2
	}
	return hasMajority(membership.GetVoters()) && (len(membership.OutgoingVoters) == 0 || hasMajority(membership.OutgoingVoters))
}

// listStartedStores returns the stores that have run and are not retired.
func listStartedStores(current state.State) (nodeIDs []kv.NodeID) {
	for store := range current.ListStores() {
		if !state.IsRetired(store) && current.GetPosition(store.NodeId) != nil {
			nodeIDs = append(nodeIDs, store.NodeId)
		}
	}
	return nodeIDs
}

// isConfirmedByStore reports whether the store nodeID has found the log current.
func (m *member) isConfirmedByStore(nodeID kv.NodeID) bool {
	hasAnswered, _ := m.diskCheck.storeAnswers.Load(nodeID)
	return hasAnswered == true
}

// hasStoreAnswer reports whether a store has found the log current, or there is none to ask.
func (m *member) hasStoreAnswer() bool {
	nodeIDs := listStartedStores(m.getNewestState())
	return len(nodeIDs) == 0 || slices.ContainsFunc(nodeIDs, m.isConfirmedByStore)
}

func (m *member) listUnansweredWitnesses() []kv.NodeID {
	return slices.DeleteFunc(m.getNewestState().ListWitnesses(), m.isConfirmedByStore)
}

// hasEnoughWitnesses reports whether the witnesses prove that the log has lost no acknowledged entry. This member alone may
// have missed a change of the witnesses.
func (m *member) hasEnoughWitnesses() bool {
	return m.diskCheck.hasQuorumState.Load() && m.isConfirmedByWitnesses()
}

func (m *member) isConfirmedByWitnesses() bool {
	return m.getNewestState().HasIntactWitnesses(m.isConfirmedByStore, m.isConfirmedByRegisteredStore)
}

// canWitnessesReplaceVoter is isConfirmedByWitnesses for a start at which a voter that may have the only valid log is absent.
func (m *member) canWitnessesReplaceVoter() bool {
	return m.isConfirmedByWitnesses() && !m.getNewestState().HasRestartedZoneQuorum(m.isConfirmedByRegisteredStore)
}

func (m *member) isConfirmedByRegisteredStore(nodeID kv.NodeID) bool {
	_, isRegistered := m.diskCheck.registeredStoreIDs.Load(nodeID)
	return isRegistered
}

// isPeerDispensable implements multiraft.Config.IsPeerDispensable.
func (m *member) isPeerDispensable(nodeID kv.NodeID) bool {
	m.askStores()
	return m.hasEnoughWitnesses() && m.canWitnessesReplaceVoter() && m.isStartWitnessed() || m.canSkipVoter(nodeID)
}

// receivePositionReport takes the answer of a store that askStores may not reach, because its address has changed.
func (s *Server) receivePositionReport(_ context.Context, request *pb.MetaPositionsRequest, reply *pb.LogPositions) error {
	if m := s.member.Load(); m != nil {
		if err := m.receiveStorePositions(request.NodeId, &pb.LogPositions{Positions: request.Positions}); err != nil {
			return err
		}
		m.exchangeStartPositions(request, reply)
		for _, nodeID := range m.listUnansweredWitnesses() {
			reply.UnansweredAddresses = append(reply.UnansweredAddresses, m.getNewestState().GetNode(nodeID).GetAddress())
		}
	}
	return nil
}

// askStores calls the stores that have not answered yet, in the background. Until the witnesses have confirmed the log, it also
// calls those that answered before their registration. An answer may stop the member.
func (m *member) askStores() {
	newest, hasAnswered := m.getNewestState(), m.isConfirmedByRegisteredStore
	if m.canWitnessesReplaceVoter() {
		hasAnswered = m.isConfirmedByStore
	}
	for _, nodeID := range append(listStartedStores(newest), newest.ListWitnesses()...) {
		if hasAnswered(nodeID) {
			continue
		}
		if _, isAsked := m.diskCheck.askedStoreIDs.LoadOrStore(nodeID, true); isAsked {
			continue
		}
		m.host.StartGoroutine(func() {
			defer m.diskCheck.askedStoreIDs.Delete(nodeID)
			if m.exchangePositions(m.ctx, newest.GetNode(nodeID), nil) != nil { // The next askStores repeats the call.
				proxyIDs := slices.DeleteFunc(newest.ListWitnesses(), func(id kv.NodeID) bool { return !m.isConfirmedByStore(id) })
				rand.Shuffle(len(proxyIDs), reflect.Swapper(proxyIDs)) // Only one of them may reach the store.
				m.offerProxies(nodeID, proxyIDs[:min(len(proxyIDs), newest.GetRangeQuorum())])
			}
		})
	}
}

// exchangePositions makes store save positions, and checks the positions that it remembers.
func (m *member) exchangePositions(ctx context.Context, store *pb.NodeRecord, positions *pb.LogPositions) error {
	response, err := m.server.callWitness(ctx, store, positions)
	if err != nil {
		return err
	}
	return m.receiveStorePositions(store.NodeId, response)
}

// callWitness returns the record of store, after it has saved positions, which may be nil.
func (s *Server) callWitness(ctx context.Context, store *pb.NodeRecord, positions *pb.LogPositions) (*pb.LogPositions, error) {
	request := &pb.MetaPositionsRequest{
		NodeId: store.NodeId, Positions: positions.GetPositions(), WitnessedEntry: positions.GetWitnessedEntry(),
		MetaSummary: positions.GetMetaSummary(), MetaEpoch: s.rebuild.metaEpoch.Load(),
	}
	peer, response := s.pool.GetPeer(store.Address, transport.LaneRequest), &pb.LogPositions{}
	timeout := probeTimeout
	if positions != nil {
		timeout = witnessTimeout
	}
	if err := peer.Call(ctx, transport.MethodGetMetaPositions, request, response, timeout); err != nil {
		return nil, err
	}
	return response, nil
}

// checkPositions stops the member if one of positions proves that its disk was rolled back.
func (m *member) checkPositions(positions []*pb.LogPosition) error {
	for _, position := range positions {
		if position.NodeId != m.nodeID {
			continue
		}
		if err := cmp.Or(m.host.CheckPosition(position), m.checkUnverifiedStarts(position)); err != nil {
			m.stop(err)
			m.leader.Store(nil)
			return err
		}
	}
	return nil
}

func (m *member) receiveStorePositions(storeID kv.NodeID, answer *pb.LogPositions) error {
	if err := m.checkPositions(answer.Positions); err != nil {
		return err
	}
	current := m.getNewestState()
	if current.GetNode(storeID) != nil {
		m.diskCheck.storeAnswers.Store(storeID, true)
		if answer.IsRegistered {
			m.diskCheck.registeredStoreIDs.Store(storeID, true)
		}
	}
	m.positionMutex.Lock()
	defer m.positionMutex.Unlock()
	for _, position := range answer.Positions {
		if current.GetNode(position.NodeId).GetIsMeta() &&
			state.IsPositionAhead(position, m.storePositions[position.NodeId]) {
			m.storePositions[position.NodeId] = position
		}
	}
	return nil
}

// listKnownPositions returns what the replicated state, the stores and the host remember of the meta member nodeID.
func (m *member) listKnownPositions(nodeID kv.NodeID) []*pb.LogPosition {
	positions := append(m.host.ListPeerPositions(), m.getNewestState().GetPosition(nodeID))
	m.positionMutex.Lock()
	defer m.positionMutex.Unlock()
	return slices.DeleteFunc(append(positions, m.storePositions[nodeID]),
		func(position *pb.LogPosition) bool { return position == nil || position.NodeId != nodeID })
}

// listMemberPositions returns the newest known position of each meta member that is not excluded.
func (m *member) listMemberPositions() []*pb.LogPosition {
	current := m.machine.getState()
	return slices.DeleteFunc(append(m.host.ListPeerPositions(), m.host.GetPosition()),
		func(position *pb.LogPosition) bool { return current.IsExcludedMember(position.NodeId) })
}
