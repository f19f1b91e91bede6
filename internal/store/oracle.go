package store

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxUnvalidatedLead is how far a caller's commit timestamp may exceed the store's highest timestamp without a request
// to the oracle. A wrong one within it delays the writes of its keys by at most 1 s.
const maxUnvalidatedLead = 1000 << kv.LogicalBits

// fetchTimestamp returns a new timestamp, and updates isOracleUnavailable.
func (s *store) fetchTimestamp() (kv.Timestamp, error) {
	ts, err := s.meta.GetTimestamp(s.getCallContext())
	if hasFailed := err != nil; hasFailed != s.isOracleUnavailable.Load() {
		s.isOracleUnavailable.Store(hasFailed)
	}
	if err != nil {
		return 0, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot fetch a timestamp: %v", s.nodeID, err)
	}
	return ts, nil
}

// validateTimestamp returns CODE_FUTURE_TIMESTAMP if ts is ahead of the oracle.
func (s *store) validateTimestamp(ts kv.Timestamp) error {
	err := s.meta.ValidateTimestamp(s.getCallContext(), ts)
	if err != nil && !kv.HasCode(err, pb.Code_CODE_FUTURE_TIMESTAMP) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot validate timestamp %d: %v", s.nodeID, ts, err)
	}
	return err
}

// validateCommitTS refuses a commitTS whose version would conflict with every later transaction.
func (s *store) validateCommitTS(commitTS kv.Timestamp) error {
	if commitTS <= s.meta.GetHighestTimestamp()+maxUnvalidatedLead {
		return nil
	}
	return s.validateTimestamp(commitTS)
}
