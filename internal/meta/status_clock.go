package meta

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// maxOracleOffset exceeds the lead of the oracle's bound, and the error of any synchronized clock.
const maxOracleOffset = 10 * time.Second

// recordClockOffsets takes the differences between the wall clocks of the other members and the local one. The
// estimate is their median with the local clock. Of two middle values, it is the one that is closer to that clock.
func (h *memberHealth) recordClockOffsets(offsets []time.Duration) {
	offsets = slices.Sorted(slices.Values(append(offsets, 0)))
	h.clockOffset.Store(int64(min(max(0, offsets[(len(offsets)-1)/2]), offsets[len(offsets)/2])))
}

// getOracleOffset returns how far the oracle's timestamps are ahead of the clocks of most members.
func (l *leader) getOracleOffset() time.Duration {
	// While the oracle waits for its bound, its last timestamp is behind the next one.
	wallTime := l.server.config.GetWallTime()
	lead := max(kv.GetTime(l.oracle.GetLastTimestamp()).Sub(wallTime), 0)
	return lead - time.Duration(l.memberHealth.clockOffset.Load())
}

func (b statusBuilder) addOracleOffset(offset time.Duration) {
	switch {
	case offset > maxOracleOffset:
		b.addProblem("the oracle's timestamps are %s ahead of the meta members' clocks, so the times of commits, `--at` and the "+
			"retention are off by as much: synchronize the clocks; timestamps never go back, so the offset ends once the clocks "+
			"have caught up", offset.Round(time.Second))
	case offset < -maxOracleOffset:
		b.addProblem("the oracle's timestamps are %s behind the clocks of most meta members: synchronize the clock of %s",
			-offset.Round(time.Second), b.OracleLeaderAddress)
	}
}
