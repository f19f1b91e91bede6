package meta

import (
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// leaderClock estimates the clock of the last leader from its ticks. It is not replicated.
type leaderClock struct {
	mutex     sync.Mutex
	tickTS    kv.Timestamp
	applyTime time.Time
}

func (c *leaderClock) recordTick(ts kv.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tickTS, c.applyTime = ts, time.Now()
}

// estimateTime returns a lower bound on the time of the leader whose tick was applied last, or the zero time if none was.
func (c *leaderClock) estimateTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tickTS == 0 {
		return time.Time{}
	}
	return kv.GetTime(c.tickTS).Add(time.Since(c.applyTime))
}
