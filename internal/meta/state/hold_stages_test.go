package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Timestamps and uptimes have the same unit here. The caller holds three future times, and then mostly the present.
func TestStagesKeepEveryPromiseAndDelayGCByAtMostTwiceTheTTL(t *testing.T) {
	const ttlMs = 20
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		draft := Draft{State{&pb.MetaState{}}}
		var promises []*pb.HoldRecord
		for ; draft.UptimeMs < 1000; draft.UptimeMs++ {
			if isFuture := len(promises) < 3; isFuture || random.Uint64N(2+seed) == 0 {
				heldTS := draft.UptimeMs
				if isFuture {
					heldTS += random.Uint64N(900)
				}
				hold := &pb.HoldRecord{Timestamp: heldTS, ExpiryUptimeMs: heldTS + ttlMs}
				if promises = append(promises, hold); len(draft.Holds) > 0 {
					hold = extendHold(draft.Holds[0], hold, ttlMs)
				}
				draft.Holds = []*pb.HoldRecord{hold}
			}
			draft.Holds = slices.DeleteFunc(draft.Holds, func(hold *pb.HoldRecord) bool { return hold.ExpiryUptimeMs <= draft.UptimeMs })
			draft.expireHoldStages()
			for _, promise := range promises {
				if promise.ExpiryUptimeMs > draft.UptimeMs && (len(draft.Holds) == 0 || draft.Holds[0].Timestamp > promise.Timestamp) {
					t.Fatalf("seed=%d uptime_ms=%d: holds=%v: expected one that protects %v", seed, draft.UptimeMs, draft.Holds, promise)
				}
			}
			if len(draft.Holds) > 0 && draft.Holds[0].Timestamp+2*ttlMs < draft.UptimeMs {
				t.Fatalf("seed=%d uptime_ms=%d: holds=%v: expected an age of at most %d", seed, draft.UptimeMs, draft.Holds, 2*ttlMs)
			}
		}
	}
}
