package transport

import (
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// On a slow network packets and wake-ups cost more than the requests do, and a short delay costs little. A connection whose TCP
// handshake took at least minWriteInterval is therefore paced. See journal/packet-budget.md and journal/network-waits.md.
//
//  1. While it is busy, it writes at most once in minWriteInterval, and its receiver delays acknowledgements.
//  2. While a client's Pool or a Server exceeds its writeBudget, the client writes its requests at longer intervals. The Server
//     asks for its interval in its pongs.
//  3. That Server then responds to each write of the client with one write, once it has served the reads in it. A later reply,
//     such as that of a commit, joins the response to the client's next write.
//  4. The frames that resolve locks have no waiting caller. They join another write, even within the budget.
//
// The packets of a process thus depend on its spare CPU time, and not on the number of its peers.
const (
	minWriteInterval = time.Millisecond
	// A connection is busy while the moving average of the time between its writes is below busyWriteInterval.
	busyWriteInterval = 2 * time.Millisecond

	// A frame waits for the budget's interval, or under rule 4 for at least backgroundWriteInterval. The result is at most
	// maxIntervalRoundTripCount round trips, and at most maxWriteInterval.
	backgroundWriteInterval   = 8 * time.Millisecond
	maxIntervalRoundTripCount = 8
	maxWriteInterval          = 24 * time.Millisecond

	// The budget is spareCPUWriteRate writes a second for each CPU that is idle beyond reservedIdleFraction of the machine, and at
	// least minCPUWriteRate for each CPU. The machine counts, because most of a packet's cost is outside the process.
	spareCPUWriteRate    = 40_000
	minCPUWriteRate      = 500
	reservedIdleFraction = 0.22
	budgetWindow         = 200 * time.Millisecond
)

// writeBudget finds the interval at which the paced connections between clients and nodes, of one Pool or Server, together make
// as many writes as getWriteRate allows.
type writeBudget struct {
	// getWriteRate returns the writes for each second, and whether the machine has no spare CPU time. It is called under mutex.
	getWriteRate func() (writeRate float64, isSaturated bool)

	interval atomic.Int64 // At most minWriteInterval while the writes are within the budget.

	mutex           sync.Mutex
	windowStartTime time.Time
	writeRate       float64 // The latest result of getWriteRate.
	writeCount      int
	clientCount     int // The connections of a Server that have written since windowStartTime.
}

func newWriteBudget() *writeBudget {
	var meter idleMeter
	return &writeBudget{getWriteRate: func() (float64, bool) {
		idleFraction := meter.measureIdleFraction(readCPUTicks())
		return computeWriteRate(idleFraction, runtime.GOMAXPROCS(0)), idleFraction < reservedIdleFraction
	}}
}

func computeWriteRate(idleFraction float64, cpuCount int) float64 {
	return max(spareCPUWriteRate*(idleFraction-reservedIdleFraction), minCPUWriteRate) * float64(cpuCount)
}

func (b *writeBudget) getInterval() time.Duration { return time.Duration(b.interval.Load()) }

// recordWrite counts a write of p, before p.writeTime changes.
func (b *writeBudget) recordWrite(p *writePacer, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writeCount++
	if p.isServer && !p.writeTime.After(b.windowStartTime) {
		b.clientCount++
	}
	duration := now.Sub(b.windowStartTime)
	if duration < budgetWindow {
		return
	}
	// The square root damps the correction, because clients learn a Server's interval up to pongInterval late.
	writeRate, isSaturated := b.getWriteRate()
	interval := max(b.getInterval(), minWriteInterval).Seconds() * math.Sqrt(float64(b.writeCount)/duration.Seconds()/writeRate)
	if isSaturated {
		// A starved Server writes seldom, however often its clients do, so its own writes would end their pacing.
		interval = max(interval, float64(b.clientCount)/writeRate)
	}
	b.interval.Store(int64(min(time.Duration(interval*float64(time.Second)), maxWriteInterval)))
	b.windowStartTime, b.writeRate, b.writeCount, b.clientCount = now, writeRate, 0, 0
}

// GetCPUWriteRate returns the Server's budget in writes a second for each CPU, or 0 if no client writes on a slow network.
func (s *Server) GetCPUWriteRate() float64 {
	b := s.writeBudget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.windowStartTime) > 2*budgetWindow {
		return 0
	}
	return b.writeRate / float64(runtime.GOMAXPROCS(0))
}

// isRead reports whether the response to a client's write waits for the reply to a request of method.
func isRead(method Method) bool { return method == MethodGet || method == MethodScan }

// writePacer computes when a paced connection may write. The mutex of the connection's sendQueue guards it.
type writePacer struct {
	budget            *writeBudget // Nil between nodes, whose Raft loops do their own pacing.
	isServer          bool
	maxInterval       time.Duration
	requestedInterval time.Duration // From the server's latest pong.

	writeTime       time.Time
	averageInterval time.Duration
	promptTime      time.Time // The earliest time of the next write, by rule 1.
	budgetTime      time.Time // The time of the next write by rule 2.
	dueTime         time.Time // The time of the next write. It is not before promptTime.
}

// getInterval returns the interval of rule 2, or 0.
func (p *writePacer) getInterval() time.Duration {
	if p == nil || p.budget == nil {
		return 0
	}
	if interval := max(p.budget.getInterval(), p.requestedInterval); interval > minWriteInterval {
		return interval
	}
	return 0
}

// getFrameTime returns the time from which a frame of method is written.
func (p *writePacer) getFrameTime(method Method) time.Time {
	switch {
	case method == MethodResolveLocks:
		return p.dueTime
	case method < MethodForward && method != MethodRelayTimestamps:
		return p.budgetTime
	}
	return p.promptTime // Timestamp requests have their own pacing, and other calls to meta are rare.
}

