package multiraft

import "github.com/perkv/perkv/internal/kv"

// VoterList lets another process do what ConfirmLeadership does, in parallel with its request to the leader. The term
// is confirmed if, after the request was made and in any order, IsCurrent holds on the leader and AttestTerm succeeds
// on enough other Voters to reach Quorum. The argument is that of type confirmer.
type VoterList struct {
	Voters []Voter // Bit i of a mask in Quorum stands for Voters[i].
	Quorum kv.Quorum

	group *Group
	term  uint64
	set   *voterSet
}

// Voter identifies one run of a replica.
type Voter struct {
	ReplicaID kv.ReplicaID
	// Nonce is that of the incarnation whose frames the leader accepts, or 0. A node that restarts draws a new one, so it
	// cannot attest until the leader has checked that its disk was not rolled back.
	Nonce    uint64
	IsLeader bool
}

// ListVoters returns nil unless the replica is the serving leader of term.
func (g *Group) ListVoters(term uint64) *VoterList {
	view := g.view.Load()
	if !view.IsServing || view.Term != term {
		return nil
	}
	list := &VoterList{Quorum: view.voters.quorum, group: g, term: term, set: view.voters}
	for index, p := range view.voters.peers {
		voter := Voter{ReplicaID: view.voters.replicaIDs[index], IsLeader: p == nil}
		if p != nil {
			voter.Nonce = p.getPosition().GetNonce()
		}
		list.Voters = append(list.Voters, voter)
	}
	return list
}

// IsCurrent reports whether the replica still serves the list's term, with the list's membership. l may be nil.
func (l *VoterList) IsCurrent() bool {
	if l == nil {
		return false
	}
	view := l.group.view.Load()
	return view.IsServing && view.Term == l.term && view.voters == l.set
}

// AttestTerm reports whether this replica is voter and knows no term above term. It relies on invariant 2.
func (g *Group) AttestTerm(voter Voter, term uint64) bool {
	return g.replicaID == voter.ReplicaID && g.host.isRunning() && g.host.log.GetPosition().Nonce == voter.Nonce &&
		g.mayAttestTerm(term)
}
