package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/wal"
)

// storage implements raft.Storage.
type storage struct {
	*wal.GroupLog
	group *Group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	g, membership := s.group, s.group.membership
	return &raftpb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.commit)}, &raftpb.ConfState{
		Voters: membership.GetVoters(), Learners: membership.GetLearners(),
		VotersOutgoing: membership.GetOutgoingVoters(), LearnersNext: membership.GetNextLearners(), AutoLeave: new(false),
	}, nil
}

// LastIndex omits the entries of a leader's bypass, which updateLeaderRaft is about to propose.
func (s storage) LastIndex() (uint64, error) {
	index, err := s.GroupLog.LastIndex()
	if g := s.group; g.isLeader() && g.raft != nil {
		index -= uint64(g.leader.bypass.entryCount)
	}
	return index, err
}

// Snapshot returns a placeholder that pauses the follower. The transfer captures the state when it starts.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Index: new(s.group.appliedIndex), Term: new(s.group.appliedTerm)},
	}, nil
}
