package meta

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const membershipChangeTimeout = 10 * time.Second

func (l *leader) joinCluster(
	ctx context.Context,
	request *pb.NodeRegistration,
	response *pb.JoinClusterResponse,
) (err error) {
	if !request.Node.GetIsMeta() || request.Node.NodeId != 0 ||
		request.Node.Address == l.server.config.AdvertiseAddress {
		return kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"join request {%v}: expected a meta member without a node_id, "+
				"at another address than the leader",
			request.Node,
		)
	}
	if err := l.checkNodeVersion(request.Node.Address, request.Version); err != nil {
		return err
	}
	// A member never changes its address, so the caller would be running on a copy of that member's directory.
	current := l.getState()
	for _, record := range []*pb.NodeRecord{
		current.GetNode(request.ReplacedNodeId), current.FindNode(request.Node.RegistrationToken),
	} {
		if record != nil && record.Address != request.Node.Address {
			return newMemberAddressError(record, request.Node.Address)
		}
	}
	if current.IsSuccessorRefused(request.ReplacedNodeId, request.Node.RegistrationToken) {
		response.WasDrained = true
		return nil
	}
	// The registration would replace the member at that address, which would then join again and replace the caller.
	for _, answer := range l.server.probeMembers(ctx, []string{request.Node.Address}) {
		switch holder := answer.GetMember(); {
		case holder == nil || holder.RegistrationToken == request.Node.RegistrationToken:
		case holder.Address != answer.address:
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the meta member %s responds at %s: wait until that host name is current, or give "+
				"each member its own --advertise address", holder.Address, answer.address)
		default:
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"another meta member is running at %s: give each member its own --advertise address", answer.address)
		}
	}
	response.Genesis = current.Genesis
	response.NodeId, err = l.registerNode(ctx, request)
	return err
}

func (l *leader) removeNode(ctx context.Context, request *pb.RemoveNodeRequest, _ *pb.Empty) error {
	current := l.getState()
	record := current.GetNode(request.NodeId)
	if record != nil && record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
		check := l.checkStoreRemoval
		if record.IsMeta {
			check = l.checkMemberRemoval
		}
		if err := check(ctx, current, record.NodeId); err != nil {
			return err
		}
	}
	if record != nil && !record.IsMeta && record.Phase != pb.NodePhase_NODE_PHASE_REMOVED && !current.IsActive(version.RemovalKeepsDisk) {
		return l.recordRemovalWithoutLoss(ctx, request.NodeId)
	}
	return l.recordRemovalRequest(ctx, request.NodeId)
}

// recordRemovalWithoutLoss is recordRemovalRequest before version.RemovalKeepsDisk. Until then, the command declares a store lost that
// the preceding tick lists as down, so it follows a tick that omits nodeID. No other tick can come between two entries of this term.
func (l *leader) recordRemovalWithoutLoss(ctx context.Context, nodeID kv.NodeID) error {
	if err := l.tickMutex.LockWithContext(ctx); err != nil {
		return err
	}
	defer l.tickMutex.Unlock()
	if !l.getState().IsNodeLost(nodeID) { // The omission would end the declaration.
		if err := l.proposeTick(ctx, nodeID); err != nil {
			return err
		}
	}
	if err := l.recordRemovalRequest(ctx, nodeID); err != nil {
		return err
	}
	return l.proposeTick(ctx, 0) // The operator may declare the store lost next.
}

func (l *leader) recordRemovalRequest(ctx context.Context, nodeID kv.NodeID) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RequestRemoval{RequestRemoval: nodeID}})
}

func (l *leader) checkStoreRemoval(ctx context.Context, current state.State, nodeID kv.NodeID) error {
	if err := l.waitForDirectory(ctx); err != nil {
		return err
	}
	stores := l.listStores(current)
	err := cmp.Or(current.CheckRemainingStores(nodeID, countUsableStores(stores, nodeID)), l.checkRemovalSpace(current, stores, nodeID))
	return l.explainRejectedRemoval(err, stores, nodeID)
}

