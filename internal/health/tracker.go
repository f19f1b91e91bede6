package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// A node becomes slow after it has been an outlier for confirmationDelay, or for twice as long if its excess is
	// below severeExcess. It is recovering once it has not been one for confirmationDelay.
	confirmationDelay = 1500 * time.Millisecond
	severeExcess      = 25 * time.Millisecond
	// That last delay doubles, up to maxFlapCount times, whenever the node becomes slow again before its leaders have begun to return.
	maxFlapCount = 4
	// maxUpdateStep bounds the evidence of one update, so that a pause of the caller confirms nothing.
	maxUpdateStep = 750 * time.Millisecond
	// A node that is still an outlier persistenceDelay after its verdict is slow without its leaders too.
	persistenceDelay = 3 * time.Second
	// A recovering node leads nothing for minHoldDuration, doubled for each relapse up to maxRelapseCount. Its share of
	// the leaders then grows for rampDuration. Relapses are forgotten after relapseMemory without one.
	minHoldDuration = 30 * time.Second
	maxRelapseCount = 5
	rampDuration    = 30 * time.Second
	relapseMemory   = 30 * time.Minute
	// Two excesses are similar unless one exceeds similarityFactor times the other.
	similarityFactor = 2
	// A load that follows the leaders makes their new node an outlier within successionDelay of the verdict.
	// Jitter takes longer to measure. Among more than maxSuccessionNodeCount nodes, an unrelated one has nearly always just recovered.
	successionDelay        = 10 * time.Second
	jitterSuccessionDelay  = time.Minute
	maxSuccessionNodeCount = 7
	// maxLoadExcess is the most that the load of a single leader explains. It is far below the excess of a node whose probes fail.
	maxLoadExcess = 100 * time.Millisecond
	// Jitter makes at most one node in jitterNodeDivisor slow, because the other nodes take its load.
	jitterNodeDivisor = 5
)

// State is the health of a running node.
type State uint8

// The states.
const (
	StateHealthy    State = iota
	StateSlow             // The node is an outlier.
	StateRecovering       // The node was slow, and does not have its full share of the leaders yet.
)

func (s State) String() string { return [...]string{"healthy", "slow", "recovering"}[s] }

// Verdict is the health of one node. The zero value is a healthy node.
type Verdict struct {
	State   State
	Outlier // The latest. It is zero for a healthy node, and for a verdict that was adopted from Node.WasAvoided.
	// IsPersistent means that the node is slow, and has stayed so without its leaders. Its load is then not the cause.
	IsPersistent bool
	// LeaderReduction is the fraction of its share of the leaders that the node must not have, from 0 to 1.
	LeaderReduction float64
	// RecentExcess is the excess of a node that is an outlier, or just was, whatever its State: the number of slow nodes is limited.
	RecentExcess time.Duration
}

// IsFasterThan reports whether the node is much faster than the one with the verdict slow. Two trackers that disagree on which of two
// similar outliers is slow thus prefer neither.
func (v Verdict) IsFasterThan(slow Verdict) bool {
	return similarityFactor*v.RecentExcess < slow.Excess
}

// IsAvoided reports whether other nodes should lead, and be queried, in place of the node.
func (v Verdict) IsAvoided() bool { return v.LeaderReduction == 1 }

// IsConclusive reports whether the node is slow, and a false verdict is unlikely. An expensive reaction waits for it.
func (v Verdict) IsConclusive() bool {
	return v.State == StateSlow && (v.IsPersistent || v.Excess >= severeExcess)
}

// Tracker derives verdicts from successive measurements. The zero value is ready for use. It is not safe for
// concurrent use.
type Tracker struct {
	// HasOneLeader means that one node takes the whole load anyway, so that all others may be slow if their excess is severe.
	HasOneLeader bool

	updateTime time.Time
	histories  map[kv.NodeID]*history
}

