package multiraft

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// IsSyncedByAllVoters reports whether the replica leads, and every voter has synced its log up to index.
func (g *Group) IsSyncedByAllVoters(ctx context.Context, index uint64) bool {
	isSynced, err := callOnLoop(ctx, g.loop, func() (bool, error) {
		if g.isRemoved || !g.isLeader() || g.leader.syncedIndex < index {
			return false, nil
		}
		return !slices.ContainsFunc(g.voters.replicaIDs, func(replicaID kv.ReplicaID) bool {
			f := g.findFollower(replicaID)
			return replicaID != g.replicaID && (f == nil || f.match < index)
		}), nil
	})
	return err == nil && isSynced
}
