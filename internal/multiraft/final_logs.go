package multiraft

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// After a graceful stop, a node adds the final state of its logs to its FenceRecord: each tombstone, term and log end. Every
// start replaces that record before it sends a message, so the state bounds all that the node has ever attested. If the node
// returns on an old disk, it knows as much as after a salvage, and can keep its id with lost entries.

const (
	// maxFinalLogsSize bounds the state that meta keeps of one stopped store. It suffices for about 5,000 replicas.
	maxFinalLogsSize = 128 << 10
	// minResumptionWait lets the running peers answer, and maxResumptionWait the starting ones. Either outcome is safe.
	minResumptionWait = 2 * time.Second
	maxResumptionWait = 30 * time.Second
)

// RecordFinalLogs follows FenceAllPeers and Close, and precedes GetStopRecord. It gives up after finalFenceTimeout.
func (h *Host) RecordFinalLogs() {
	final := &pb.FinalLogs{}
	ends := indexLogEnds(h.listLogEnds())
	for _, groupID := range h.log.ListGroups() {
		log := h.log.GetGroup(groupID)
		term, _, commit := log.GetHardState()
		final.Logs = append(final.Logs, &pb.FinalLog{
			GroupId: groupID, ReplicaId: log.GetReplicaID(), Tombstone: log.GetTombstone(), Term: term,
			Commit: max(commit, getDetachedCommit(log)), LastTerm: ends[groupID].GetTerm(), LastIndex: ends[groupID].GetIndex(),
		})
	}
	content, err := final.MarshalVT()
	if err != nil || len(content) > maxFinalLogsSize || !h.fencer.isStopped.Load() {
		return
	}
	record := h.fencer.response.Load().Record.CloneVT()
	record.FinalLogs, record.WriterNonce = content, h.getWriterNonce()
	ctx, cancel := context.WithTimeout(context.Background(), finalFenceTimeout)
	defer cancel()
	response, err := h.config.UpdateFences(ctx, &pb.UpdateFencesRequest{NodeId: h.config.NodeID, Record: record, Position: h.GetPosition()})
	if err == nil && response.IsApplied {
		h.fencer.response.Store(response)
	}
}

// ProveResumption follows a Start that has returned ErrRolledBack. It returns the next host's Config.Resumption if the
// final logs are recorded, a group has no quorum without the node, and the peers have every lost entry. It returns nil if
// the node must retire its id, or ctx has ended.
func (h *Host) ProveResumption(ctx context.Context) *pb.ResumptionRecord {
	for startTime := time.Now(); time.Since(startTime) < maxResumptionWait; {
		response, err := h.config.UpdateFences(ctx, &pb.UpdateFencesRequest{NodeId: h.config.NodeID})
		final := &pb.FinalLogs{}
		if err != nil || final.UnmarshalVT(response.Record.GetFinalLogs()) != nil {
			return nil
		}
		answers := h.queryPeerLogs(response.Peers, final)
		if !slices.ContainsFunc(final.Logs, answers.needsReplica) {
			return nil
		}
		if time.Since(startTime) >= minResumptionWait && !slices.ContainsFunc(final.Logs, answers.lacksEntries) {
			// The incarnation after the final one gets no process, so it differs from every later one of the newest disk.
			local, recorded := h.log.GetPosition(), response.RecordedPosition
			return &pb.ResumptionRecord{
				IncarnationOffset: max(recorded.GetIncarnation()+1, local.Incarnation) - local.Incarnation,
				SequenceOffset:    max(recorded.GetSequence(), local.Sequence) - local.Sequence,
				FinalLogs:         final,
			}
		}
		if retry.Sleep(ctx, maxPositionQueryInterval) != nil {
			return nil
		}
	}
	return nil
}

// peerLogs is the result of one query to every peer.
type peerLogs struct {
	ends          map[uint64][]*pb.RaftLogEnd // By group, those of the local log included.
	runningEnds   map[uint64][]*pb.RaftLogEnd // Those of the peers that have recovered.
	hasAbsentPeer bool                        // A peer has not answered, or has not recovered.
}

