package meta

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/oracle"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// estimateCreationTimestamp returns the time of the cluster's creation. Data format 1 did not record it, so the result is
// then the oldest timestamp in current, which may follow some commits.
func estimateCreationTimestamp(current state.State) kv.Timestamp {
	timestamp := cmp.Or(oracle.GetCreationTimestamp(current.FirstOracleBound), current.ReadSafePoint)
	for _, sample := range current.Samples {
		timestamp = cmp.Or(timestamp, sample.Timestamp)
	}
	return cmp.Or(timestamp, oracle.GetCreationTimestamp(current.OracleBound))
}

func (b statusBuilder) addSafePoints(uptimeMs uint64, unsettled *pb.KeySpan) {
	current := b.current
	b.ReadSafePoint, b.GcSafePoint = current.ReadSafePoint, current.GcSafePoint
	b.EffectiveGcRetentionMs = current.GetEffectiveRetentionMs()
	if current.OutcomeSafePoint != state.InitialOutcomeSafePoint {
		b.OutcomeSafePoint = cmp.Or(current.OutcomeSafePoint, current.ReadSafePoint)
	}
	b.CreationTs = estimateCreationTimestamp(current)
	holds := slices.SortedStableFunc(slices.Values(current.Holds), func(x, y *pb.HoldRecord) int {
		return cmp.Compare(x.Timestamp, y.Timestamp)
	})
	for _, hold := range holds[:min(len(holds), MaxStatusHoldCount)] {
		remainingMs := hold.ExpiryUptimeMs - min(uptimeMs, hold.ExpiryUptimeMs)
		b.Holds = append(b.Holds, &pb.Hold{Name: hold.Name, Timestamp: hold.Timestamp, TtlMs: remainingMs})
	}
	if unsettled != nil && b.GcSafePoint < b.ReadSafePoint && uptimeMs > current.GcRoundUptimeMs+gcRoundTimeoutMs {
		b.addProblem("version GC waits for the locks in [%.64q, %.64q) to be settled: make those ranges available",
			unsettled.StartKey, unsettled.EndKey)
	}
}
