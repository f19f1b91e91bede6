package state

import (
	"slices"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ListUnacknowledgedIncidents returns the incidents that no operator has acknowledged, by id.
func (s State) ListUnacknowledgedIncidents() []*pb.Incident {
	return slices.DeleteFunc(slices.Clone(s.Incidents), (*pb.Incident).GetIsAcknowledged)
}

// HasIncident reports whether the log has an incident with fingerprint.
func (s State) HasIncident(fingerprint uint64) bool {
	return slices.ContainsFunc(s.Incidents, func(recorded *pb.Incident) bool { return recorded.Fingerprint == fingerprint })
}

// getLastIncidentID returns 0 before the first incident. The log never loses its last one.
func (s State) getLastIncidentID() uint64 {
	if len(s.Incidents) == 0 {
		return 0
	}
	return s.Incidents[len(s.Incidents)-1].Id
}

// recordIncident merges the state of report, and appends its incident. A full log drops its oldest acknowledged incident, or
// else only counts the least severe one.
func (d Draft) recordIncident(report *pb.IncidentReport) {
	if report.DiscardedState != nil {
		d.mergeDiscardedState(report.DiscardedState)
	}
	if report.Incident == nil || d.HasIncident(report.Incident.Fingerprint) {
		return
	}
	recorded := report.Incident.CloneVT()
	recorded.Id, recorded.IsAcknowledged = d.getLastIncidentID()+1, false
	d.Incidents = slices.Clone(d.Incidents)
	if len(d.Incidents) >= incident.MaxCount {
		index := slices.IndexFunc(d.Incidents, (*pb.Incident).GetIsAcknowledged)
		if index < 0 && d.IsActive(version.RecoveryFence) {
			if index = incident.SelectDisplaced(d.Incidents, recorded); index >= 0 {
				recorded = incident.CountOmitted(recorded, d.Incidents[index])
			}
		}
		if index < 0 {
			d.Incidents[len(d.Incidents)-1] = incident.CountOmitted(d.Incidents[len(d.Incidents)-1], recorded)
			return
		}
		d.Incidents = slices.Delete(d.Incidents, index, index+1)
	}
	d.Incidents = append(d.Incidents, recorded)
}

// CheckIncidentIDs returns an error unless each of ids was assigned to an incident.
func (s State) CheckIncidentIDs(ids []uint64) error {
	for _, id := range ids {
		if id == 0 || id > s.getLastIncidentID() {
			return kv.NewError(pb.Code_CODE_NOT_FOUND, "no incident has id=%d: `perkv incident list` shows the ids", id)
		}
	}
	return nil
}

func (d Draft) acknowledgeIncidents(ids []uint64) error {
	if err := d.CheckIncidentIDs(ids); err != nil {
		return err
	}
	d.Incidents = slices.Clone(d.Incidents)
	for index, recorded := range d.Incidents {
		if slices.Contains(ids, recorded.Id) {
			d.Incidents[index] = recorded.CloneVT()
			d.Incidents[index].IsAcknowledged = true
		}
	}
	return nil
}
