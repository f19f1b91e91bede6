package state

import (
	"testing"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestSevereIncidentDisplacesALostPeerFromAFullLog(t *testing.T) {
	current, fingerprint := newForkBase(version.Version3), uint64(0)
	recordIncident := func(kind pb.IncidentKind) *pb.Incident {
		fingerprint++
		current = forkState(t, current, newReportCommand(&pb.IncidentReport{Incident: &pb.Incident{Fingerprint: fingerprint, Kind: kind}}))
		return current.Incidents[len(current.Incidents)-1]
	}
	recordIncident(pb.IncidentKind_INCIDENT_KIND_LOG_CONFLICT)
	for range incident.MaxCount - 1 {
		recordIncident(pb.IncidentKind_INCIDENT_KIND_PEER_LOST)
	}
	for _, kind := range []pb.IncidentKind{pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED} {
		if last := recordIncident(kind); last.Kind != kind || last.OmittedIncidentCount != 1 {
			t.Fatalf("last={%v}: expected kind=%v omitted_incident_count=1", last, kind)
		}
	}
	if last := recordIncident(pb.IncidentKind_INCIDENT_KIND_PEER_LOST); last.OmittedIncidentCount != 2 {
		t.Errorf("last={%v}: expected it to count a further lost peer", last)
	}
	if len(current.Incidents) != incident.MaxCount || current.Incidents[0].Id != 1 || current.Incidents[1].Id != 4 {
		t.Errorf("incidents=%v: expected only the ids 2 and 3 to be displaced", current.Incidents)
	}
}
