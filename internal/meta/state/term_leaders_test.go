package state

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStateKeepsTheLeaderNoncesOfItsLastTerms(t *testing.T) {
	const lastTerm = 2 * maxTermLeaderCount
	current := NewInitialState(&pb.Genesis{Settings: &pb.ClusterSettings{}}, 1, 1)
	for term := uint64(1); term <= lastTerm; term++ {
		for range 2 {
			draft := current.NewDraft(current.AppliedIndex+1, term)
			draft.applyTick(&pb.MetaTick{Sample: &pb.TimestampSample{}, LeaderNonce: 100 + term})
			current = draft.State
		}
	}
	for term := uint64(1); term <= lastTerm+1; term++ {
		expected := uint64(0)
		if lastTerm-maxTermLeaderCount < term && term <= lastTerm {
			expected = 100 + term
		}
		if nonce := current.GetLeaderNonce(term); nonce != expected {
			t.Errorf("term=%d has nonce=%d: expected %d", term, nonce, expected)
		}
	}
}
