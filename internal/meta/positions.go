package meta

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// Without a leader to ask, a restarted member waits up to storeContactTimeout for positions from a store, and then
	// storeContactPeriod for those of the other stores.
	storeContactTimeout = 1500 * time.Millisecond
	storeContactPeriod  = 200 * time.Millisecond
	maxAskedStoreCount  = 16
)

// verifyDisk compares the local log with what the peers and the stores remember of it. A leader has merged the
// stores' records. Otherwise the member asks the stores of its checkpoint, and checks the requests of any others.
func (m *member) verifyDisk(ctx context.Context, isNew bool) error {
	for deadline := time.Now().Add(storeContactTimeout); ; {
		m.askStores()
		hasLeader, err := m.consultPeers(ctx)
		if err != nil {
			return err
		}
		if m.hasStoreContact.Load() && time.Until(deadline) > storeContactPeriod {
			deadline = time.Now().Add(storeContactPeriod)
		}
		if isNew || hasLeader || !time.Now().Before(deadline) {
			return ctx.Err()
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
}

// askStores requests the meta positions of some stores in the background. An answer may stop the member.
func (m *member) askStores() {
	stores := slices.Collect(m.machine.getState().ListStores())
	for _, index := range rand.Perm(len(stores))[:min(len(stores), maxAskedStoreCount)] {
		m.goroutines.Go(func() {
			peer, response := m.server.pool.GetPeer(stores[index].Address, transport.LaneBulk), &pb.LogPositions{}
			if peer.Call(m.ctx, transport.MethodGetMetaPositions, &pb.Empty{}, response, probeTimeout) == nil {
				_ = m.receiveStorePositions(response.Positions)
			}
		})
	}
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

func (m *member) receiveStorePositions(positions []*pb.LogPosition) error {
	if err := m.checkPositions(positions); err != nil {
		return err
	}
	if len(positions) > 0 {
		m.hasStoreContact.Store(true)
	}
	current := m.machine.getState()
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
	positions := append(m.host.ListPeerPositions(), m.machine.getState().GetPosition(nodeID))
	m.positionMutex.Lock()
	defer m.positionMutex.Unlock()
	return slices.DeleteFunc(append(positions, m.storePositions[nodeID]),
		func(position *pb.LogPosition) bool { return position == nil || position.NodeId != nodeID })
}

// listMemberPositions returns the newest known position of each meta member that is not retired.
func (m *member) listMemberPositions() []*pb.LogPosition {
	current := m.machine.getState()
	return slices.DeleteFunc(append(m.host.ListPeerPositions(), m.host.GetPosition()),
		func(position *pb.LogPosition) bool { return state.IsRetired(current.GetNode(position.NodeId)) })
}