// countUsableStores returns the number of stores that can take over the replicas of nodeID.
func countUsableStores(stores []storeView, nodeID kv.NodeID) (usableCount uint32) {
	for _, store := range stores {
		if store.NodeID != nodeID && store.IsUp && !store.IsLeaving && !store.IsInMaintenance && !store.statistics.GetIsDiskFull() &&
			!store.isFailingProbes() && !store.isInCrashLoop() {
			usableCount++
		}
	}
	return usableCount
}

// checkMemberRemoval returns an error unless the group keeps a quorum without nodeID and the draining members.
func (l *leader) checkMemberRemoval(ctx context.Context, current state.State, nodeID kv.NodeID) error {
	answers := l.listLiveMembers(ctx, current)
	for _, laggingID := range l.listLaggingMembers() {
		if answers[nodeID] != nil && laggingID != nodeID {
			delete(answers, laggingID)
		}
	}
	for memberID := range answers {
		if memberID != nodeID && current.IsInMaintenance(memberID) { // It may stop at any time.
			delete(answers, memberID)
		}
	}
	return checkRemainingVoters(current, answers, nodeID, false)
}

// checkRemainingVoters returns an error unless a majority of the voters other than nodeID runs. If nodeID runs too,
// only voters that have started and have a healthy disk count.
func checkRemainingVoters(current state.State, answers memberAnswers, nodeID kv.NodeID, includesDraining bool) error {
	voterCount, upCount := 0, 0
	for record := range current.ListMembers() {
		if record.NodeId != nodeID && isVoter(current.Membership, record.NodeId) &&
			(includesDraining || record.Phase != pb.NodePhase_NODE_PHASE_DRAINING) {
			voterCount++
			answer := answers[record.NodeId]
			if answer != nil && (answers[nodeID] == nil || answer.IsStarted && answer.DiskFault == "") {
				upCount++
			}
		}
	}
	if upCount <= voterCount/2 {
		return kv.NewError(
			pb.Code_CODE_INVALID_ARGUMENT,
			"removing node_id=%d would leave %d of %d meta members running on a healthy disk, "+
				"which is no majority: start or add a member first, or remove one that is down or has a faulty disk or network",
			nodeID,
			upCount,
			voterCount,
		)
	}
	return nil
}

// memberAnswers holds the probe response of each member that runs.
type memberAnswers map[kv.NodeID]*pb.ProbeMemberResponse

// listLiveMembers returns the members that answer a probe, as they describe themselves.
func (l *leader) listLiveMembers(ctx context.Context, current state.State) memberAnswers {
	var addresses []string
	for record := range current.ListMembers() {
		if !current.IsExcludedMember(record.NodeId) {
			addresses = append(addresses, record.Address)
		}
	}
	liveMembers := memberAnswers{l.nodeID: {}}
	_ = l.server.answerProbe(ctx, &pb.ProbeMemberRequest{}, liveMembers[l.nodeID]) // An empty request cannot fail.
	for _, answer := range l.server.probeMembers(ctx, addresses) {
		if answer.GetGenesis() != nil {
			liveMembers[answer.Member.GetNodeId()] = answer.ProbeMemberResponse
		}
	}
	return liveMembers
}

// runMembership makes the voters of the meta group equal to its active members.
func (l *leader) runMembership(ctx context.Context) {
	for retry.Sleep(ctx, probeInterval) == nil {
		if err := l.reconcileMembership(ctx); err != nil && ctx.Err() == nil {
			l.server.logger.Info("meta membership change is incomplete", "error", err)
			_ = retry.Sleep(ctx, watchInterval)
		}
	}
}

