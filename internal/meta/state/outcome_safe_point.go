package state

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The outcome safe points advance with the GC rounds. OutcomeSafePoint changes only when a round starts, and OutcomeGcSafePoint
// follows when it ends. Every range leader therefore knows a value before any replica deletes outcomes at it.
//
// Invariant: both are 0 until version.OutcomeColumn is active. From then on OutcomeGcSafePoint <= OutcomeSafePoint, and both are at
// least every ReadSafePoint that a store has received without them.

// InitialOutcomeSafePoint is the value of both outcome safe points while no outcome has been lost.
const InitialOutcomeSafePoint = 1

// recordOutcomeSample starts the outcome safe points once the cluster is finalized, and adds sample to OutcomeSamples if one is due.
func (d Draft) recordOutcomeSample(sample *pb.TimestampSample) {
	if !d.IsActive(version.OutcomeColumn) {
		return
	}
	if d.OutcomeSafePoint == 0 {
		// Stores may collect up to ReadSafePoint without saving outcomes.
		d.OutcomeSafePoint = max(d.ReadSafePoint, InitialOutcomeSafePoint)
		d.OutcomeGcSafePoint = d.OutcomeSafePoint
	}
	d.OutcomeSamples = d.addSample(d.OutcomeSamples, sample, kv.GetOutcomeRetentionMs(d.GetSettings()))
}

// advanceOutcomeSafePoint raises OutcomeSafePoint to the newest timestamp that was issued at least the outcome retention ago, and
// at most to ReadSafePoint. It never lowers it, so a longer retention brings no expired outcome back.
func (d Draft) advanceOutcomeSafePoint() {
	if len(d.OutcomeSamples) > 0 && d.UptimeMs-d.OutcomeSamples[0].UptimeMs >= kv.GetOutcomeRetentionMs(d.GetSettings()) {
		d.OutcomeSafePoint = max(d.OutcomeSafePoint, min(d.OutcomeSamples[0].Timestamp, d.ReadSafePoint))
	}
}

// discardOutcomes raises both outcome safe points to ts, unless the cluster keeps no outcomes.
func (d Draft) discardOutcomes(ts kv.Timestamp) {
	if d.OutcomeSafePoint != 0 {
		d.OutcomeSafePoint, d.OutcomeGcSafePoint = max(d.OutcomeSafePoint, ts), max(d.OutcomeGcSafePoint, ts)
	}
}
