package transport

import (
	"errors"
	"net"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// callLanes are the lanes of callers that can turn to another node.
var callLanes = []Lane{LaneRequest, LaneBulk}

// errHandshakeDenied marks a CODE_PERMISSION_DENIED that concerns one connection, and not the caller's role.
var errHandshakeDenied = errors.New("handshake denied")

// errWireVersion starts the error for a peer with another wire format.
var errWireVersion = errors.New("peer uses wire format version")

// markedError is a *pb.Error that also matches a sentinel error.
type markedError struct {
	coded    *pb.Error
	sentinel error
}

func (e *markedError) Error() string { return e.coded.Error() }

func (e *markedError) Unwrap() []error { return []error{e.coded, e.sentinel} }

// connectionFailure is the last failure of a Peer. It lasts until the server answers, even if the Peer stops dialing.
type connectionFailure struct {
	err       error // Has CODE_NOT_SENT if isSilence is set.
	isSilence bool  // The failure took a timeout to detect.
}

func isSilence(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return errors.Is(err, errSilentServer) || isNetworkError && networkError.Timeout()
}

// CheckReachable returns CODE_NOT_SENT if the server was last found silent, on any lane, and no proxy reaches it. It then
// reconnects in the background. A caller that retries thus waits for a silent server once, however rare its calls are.
func (p *Peer) CheckReachable() error {
	if p.selectProxy() != nil {
		return nil
	}
	return p.checkSilence()
}

// IsSilent reports whether CheckReachable would fail. It starts no connection.
func (p *Peer) IsSilent() bool {
	failure := p.failure.Load()
	return failure != nil && failure.isSilence && !p.IsProxied()
}

func (p *Peer) checkSilence() error {
	failure := p.failure.Load()
	if failure == nil || !failure.isSilence {
		return nil
	}
	p.requestConnection()
	return failure.err
}

// requestConnection starts or prolongs the dialing of a Peer that is not connected.
func (p *Peer) requestConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.downError != nil {
		p.hasDemand = true
	} else if !p.isClosed {
		p.startConnectionLocked()
	}
}

// reportSilence passes failure to the lanes that have none, and makes those that are connected verify it. See suspectServer.
func (p *Pool) reportSilence(address string, failure *connectionFailure, sweepCount int) {
	for _, lane := range callLanes {
		p.GetPeer(address, lane).suspectServer(failure, sweepCount)
	}
}

func (p *Peer) clearFailureLocked() {
	p.failure.Store(nil)
	p.proxy.Store(nil)
}

// ConvertHandshakeError gives a denied handshake CODE_NOT_SENT, so that the caller tries another node, unless every one
// of listAddresses denies it. It returns any other err unchanged.
func (p *Pool) ConvertHandshakeError(err error, listAddresses func() []string) error {
	if !errors.Is(err, errHandshakeDenied) {
		return err
	}
	for _, address := range listAddresses() {
		if !slices.ContainsFunc(callLanes, func(lane Lane) bool { return p.GetPeer(address, lane).isHandshakeDenied() }) {
			return kv.NewError(pb.Code_CODE_NOT_SENT, "%v", err)
		}
	}
	return err
}

func (p *Peer) isHandshakeDenied() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return errors.Is(p.downError, errHandshakeDenied)
}

// GetHandshakeError returns the failure of the last connection attempt if a server is running, but has another wire format or
// incompatible TLS settings. Otherwise it returns nil.
func (p *Peer) GetHandshakeError() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if errors.Is(p.downError, errHandshakeDenied) || errors.Is(p.downError, errWireVersion) {
		return p.downError
	}
	return nil
}
