package simnet

import (
	"bytes"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

// FrameInfo describes a request, reply, error reply or one-way message. A reply has the Method and ID of its request.
type FrameInfo struct {
	Kind    transport.FrameKind
	Method  transport.Method
	ID      uint64
	Payload []byte // The encoded message. It must not be modified.
}

// IsReply reports whether the frame answers a request, with a response or with an error.
func (f FrameInfo) IsReply() bool {
	return f.Kind == transport.FrameReply || f.Kind == transport.FrameError
}

// IsStep reports whether the frame has method, or a method that replaces it in a one-phase commit or on the fast path of a batch.
func (f FrameInfo) IsStep(method transport.Method) bool {
	switch f.Method {
	case transport.MethodCommitOnePhase:
		return method == f.Method || method == transport.MethodCommit
	case transport.MethodPrewriteOperations:
		return method == f.Method || method == transport.MethodPrewrite
	case transport.MethodCommitOperations:
		return method == f.Method || method == transport.MethodCommit || method == transport.MethodExecuteBatch
	}
	return method == f.Method
}

// Action is the fault for one frame. The zero Action delivers it normally. A delayed or held frame is lost if its
// connection closes first.
type Action struct {
	Drop      bool
	Duplicate bool          // Delivers an extra copy at once, whatever the other fields do to the original.
	Delay     time.Duration // Later frames overtake this one.
	Hold      bool          // Retains the frame until ReleaseHeldFrames.
}

// Filter selects the Action for a frame when it is written. It runs concurrently on the writers' goroutines, and may
// call the methods of the Network. It sees neither handshakes, pings nor TLS connections.
type Filter func(from, to string, frame FrameInfo) Action

type heldFrame struct {
	sender *connection
	data   []byte
}

// SetFilter replaces the filter. Nil removes it.
func (n *Network) SetFilter(filter Filter) { n.applyChange(func() { n.filter = filter }) }

// Observer sees the same frames as a Filter, before it and independently of it.
type Observer func(from, to string, frame FrameInfo)

// SetObserver replaces the observer.
func (n *Network) SetObserver(observer Observer) { n.observer.Store(&observer) }

// ReleaseHeldFrames transmits the held frames in their original order, and returns their number.
func (n *Network) ReleaseHeldFrames() (frameCount int) {
	n.applyChange(func() {
		for _, frame := range n.heldFrames {
			frame.sender.transmitLocked(frame.data)
		}
		frameCount, n.heldFrames = len(n.heldFrames), nil
	})
	return frameCount
}

func (c *connection) applyAction(action Action, data []byte) {
	n := c.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if action.Duplicate {
		c.transmitLocked(data)
	}
	switch {
	case action.Drop:
	case action.Hold:
		n.heldFrames = append(n.heldFrames, heldFrame{c, data})
	case action.Delay > 0:
		time.AfterFunc(action.Delay, func() { c.applyAction(Action{}, data) })
	default:
		c.transmitLocked(data)
	}
}

// streamUnit is a part of a stream that is transmitted atomically. info is zero unless a Filter applies to it.
type streamUnit struct {
	data []byte
	info FrameInfo
}

// frameSplitter divides an outgoing stream into frames. A stream whose first write is not a plaintext hello, or that
// holds a malformed frame, is passed through from that point.
type frameSplitter struct {
	hasStarted, isFramed bool
	pending              []byte
}

func (s *frameSplitter) splitUnits(data []byte) (units []streamUnit) {
	s.pending = append(s.pending, data...)
	emitUnit := func(size int, info FrameInfo) {
		units, s.pending = append(units, streamUnit{s.pending[:size], info}), s.pending[size:]
	}
	if !s.hasStarted {
		s.hasStarted = true
		if s.isFramed = len(data) >= transport.HelloSize && bytes.HasPrefix(data, []byte(transport.Magic)); s.isFramed {
			emitUnit(transport.HelloSize, FrameInfo{})
		}
	}
	for s.isFramed && len(s.pending) >= transport.FrameHeaderSize {
		header, err := transport.ParseFrameHeader(s.pending)
		size := transport.FrameHeaderSize + header.PayloadSize
		switch {
		case err != nil:
			s.isFramed = false
		case len(s.pending) < size:
			return units
		case header.Kind > transport.FrameMessage:
			emitUnit(size, FrameInfo{})
		default:
			emitUnit(size, FrameInfo{header.Kind, header.Method, header.ID, s.pending[transport.FrameHeaderSize:size]})
		}
	}
	if !s.isFramed && len(s.pending) > 0 {
		emitUnit(len(s.pending), FrameInfo{})
	}
	return units
}