// history is the state of one node.
type history struct {
	seenTime time.Time     // Of the last update that measured the node.
	evidence time.Duration // From 0 to confirmationDelay. It grows while the node is an outlier, and otherwise shrinks.

	recentExcess time.Duration // The last one, until evidence is 0 and the node is no outlier.

	isSlow       bool
	outlier      Outlier
	peakExcess   time.Duration // Since verdictTime.
	verdictTime  time.Time     // When the node last became slow.
	outlierTime  time.Time     // When it last was an outlier while it was slow.
	holdEndTime  time.Time     // When its leaders begin to return. It is meaningless while isSlow.
	relapseCount int
	flapCount    int

	overloadReduction float64 // The least LeaderReduction. See recordOverload.

	// Until toleranceEndTime, an excess of up to toleratedExcess is attributed to the node's load. See findLoadExcess.
	toleratedExcess  time.Duration
	toleranceEndTime time.Time
}

// UpdateVerdicts records measurements, and returns a verdict for each of their nodes. Calls should be less than
// maxUpdateStep apart.
func (t *Tracker) UpdateVerdicts(measurements Measurements, now time.Time) map[kv.NodeID]Verdict {
	if t.histories == nil {
		t.histories, t.updateTime = map[kv.NodeID]*history{}, now
	}
	elapsed, outliers := min(now.Sub(t.updateTime), maxUpdateStep), FindOutliers(measurements)
	t.updateTime = now
	relievedLevel := findRelievedLevel(measurements.Nodes)
	var running []*history
	var confirmedIDs []kv.NodeID
	for _, node := range measurements.Nodes {
		h := t.histories[node.ID]
		if h == nil {
			h = &history{}
			if node.WasAvoided {
				h.holdEndTime = now.Add(minHoldDuration)
			}
			t.histories[node.ID] = h
		}
		running = append(running, h)
		h.recordOverload(node.OverloadLevel, relievedLevel, elapsed)
		if h.recordMeasurement(outliers[node.ID], elapsed, now); !h.isSlow && h.evidence == confirmationDelay {
			confirmedIDs = append(confirmedIDs, node.ID)
		}
	}
	slices.SortStableFunc(confirmedIDs, func(a, b kv.NodeID) int { return cmp.Compare(outliers[b].Excess, outliers[a].Excess) })
	for _, nodeID := range confirmedIDs {
		h, outlier := t.histories[nodeID], outliers[nodeID]
		if loadExcess := t.findLoadExcess(running, h, now); !h.isAvoided(now) && outlier.Excess <= similarityFactor*loadExcess {
			h.toleratedExcess, h.toleranceEndTime = similarityFactor*loadExcess, now.Add(relapseMemory)
		} else if h.isAvoided(now) || t.admitVerdict(running, outlier, now) {
			h.markSlow(outlier, now)
		}
	}
	maps.DeleteFunc(t.histories, func(_ kv.NodeID, h *history) bool { return now.Sub(h.seenTime) > relapseMemory })
	verdicts := make(map[kv.NodeID]Verdict, len(running))
	for _, node := range measurements.Nodes {
		h := t.histories[node.ID]
		verdict := h.getVerdict(now)
		verdict.LeaderReduction, verdict.RecentExcess = max(verdict.LeaderReduction, h.overloadReduction), h.recentExcess
		verdicts[node.ID] = verdict
	}
	return verdicts
}

// findLoadExcess returns the excess of a node other than successor that has just been cured by the loss of its leaders,
// or 0. If successor now has a similar excess, the load has followed the leaders, and evicting them again would only
// rotate it.
func (t *Tracker) findLoadExcess(running []*history, successor *history, now time.Time) (excess time.Duration) {
	if len(running) > maxSuccessionNodeCount {
		return 0
	}
	for _, h := range running {
		isRecent := now.Sub(h.verdictTime) < successionDelay && !h.isPersistent()
		if h.outlier.Cause == CauseJitter {
			isRecent = now.Sub(h.verdictTime) < jitterSuccessionDelay
		}
		if h != successor && isRecent && h.outlierTime.Before(now) {
			excess = max(excess, h.peakExcess)
		}
	}
	if t.HasOneLeader {
		return min(excess, maxLoadExcess)
	}
	return excess
}

