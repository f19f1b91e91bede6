package simulation

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// checkIncidents fails on an incident that the injected faults cannot justify. A faulty or lost disk can look like a loss on a
// majority of its own role. Nothing that the simulation injects can make the oracle or a range's leader lose acknowledged entries.
func (s *simulation) checkIncidents(ctx context.Context) error {
	status, err := s.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	s.faults.mutex.Lock()
	defer s.faults.mutex.Unlock()
	hasDamagedStore, hasDamagedMember := s.faults.damageCounts[testcluster.RoleStore] > 0, s.faults.damageCounts[testcluster.RoleMeta] > 0
	for _, incident := range status.Incidents {
		isJustified := false
		switch {
		case incident.Kind == pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED,
			incident.Kind == pb.IncidentKind_INCIDENT_KIND_PEER_LOST && len(incident.Ranges) > 0:
			isJustified = hasDamagedStore
		case incident.Kind == pb.IncidentKind_INCIDENT_KIND_PEER_LOST, incident.Kind == pb.IncidentKind_INCIDENT_KIND_META_STATE_LOST:
			isJustified = hasDamagedMember
		}
		if !isJustified {
			return fmt.Errorf("incident={%v} has_damaged_store=%t has_damaged_member=%t: expected no such incident",
				incident, hasDamagedStore, hasDamagedMember)
		}
		s.incidentKinds = append(s.incidentKinds, incident.Kind)
	}
	return nil
}
