package simnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	bufferBytes  = 4 << 20 // A write blocks while this many bytes are in transit or unread.
	segmentBytes = 4 << 10 // The unit of delivery on a link with limited bandwidth.
)

// segment is a part of a stream. Nil data marks the end of the stream.
type segment struct {
	data        []byte
	sendTime    time.Time // When the link has transmitted data. Until then, a change of the Link applies to it.
	arrivalTime time.Time
}

// connection is one end of a connection.
type connection struct {
	host    *host
	address address
	remote  *connection
	changed sync.Cond

	segments     []segment // Incoming. A segment is readable only after its predecessors.
	unreadBytes  int
	linkIdleTime time.Time // When the outgoing link has transmitted all previous writes.

	readDeadline, writeDeadline time.Time
	isClosed, isReset           bool
	splitter                    frameSplitter
}

func (h *host) newConnectionLocked(port string) *connection {
	created := &connection{host: h, address: address(net.JoinHostPort(h.name, port))}
	created.changed.L = &h.network.mutex
	h.network.connections[created] = struct{}{}
	return created
}

func (c *connection) LocalAddr() net.Addr  { return c.address }
func (c *connection) RemoteAddr() net.Addr { return c.remote.address }

func (c *connection) checkStateLocked(operation string, deadline time.Time) error {
	switch {
	case c.isClosed:
		return newOperationError(operation, c.remote.address, net.ErrClosed)
	case c.isReset:
		return newOperationError(operation, c.remote.address, syscall.ECONNRESET)
	case !deadline.IsZero() && !time.Now().Before(deadline):
		return newOperationError(operation, c.remote.address, os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		if err := c.checkStateLocked("read", c.readDeadline); err != nil || len(buffer) == 0 {
			return 0, err
		}
		wakeTime := c.readDeadline
		if len(c.segments) > 0 && c.host.network.isReachableLocked(c.remote.host.name, c.host.name) {
			arrivalTime := c.host.delayByStall(c.segments[0].arrivalTime)
			if !arrivalTime.After(time.Now()) {
				return c.consumeSegmentsLocked(buffer)
			}
			if wakeTime.IsZero() || arrivalTime.Before(wakeTime) {
				wakeTime = arrivalTime
			}
		}
		waitUntil(&c.changed, wakeTime)
	}
}

func (c *connection) consumeSegmentsLocked(buffer []byte) (count int, err error) {
	if c.segments[0].data == nil {
		return 0, io.EOF
	}
	for now := time.Now(); count < len(buffer) && len(c.segments) > 0; {
		head := &c.segments[0]
		if head.data == nil || head.arrivalTime.After(now) {
			break
		}
		copied := copy(buffer[count:], head.data)
		count += copied
		if head.data = head.data[copied:]; len(head.data) == 0 {
			*head, c.segments = segment{}, c.segments[1:]
		}
	}
	if c.unreadBytes >= bufferBytes {
		c.remote.changed.Broadcast()
	}
	c.unreadBytes -= count
	return count, nil
}

func (c *connection) Write(data []byte) (int, error) {
	units, filter, err := c.acceptWrite(data)
	if err != nil {
		return 0, err
	}
	for _, unit := range units {
		if observer := c.host.network.observer.Load(); observer != nil && unit.info.Kind != 0 {
			(*observer)(c.host.name, c.remote.host.name, unit.info)
		}
		var action Action
		if filter != nil && unit.info.Kind != 0 {
			action = filter(c.host.name, c.remote.host.name, unit.info)
		}
		c.applyAction(action, unit.data)
	}
	return len(data), nil
}

// acceptWrite waits for buffer space and returns the units that data completes.
func (c *connection) acceptWrite(data []byte) ([]streamUnit, Filter, error) {
	n := c.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkStateLocked("write", c.writeDeadline); err != nil {
			return nil, nil, err
		}
		isRemoteGone := c.remote.isClosed || c.remote.isReset
		switch {
		case isRemoteGone && n.isConnectedLocked(c.host.name, c.remote.host.name):
			c.isReset = true
			c.changed.Broadcast()
		case c.remote.unreadBytes < bufferBytes:
			return c.splitter.splitUnits(data), n.filter, nil
		default:
			waitUntil(&c.changed, c.writeDeadline)
		}
	}
}

// transmitLocked sends data, or the end of the stream if data is nil.
func (c *connection) transmitLocked(data []byte) {
	if c.isClosed || c.isReset {
		return
	}
	c.scheduleSegmentsLocked(data)
	c.remote.unreadBytes += len(data)
	c.remote.changed.Broadcast()
}

// scheduleSegmentsLocked queues data behind the previous writes, at the present latency and bandwidth of the link.
func (c *connection) scheduleSegmentsLocked(data []byte) {
	link := c.host.network.sampleLinkLocked(c.host.name, c.remote.host.name)
	appendSegment := func(chunk []byte) {
		c.remote.segments = append(c.remote.segments, segment{chunk, c.linkIdleTime, c.linkIdleTime.Add(link.Latency)})
	}
	if now := c.host.delayByStall(time.Now()); c.linkIdleTime.Before(now) {
		c.linkIdleTime = now
	}
	if link.BytesPerSecond == 0 || data == nil {
		appendSegment(data)
		return
	}
	for chunk := range slices.Chunk(data, segmentBytes) {
		c.linkIdleTime = c.linkIdleTime.Add(time.Duration(len(chunk)) * time.Second / time.Duration(link.BytesPerSecond))
		appendSegment(chunk)
	}
}

// rescheduleBacklogLocked applies the present Link to the segments that the link has not transmitted yet.
func (c *connection) rescheduleBacklogLocked() {
	now, segments := time.Now(), c.remote.segments
	index := slices.IndexFunc(segments, func(s segment) bool { return s.sendTime.After(now) })
	if index < 0 {
		return
	}
	c.remote.segments, c.linkIdleTime = slices.Clip(segments[:index]), now
	for _, unsent := range segments[index:] {
		c.scheduleSegmentsLocked(unsent.data)
	}
}

func (c *connection) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if !c.host.isCrashed {
		c.transmitLocked(nil)
	}
	c.isClosed, c.segments = true, nil
	if c.remote.isClosed {
		delete(c.host.network.connections, c)
		delete(c.host.network.connections, c.remote)
	}
	c.changed.Broadcast()
	c.remote.changed.Broadcast()
}

func (c *connection) setDeadlines(deadline time.Time, fields ...*time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for _, field := range fields {
		*field = deadline
	}
	c.changed.Broadcast()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline, &c.writeDeadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.writeDeadline)
}