// admitVerdict reports whether one more of running may avoid leadership for outlier. At the limit of invariant 3 or of
// jitterNodeDivisor, it ends the verdict of a node that has recovered, or else of one whose excess is much smaller.
func (t *Tracker) admitVerdict(running []*history, outlier Outlier, now time.Time) bool {
	avoided := slices.DeleteFunc(slices.Clone(running), func(h *history) bool { return !h.isAvoided(now) })
	maxCount := (len(running) - 1) / 2
	if outlier.Cause == CauseJitter {
		maxCount = len(running) / jitterNodeDivisor
	} else if t.HasOneLeader && outlier.Excess >= severeExcess {
		maxCount = len(running) - 1
	}
	if len(avoided) < max(maxCount, 1) {
		return true
	}
	weakest := slices.MinFunc(avoided, func(a, b *history) int { return cmp.Compare(a.getCurrentExcess(), b.getCurrentExcess()) })
	if outlier.Excess <= similarityFactor*weakest.getCurrentExcess() {
		return false
	}
	weakest.isSlow, weakest.holdEndTime = false, now.Add(-rampDuration)
	return true
}

func (h *history) getCurrentExcess() time.Duration {
	if h.isSlow {
		return h.outlier.Excess
	}
	return 0
}

// recordMeasurement takes a zero outlier if the node is none.
func (h *history) recordMeasurement(outlier Outlier, elapsed time.Duration, now time.Time) {
	switch {
	case outlier.Excess == 0, outlier.Excess <= h.toleratedExcess && now.Before(h.toleranceEndTime):
		elapsed = -elapsed
		if h.isSlow {
			elapsed >>= h.flapCount
		}
	case h.isSlow:
		h.outlier, h.outlierTime, h.peakExcess = outlier, now, max(h.peakExcess, outlier.Excess)
	case outlier.Excess < severeExcess:
		elapsed /= 2
	}
	h.seenTime, h.evidence = now, min(max(h.evidence+elapsed, 0), confirmationDelay)
	if outlier.Excess > 0 || h.evidence == 0 {
		h.recentExcess = outlier.Excess
	}
	if h.isSlow && h.evidence == 0 {
		h.isSlow, h.holdEndTime = false, now.Add(minHoldDuration<<h.relapseCount)
	}
}

func (h *history) markSlow(outlier Outlier, now time.Time) {
	if now.Sub(h.holdEndTime) > relapseMemory {
		h.relapseCount = 0
	} else if !h.isAvoided(now) {
		h.relapseCount = min(h.relapseCount+1, maxRelapseCount)
	}
	if h.isAvoided(now) {
		h.flapCount = min(h.flapCount+1, maxFlapCount)
	} else {
		h.flapCount = 0
	}
	h.isSlow, h.outlier, h.peakExcess, h.verdictTime, h.outlierTime = true, outlier, outlier.Excess, now, now
}

func (h *history) isAvoided(now time.Time) bool { return h.isSlow || !now.After(h.holdEndTime) }

func (h *history) isPersistent() bool { return h.outlierTime.Sub(h.verdictTime) >= persistenceDelay }

func (h *history) getVerdict(now time.Time) Verdict {
	if h.isSlow {
		return Verdict{State: StateSlow, Outlier: h.outlier, IsPersistent: h.isPersistent(), LeaderReduction: 1}
	}
	rampTime := max(now.Sub(h.holdEndTime), 0)
	if rampTime >= rampDuration {
		return Verdict{}
	}
	return Verdict{State: StateRecovering, Outlier: h.outlier, LeaderReduction: 1 - rampTime.Seconds()/rampDuration.Seconds()}
}
