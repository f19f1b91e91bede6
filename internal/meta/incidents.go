package meta

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// areIncidentsActive also consults the directory, because the state of an old disk can predate the finalization.
func (m *member) areIncidentsActive() bool {
	return m.machine.getState().IsActive(version.Incidents) || m.server.directory.GetFeatures().IsActive(version.Incidents)
}

// sendIncidentReport calls the leader, which may be this member.
func (m *member) sendIncidentReport(ctx context.Context, report *pb.IncidentReport) error {
	address := m.resolveAddress(m.leaderNodeID.Load())
	if address == "" {
		return multiraft.ErrNotLeader
	}
	return m.server.callMember(ctx, address, transport.MethodReportIncident, report, &pb.Empty{}, witnessTimeout)
}

// recordLostMember precedes the end of this member's wait for the member lostID.
func (m *member) recordLostMember(lostID kv.NodeID) error {
	last := m.host.GetLastEntry(groupID)
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_PEER_LOST, m.nodeID, m.server.config.GetWallTime(),
		uint64(lostID), last.GetTerm(), last.GetIndex())
	record.Summary = fmt.Sprintf("the restarted meta member %d continued without the log of the lost member %d, which lost any "+
		"oracle bound, hold or id after entry %d if the disk of member %[1]d lost its last syncs", m.nodeID, lostID, last.GetIndex())
	return m.outbox.AddReport(&pb.IncidentReport{Incident: record})
}

// recordLostWitnesses precedes the confirmation of a start. It records an incident if the witnesses that were declared lost are a
// write quorum, because no other store may have a position that reveals old disks.
func (l *leader) recordLostWitnesses() error {
	lostIDs := l.getState().ListLostWriteQuorum(l.isConfirmedByStore)
	if l.diskCheck.isHistoryWitnessed.Load() || lostIDs == nil {
		return nil
	}
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_PEER_LOST, l.nodeID, l.server.config.GetWallTime(), l.term)
	record.Summary = fmt.Sprintf("the restarted meta member %d continued without the records of the lost witnesses %v, which lost "+
		"oracle bounds, holds or ids if the running members' disks lost their last syncs", l.nodeID, lostIDs)
	return l.outbox.AddReport(&pb.IncidentReport{Incident: record})
}

func (l *leader) receiveIncidentReport(ctx context.Context, report *pb.IncidentReport, _ *pb.Empty) error {
	switch {
	case report.Incident == nil:
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "incident report: expected an incident")
	case report.DiscardedState != nil:
		return l.mergeDiscardedState(ctx, report)
	}
	return l.proposeIncident(ctx, report)
}

func (l *leader) proposeIncident(ctx context.Context, report *pb.IncidentReport) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RecordIncident{RecordIncident: report}})
}

func (l *leader) acknowledgeIncidents(ctx context.Context, request *pb.AcknowledgeIncidentsRequest, _ *pb.Empty) error {
	if len(request.Ids) == 0 || len(request.Ids) > incident.MaxCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the request has %d incident ids: expected 1 to %d", len(request.Ids), incident.MaxCount)
	}
	// No incident exists before version.Incidents is active, so the check also gates the command.
	if err := l.getState().CheckIncidentIDs(request.Ids); err != nil {
		return err
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_AcknowledgeIncidents{AcknowledgeIncidents: request}})
}

func (b statusBuilder) addIncidents() {
	b.Incidents = b.current.Incidents
	for _, recorded := range b.current.ListUnacknowledgedIncidents() {
		remedy := "compare the application's records of that time with the database"
		if recorded.Kind == pb.IncidentKind_INCIDENT_KIND_META_RECOVERED { // Meta holds no commit.
			remedy = "create the lost holds again and, if the recovery needed --min-timestamp, " + remedy
		}
		b.addProblem("incident %d at %s may have lost acknowledged data: %s: %s, then run `perkv incident acknowledge %[1]d`", recorded.Id,
			time.UnixMilli(recorded.UnixTimeMs).UTC().Format(time.RFC3339), incident.DescribeIncident(recorded), remedy)
	}
}
