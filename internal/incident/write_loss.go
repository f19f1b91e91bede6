package incident

import pb "github.com/perkv/perkv/proto/perkvpb"

// LosesWrites reports whether recorded has evidence that a range lost entries, other than in `perkv recover`.
func LosesWrites(recorded *pb.Incident) bool {
	return recorded.Kind == pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED || recorded.Kind == pb.IncidentKind_INCIDENT_KIND_LOG_CONFLICT
}
