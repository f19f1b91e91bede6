package meta

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A member with an old or corrupt disk takes no part in Raft, but retires its id only once a quorum has confirmed a leader
// without it. If the intact members are no quorum, a member with an old disk resumes its id instead, provided that the
// witnesses prove that an intact member has every acknowledged entry. It then votes only for logs as recent as that one.

const (
	resumptionFileName = "resumption"
	// The margins exceed whatever the lost disk did after its last recorded position.
	incarnationMargin = 1 << 16
	sequenceMargin    = 1 << 40
)

// resumption is the proof under which a member with an old disk keeps its id.
type resumption struct {
	record      *pb.ResumptionRecord
	replacement *pb.MetaState // If it is not nil, it replaces the local state and log. See replaceHistory.
}

// waitForStaleDiskOutcome returns nil if the member must retire its id.
func (s *Server) waitForStaleDiskOutcome(ctx context.Context, cause error) (*resumption, error) {
	identity := s.directory.GetIdentity()
	s.isDiskStale.Store(true)
	defer s.isDiskStale.Store(false)
	s.setIdleReason(fmt.Sprintf("the disk of meta member node_id=%d is old or corrupt, and the other members have no leader: "+
		"start every member and store, or restore this member's newest data directory; if most members' newest disks are lost, "+
		"run `perkv recover meta`: %v", identity.NodeID, cause))
	for {
		answers := s.probeMembers(ctx, slices.Concat(s.config.JoinAddresses, s.formerPeerAddresses))
		intact := slices.DeleteFunc(slices.Clone(answers), func(p probe) bool { return p.GetGenesis().GetClusterId() != identity.ClusterID })
		if slices.ContainsFunc(intact, probe.GetIsLeaderConfirmed) {
			return nil, nil
		}
		for _, answer := range intact {
			for _, peer := range answer.Cluster.GetMembers() {
				if !slices.Contains(s.formerPeerAddresses, peer.Address) {
					s.formerPeerAddresses = append(s.formerPeerAddresses, peer.Address)
				}
			}
		}
		if errors.Is(cause, multiraft.ErrRolledBack) && len(intact) > 0 && !slices.ContainsFunc(intact, probe.GetIsLeader) {
			if proof := s.proveResumption(ctx, answers, intact); proof != nil {
				return proof, nil
			}
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return nil, err
		}
	}
}

// proveResumption returns nil unless the group needs this member, and the longest intact log has every acknowledged entry.
func (s *Server) proveResumption(ctx context.Context, answers, intact []probe) *resumption {
	nodeID := s.directory.GetIdentity().NodeID
	holder := slices.MaxFunc(intact, func(a, b probe) int { return kv.CompareEntries(a.LastEntry, b.LastEntry) })
	logged := state.State{MetaState: holder.LoggedState}
	if holder.LastEntry == nil || !isVoter(logged.GetMembership(), nodeID) ||
		hasVoterQuorum(logged.Membership, func(id kv.NodeID) bool { return hasAnswerFrom(intact, id) }) {
		return nil
	}
	for record := range logged.ListMembers() {
		if record.NodeId != nodeID && isVoter(logged.Membership, record.NodeId) &&
			!slices.ContainsFunc(answers, func(p probe) bool { return p.GetMember().GetAddress() == record.Address }) {
			return nil // That voter may be intact, even if another member responds under its host name.
		}
	}
	stores := s.queryWitnesses(ctx, logged)
	if !logged.HasIntactWitnesses(func(id kv.NodeID) bool { return stores[id] != nil },
		func(id kv.NodeID) bool { return stores[id].GetIsRegistered() }) {
		return nil
	}
	var witnessed *pb.EntryId
	var savedPositions []*pb.LogPosition
	for _, answer := range stores {
		witnessed = slices.MaxFunc([]*pb.EntryId{witnessed, answer.GetWitnessedEntry()}, kv.CompareEntries)
		savedPositions = append(savedPositions, answer.GetPositions()...)
	}
	if !holder.containsEntry(witnessed) {
		return nil
	}
	record := &pb.ResumptionRecord{VoteFloor: holder.LastEntry}
	for _, position := range slices.Concat(holder.CallerPositions, savedPositions) {
		if position.NodeId == nodeID {
			record.IncarnationOffset = max(record.IncarnationOffset, position.Incarnation+incarnationMargin)
			record.SequenceOffset = max(record.SequenceOffset, position.Sequence+sequenceMargin)
		}
	}
	if !s.mayHaveForked {
		return &resumption{record: record}
	}
	if replacement := s.fetchCommittedState(ctx, holder); replacement != nil {
		return &resumption{record, replacement}
	}
	return nil
}

// containsEntry reports whether the responder's log has entry, which may be nil. Neither a later term nor the same one proves that: a member
// that lagged may have got it from a second history, which old disks wrote with it. One process writes only one log in a term, so the
// leader's nonce does. Without a nonce, nothing is proven.
func (p probe) containsEntry(entry *pb.EntryId) bool {
	return entry.GetIndex() == 0 || entry.LeaderNonce != 0 && slices.ContainsFunc(p.TermEnds, func(end *pb.EntryId) bool {
		return end.Term == entry.Term && end.LeaderNonce == entry.LeaderNonce && end.Index >= entry.Index
	})
}

// queryWitnesses returns the answer of each witness, or nil for a failed call.
func (s *Server) queryWitnesses(ctx context.Context, logged state.State) map[kv.NodeID]*pb.LogPositions {
	nodeIDs := logged.ListWitnesses()
	responses := make([]*pb.LogPositions, len(nodeIDs))
	var calls sync.WaitGroup
	for index, nodeID := range nodeIDs {
		calls.Go(func() { responses[index], _ = s.callWitness(ctx, logged.GetNode(nodeID), nil) })
	}
	calls.Wait()
	answers := map[kv.NodeID]*pb.LogPositions{}
	for index, nodeID := range nodeIDs {
		answers[nodeID] = responses[index]
	}
	return answers
}

// answerStaleMember adds to response what waitForStaleDiskOutcome needs.
func (m *member) answerStaleMember(ctx context.Context, response *pb.ProbeMemberResponse) {
	if l := m.leader.Load(); l != nil {
		response.IsLeaderConfirmed = waitForCallback(ctx, l.ConfirmLeadership) == nil
	}
	// The member may have started without the stores, on a disk as old as the caller's.
	if m.isStarted.Load() {
		if m.askStores(); !m.isConfirmedByWitnesses() {
			return
		}
		response.LoggedState, response.LastEntry = m.describeLoggedState(), m.host.GetLastEntry(groupID)
		response.TermEnds = m.host.ListTermEnds(groupID)
		for _, end := range response.TermEnds {
			end.LeaderNonce = m.getFullState().GetLeaderNonce(end.Term) // LoggedState may be a peer's.
		}
	}
}

// applyResumption is idempotent.
func (s *Server) applyResumption(proof *resumption) error {
	if proof.replacement != nil {
		return s.replaceHistory(proof)
	}
	return s.saveResumption(proof.record)
}

func (s *Server) saveResumption(record *pb.ResumptionRecord) error {
	content, err := record.MarshalVT()
	if err != nil {
		return err
	}
	return s.directory.WriteFile(resumptionFileName, content)
}

// loadResumption returns nil if the id has never resumed. Without its record, a resumed disk is found old again.
func (s *Server) loadResumption() (*pb.ResumptionRecord, error) {
	content, err := s.directory.ReadFile(resumptionFileName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record := &pb.ResumptionRecord{}
	return record, record.UnmarshalVT(content)
}
