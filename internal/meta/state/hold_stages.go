package state

import (
	"cmp"
	"slices"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxHoldStageCount bounds the stages of a hold. A caller that keeps moving it needs two, and each distant future time another.
const maxHoldStageCount = 8

// extendHold returns a hold that protects the timestamp of requested, and each one of current, until its own expiry. A caller that
// keeps moving the hold in this way delays GC by at most twice ttlMs.
func extendHold(current, requested *pb.HoldRecord, ttlMs uint64) *pb.HoldRecord {
	added := &pb.HoldStage{Timestamp: requested.Timestamp, ExpiryUptimeMs: requested.ExpiryUptimeMs}
	candidates := append([]*pb.HoldStage{added}, current.Stages...)
	if len(current.Stages) == 0 {
		candidates = append(candidates, &pb.HoldStage{Timestamp: current.Timestamp, ExpiryUptimeMs: current.ExpiryUptimeMs})
	}
	slices.SortStableFunc(candidates, func(a, b *pb.HoldStage) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(b.ExpiryUptimeMs, a.ExpiryUptimeMs))
	})
	stages := []*pb.HoldStage{candidates[0]}
	for _, stage := range candidates[1:] {
		switch last := stages[len(stages)-1]; {
		case stage.ExpiryUptimeMs <= last.ExpiryUptimeMs: // An earlier timestamp protects the later ones.
		// The first stage is never extended in this way, so that it ends.
		case len(stages) == maxHoldStageCount, len(stages) > 1 && stage == added && stage.ExpiryUptimeMs-last.ExpiryUptimeMs <= ttlMs:
			stages[len(stages)-1] = &pb.HoldStage{Timestamp: last.Timestamp, ExpiryUptimeMs: stage.ExpiryUptimeMs}
		default:
			stages = append(stages, stage)
		}
	}
	return replaceStages(requested, stages)
}

// replaceStages returns a copy of hold with stages, of which there is at least one.
func replaceStages(hold *pb.HoldRecord, stages []*pb.HoldStage) *pb.HoldRecord {
	replaced := hold.CloneVT()
	replaced.Timestamp, replaced.ExpiryUptimeMs, replaced.Stages = stages[0].Timestamp, stages[len(stages)-1].ExpiryUptimeMs, nil
	if len(stages) > 1 {
		replaced.Stages = stages
	}
	return replaced
}

// expireHoldStages moves each hold to its first stage that has not expired.
func (d Draft) expireHoldStages() {
	isDue := func(hold *pb.HoldRecord) bool {
		return len(hold.Stages) > 1 && hold.Stages[0].ExpiryUptimeMs <= d.UptimeMs
	}
	if !slices.ContainsFunc(d.Holds, isDue) {
		return
	}
	d.Holds = slices.Clone(d.Holds)
	for index := range d.Holds {
		for isDue(d.Holds[index]) {
			d.Holds[index] = replaceStages(d.Holds[index], d.Holds[index].Stages[1:])
		}
	}
}
