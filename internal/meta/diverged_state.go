package meta

import (
	"context"
	"fmt"
	"strings"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A member whose committed entries the leader lacks takes the leader's snapshot. With one old disk in the cluster, those entries were
// never acknowledged. With old disks on a quorum of the witnesses too they may have been, and the member has their only copy. It
// therefore saves their effects first, and sends them to the leader until that has merged them.

// maxDescribedChangeCount bounds the summary of an incident. The leader logs every change.
const maxDescribedChangeCount = 10

// preserveDivergedState implements machine.preserveState. A leader that has truncated its log past the member's commit index reveals
// no conflict, so the member also compares the states.
func (m *member) preserveDivergedState(group *multiraft.Group, received state.State) error {
	applied := m.machine.getState()
	if applied.AppliedIndex == 0 {
		return nil
	}
	// Until incidents are active, a state lacks the ReleasedOracleBound that the comparison needs.
	hasLostChanges := m.areIncidentsActive() && len(received.ListLostChanges(applied.ExtractDiscardedState(received))) > 0
	if !group.HasDiverged() && !hasLostChanges {
		return nil
	}
	// The commit index on disk lags, so the leader may have acknowledged later entries too.
	replayed := newMachine(nil, applied, nil)
	if err := group.ReplayUnappliedEntries(replayed); err != nil {
		return err
	}
	logged := replayed.getState()
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_META_STATE_LOST, m.nodeID, m.server.config.GetWallTime(),
		logged.AppliedTerm, logged.AppliedIndex)
	discarded := logged.ExtractDiscardedState(received)
	discarded.ClusterVersion = applied.ClusterVersion // After an uncommitted finalization, a node may have returned to the old binary.
	record.Summary = describeLostChanges(m.nodeID, received.ListLostChanges(discarded))
	if err := m.outbox.AddReport(&pb.IncidentReport{Incident: record, DiscardedState: discarded}); err != nil {
		return err
	}
	for _, earlier := range logged.ListUnacknowledgedIncidents() {
		if !received.HasIncident(earlier.Fingerprint) {
			if err := m.outbox.AddReport(&pb.IncidentReport{Incident: earlier}); err != nil {
				return err
			}
		}
	}
	return nil
}

func describeLostChanges(nodeID kv.NodeID, changes []string) string {
	if len(changes) == 0 {
		return fmt.Sprintf("the meta group lost entries of member %d that changed no bound, id or hold", nodeID)
	}
	summary := fmt.Sprintf("the meta group lost changes that member %d had: %s", nodeID,
		strings.Join(changes[:min(len(changes), maxDescribedChangeCount)], "; "))
	if len(changes) > maxDescribedChangeCount {
		summary += fmt.Sprintf("; the meta leader has logged %d more changes", len(changes)-maxDescribedChangeCount)
	}
	return summary
}

// mergeDiscardedState is idempotent. Its one command both merges the state and records the difference, so no crash separates them.
func (l *leader) mergeDiscardedState(ctx context.Context, report *pb.IncidentReport) error {
	discarded := report.DiscardedState
	if changes := l.getState().ListLostChanges(discarded); len(changes) > 0 {
		l.server.logger.Error("merging changes that the meta group has lost", "peer_id", report.Incident.NodeId, "changes", changes)
		report.Incident.Summary = describeLostChanges(report.Incident.NodeId, changes)
	} else {
		report.Incident = nil
	}
	l.reserveRangeID(max(discarded.NextRangeId, 1) - 1)
	if err := l.proposeIncident(ctx, report); err != nil {
		return err
	}
	return waitForCallback(ctx, func(done func(error)) {
		l.oracle.Advance(discarded.OracleBound, func(_ kv.Timestamp, err error) { done(err) })
	})
}
