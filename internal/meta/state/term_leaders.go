package state

import (
	"slices"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxTermLeaderCount bounds MetaState.TermLeaders. Only the term of the last witnessed entry is ever looked up.
const maxTermLeaderCount = 32

// GetLeaderNonce returns the nonce of the leader that has written the entries of term in the history of s, or 0 if it is unknown.
func (s State) GetLeaderNonce(term uint64) uint64 {
	for _, leader := range slices.Backward(s.TermLeaders) {
		if leader.Term == term {
			return leader.Nonce
		}
	}
	return 0
}

// recordTermLeader records the nonce of a tick, which is 0 from a leader of an earlier release.
func (d Draft) recordTermLeader(nonce uint64) {
	if nonce != d.GetLeaderNonce(d.AppliedTerm) {
		kept := d.TermLeaders[max(len(d.TermLeaders)+1-maxTermLeaderCount, 0):]
		d.TermLeaders = append(slices.Clip(kept), &pb.TermLeader{Term: d.AppliedTerm, Nonce: nonce})
	}
}
