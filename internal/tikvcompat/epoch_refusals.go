package tikvcompat

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/internal/kv"
)

const (
	maxEpochRefusalCount = 4096
	epochRefusalTTL      = 10 * time.Second // A client retries within two round trips.
)

// epochRefusal is a DeleteRange request that was answered with EpochNotMatch.
type epochRefusal struct {
	spanHash     uint64
	arrivalTS    kv.Timestamp
	expiryTime   time.Time
	count        int    // Of successive refusals of the span, including this one.
	resumeWrites func() // Nil unless the refusal has paused the writes to the span.
}

// epochRefusalTable recognizes the retry of a refused DeleteRange, so that a span with steady writes is not refused
// forever. A lost entry, or one that another call takes, affects only progress.
type epochRefusalTable struct {
	seed     maphash.Seed
	mutex    sync.Mutex
	refusals []epochRefusal // Oldest first.
}

func (t *epochRefusalTable) hashSpan(request *kvrpcpb.DeleteRangeRequest) uint64 {
	return maphash.Comparable(t.seed, [2]string{string(request.StartKey), string(request.EndKey)})
}

func (t *epochRefusalTable) addRefusal(request *kvrpcpb.DeleteRangeRequest, refusal epochRefusal) {
	refusal.spanHash, refusal.expiryTime = t.hashSpan(request), time.Now().Add(epochRefusalTTL)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusals = append(t.refusals, refusal)
	t.refusals = t.refusals[max(len(t.refusals)-maxEpochRefusalCount, 0):]
}

// takeRefusal removes a recent refusal of the span of request that precedes epochTS, and returns it or a zero value.
func (t *epochRefusalTable) takeRefusal(request *kvrpcpb.DeleteRangeRequest, epochTS kv.Timestamp) (taken epochRefusal) {
	spanHash := t.hashSpan(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.refusals, func(refusal epochRefusal) bool {
		return refusal.spanHash == spanHash && refusal.arrivalTS <= epochTS && time.Now().Before(refusal.expiryTime)
	})
	if index >= 0 {
		taken = t.refusals[index]
		t.refusals = slices.Delete(t.refusals, index, index+1)
	}
	return taken
}
