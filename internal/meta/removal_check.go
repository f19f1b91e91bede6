package meta

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// removalCheck collects the proof that no range has a replica on some leaving stores, whose data is deleted once they
// are removed. The directory is no proof, because it may hold the report of a leader that was deposed long ago.
type removalCheck struct {
	mutex   sync.Mutex
	records []*pb.NodeRecord
	request *pb.RemovalCheck // Nil if records is empty.
	vacated *directory.Coverage
}

// checkStores reports whether the proof for records is complete. It starts a new check unless the previous call had the
// same records. A store that has registered since then has another record, and may have received replicas.
func (c *removalCheck) checkStores(records []*pb.NodeRecord) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(records) == 0 {
		c.records, c.request, c.vacated = nil, nil, nil
		return false
	}
	if !slices.Equal(records, c.records) {
		c.records, c.request, c.vacated = records, &pb.RemovalCheck{Id: rand.Uint64()}, &directory.Coverage{}
		for _, record := range records {
			c.request.NodeIds = append(c.request.NodeIds, record.NodeId)
		}
	}
	return c.vacated.FindGap() == nil
}

// recordHeartbeat adds the spans that answer the current check, and returns that check or nil.
func (c *removalCheck) recordHeartbeat(heartbeat *pb.StoreHeartbeatRequest) *pb.RemovalCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.request != nil && heartbeat.RemovalCheckId == c.request.Id {
		for _, span := range heartbeat.VacatedSpans {
			c.vacated.AddSpan(span.StartKey, span.EndKey)
		}
	}
	return c.request
}

func (c *removalCheck) listNodeIDs() []kv.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.request.GetNodeIds()
}

// checkReplicaTargets returns an error if a new replica on one of nodeIDs would contradict a current or a finished check.
func (l *leader) checkReplicaTargets(ctx context.Context, nodeIDs []kv.NodeID) error {
	if err := waitForCallback(ctx, l.ConfirmLeadership); err != nil {
		return err
	}
	checkedIDs := l.removalCheck.listNodeIDs() // First, because a store leaves the check after its removal is applied.
	for _, nodeID := range nodeIDs {
		if slices.Contains(checkedIDs, nodeID) || l.getState().GetNode(nodeID).GetPhase() == pb.NodePhase_NODE_PHASE_REMOVED {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"node_id=%d is being removed: expected a store that stays in the cluster", nodeID)
		}
	}
	return nil
}
