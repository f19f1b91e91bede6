package multiraft

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// VoterList lets another process do what ConfirmLeadership does, in parallel with its request to the leader. The term
// is confirmed if, after the request was made and in any order, IsCurrent holds on the leader and enough other Voters
// attest the term to form a quorum with it. The argument is that of type confirmer.
type VoterList struct {
	// Voters has no addresses. A nonce is that of the incarnation whose frames the leader accepts. A node that restarts draws
	// a new one, so it cannot attest until the leader has checked that its disk was not rolled back.
	Voters []*pb.Voter

	group        *Group
	term         uint64
	set          *voterSet
	incarnations []uint64 // Of the nonces in Voters.
}

// ListVoters returns nil unless the replica is the serving leader of term.
func (g *Group) ListVoters(term uint64) *VoterList {
	view := g.view.Load()
	if !view.IsServing || view.Term != term {
		return nil
	}
	list, quorum := &VoterList{group: g, term: term, set: view.voters}, view.voters.quorum
	for index, p := range view.voters.peers {
		var position *pb.LogPosition
		if p != nil {
			position = p.getPosition()
		}
		list.incarnations = append(list.incarnations, position.GetIncarnation())
		list.Voters = append(list.Voters, &pb.Voter{
			ReplicaId: view.voters.replicaIDs[index], Nonce: position.GetNonce(), IsLeader: p == nil,
			IsIncoming: quorum.IncomingMask>>index&1 != 0, IsOutgoing: quorum.OutgoingMask>>index&1 != 0,
		})
	}
	return list
}

// IsCurrent reports whether the replica still serves the list's term, with the list's membership, and has heard of no later
// incarnation of a voter. l may be nil.
func (l *VoterList) IsCurrent() bool {
	if l == nil {
		return false
	}
	for index, p := range l.set.peers {
		if p != nil && p.incarnation.Load() != l.incarnations[index] {
			return false
		}
	}
	view := l.group.view.Load()
	return view.IsServing && view.Term == l.term && view.voters == l.set
}

// AttestTerm reports whether this replica has replicaID, runs in the incarnation nonce, and knows no term above term.
func (g *Group) AttestTerm(replicaID kv.ReplicaID, nonce, term uint64) bool {
	return g.host.getAttestingNonce() == nonce && g.attestTerm(replicaID, nonce, term)
}

// AttestTerms is AttestTerm for each query of request, whose fields have equal lengths. It returns the indexes of the queries
// that it rejects, in ascending order.
func (h *Host) AttestTerms(request *pb.AttestRangeTermsRequest) (rejectedIndexes []uint32) {
	localNonce := h.getAttestingNonce()
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	for index, groupID := range request.RangeIds {
		g, nonce := h.groups[groupID], request.Nonces[index]
		if g == nil || nonce != localNonce || !g.attestTerm(request.ReplicaIds[index], nonce, request.Terms[index]) {
			rejectedIndexes = append(rejectedIndexes, uint32(index))
		}
	}
	return rejectedIndexes
}

// getAttestingNonce returns 0, which no incarnation has, unless the host is running. Until it has started, its log still has the
// nonce of the previous process.
func (h *Host) getAttestingNonce() uint64 {
	if !h.isRunning() {
		return 0
	}
	return h.log.GetPosition().Nonce
}

// attestTerm relies on invariant 2. The caller has compared nonce with the result of getAttestingNonce.
func (g *Group) attestTerm(replicaID kv.ReplicaID, nonce, term uint64) bool {
	return nonce != 0 && g.replicaID == replicaID && g.mayAttestTerm(term)
}
