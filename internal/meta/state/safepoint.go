package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxHoldCount        = 100_000
	samplesPerRetention = 32
	roundsPerRetention  = 4
	minRoundIntervalMs  = 1000
	// A GC round is stalled after one round interval, limited to this range.
	minStallDurationMs, maxStallDurationMs = 3000, 10_000
)

// IsGCRoundStalled reports whether the current GC round is overdue, as during the outage of a range.
func (s State) IsGCRoundStalled() bool {
	stallDurationMs := min(max(s.GetSettings().GcRetentionMs/roundsPerRetention, minStallDurationMs), maxStallDurationMs)
	return s.GcSafePoint < s.ReadSafePoint && s.UptimeMs-s.GcRoundUptimeMs >= stallDurationMs
}

// pauseRetention excludes durationMs of uptime from the age of every timestamp sample.
func (d Draft) pauseRetention(durationMs uint64) {
	d.Samples, d.OutcomeSamples = delaySamples(d.Samples, durationMs), delaySamples(d.OutcomeSamples, durationMs)
}

func delaySamples(samples []*pb.TimestampSample, durationMs uint64) (delayed []*pb.TimestampSample) {
	for _, sample := range samples {
		delayed = append(delayed, &pb.TimestampSample{Timestamp: sample.Timestamp, UptimeMs: sample.UptimeMs + durationMs})
	}
	return delayed
}

// addSample returns samples with sample, if one is due, and with at most one sample that is retentionMs old.
func (s State) addSample(samples []*pb.TimestampSample, sample *pb.TimestampSample, retentionMs uint64) []*pb.TimestampSample {
	if len(samples) == 0 || s.UptimeMs-samples[len(samples)-1].UptimeMs >= retentionMs/samplesPerRetention {
		samples = append(slices.Clip(samples), sample)
	}
	for len(samples) > 1 && s.UptimeMs-samples[1].UptimeMs >= retentionMs {
		samples = samples[1:]
	}
	return samples
}

// pauseHolds delays the expiry of every hold by durationMs of uptime.
func (d Draft) pauseHolds(durationMs uint64) {
	d.Holds = slices.Clone(d.Holds)
	for index, hold := range d.Holds {
		d.Holds[index] = hold.CloneVT()
		d.Holds[index].ExpiryUptimeMs += durationMs
		for _, stage := range d.Holds[index].Stages {
			stage.ExpiryUptimeMs += durationMs
		}
	}
}

// advanceSafePoints expires holds, ends the current GC round if its locks are settled, and starts the next if it is
// due. A round raises ReadSafePoint to the newest timestamp that was issued at least the retention time ago.
func (d Draft) advanceSafePoints(tick *pb.MetaTick) {
	isExpired := func(hold *pb.HoldRecord) bool { return hold.ExpiryUptimeMs <= d.UptimeMs }
	if slices.ContainsFunc(d.Holds, isExpired) {
		d.Holds = slices.DeleteFunc(slices.Clone(d.Holds), isExpired)
	}
	d.expireHoldStages()
	retentionMs := d.GetEffectiveRetentionMs()
	d.Samples = d.addSample(d.Samples, tick.Sample, retentionMs)
	d.recordOutcomeSample(tick.Sample)
	if tick.SettledTs == d.ReadSafePoint {
		d.GcSafePoint, d.OutcomeGcSafePoint = d.ReadSafePoint, d.OutcomeSafePoint
	}

	isDue := d.UptimeMs-d.GcRoundUptimeMs >= max(retentionMs/roundsPerRetention, minRoundIntervalMs)
	if !isDue || d.GcSafePoint < d.ReadSafePoint || d.UptimeMs-d.Samples[0].UptimeMs < retentionMs {
		return
	}
	candidate := d.Samples[0].Timestamp
	for _, hold := range d.Holds {
		candidate = min(candidate, hold.Timestamp)
	}
	if candidate > d.ReadSafePoint {
		d.ReadSafePoint, d.GcRoundUptimeMs = candidate, d.UptimeMs
		d.advanceOutcomeSafePoint()
	}
}

// raiseReadSafePoint starts a GC round at ts, whatever the retention and the holds. The oracle has passed ts.
func (d Draft) raiseReadSafePoint(ts kv.Timestamp) {
	if ts > d.ReadSafePoint {
		d.ReadSafePoint, d.GcRoundUptimeMs = ts, d.UptimeMs
		d.Holds = slices.DeleteFunc(slices.Clone(d.Holds), func(hold *pb.HoldRecord) bool { return hold.Timestamp < ts })
	}
}

func (d Draft) setHold(hold *pb.HoldRecord) error {
	if hold.Timestamp < d.ReadSafePoint {
		return kv.NewTooOldError(hold.Timestamp, d.ReadSafePoint)
	}
	switch index, found := d.findHold(hold.Name); {
	case found:
		d.Holds = slices.Clone(d.Holds)
		d.Holds[index] = hold
	case len(d.Holds) >= maxHoldCount:
		return kv.NewError(
			pb.Code_CODE_TOO_LARGE,
			"the cluster has %d holds, which is the limit: delete some",
			maxHoldCount,
		)
	default:
		d.Holds = slices.Insert(slices.Clip(d.Holds), index, hold)
	}
	return nil
}

func (d Draft) deleteHold(name string) {
	if index, found := d.findHold(name); found {
		d.Holds = slices.Concat(d.Holds[:index], d.Holds[index+1:])
	}
}

func (s State) findHold(name string) (int, bool) {
	return slices.BinarySearchFunc(s.Holds, name, func(hold *pb.HoldRecord, name string) int {
		return cmp.Compare(hold.Name, name)
	})
}
