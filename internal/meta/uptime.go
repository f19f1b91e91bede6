package meta

import (
	"sync"
	"time"
)

// uptimeClock continues the replicated uptime. It must be read more often than every maxUptimeStep.
type uptimeClock struct {
	mutex    sync.Mutex
	uptime   time.Duration
	readTime time.Time
}

func (c *uptimeClock) readUptimeMs() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.uptime, c.readTime = c.uptime+min(now.Sub(c.readTime), maxUptimeStep), now
	return uint64(c.uptime.Milliseconds())
}
