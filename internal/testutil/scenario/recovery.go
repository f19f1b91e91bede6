package scenario

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func (s *Scenario) getAdminPoolConfig() transport.PoolConfig {
	return transport.PoolConfig{Network: s.GetHostNetwork(testcluster.AdminHost)}
}

// OpenRangeRecovery returns the implementation of `perkv recover plan` and `apply`. It ends with the test.
func (s *Scenario) OpenRangeRecovery() *recovery.Ranges {
	ranges := recovery.OpenRanges(s.Admin, s.getAdminPoolConfig())
	s.T.Cleanup(ranges.Close)
	return ranges
}

// RecoverRanges plans and applies a recovery from the loss of the stores lostIDs.
func (s *Scenario) RecoverRanges(lostIDs ...kv.NodeID) *recovery.Report {
	s.T.Helper()
	ranges := s.OpenRangeRecovery()
	plan, err := ranges.CreatePlan(s.Context, lostIDs)
	s.Require(err)
	report, err := ranges.ApplyPlan(s.Context, plan, s.LogStep)
	s.Require(err)
	return report
}

// OpenMetaRecovery returns the implementation of `perkv recover meta`, for the current endpoints and the running stores. It ends
// with the test.
func (s *Scenario) OpenMetaRecovery(minTimestamp kv.Timestamp) *recovery.Meta {
	options := recovery.MetaOptions{Endpoints: s.Endpoints, MinTimestamp: minTimestamp}
	for _, store := range s.ListStores() {
		if store.IsRunning() {
			options.StoreAddresses = append(options.StoreAddresses, store.Address)
		}
	}
	meta := recovery.OpenMeta(options, s.getAdminPoolConfig())
	s.T.Cleanup(meta.Close)
	return meta
}

// RecoverMeta rebuilds the meta group, and requires the proof of the witnesses.
func (s *Scenario) RecoverMeta() *recovery.MetaReport {
	s.T.Helper()
	report, err := s.OpenMetaRecovery(0).Recover(s.Context, s.LogStep)
	s.Require(err)
	return report
}

// LogStep writes a step of a recovery to the cluster's log.
func (s *Scenario) LogStep(description string) { s.Logger.Warn("recovery: " + description) }
