package store

import (
	"bytes"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
)

// The snapshot for a replica that has missed a split deletes the remainder, the keys that have split off. The replica may have their last
// copy, so they need the proof of an excluded replica. An unfinished recovery does not delay the snapshot, because it waits for that range.

// remainderProof is the last result of checkReplacement for a replica.
type remainderProof struct {
	version    uint64    // Of the replica's descriptor.
	startKey   []byte    // Of the proven keys, or nil if the proof has failed.
	expiryTime time.Time // The sender gives up during a proof of many ranges, so its next attempt reuses the result.
}

// checkReplacement implements multiraft.Config.CheckReplacement.
func (s *store) checkReplacement(sink multiraft.SnapshotSink) error {
	offered := sink.(*incomingSnapshot).descriptor
	view := s.replicas.findSameRange(offered)
	if view == nil || len(offered.EndKey) == 0 || !kv.IsBeforeEnd(offered.EndKey, view.descriptor.EndKey) {
		return nil
	}
	if last := view.remainderProof.Load(); last != nil && bytes.Equal(last.startKey, offered.EndKey) && time.Now().Before(last.expiryTime) {
		return nil
	}
	if err := s.proveKeysReplicated(view.descriptor, offered.EndKey, true); err != nil {
		view.remainderProof.Store(&remainderProof{version: view.descriptor.Version})
		return fmt.Errorf("snapshot of range_id=%d would delete the keys from %.64q on node_id=%d, of which no running store has a newer replica: %w",
			offered.RangeId, offered.EndKey, s.nodeID, err)
	}
	view.remainderProof.Store(&remainderProof{view.descriptor.Version, offered.EndKey, time.Now().Add(replacementTTL)})
	return nil
}

// hasRejectedSnapshot returns the value of ReplicaSummary.has_rejected_snapshot.
func (r *replica) hasRejectedSnapshot() bool {
	last := r.remainderProof.Load()
	return last != nil && last.startKey == nil && last.version == r.view.Load().descriptor.Version
}
