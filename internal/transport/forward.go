package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// forwardHeaderSize covers the method (1 byte), the lane (1), the timeout in milliseconds (4) and the size of the
	// address (2), all little endian. The address and the request follow.
	forwardHeaderSize = 8
	maxForwardTimeout = 30 * time.Minute
	proxyProbeTimeout = time.Second
)

// encodedMessage is a Message that is its own encoding.
type encodedMessage []byte

func (m *encodedMessage) SizeVT() int { return len(*m) }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, *m), nil
}

func (m *encodedMessage) UnmarshalVTUnsafe(data []byte) error {
	*m = data
	return nil
}

// forwardRequest asks a proxy to make a call on behalf of a caller that cannot reach target.
type forwardRequest struct {
	target  peerKey
	method  Method
	timeout time.Duration
	request Message // An *encodedMessage after decoding.
}

func (r *forwardRequest) SizeVT() int {
	return forwardHeaderSize + len(r.target.address) + r.request.SizeVT()
}

func (r *forwardRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[0], buffer[1] = byte(r.method), byte(r.target.lane)
	binary.LittleEndian.PutUint32(buffer[2:], uint32(min(r.timeout.Milliseconds(), math.MaxUint32)))
	binary.LittleEndian.PutUint16(buffer[6:], uint16(len(r.target.address)))
	offset := forwardHeaderSize + copy(buffer[forwardHeaderSize:], r.target.address)
	size, err := r.request.MarshalToSizedBufferVT(buffer[offset:])
	return offset + size, err
}

func (r *forwardRequest) UnmarshalVTUnsafe(data []byte) error {
	offset := forwardHeaderSize
	if len(data) >= offset {
		offset += int(binary.LittleEndian.Uint16(data[6:]))
	}
	if len(data) < offset {
		return fmt.Errorf("payload has %d bytes: expected at least %d", len(data), offset)
	}
	r.method, r.target = Method(data[0]), peerKey{string(data[forwardHeaderSize:offset]), Lane(data[1])}
	r.timeout = time.Duration(binary.LittleEndian.Uint32(data[2:])) * time.Millisecond
	r.request = new(encodedMessage(data[offset:]))
	return nil
}

// EnableForwarding makes the server a proxy to its Raft peers in pool, and answer the probes of other proxies. It
// forwards only the requests that it would accept itself from the same caller.
func (s *Server) EnableForwarding(pool *Pool) {
	Handle(s, MethodPing, Handler[pb.Empty, pb.Empty]{ServeInline: func(_ *pb.Empty, responder Responder) bool {
		responder.Reply(nil, nil)
		return true
	}})
	Handle(s, MethodForward, Handler[forwardRequest, pb.Empty]{
		ServeInline: func(request *forwardRequest, responder Responder) bool {
			if err := s.authorizeForwarding(pool, request, responder); err != nil {
				responder.Reply(nil, err)
			} else {
				responder.connection.countForwardedRequest(request.target.address)
				pool.GetPeer(request.target.address, request.target.lane).forwardCall(request, responder)
			}
			return true
		},
	})
}

func (s *Server) authorizeForwarding(pool *Pool, request *forwardRequest, responder Responder) error {
	method, lane := request.method, request.target.lane
	if method == MethodForward || method >= FirstMetaPeerMethod || lane != LaneRequest && lane != LaneBulk {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "method %d on lane %d cannot be forwarded", method, lane)
	}
	if err := responder.connection.authorizeFrame(FrameHeader{Kind: FrameRequest, Method: method}); err != nil {
		return err
	}
	handler := s.handlers[method].Load()
	if handler == nil || (*pool.peers.Load())[peerKey{request.target.address, LaneRaft}] == nil {
		// Both may change before a duplicate of the request arrives.
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "proxy %s does not serve method %d, or address %.100q is not its peer",
			s.config.Address, method, request.target.address)
	}
	responder.method = method
	payload := *request.request.(*encodedMessage)
	if method == MethodSetHold { // The target sees the proxy's role, so it needs the request as authorizeRequest has marked it.
		request.request = new(pb.Hold)
		return decodeRequest(payload, request.request, responder)
	}
	return handler.checkRequest(payload, responder)
}