// queryPeerLogs asks no peer if final is empty.
func (h *Host) queryPeerLogs(peers []*pb.StorePeer, final *pb.FinalLogs) peerLogs {
	result := peerLogs{ends: map[uint64][]*pb.RaftLogEnd{}, runningEnds: map[uint64][]*pb.RaftLogEnd{}}
	if len(final.Logs) == 0 {
		return result
	}
	responses := make([]*pb.RaftPositionResponse, len(peers))
	var groupIDs []uint64
	for _, log := range final.Logs {
		if log.ReplicaId != 0 {
			groupIDs = append(groupIDs, log.GroupId)
		}
	}
	var queries sync.WaitGroup
	for i, other := range peers {
		queries.Go(func() { responses[i] = h.getPeer(other.NodeId).queryPosition(groupIDs...) })
	}
	queries.Wait()
	for _, end := range h.listLogEnds() {
		result.ends[end.GroupId] = append(result.ends[end.GroupId], end)
	}
	for _, response := range responses {
		isRunning := response != nil && !response.IsRecovering
		result.hasAbsentPeer = result.hasAbsentPeer || !isRunning
		for _, end := range response.GetLogEnds() {
			if result.ends[end.GroupId] = append(result.ends[end.GroupId], end); isRunning {
				result.runningEnds[end.GroupId] = append(result.runningEnds[end.GroupId], end)
			}
		}
	}
	return result
}

// needsReplica reports whether the group of final may have no quorum without the local replica.
func (p peerLogs) needsReplica(final *pb.FinalLog) bool {
	ends := p.runningEnds[final.GroupId]
	if len(ends) == 0 {
		return final.ReplicaId != 0 && p.hasAbsentPeer
	}
	hasMajority := func(voters []kv.ReplicaID) bool {
		runningCount := 0
		for _, end := range ends {
			if slices.Contains(voters, end.ReplicaId) {
				runningCount++
			}
		}
		return runningCount > len(voters)/2
	}
	// A replica that has missed its removal still reports a former membership.
	newest := slices.MaxFunc(p.ends[final.GroupId], func(a, b *pb.RaftLogEnd) int {
		return cmp.Compare(a.Membership.GetVersion(), b.Membership.GetVersion())
	}).Membership
	outgoing := newest.GetOutgoingVoters()
	return final.ReplicaId != 0 && (!hasMajority(newest.GetVoters()) || len(outgoing) > 0 && !hasMajority(outgoing))
}

// lacksEntries reports whether no complete log is as recent as final. Only the node's newest disk may then have a commit, and it can
// resume the id only if no other disk has.
func (p peerLogs) lacksEntries(final *pb.FinalLog) bool {
	finalEnd := &pb.RaftLogEnd{Term: final.LastTerm, Index: final.LastIndex}
	return final.LastIndex > 0 && !slices.ContainsFunc(p.ends[final.GroupId], func(end *pb.RaftLogEnd) bool {
		return !end.IsLost && !isLogEndAfter(finalEnd, end.Term, end.Index)
	})
}

// applyFinalLogs raises the log to the final state of Config.Resumption. It changes no group that has passed that state.
func (h *Host) applyFinalLogs() {
	for _, final := range h.config.Resumption.GetFinalLogs().GetLogs() {
		log, tombstone := h.log.GetGroup(final.GroupId), final.Tombstone
		if log.GetReplicaID() < final.ReplicaId {
			tombstone = max(tombstone, log.GetReplicaID())
		}
		if tombstone > log.GetTombstone() && tombstone >= log.GetReplicaID() {
			log.Remove(tombstone)
			log.RemoveDetachedLogs()
		}
		if final.ReplicaId <= log.GetTombstone() || final.ReplicaId < log.GetReplicaID() {
			continue
		}
		if log.GetReplicaID() == 0 {
			log.SetReplicaID(final.ReplicaId)
		}
		log.RecordLoss(final.Term, final.Commit, final.LastTerm, final.LastIndex)
	}
}
