package kv

import pb "github.com/perkv/perkv/proto/perkvpb"

// MaxVoterCount is the width of a voter mask.
const MaxVoterCount = 64

// UnknownVoterListID is the voter_list_id of a caller that accepts a pb.RangeVoterList and has none.
const UnknownVoterListID = 1

// NewQuorum returns the Quorum in whose masks bit i stands for voters[i]. It requires len(voters) <= MaxVoterCount.
func NewQuorum(voters []*pb.Voter) (quorum Quorum) {
	for index, voter := range voters {
		if voter.IsIncoming {
			quorum.IncomingMask |= 1 << index
		}
		if voter.IsOutgoing {
			quorum.OutgoingMask |= 1 << index
		}
	}
	return quorum
}
