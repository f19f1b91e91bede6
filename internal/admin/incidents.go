package admin

import (
	"context"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Incident is an event that may have lost acknowledged data.
type Incident struct {
	ID                   uint64          `json:"id"`
	Kind                 string          `json:"kind"`
	Time                 time.Time       `json:"time"`
	NodeID               kv.NodeID       `json:"node_id"`
	Summary              string          `json:"summary"`
	Ranges               []AffectedRange `json:"ranges"`
	OmittedRangeCount    uint64          `json:"omitted_range_count"`
	OmittedIncidentCount uint64          `json:"omitted_incident_count"`
	IsAcknowledged       bool            `json:"is_acknowledged"`
}

// AffectedRange names the keys and log entries that an incident concerns. An index is 0 if it is unknown.
type AffectedRange struct {
	RangeID    uint64      `json:"range_id"`
	StartKey   string      `json:"start_key"`
	EndKey     string      `json:"end_key"`
	StoreIDs   []kv.NodeID `json:"store_ids"`
	FirstIndex uint64      `json:"first_index"`
	LastIndex  uint64      `json:"last_index"`
}

// AcknowledgeIncidents removes the incidents with ids from the problems of the status. They stay in Status.Incidents.
func (s *Session) AcknowledgeIncidents(ctx context.Context, ids ...uint64) error {
	return s.Meta.Call(ctx, transport.MethodAcknowledgeIncidents, &pb.AcknowledgeIncidentsRequest{Ids: ids}, &pb.Empty{})
}

func convertIncident(incident *pb.Incident) Incident {
	return Incident{
		ID: incident.Id, Kind: strings.ToLower(strings.TrimPrefix(incident.Kind.String(), "INCIDENT_KIND_")),
		Time: time.UnixMilli(incident.UnixTimeMs).UTC(), NodeID: incident.NodeId, Summary: incident.Summary,
		OmittedRangeCount: incident.OmittedRangeCount, OmittedIncidentCount: incident.OmittedIncidentCount,
		IsAcknowledged: incident.IsAcknowledged,
		Ranges: convertSlice(incident.Ranges, func(affected *pb.AffectedRange) AffectedRange {
			return AffectedRange{
				RangeID: affected.RangeId, StartKey: EscapeBytes(affected.Span.GetStartKey()), EndKey: EscapeBytes(affected.Span.GetEndKey()),
				StoreIDs: append([]kv.NodeID{}, affected.StoreIds...), FirstIndex: affected.FirstIndex, LastIndex: affected.LastIndex,
			}
		}),
	}
}
