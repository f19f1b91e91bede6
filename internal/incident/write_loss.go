package incident

import pb "github.com/perkv/perkv/proto/perkvpb"

// LosesWrites reports whether recorded has evidence that a range lost entries, other than in `perkv recover`.
func LosesWrites(recorded *pb.Incident) bool {
	return recorded.Kind == pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED || recorded.Kind == pb.IncidentKind_INCIDENT_KIND_LOG_CONFLICT
}

// MayLoseWrites is LosesWrites, and also holds if a range has continued without the log of a lost store. That loses a write only if
// a second disk is old, which no node can see.
func MayLoseWrites(recorded *pb.Incident) bool {
	return LosesWrites(recorded) || recorded.Kind == pb.IncidentKind_INCIDENT_KIND_PEER_LOST && len(recorded.Ranges) > 0
}
