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
	maxEpochRefusalCount      = 4096
	epochRefusalTTL           = 10 * time.Second // A client retries within two round trips.
	maxSuccessiveRefusalCount = 8
)

// epochRefusal is a DeleteRange request that was answered with EpochNotMatch.
type epochRefusal struct {
	spanHash   uint64
	arrivalTS  kv.Timestamp
	expiryTime time.Time
	count      int // Of successive refusals of the span, including this one.
}

// epochRefusalTable recognizes the retry of a refused DeleteRange, so that a span with steady writes is not refused
// forever. A lost entry costs further retries.
type epochRefusalTable struct {
	seed     maphash.Seed
	mutex    sync.Mutex
	refusals []epochRefusal // Oldest first.
}

func (t *epochRefusalTable) hashSpan(request *kvrpcpb.DeleteRangeRequest) uint64 {
	return maphash.Comparable(t.seed, [2]string{string(request.StartKey), string(request.EndKey)})
}

func (t *epochRefusalTable) addRefusal(request *kvrpcpb.DeleteRangeRequest, arrivalTS kv.Timestamp, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusals = append(t.refusals, epochRefusal{t.hashSpan(request), arrivalTS, time.Now().Add(epochRefusalTTL), count})
	t.refusals = t.refusals[max(len(t.refusals)-maxEpochRefusalCount, 0):]
}

// takeRefusal removes a recent refusal of the span of request that precedes epochTS, and returns its count or 0.
func (t *epochRefusalTable) takeRefusal(request *kvrpcpb.DeleteRangeRequest, epochTS kv.Timestamp) (count int) {
	spanHash := t.hashSpan(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.refusals, func(refusal epochRefusal) bool {
		return refusal.spanHash == spanHash && refusal.arrivalTS <= epochTS && time.Now().Before(refusal.expiryTime)
	})
	if index >= 0 {
		count = t.refusals[index].count
		t.refusals = slices.Delete(t.refusals, index, index+1)
	}
	return count
}
