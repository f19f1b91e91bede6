package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	keepAlivePeriod = 5 * time.Millisecond // Resolution of the shared timer.

	// The interval between keep-alives starts at a third of the prewrite's TTL. A shorter one grows to
	// slowKeepAliveInterval, which bounds the load during a stall. A longer one does not grow, because keep-alives are
	// not replicated: a new leader knows only the prewrite's TTL.
	slowKeepAliveInterval = 100 * time.Millisecond
)

// keepAlive is a running transaction. The fields after isPrimaryLocked belong to the keepAliveSet's mutex.
type keepAlive struct {
	primaryKey      []byte
	startTS         kv.Timestamp
	startTime       time.Time
	isPrimaryLocked atomic.Bool

	interval   time.Duration
	sendTime   time.Time // Of the prewrite or the last keep-alive.
	needsRetry bool      // The last keep-alive failed, so the next one is due at once.
	index      int       // In keepAliveSet.running.
}

// keepAliveSet serves all running transactions from one timer, which is armed only while there are any.
type keepAliveSet struct {
	mutex        sync.Mutex
	running      []*keepAlive
	timer        *time.Timer
	isTimerArmed bool
}

func (c *Coordinator) startKeepAlive(entry *keepAlive) {
	entry.startTime = time.Now()
	s := &c.keepAlives
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.sendTime, entry.index = entry.startTime, len(s.running)
	s.running = append(s.running, entry)
	c.armKeepAliveTimer()
}

func (c *Coordinator) stopKeepAlive(entry *keepAlive) {
	s := &c.keepAlives
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastIndex := len(s.running) - 1
	last := s.running[lastIndex]
	s.running[entry.index], last.index = last, entry.index
	s.running[lastIndex] = nil
	s.running = s.running[:lastIndex]
}

// armKeepAliveTimer requires the keepAliveSet's mutex.
func (c *Coordinator) armKeepAliveTimer() {
	s := &c.keepAlives
	if s.isTimerArmed || len(s.running) == 0 || c.lifetime.Err() != nil {
		return
	}
	s.isTimerArmed = true
	if s.timer == nil {
		s.timer = time.AfterFunc(keepAlivePeriod, c.sendDueKeepAlives)
	} else {
		s.timer.Reset(keepAlivePeriod)
	}
}

func (s *keepAliveSet) stopTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
}

// sendDueKeepAlives serves each transaction that has used a third of its TTL.
func (c *Coordinator) sendDueKeepAlives() {
	s, now := &c.keepAlives, time.Now()
	type dueKeepAlive struct {
		entry   *keepAlive
		isRetry bool
	}
	var due []dueKeepAlive
	s.mutex.Lock()
	for _, entry := range s.running {
		if (entry.needsRetry || now.Sub(entry.sendTime) >= entry.interval) && entry.isPrimaryLocked.Load() {
			due = append(due, dueKeepAlive{entry, entry.needsRetry})
			entry.sendTime, entry.needsRetry = now, false
		}
	}
	s.isTimerArmed = false
	c.armKeepAliveTimer()
	s.mutex.Unlock()
	for _, next := range due {
		c.sendKeepAlive(next.entry, now.Sub(next.entry.startTime), next.isRetry)
	}
}

// sendKeepAlive makes one attempt, with a TTL that grows with age. A failed one is repeated once, at the next tick.
func (c *Coordinator) sendKeepAlive(entry *keepAlive, age time.Duration, isRetry bool) {
	route := c.router.GetCachedRoute(entry.primaryKey)
	if route == nil {
		return
	}
	ttl := min(max(3*age, minimumLockTTL), maximumLockTTL)
	request := &pb.KeepAliveRequest{
		PrimaryKey: entry.primaryKey, StartTs: entry.startTS, LockTtlMs: kv.ConvertToMilliseconds(ttl),
	}
	c.router.StartRoute(route, transport.MethodKeepAlive, request, &pb.Empty{}, func(err error) {
		c.keepAlives.mutex.Lock()
		defer c.keepAlives.mutex.Unlock()
		if err == nil {
			entry.interval = max(entry.interval, min(ttl/3, slowKeepAliveInterval))
		} else if !isRetry && routing.IsTransient(err) {
			entry.needsRetry = true
		}
	})
}
