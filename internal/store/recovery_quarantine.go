package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A damaged table costs the replicas that had records in its damaged blocks, and never the node's id, log or votes.
// The engine quarantines those replicas. Their groups vote and append as uninitialized ones until a peer sends a snapshot.

// recoveryInterval spaces the attempts to prove that damaged data is no longer needed.
const recoveryInterval = time.Second

// repairEngine precedes startComponents after a run that ended with cause, an mvcc.ErrCorrupt. If the whole engine is
// unusable, it changes none of its files and returns multiraft.ErrStaleDisk, but only once no range needs this node id.
func (s *store) repairEngine(ctx context.Context, cause error, registration *pb.RegisterStoreResponse) error {
	config := engine.Config{FS: s.directory.GetFS(), Directory: s.directory.GetNodePath("engine"), Logger: s.logger}
	config.IsDiskFull = func() bool {
		_, isFull := s.directory.CheckSpace() // Each repaired table changes the space, and no periodic check runs yet.
		return isFull
	}
	damage := mvcc.RepairTables(mvcc.Config{Config: config}, cause, registration.ReadSafePoint, registration.OutcomeGcSafePoint)
	if !errors.Is(damage, mvcc.ErrCorrupt) {
		return damage
	}
	// The host never starts. It tells restarted peers whether the log holds entries that they lack, and sends those.
	if err := s.openHost(nil); err != nil {
		return err
	}
	s.host.ServeLog()
	return s.awaitRetirement(ctx, damage)
}

// awaitRetirement returns multiraft.ErrStaleDisk once no range needs this node id, which damage keeps from serving. Until
// then, the operator can restore the files and restart the store.
func (s *store) awaitRetirement(ctx context.Context, damage error) error {
	s.logger.Error("the store keeps its files and its id, and rejoins once its ranges have a quorum without it", "cause", damage)
	for attemptCount := 0; ; attemptCount++ {
		err := s.verifyQuorums(ctx, s.nodeID)
		if err == nil {
			return fmt.Errorf("%w: %v", multiraft.ErrStaleDisk, damage)
		}
		if attemptCount%60 == 0 {
			s.logger.Error("a range may still need the damaged store", "cause", damage, "error", err)
		}
		if retry.Sleep(ctx, recoveryInterval) != nil {
			return ctx.Err()
		}
	}
}

// declareLogLost ends the wait of restarted peers for a log that cannot be read. A later start ends the declaration.
func (s *store) declareLogLost() {
	request := &pb.DeclareNodeLostRequest{NodeId: s.nodeID} // Meta refuses it until the store counts as down.
	for s.meta.Call(s.ctx, transport.MethodDeclareNodeLost, request, &pb.Empty{}) != nil &&
		retry.Sleep(s.ctx, heartbeatInterval) == nil {
	}
}

// startQuarantine follows the addition of the stored replicas, and precedes the start of the host.
func (s *store) startQuarantine() (err error) {
	if !s.engine.HasQuarantine() {
		return nil
	}
	if s.quarantined, err = s.host.ListUninitializedReplicas(); err != nil {
		return err
	}
	s.tasks.Go(func() {
		for s.engine.HasQuarantine() && retry.Sleep(s.ctx, recoveryInterval) == nil {
			_ = s.checkEngineError(s.releaseQuarantine()) // It is repeated while the disk is full.
		}
	})
	return nil
}

// checkQuarantine returns an error while a replica that may have lost records is neither replaced nor removed.
func (s *store) checkQuarantine() error {
	if index := slices.IndexFunc(s.quarantined, s.host.IsUninitialized); index >= 0 {
		return fmt.Errorf("a table was corrupt, or a full disk has discarded a replica: range_id=%d waits for a snapshot from an intact replica",
			s.quarantined[index].GroupID)
	}
	return nil
}

// checkSnapshotIndex refuses a snapshot after which a quarantined replica would apply a split again. The groups that
// the split created may have truncated their logs since.
func (s *store) checkSnapshotIndex(groupID, index uint64) error {
	for _, replica := range s.quarantined {
		if replica.GroupID == groupID && index < replica.SplitIndex {
			return fmt.Errorf("snapshot of range_id=%d has index=%d: expected at least %d", groupID, index, replica.SplitIndex)
		}
	}
	return nil
}

// releaseQuarantine deletes the data that no replica owns, once checkQuarantine proves that no group needs it: each
// group of the log then has a leader's snapshot, or a committed membership without its replica.
func (s *store) releaseQuarantine() error {
	if s.checkQuarantine() != nil {
		s.removeExcludedReplicas()
		return nil
	}
	unusedSpans := s.replicas.listUnusedSpans()
	for _, span := range unusedSpans {
		if s.replicas.claimSpan(span) != nil {
			return nil
		}
		defer s.replicas.releaseSpan(span)
	}
	return s.engine.ReleaseQuarantine(unusedSpans)
}

// removeExcludedReplicas removes the replicas that were replaced while the store was down. No leader contacts those.
func (s *store) removeExcludedReplicas() {
	_ = s.visitRoutes(s.ctx, func(route *pb.RangeRoute) { // The caller repeats it.
		if kv.FindReplica(route.Range.Membership, s.nodeID) == 0 {
			s.host.RemoveIfExcluded(route.Range.RangeId, route.Range.Membership)
		}
	})
}

// listUnusedSpans returns the spans outside every replica, as descriptors without a range id.
func (x *replicaIndex) listUnusedSpans() (spans []*pb.RangeDescriptor) {
	var startKey []byte
	for view := range x.listViews() {
		if bytes.Compare(startKey, view.descriptor.StartKey) < 0 {
			spans = append(spans, &pb.RangeDescriptor{StartKey: startKey, EndKey: view.descriptor.StartKey})
		}
		if startKey = view.descriptor.EndKey; len(startKey) == 0 {
			return spans
		}
	}
	return append(spans, &pb.RangeDescriptor{StartKey: startKey})
}