// forwardCall passes the reply on unchanged. A failure of the connection is always an unknown outcome, since a duplicate
// of the request may have been forwarded.
func (p *Peer) forwardCall(request *forwardRequest, responder Responder) {
	call := pendingCall{
		method: request.method, timeout: min(cmp.Or(2*request.timeout, maxForwardTimeout), maxForwardTimeout), // The caller's ends first.
		receiveResult: func(result callResult) {
			if result.err != nil {
				responder.Reply(nil, kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "forwarding failed: %v", result.err))
				return
			}
			var response encodedMessage
			responder.Reply(&response, result.decodeInto(&response))
		},
	}
	call.remainingTime = computeRemainingTime(context.Background(), request.method, request.timeout)
	err := p.checkSilence()
	if err == nil {
		err = p.sendFrame(request.method, request.request, &call)
	}
	if err != nil {
		call.deliverResult(callResult{err: err})
	}
}

// OfferProxy names a node that may reach address. Each Peer for address whose connection has failed probes that path in
// the background, and then sends its calls along it until it is connected again. Without a probe, the calls to a dead
// node would wait for a second timeout at the proxy.
func (p *Pool) OfferProxy(address, proxyAddress string) {
	for _, lane := range callLanes {
		if peer := (*p.peers.Load())[peerKey{address, lane}]; peer != nil && address != proxyAddress {
			peer.probeProxy(proxyAddress)
		}
	}
}

func (p *Peer) probeProxy(proxyAddress string) {
	if p.failure.Load() == nil || p.proxy.Load() != nil || p.isServerSlow() {
		return
	}
	proxy := p.pool.GetPeer(proxyAddress, p.lane)
	if proxy.IsLocal() {
		return
	}
	if _, isProbing := p.probedProxies.LoadOrStore(proxy, nil); isProbing {
		return
	}
	request := p.newForwardRequest(MethodPing, &pb.Empty{}, proxyProbeTimeout)
	proxy.startDirectCall(context.Background(), MethodForward, request, nil, proxyProbeTimeout, func(err error) {
		defer p.probedProxies.Delete(proxy)
		p.mutex.Lock()
		failure := p.failure.Load()
		isAccepted := err == nil && failure != nil && p.proxy.CompareAndSwap(nil, proxy)
		p.mutex.Unlock()
		if isAccepted {
			p.pool.config.Logger.Info("sending calls through another node", "address", p.address,
				"proxy_address", proxyAddress, "cause", failure.err)
		}
	})
}

func (p *Peer) newForwardRequest(method Method, request Message, timeout time.Duration) *forwardRequest {
	return &forwardRequest{peerKey{p.address, p.lane}, method, timeout, cmp.Or[Message](request, &pb.Empty{})}
}

// IsProxied reports whether calls go through a proxy, because the direct connection has failed.
func (p *Peer) IsProxied() bool { return p.proxy.Load() != nil }

// selectProxy returns the Peer through which a call must go, or nil for the direct connection.
func (p *Peer) selectProxy() *Peer {
	proxy := p.proxy.Load()
	if proxy == nil {
		return nil
	}
	if proxy.failure.Load() != nil {
		p.proxy.CompareAndSwap(proxy, nil)
		return nil
	}
	p.requestConnection()
	return proxy
}

func (p *Peer) callThroughProxy(
	ctx context.Context, proxy *Peer, method Method, request, response Message, timeout time.Duration,
) error {
	err := proxy.callDirectly(ctx, MethodForward, p.newForwardRequest(method, request, timeout), response, timeout)
	return p.recordProxyResult(proxy, err)
}

// recordProxyResult stops using proxy if err may be a failure of its connections. It returns err.
func (p *Peer) recordProxyResult(proxy *Peer, err error) error {
	if kv.HasCode(err, pb.Code_CODE_NOT_SENT) || kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
		p.proxy.CompareAndSwap(proxy, nil)
	}
	return err
}
