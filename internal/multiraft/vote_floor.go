package multiraft

import (
	"slices"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// No position record reveals a disk that lost only its last syncs, if its peers have restarted too or never got a frame
// after those syncs. The peers' logs still hold the lost entries. So for voteFloorDuration after it starts, a node
// helps to elect only a replica whose log is as recent as each that its peers reported. That is never needed for an
// intact disk, and delays an election only if the most recent log becomes unreachable in that time.
//
// The duration lets a peer that answered wait for its own absent peers, and then win.
const voteFloorDuration = absentPeerTimeout + 3*time.Second

// voteFloors is immutable once the host has started.
type voteFloors struct {
	byGroup  map[uint64][]*pb.RaftLogEnd
	deadline time.Time
}

func (h *Host) listLogEnds() (ends []*pb.RaftLogEnd) {
	h.log.VisitLogEnds(func(groupID, replicaID, term, index uint64) {
		ends = append(ends, &pb.RaftLogEnd{GroupId: groupID, ReplicaId: replicaID, Term: term, Index: index})
	})
	return ends
}

// newVoteFloors keeps those of peerEnds that are ahead of the local log. A group without a local log is included,
// because the disk may have lost the split that created it.
func (h *Host) newVoteFloors(peerEnds []*pb.RaftLogEnd) *voteFloors {
	floors := &voteFloors{byGroup: map[uint64][]*pb.RaftLogEnd{}, deadline: time.Now().Add(voteFloorDuration)}
	localEnds := map[uint64]*pb.RaftLogEnd{}
	for _, end := range h.listLogEnds() {
		localEnds[end.GroupId] = end
	}
	for _, end := range peerEnds {
		if local := localEnds[end.GroupId]; isLogEndAfter(end, local.GetTerm(), local.GetIndex()) {
			floors.byGroup[end.GroupId] = append(floors.byGroup[end.GroupId], end)
		}
	}
	return floors
}

func isLogEndAfter(end *pb.RaftLogEnd, term, index uint64) bool {
	return end.Term > term || end.Term == term && end.Index > index
}

// isBelowVoteFloor reports whether a candidate whose log ends at term and index must wait for a more recent voter.
func (g *Group) isBelowVoteFloor(term, index uint64) bool {
	floors := g.host.voteFloors.Load()
	if floors == nil {
		return false
	} else if time.Now().After(floors.deadline) {
		g.host.voteFloors.Store(nil)
		return false
	}
	return slices.ContainsFunc(floors.byGroup[g.id], func(end *pb.RaftLogEnd) bool {
		mayBeElected := g.stateMachine == nil || slices.Contains(g.voters.replicaIDs, end.ReplicaId)
		return mayBeElected && isLogEndAfter(end, term, index)
	})
}