// reconcileMembership makes one change. If the group refuses a change, it tries the next.
func (l *leader) reconcileMembership(ctx context.Context) (err error) {
	current := l.getState()
	witnessed, _ := l.witnesses.getWitnessedState()
	pending := slices.DeleteFunc(slices.Collect(current.ListMembers()), func(record *pb.NodeRecord) bool {
		// A removal starts only once its request can be acknowledged.
		isUnwitnessed := record.Phase == pb.NodePhase_NODE_PHASE_DRAINING &&
			(witnessed.MetaState == nil || witnessed.GetNode(record.NodeId).GetPhase() != record.Phase)
		return isUnwitnessed || current.IsExcludedMember(record.NodeId) ||
			record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE && isVoter(current.Membership, record.NodeId)
	})
	if len(pending) == 0 {
		return nil
	}
	answers := l.listLiveMembers(ctx, current)
	for _, record := range pending {
		switch nodeID := record.NodeId; {
		case record.Phase == pb.NodePhase_NODE_PHASE_REPLACED && answers[nodeID].GetIsStarted():
			l.server.logger.Info("reinstating a meta member that has returned with its data", "node_id", nodeID)
			return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_ReinstateMember{ReinstateMember: nodeID}})
		case record.Phase == pb.NodePhase_NODE_PHASE_DRAINING && kv.FindReplica(current.Membership, nodeID) == 0:
			return l.finishRemoval(ctx, nodeID)
		}
	}
	for _, step := range listMemberChanges(current, pending, answers) {
		stepError := l.changeMembers(ctx, step.AddNodeID, step.RemoveNodeID)
		if stepError == nil {
			return nil
		}
		// After any other error than a refusal, the change may yet take effect.
		if err = errors.Join(err, stepError); !kv.HasCode(stepError, pb.Code_CODE_UNAVAILABLE) {
			break
		}
	}
	return err
}

// listMemberChanges returns the changes that the pending members need: first the removals of members that are down,
// then the additions, and last the removals of running members, which alone can weaken the group.
func listMemberChanges(current state.State, pending []*pb.NodeRecord, answers memberAnswers) []placement.Step {
	var downRemovals, additions, liveRemovals []placement.Step
	var replacedID kv.NodeID
	replacedVoterIDs := map[string]kv.NodeID{} // By address.
	hasJoiningMember := false
	for _, record := range pending {
		switch nodeID := record.NodeId; {
		case record.Phase == pb.NodePhase_NODE_PHASE_REPLACED && isVoter(current.Membership, nodeID):
			replacedID, replacedVoterIDs[record.Address] = nodeID, nodeID
		case record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE:
			if hasJoiningMember = true; answers[nodeID] != nil {
				additions = append(additions, placement.Step{AddNodeID: nodeID})
			}
		case record.Phase == pb.NodePhase_NODE_PHASE_REPLACED, answers[nodeID] == nil:
			downRemovals = append(downRemovals, placement.Step{RemoveNodeID: nodeID})
		case checkRemainingVoters(current, answers, nodeID, true) == nil:
			liveRemovals = append(liveRemovals, placement.Step{RemoveNodeID: nodeID})
		}
	}
	// An addition swaps with a replaced voter. Otherwise one machine would have two votes, and lose both in one fault.
	for index, step := range additions {
		additions[index].RemoveNodeID = cmp.Or(replacedVoterIDs[current.GetNode(step.AddNodeID).Address], replacedID)
	}
	if !hasJoiningMember && replacedID != 0 {
		downRemovals = append(downRemovals, placement.Step{RemoveNodeID: replacedID})
	}
	for _, answer := range answers {
		if answer.HasJoinedRecently {
			liveRemovals = nil // Idle clients learn the new member's address from the members that they know.
		}
	}
	return slices.Concat(downRemovals, additions, liveRemovals)
}

func (l *leader) changeMembers(ctx context.Context, addNodeID, removeNodeID kv.NodeID) error {
	l.server.logger.Info("changing the meta membership", "add_node_id", addNodeID, "remove_node_id", removeNodeID)
	ctx, cancel := context.WithTimeout(ctx, membershipChangeTimeout)
	defer cancel()
	return l.group.ChangeReplicas(ctx, addNodeID, removeNodeID)
}

func (l *leader) finishRemoval(ctx context.Context, nodeID kv.NodeID) error {
	// A removal that began under data format 1 has no record of its request.
	if record := l.getState().GetNode(nodeID); record.Phase == pb.NodePhase_NODE_PHASE_DRAINING && !record.WasDrained {
		if err := l.recordRemovalRequest(ctx, nodeID); err != nil {
			return err
		}
	}
	l.server.logger.Info("removing a node that has no replicas", "node_id", nodeID)
	if l.getState().IsReplacedStore(nodeID) {
		return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_FinishReplacement{FinishReplacement: nodeID}})
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: nodeID}})
}