// recordWrite sets the times of the next write.
func (p *writePacer) recordWrite(now time.Time) {
	if p.budget != nil {
		p.budget.recordWrite(p, now)
	}
	elapsed := min(now.Sub(p.writeTime), 16*busyWriteInterval)
	if p.writeTime.IsZero() {
		p.averageInterval = elapsed
	}
	p.writeTime, p.promptTime = now, now
	if p.averageInterval += (elapsed - p.averageInterval) / 16; p.averageInterval < busyWriteInterval {
		p.promptTime = now.Add(minWriteInterval)
	}
	p.budgetTime = p.computeWriteTime(p.getInterval())
	if p.dueTime = p.budgetTime; p.budget != nil {
		p.dueTime = p.computeWriteTime(max(p.getInterval(), backgroundWriteInterval))
	}
}

func (p *writePacer) computeWriteTime(interval time.Duration) time.Time {
	if interval <= minWriteInterval {
		return p.promptTime
	}
	if interval = min(interval, p.maxInterval); p.isServer {
		interval += interval / 2 // The client's next write normally arrives first.
	}
	return p.writeTime.Add(interval)
}

// estimateRoundTrip returns the estimate of the kernel, or of a Network that makes its own, or 0.
func estimateRoundTrip(socket net.Conn) time.Duration {
	switch socket := socket.(type) {
	case *net.TCPConn:
		return readRoundTrip(socket)
	case interface{ GetRoundTrip() time.Duration }:
		return socket.GetRoundTrip()
	}
	return 0
}

// pacedSocket is a socket on a slow network. A nil pacedSocket is not paced.
type pacedSocket struct {
	connection *net.TCPConn // Nil on another Network.
	roundTrip  time.Duration
}

// detectPacing returns nil unless the new socket has a long round trip. The kernel's measurement of the handshake,
// unlike one by this process, does not grow with the load on the CPUs.
func detectPacing(socket net.Conn) *pacedSocket {
	roundTrip := estimateRoundTrip(socket)
	if roundTrip < minWriteInterval {
		return nil
	}
	connection, _ := socket.(*net.TCPConn)
	return &pacedSocket{connection, roundTrip}
}

// newPacer returns nil if s is nil. budget applies only if the caller is a client.
func (s *pacedSocket) newPacer(budget *writeBudget, isCallerNode, isServer bool) *writePacer {
	if s == nil {
		return nil
	}
	if isCallerNode {
		budget = nil
	}
	return &writePacer{budget: budget, isServer: isServer, maxInterval: min(maxIntervalRoundTripCount*s.roundTrip, maxWriteInterval)}
}

// recordRead runs after each read. Linux otherwise answers each read of a one-way stream with a packet of its own.
func (s *pacedSocket) recordRead() {
	if s != nil && s.connection != nil {
		delayAcknowledgements(s.connection)
	}
}

// scheduleWrite wakes the writer, at once or at the pacer's dueTime, if it has anything to write.
func (q *sendQueue) scheduleWrite() {
	if len(q.buffer) == 0 && len(q.hooks) == 0 {
		return
	}
	if q.isHeld && len(q.buffer) < yieldBelowBytes {
		if delay := time.Until(q.pacer.dueTime); delay > 0 {
			q.timer.Reset(delay)
			return
		}
	}
	if q.isHeld {
		q.isHeld = false
		q.timer.Stop()
	}
	q.hasFrames.Signal()
}

// setPacer makes the queue follow pacer, unless that is nil.
func (q *sendQueue) setPacer(pacer *writePacer) {
	if q.pacer = pacer; pacer != nil {
		q.timer = time.AfterFunc(math.MaxInt64, func() {
			q.hasFrames.L.Lock()
			defer q.hasFrames.L.Unlock()
			q.scheduleWrite()
		})
		q.timer.Stop()
	}
}

// advanceWrite moves the next write of a paced queue forward to dueTime, as far as rule 1 allows.
func (q *sendQueue) advanceWrite(dueTime time.Time) {
	if dueTime.Before(q.pacer.promptTime) {
		dueTime = q.pacer.promptTime
	}
	if dueTime.Before(q.pacer.dueTime) {
		q.pacer.dueTime = dueTime
		q.scheduleWrite()
	}
}

// startResponse implements rule 3 with finishResponse and recordReadReply. It runs after each read of the socket, and keeps the
// first replies to those requests from leaving alone. It requires c.mutex.
func (c *serverConnection) startResponse(now time.Time) {
	if c.isResponding = c.queue.pacer.getInterval() > 0; c.isResponding && len(c.queue.buffer) == 0 {
		p := c.queue.pacer
		p.budgetTime = slices.MaxFunc([]time.Time{p.budgetTime, now.Add(minWriteInterval)}, time.Time.Compare)
		p.dueTime = slices.MaxFunc([]time.Time{p.dueTime, p.budgetTime}, time.Time.Compare)
	}
}

// finishResponse runs once the reader has dispatched the requests of one read. A read that is slow, or waits for a lock, delays
// the others by at most minWriteInterval.
func (c *serverConnection) finishResponse() {
	if !c.isResponding {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isResponding = false
	if c.pendingReadCount.Load() > 0 {
		c.queue.advanceWrite(time.Now().Add(minWriteInterval))
	} else if len(c.queue.buffer) > 0 {
		c.queue.advanceWrite(time.Time{})
	}
}

func (c *serverConnection) recordReadReply() {
	if c.pendingReadCount.Add(-1) > 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isResponding && len(c.queue.buffer) > 0 {
		c.queue.advanceWrite(time.Time{})
	}
}
