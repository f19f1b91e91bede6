package batch

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recentWrites remembers the keys that a client's batches have just committed. A batch on such a key would probably meet that commit
// above its prefetched start timestamp, or its unresolved lock, and fall back. Each slot has the upper half of a key's hash and the
// lower half of a time in milliseconds. The table is advisory: a collision costs at most one attempt on the slower path.
type recentWrites [1024]atomic.Uint64

func getMilliseconds() uint32 { return uint32(time.Now().UnixMilli()) }

func (w *recentWrites) recordKeys(operations []*pb.BatchOperation) {
	now := getMilliseconds()
	for _, operation := range operations {
		hash := uint64(reservation.HashKey(operation.Key))
		w[hash%uint64(len(w))].Store(hash>>32<<32 | uint64(now))
	}
}

// containsAnyKey ignores queuedKey and companionKey, which may be nil.
func (w *recentWrites) containsAnyKey(operations []*pb.BatchOperation, queuedKey, companionKey []byte) bool {
	for _, operation := range operations {
		if bytes.Equal(operation.Key, queuedKey) || bytes.Equal(operation.Key, companionKey) {
			continue
		}
		hash := uint64(reservation.HashKey(operation.Key))
		if slot := w[hash%uint64(len(w))].Load(); slot>>32 == hash>>32 &&
			time.Duration(getMilliseconds()-uint32(slot))*time.Millisecond <= metaclient.MaxPrefetchAge {
			return true
		}
	}
	return false
}
