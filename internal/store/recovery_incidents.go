package store

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startOutbox precedes the start of the host.
func (s *store) startOutbox() {
	s.outbox = incident.OpenOutbox(s.directory, func() bool { return s.features.IsActive(version.Incidents) }, s.logger)
	s.tasks.Go(func() {
		s.outbox.DeliverReports(s.ctx, func(ctx context.Context, report *pb.IncidentReport) error {
			return s.meta.Call(ctx, transport.MethodReportIncident, report, &pb.Empty{})
		})
	})
}

// startBound is the complete_ts of a replica's checkpoint. It also holds for the ranges that later splits create.
type startBound struct {
	descriptor *pb.RangeDescriptor
	completeTS kv.Timestamp
}

// measureStartBounds precedes the start of the host, which applies entries.
func (s *store) measureStartBounds() error {
	for view := range s.replicas.listViews() {
		completeTS, err := view.columns.GetCompleteTS(view.idleMarkTS)
		if err != nil {
			return err
		}
		s.startBounds = append(s.startBounds, startBound{view.descriptor, completeTS})
	}
	return nil
}

// findFirstUncertainTS returns the lowest timestamp of a commit that the logs of groups may have lost, or 0 if that is unknown.
func (s *store) findFirstUncertainTS(groups []multiraft.DiscardedEntries, spans map[uint64]*pb.KeySpan) kv.Timestamp {
	firstTS := ^kv.Timestamp(0)
	for _, entries := range groups {
		span := spans[entries.GroupID]
		index := sort.Search(len(s.startBounds), func(index int) bool {
			return bytes.Compare(s.startBounds[index].descriptor.StartKey, span.GetStartKey()) > 0
		}) - 1
		if span == nil || index < 0 || !kv.ContainsKey(s.startBounds[index].descriptor, span.StartKey) {
			return 0
		}
		firstTS = min(firstTS, s.startBounds[index].completeTS+1)
	}
	return firstTS
}

// recordDiscard implements multiraft.Config.RecordDiscard.
func (s *store) recordDiscard(discard multiraft.Discard) error {
	kind, summary := s.describeDiscard(discard)
	first := discard.Groups[0]
	record := incident.NewIncident(kind, s.nodeID, time.Now(), uint64(discard.PeerID), first.GroupID, first.Term, first.FirstIndex)
	record.Summary = summary
	spans := map[uint64]*pb.KeySpan{}
	for view := range s.replicas.listViews() {
		spans[view.descriptor.RangeId] = &pb.KeySpan{StartKey: view.descriptor.StartKey, EndKey: view.descriptor.EndKey}
	}
	for _, entries := range discard.Groups {
		incident.AddRange(record, &pb.AffectedRange{
			RangeId: entries.GroupID, Span: spans[entries.GroupID], StoreIds: incident.ListStoreIDs(entries.Membership),
			FirstIndex: entries.FirstIndex, LastIndex: entries.LastIndex,
		})
	}
	if discard.Cause == multiraft.DiscardLostPeer {
		record.FirstUncertainTs = s.findFirstUncertainTS(discard.Groups, spans)
	}
	return s.outbox.AddReport(&pb.IncidentReport{Incident: record})
}

func (s *store) describeDiscard(discard multiraft.Discard) (kind pb.IncidentKind, summary string) {
	switch discard.Cause {
	case multiraft.DiscardCorruptEntries:
		return pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED, fmt.Sprintf("store %d discarded corrupt log entries that no other "+
			"store has, which lost a commit if another store's disk lost its last syncs too", s.nodeID)
	case multiraft.DiscardLostPeer:
		return pb.IncidentKind_INCIDENT_KIND_PEER_LOST, fmt.Sprintf("the restarted store %d continued without the log of the lost "+
			"store %d, which lost a commit if the disk of store %[1]d lost its last syncs", s.nodeID, discard.PeerID)
	default:
		return pb.IncidentKind_INCIDENT_KIND_LOG_CONFLICT, fmt.Sprintf("store %d stopped because the leader on store %d lacks its "+
			"committed entries, so its data directory may hold their only copy", s.nodeID, discard.PeerID)
	}
}
