package meta

import (
	"math/rand/v2"
	"slices"
	"sync"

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
