package store

import (
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const oracleProbeInterval = 200 * time.Millisecond

func (s *store) fetchTimestamp() (kv.Timestamp, error) { return s.fetchTimestamps(1) }

// fetchTimestamps returns the first of count consecutive timestamps.
func (s *store) fetchTimestamps(count int) (kv.Timestamp, error) {
	defer s.recordOracleWait(s.meta.GetCluster().LeaderAddress, s.pool.Events.ReadClock())
	ts, err := s.meta.GetTimestamps(s.getCallContext(), count)
	return ts, s.recordOracleResult(err)
}

// waitForOracle precedes the latches of a commit. Readers wait while a commit timestamp is fetched, so during an outage of the
// oracle the commit waits here instead.
func (s *store) waitForOracle() (err error) {
	if s.isOracleUnavailable.Load() {
		_, err = s.fetchTimestamp()
	}
	return err
}

// validateTimestamp returns CODE_FUTURE_TIMESTAMP if ts is ahead of the oracle.
func (s *store) validateTimestamp(ts kv.Timestamp) error {
	if ts <= s.meta.GetHighestTimestamp() {
		return nil
	}
	return s.recordOracleResult(s.meta.ValidateTimestamp(s.getCallContext(), ts))
}

// recordOracleResult updates isOracleUnavailable from err, the result of a request to the oracle, and converts err.
func (s *store) recordOracleResult(err error) error {
	hasFailed := err != nil && !kv.HasCode(err, pb.Code_CODE_FUTURE_TIMESTAMP)
	if hasFailed != s.isOracleUnavailable.Load() {
		s.isOracleUnavailable.Store(hasFailed)
	}
	if hasFailed {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot fetch a timestamp: %v", s.nodeID, err)
	}
	return err
}

// probeOracle clears isOracleUnavailable once the oracle answers, even if no request needs a timestamp.
func (s *store) probeOracle() {
	if s.isOracleUnavailable.Load() {
		_, _ = s.fetchTimestamp() // The result is recorded.
	}
}

// validateReadTS refuses a readTS that is ahead of the oracle, because a push past it would prevent the commit. Without
// the oracle it accepts every readTS: a push is always safe, no commit can proceed, and open snapshots must be served.
func (s *store) validateReadTS(readTS kv.Timestamp) error {
	if !s.isOracleUnavailable.Load() {
		if err := s.validateTimestamp(readTS); kv.HasCode(err, pb.Code_CODE_FUTURE_TIMESTAMP) {
			return err
		}
	}
	return nil
}

// validateCommitTS refuses a commitTS whose version would conflict with every later transaction.
func (s *store) validateCommitTS(commitTS kv.Timestamp) error {
	if s.isCommitTSPlausible(commitTS) {
		return nil
	}
	return s.validateTimestamp(commitTS)
}

func (s *store) isCommitTSPlausible(commitTS kv.Timestamp) bool {
	return commitTS <= s.meta.GetHighestTimestamp()+kv.MaxUnvalidatedCommitLead
}
