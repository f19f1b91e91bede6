package store

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// loggedSplit implements multiraft.Split for the first range that a split command creates. Ranges never merge and keep
// their start key, so once the command has taken effect, every later descriptor that contains key has rangeID.
type loggedSplit struct {
	store   *store
	version uint64 // The command takes effect only at this version of its range.
	key     []byte
	rangeID kv.RangeID
}

// decodeSplit implements multiraft.Config.DecodeSplit.
func (s *store) decodeSplit(data []byte) multiraft.Split {
	kind, version, payload, hasHeader := decodeCommand(data)
	var command pb.SplitCommand
	if !hasHeader || kind != commandSplit || command.UnmarshalVT(payload) != nil ||
		len(command.Keys) == 0 || len(command.RangeIds) == 0 {
		return nil
	}
	return loggedSplit{store: s, version: version, key: command.Keys[0], rangeID: command.RangeIds[0]}
}

// GetGroupID implements multiraft.Split.
func (l loggedSplit) GetGroupID() uint64 { return l.rangeID }

// IsVoidInSnapshot implements multiraft.Split.
func (l loggedSplit) IsVoidInSnapshot(sink multiraft.SnapshotSink) bool {
	return kv.ContainsKey(sink.(*incomingSnapshot).descriptor, l.key)
}

// ResolveOutcome implements multiraft.Split.
func (l loggedSplit) ResolveOutcome(ctx context.Context, replicaID kv.ReplicaID) multiraft.SplitOutcome {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, response := &pb.LocateRangesRequest{Key: l.key, Limit: 1}, new(pb.LocateRangesResponse)
	if l.store.meta.Call(ctx, transport.MethodLocateRanges, request, response) != nil || len(response.Routes) == 0 {
		return multiraft.SplitUnknown
	}
	return l.inferOutcome(response.Routes[0].Range, replicaID)
}

// inferOutcome holds for every committed descriptor that contains key, however old it is.
func (l loggedSplit) inferOutcome(descriptor *pb.RangeDescriptor, replicaID kv.ReplicaID) multiraft.SplitOutcome {
	switch {
	case descriptor.GetRangeId() == l.rangeID:
		return multiraft.SplitCommitted
	case descriptor.GetVersion() > l.version, multiraft.ExcludesReplica(descriptor.GetMembership(), replicaID):
		return multiraft.SplitVoid
	}
	return multiraft.SplitUnknown
}
