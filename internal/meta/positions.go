package meta

import (
	"context"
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
	// storeAnswers maps a store's id to false while a call is in progress, and to true once it has found the log current.
	storeAnswers sync.Map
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
		Positions: newest.Positions, DownStores: newest.DownStores,
	}
}

// verifyDisk compares the local log with what the peers and the stores remember of it. It waits, without a timeout,
// until the member has no majority with the voters that do not answer, or a majority of the stores has answered.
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
		if isNew || m.hasStoreMajority() || hasWaited && m.hasEnoughVoters(answers) {
			return ctx.Err()
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

// hasEnoughVoters reports whether every majority of the voters includes a peer that is among answers. A sole
// voter needs none if there is no witness to ask.
func (m *member) hasEnoughVoters(answers []probe) bool {
	newest := m.getNewestState()
	membership, hasWitnesses := newest.Membership, len(listWitnesses(newest)) > 0
	for _, voters := range [][]kv.ReplicaID{membership.GetVoters(), membership.GetOutgoingVoters()} {
		unanswered := slices.DeleteFunc(slices.Clone(voters), func(voter kv.ReplicaID) bool {
			return slices.ContainsFunc(answers, func(p probe) bool { return p.Member.GetNodeId() == kv.GetNodeID(voter) })
		})
		if len(unanswered) > len(voters)/2 && (len(voters) > 1 || hasWitnesses) {
			return false
		}
	}
	return membership != nil
}

// hasStoreMajority reports whether a majority of the witnesses has found the log current. It is false without
// witnesses, because an old disk may lack the registration of every store.
func (m *member) hasStoreMajority() bool {
	witnesses, answerCount := listWitnesses(m.getNewestState()), 0
	for _, store := range witnesses {
		if hasAnswered, _ := m.diskCheck.storeAnswers.Load(store.NodeId); hasAnswered == true {
			answerCount++
		}
	}
	return answerCount > len(witnesses)/2
}

// isPeerDispensable implements multiraft.Config.IsPeerDispensable.
func (m *member) isPeerDispensable(kv.NodeID) bool {
	m.askStores()
	return m.hasStoreMajority()
}

// askStores calls the stores that have not answered yet, in the background. An answer may stop the member.
func (m *member) askStores() {
	for _, store := range listWitnesses(m.getNewestState()) {
		if _, isAsked := m.diskCheck.storeAnswers.LoadOrStore(store.NodeId, false); isAsked {
			continue
		}
		m.host.StartGoroutine(func() {
			if m.exchangePositions(store, nil) != nil {
				m.diskCheck.storeAnswers.CompareAndDelete(store.NodeId, false)
			}
		})
	}
}

// exchangePositions makes store save positions, and checks the positions that it remembers.
func (m *member) exchangePositions(store *pb.NodeRecord, positions []*pb.LogPosition) error {
	request, response := &pb.MetaPositionsRequest{NodeId: store.NodeId, Positions: positions}, &pb.LogPositions{}
	peer := m.server.pool.GetPeer(store.Address, transport.LaneRequest)
	if err := peer.Call(m.ctx, transport.MethodGetMetaPositions, request, response, probeTimeout); err != nil {
		return err
	}
	return m.receiveStorePositions(store.NodeId, response.Positions)
}

// checkPositions stops the member if one of positions proves that its disk was rolled back.
func (m *member) checkPositions(positions []*pb.LogPosition) error {
	for _, position := range positions {
		if position.NodeId != m.nodeID {
			continue
		}
		if err := m.host.CheckPosition(position); err != nil {
			m.stop(err)
			m.leader.Store(nil)
			return err
		}
	}
	return nil
}

func (m *member) receiveStorePositions(storeID kv.NodeID, positions []*pb.LogPosition) error {
	if err := m.checkPositions(positions); err != nil {
		return err
	}
	current := m.getNewestState()
	if current.GetNode(storeID) != nil {
		m.diskCheck.storeAnswers.Store(storeID, true)
	}
	m.positionMutex.Lock()
	defer m.positionMutex.Unlock()
	for _, position := range positions {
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
