package meta

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// An oracle that has lost its bound issues snapshots that miss commits. The stores' heartbeats reveal that in two ways:
//   - A store has been issued a timestamp above the oracle's last one.
//   - A range has a commit more than kv.MaxUnvalidatedCommitLead above it. A caller can choose a commit timestamp within that lead, so a
//     smaller difference proves nothing.
//
// A deposed leader also sees such timestamps, but cannot commit the command that precedes any reaction.

const (
	// maxTrustedCommitLead bounds how far a commit timestamp moves the oracle past its last timestamp and the wall clock. Data
	// directory format 1 accepted any commit timestamp from a caller, and an oracle cannot be moved back.
	maxTrustedCommitLead = 30 * 24 * 3600 * 1000 << kv.LogicalBits
	// rollbackWindowMs is the uptime after a proven rollback in which every commit timestamp counts, so that the oracle also
	// passes those of the ranges that report later.
	rollbackWindowMs = 60_000
)

// oracleRollback is what a leader knows of a rollback of its oracle.
type oracleRollback struct {
	windowEndUptimeMs atomic.Uint64 // 0 until this term has proof of a rollback.
}

// checkStoreTimestamps advances the oracle past the timestamps of request if they prove a rollback, and records an incident.
func (l *leader) checkStoreTimestamps(ctx context.Context, request *pb.StoreHeartbeatRequest) error {
	lastTS, now := l.oracle.GetLastTimestamp(), l.server.config.GetWallTime()
	highestTS, isProven := request.HighestIssuedTs, request.HighestIssuedTs > lastTS
	var aheadReports []*pb.RangeReport
	for _, report := range request.Ranges {
		if report.HighestCommitTs > max(lastTS, kv.NewTimestamp(now))+maxTrustedCommitLead {
			if err := l.recordUntrustedCommit(ctx, request.NodeId, report); err != nil {
				return err
			}
		} else if report.HighestCommitTs > lastTS {
			highestTS, aheadReports = max(highestTS, report.HighestCommitTs), append(aheadReports, report)
			isProven = isProven || report.HighestCommitTs > lastTS+kv.MaxUnvalidatedCommitLead
		}
	}
	if highestTS <= lastTS || !isProven && l.clock.readUptimeMs() >= l.rollback.windowEndUptimeMs.Load() {
		return nil
	}

	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_ORACLE_BEHIND, request.NodeId, now, l.term, highestTS)
	record.Summary = fmt.Sprintf("store %d has the timestamp %d, but the oracle was at %d and has been advanced, so snapshots may have "+
		"missed commits and timestamps may have been issued twice", request.NodeId, highestTS, lastTS)
	for _, report := range aheadReports {
		incident.AddRange(record, newAffectedRange(report.Range))
	}
	command := &pb.MetaCommand{Command: &pb.MetaCommand_RaiseOracleBound{RaiseOracleBound: highestTS}}
	if isProven && l.areIncidentsActive() {
		command.Command = &pb.MetaCommand_RecordIncident{RecordIncident: &pb.IncidentReport{
			Incident: record, DiscardedState: &pb.DiscardedMetaState{OracleBound: highestTS},
		}}
	}
	if err := l.proposeCommand(ctx, command); err != nil {
		return err
	}
	if isProven {
		l.rollback.windowEndUptimeMs.Store(l.clock.readUptimeMs() + rollbackWindowMs)
	}
	l.server.logger.Error("advancing the oracle past a timestamp of a store", "description", incident.DescribeIncident(record))
	// The heartbeat must not wait for the witnesses. If the term ends first, every range reports to the next leader.
	l.oracle.Advance(highestTS, func(kv.Timestamp, error) {})
	return nil
}

// recordUntrustedCommit records one incident for the commit timestamp of report, whichever store and range report it.
func (l *leader) recordUntrustedCommit(ctx context.Context, storeID kv.NodeID, report *pb.RangeReport) error {
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_ORACLE_BEHIND, 0, l.server.config.GetWallTime(), report.HighestCommitTs)
	if !l.areIncidentsActive() || l.getState().HasIncident(record.Fingerprint) {
		return nil
	}
	record.NodeId = storeID
	record.Summary = fmt.Sprintf("store %d has a commit at timestamp %d that no snapshot shows, and the oracle was not advanced to it "+
		"because it is over 30 days ahead", storeID, report.HighestCommitTs)
	incident.AddRange(record, newAffectedRange(report.Range))
	return l.proposeIncident(ctx, &pb.IncidentReport{Incident: record})
}

func newAffectedRange(descriptor *pb.RangeDescriptor) *pb.AffectedRange {
	return &pb.AffectedRange{
		RangeId: descriptor.RangeId, Span: &pb.KeySpan{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey},
		StoreIds: incident.ListStoreIDs(descriptor.Membership),
	}
}
