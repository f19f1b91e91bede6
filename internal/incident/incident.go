// Package incident records the events that may have lost acknowledged data. Each needs faulty or lost disks on a majority of a
// group, or looks the same to every node as an event that does.
//
// A node adds an incident to its Outbox, which delivers it to the meta leader. Meta replicates it, and lists it as a problem until
// an operator acknowledges it.
//
// Invariants:
//  1. Once version.Incidents is active, a node's record is durable before the node gives up the evidence.
//  2. Delivery is at least once. Reports of one event have one fingerprint, so meta records the event once.
//  3. Every list is bounded. An incident that exceeds the capacity is counted in the last one. In meta's log, a more severe incident
//     displaces a less severe one instead, and counts it.
package incident

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// MaxCount bounds the incidents of an Outbox, and those of meta's log.
	MaxCount = 64

	maxRangeCount          = 64
	maxDescribedRangeCount = 3
	maxBoundSize           = 128
	recoverySeverity       = 2
)

// NewIncident returns an incident of nodeID at now. identity distinguishes the event from that node's other events of kind.
func NewIncident(kind pb.IncidentKind, nodeID kv.NodeID, now time.Time, identity ...uint64) *pb.Incident {
	hash := fnv.New64a()
	fmt.Fprint(hash, int32(kind), nodeID, identity)
	return &pb.Incident{Fingerprint: hash.Sum64(), Kind: kind, NodeId: nodeID, UnixTimeMs: now.UnixMilli()}
}

// AddRange lists affected in incident, or only counts it if the list is full. It widens a span that has long bounds.
func AddRange(incident *pb.Incident, affected *pb.AffectedRange) {
	if len(incident.Ranges) == maxRangeCount {
		incident.OmittedRangeCount++
		return
	}
	startKey, endKey := affected.Span.GetStartKey(), affected.Span.GetEndKey()
	if len(endKey) > maxBoundSize {
		endKey = slices.Clone(endKey[:maxBoundSize])
		for len(endKey) > 0 && endKey[len(endKey)-1] == 0xff {
			endKey = endKey[:len(endKey)-1]
		}
		if len(endKey) > 0 {
			endKey[len(endKey)-1]++
		}
	}
	affected.Span = &pb.KeySpan{StartKey: bytes.Clone(startKey[:min(len(startKey), maxBoundSize)]), EndKey: endKey}
	incident.Ranges = append(incident.Ranges, affected)
}

// ListStoreIDs returns the nodes of membership, which may be nil, in ascending order.
func ListStoreIDs(membership *pb.Membership) (storeIDs []kv.NodeID) {
	for _, replicaID := range kv.ListReplicas(membership) {
		storeIDs = append(storeIDs, kv.GetNodeID(replicaID))
	}
	slices.Sort(storeIDs)
	return storeIDs
}

// CountOmitted returns a copy of last that also stands for omitted, and is not acknowledged.
func CountOmitted(last, omitted *pb.Incident) *pb.Incident {
	last = last.CloneVT()
	last.OmittedIncidentCount += 1 + omitted.OmittedIncidentCount
	last.IsAcknowledged = false
	return last
}

// getSeverity is highest for a recovery, and lowest for a lost peer, which loses nothing unless a second disk is faulty.
func getSeverity(incident *pb.Incident) int {
	switch incident.Kind {
	case pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, pb.IncidentKind_INCIDENT_KIND_META_RECOVERED:
		return recoverySeverity
	case pb.IncidentKind_INCIDENT_KIND_PEER_LOST:
		return 0
	default:
		return 1
	}
}

// SelectDisplaced returns the index in the full list recorded of the oldest incident with the lowest severity, if added is more severe or
// is a recovery. Otherwise it returns -1.
func SelectDisplaced(recorded []*pb.Incident, added *pb.Incident) int {
	lowest := slices.MinFunc(recorded, func(a, b *pb.Incident) int { return getSeverity(a) - getSeverity(b) })
	if severity := getSeverity(added); severity <= getSeverity(lowest) && severity != recoverySeverity {
		return -1
	}
	return slices.Index(recorded, lowest)
}

// DescribeIncident returns one line with the summary and the first ranges of incident.
func DescribeIncident(incident *pb.Incident) string {
	parts := []string{incident.Summary}
	described := incident.Ranges[:min(len(incident.Ranges), maxDescribedRangeCount)]
	for _, affected := range described {
		end := "the end"
		if endKey := affected.Span.GetEndKey(); len(endKey) > 0 {
			end = fmt.Sprintf("%q", endKey)
		}
		part := fmt.Sprintf("range %d has the stores %v and the keys from %q to %s", affected.RangeId, affected.StoreIds,
			affected.Span.GetStartKey(), end)
		if affected.LastIndex > 0 {
			part += fmt.Sprintf(", and its log entries %d to %d are affected", affected.FirstIndex, affected.LastIndex)
		} else if affected.FirstIndex > 0 {
			part += fmt.Sprintf(", and any log entries from %d on are affected", affected.FirstIndex)
		}
		parts = append(parts, part)
	}
	if rangeCount := uint64(len(incident.Ranges)-len(described)) + incident.OmittedRangeCount; rangeCount > 0 {
		parts = append(parts, fmt.Sprintf("%d more ranges are affected", rangeCount))
	}
	if incident.OmittedIncidentCount > 0 {
		parts = append(parts, fmt.Sprintf("%d other incidents, on any keys, are only in the nodes' logs", incident.OmittedIncidentCount))
	}
	return strings.Join(parts, "; ")
}
