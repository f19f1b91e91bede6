package health

import "time"

// Equal loads overload a store whose host is slower, or whose peers are slow and lead nothing. Its rejected requests count as no load,
// so the balance would even give it more leaders. An overloaded store therefore gets a smaller share of them.

// OverloadLevel is a store's own view of its load.
type OverloadLevel uint32

// The levels, as a HealthReport holds them.
const (
	OverloadNone OverloadLevel = iota
	OverloadCongested
	OverloadRejecting
)

const (
	// The reduction of a store's share changes by these fractions in each second. It stays below 1, because a hot range would
	// only overload the next store.
	congestedReductionRate = 0.1
	rejectingReductionRate = 0.25
	reductionDecayRate     = 0.0125
	maxOverloadReduction   = 0.75
	// The other stores have no spare capacity unless at most one in overloadedNodeDivisor is overloaded.
	overloadedNodeDivisor = 5
)

// findRelievedLevel returns the lowest level that few enough of nodes have reached. It may be above every level.
func findRelievedLevel(nodes []Node) OverloadLevel {
	for level := OverloadCongested; ; level++ {
		count := 0
		for _, node := range nodes {
			if node.OverloadLevel >= level {
				count++
			}
		}
		if count <= len(nodes)/overloadedNodeDivisor {
			return level
		}
	}
}

// recordOverload updates overloadReduction. It keeps that of an overloaded node below relievedLevel.
func (h *history) recordOverload(level, relievedLevel OverloadLevel, elapsed time.Duration) {
	var rate float64
	switch {
	case level == OverloadNone:
		rate = -reductionDecayRate
	case level < relievedLevel:
	case level == OverloadCongested:
		rate = congestedReductionRate
	default:
		rate = rejectingReductionRate
	}
	h.overloadReduction = min(max(h.overloadReduction+rate*elapsed.Seconds(), 0), maxOverloadReduction)
}
