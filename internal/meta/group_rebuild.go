package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// `perkv recover meta` replaces the meta group by one with a higher meta epoch and new node ids. It gives one member the recovered
// state, with that member as the only voter. The others join it like empty members. The former members can reach neither.

const retiredStateFileName = "retired-state"

// errFenced means that a peer belongs to a later meta group.
var errFenced = errors.New("`perkv recover meta` has replaced the group of this meta member, which keeps its data directory and serves " +
	"nothing: to add the machine again, restart it with another, empty directory, or repeat that command with its address in --endpoints")

// groupRebuild is the part of a Server that takes part in a recovery of meta.
type groupRebuild struct {
	requests  chan rebuildRequest
	metaEpoch atomic.Uint32                // Of the current node id, or 0 without one.
	lastState atomic.Pointer[pb.MetaState] // Of the last member that has stopped in this process.
}

type rebuildRequest struct {
	*pb.RebuildMetaRequest
	result chan error
}

// presentEpoch makes the connections present the meta epoch of genesis, and reject earlier members. genesis is nil without a node id.
func (s *Server) presentEpoch(genesis *pb.Genesis) {
	own, minEpochs := transport.NodeEpoch{IsMeta: genesis != nil, Epoch: genesis.GetMetaEpoch()}, &pb.RecoveryEpochs{MetaEpoch: genesis.GetMetaEpoch()}
	s.rebuild.metaEpoch.Store(own.Epoch)
	s.listener.SetEpochs(own, minEpochs)
	s.pool.SetEpochs(own, minEpochs)
}

// checkFencing returns errFenced if a peer has rejected the member's epoch.
func checkFencing(answers []probe) error {
	for _, answer := range answers {
		if answer.err != nil && kv.ConvertError(answer.err).IsCallerFenced {
			return errFenced
		}
	}
	return nil
}

// runAcrossRebuilds is runMembers, except that a rebuild interrupts it, and that a fenced member waits for one.
func (s *Server) runAcrossRebuilds(ctx context.Context) error {
	for {
		runContext, cancel := context.WithCancel(ctx)
		result := make(chan error, 1)
		go func() {
			err := s.runMembers(runContext)
			if errors.Is(err, errFenced) {
				s.setIdleReason(errFenced.Error())
				<-runContext.Done()
			}
			result <- err
		}()
		select {
		case err := <-result:
			cancel()
			return err
		case request := <-s.rebuild.requests:
			cancel()
			s.logger.Info("stopped for a recovery", "result", <-result) // The rebuild retires the id, whatever has ended its member.
			request.result <- s.rebuildGroup(request.RebuildMetaRequest)
		}
	}
}

func (s *Server) requestRebuild(ctx context.Context, request *pb.RebuildMetaRequest, _ *pb.Empty) error {
	if genesis := request.State.GetGenesis(); request.MetaEpoch == 0 || request.MetaEpoch > transport.MaxEpoch ||
		request.State != nil && (genesis.GetMetaEpoch() != request.MetaEpoch || genesis.GetSettings() == nil) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "meta_epoch=%d: expected 1 to %d, and a state with that epoch and with settings",
			request.MetaEpoch, transport.MaxEpoch)
	}
	if s.rebuild.metaEpoch.Load() >= request.MetaEpoch {
		return nil
	}
	pending := rebuildRequest{request.CloneVT(), make(chan error, 1)}
	select {
	case s.rebuild.requests <- pending:
		return <-pending.result
	case <-ctx.Done():
		return s.convertError(ctx.Err())
	}
}

// rebuildGroup runs while the node has no member. The data of its former id stays until it votes in the new group.
func (s *Server) rebuildGroup(request *pb.RebuildMetaRequest) error {
	if s.rebuild.metaEpoch.Load() >= request.MetaEpoch { // The member has joined since the check of requestRebuild.
		return nil
	}
	s.logger.Warn("joining a recovered meta group", "meta_epoch", request.MetaEpoch, "is_founder", request.State != nil)
	if s.directory.GetIdentity().NodeID != 0 {
		if last := s.rebuild.lastState.Load(); request.State != nil && last != nil {
			if err := s.saveRetiredState(last); err != nil {
				return fmt.Errorf("save the state of the former group: %w", err)
			}
		}
		if err := s.directory.RetireNodeID(); err != nil {
			return fmt.Errorf("retire the node id: %w", err)
		}
	}
	s.pool.RaiseEpochs(&pb.RecoveryEpochs{MetaEpoch: request.MetaEpoch})
	if s.mayHaveForked = false; request.State == nil {
		s.formerPeerAddresses = append(s.formerPeerAddresses, request.FounderAddress)
		return nil
	}
	founded := state.State{MetaState: request.State}.AddFounder(s.newRecord())
	if err := s.assignNodeID(kv.NodeID(len(founded.Nodes)), founded); err != nil {
		return err
	}
	s.presentEpoch(founded.Genesis)
	return nil
}

// saveRetiredState keeps last for the repetition of a recovery whose founder crashes before it has stored the recovered state.
func (s *Server) saveRetiredState(last *pb.MetaState) error {
	content, err := last.MarshalVT()
	if err != nil {
		return err
	}
	return s.directory.WriteFile(retiredStateFileName, content)
}

// loadRetiredState returns what saveRetiredState has saved under the last of formerIDs that has a valid file, or nil.
func (s *Server) loadRetiredState(formerIDs []kv.NodeID) (*pb.MetaState, error) {
	for _, nodeID := range slices.Backward(formerIDs) {
		content, err := s.directory.ReadNodeFile(nodeID, retiredStateFileName)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, err
		}
		retired := &pb.MetaState{}
		return retired, retired.UnmarshalVT(content)
	}
	return nil, nil
}

// getFullState returns the newest state that has every field.
func (m *member) getFullState() state.State {
	applied, replayed := m.machine.getState(), m.diskCheck.replayedState.Load()
	if replayed.GetAppliedIndex() > applied.AppliedIndex {
		return state.State{MetaState: replayed}
	}
	return applied
}

func (s *Server) inspectMember(ctx context.Context, _ *pb.Empty, response *pb.InspectMemberResponse) error {
	identity := s.directory.GetIdentity()
	response.ClusterId, response.Member, response.FormerNodeIds = s.getExpectedClusterID(), s.newRecord(), identity.FormerNodeIDs
	response.ClusterVersion, response.State = s.directory.GetClusterVersion().Encode(), s.rebuild.lastState.Load()
	if m := s.member.Load(); m != nil {
		response.State = m.getFullState().MetaState
	}
	if response.State.GetAppliedIndex() == 0 {
		retired, err := s.loadRetiredState(identity.FormerNodeIDs)
		if err != nil {
			return err
		}
		response.State = cmp.Or(retired, response.State)
	}
	if l := s.getLeader(); l != nil {
		response.IsLeader = waitForCallback(ctx, l.ConfirmLeadership) == nil
	}
	if err := s.CheckHealth(); err != nil {
		response.Health = err.Error()
	}
	return nil
}
