package transport

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A Peer finds a server silent only after it has waited for it. A store that first calls a dead one after the elections would wait
// that long again, and a transaction that depends on several such calls once for each. Meta therefore names the silent stores.
// The server refutes such a report with its next byte.

// reportedSilenceSweeps is the time that a reported server has to refute the report, before the pending calls fail.
const reportedSilenceSweeps = 2

// silenceReports holds the failure that each reported address has been given.
type silenceReports struct {
	handler atomic.Pointer[func(address string)] // See Pool.SetSilenceHandler.

	mutex    sync.Mutex // Precedes Peer.mutex.
	failures map[string]*connectionFailure
}

// SetSilentServers replaces the addresses that other processes have found silent. It affects only callLanes, and does not block.
func (p *Pool) SetSilentServers(addresses []string) {
	r := &p.silenceReports
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for address, failure := range r.failures {
		if !slices.Contains(addresses, address) {
			delete(r.failures, address)
			for _, lane := range callLanes {
				p.GetPeer(address, lane).withdrawFailure(failure)
			}
		}
	}
	for _, address := range addresses {
		if r.failures[address] != nil {
			continue
		}
		if r.failures == nil {
			r.failures = map[string]*connectionFailure{}
		}
		address = strings.Clone(address) // The copy releases the buffer of the message.
		if peer := p.GetPeer(address, LaneRequest); !peer.IsLocal() {
			r.failures[address] = &connectionFailure{peer.newError(pb.Code_CODE_NOT_SENT, "meta reports that the server is silent"), true}
			p.reportSilence(address, r.failures[address], reportedSilenceSweeps)
		}
	}
}

// ReportReplacedServer fails the pending calls to address unless it responds within reportedSilenceSweeps. It does not block.
func (p *Pool) ReportReplacedServer(address string) {
	for _, lane := range callLanes {
		if peer := p.GetPeer(address, lane); !peer.IsLocal() && peer.hasPendingCalls() {
			failure := &connectionFailure{peer.newError(pb.Code_CODE_NOT_SENT, "meta reports that the server is replaced"), true}
			peer.suspectServer(failure, reportedSilenceSweeps)
		}
	}
}

func (p *Peer) hasPendingCalls() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.calls.getCount() > 0
}

// suspectServer sets failure unless the Peer has one, and makes a connected Peer verify it. If sweepCount is positive, the calls that
// are pending after that many sweeps fail, unless the server has responded.
func (p *Peer) suspectServer(failure *connectionFailure, sweepCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure.CompareAndSwap(nil, failure) && p.connection != nil {
		p.connection.queue.pushControlFrame(FramePing, 0)
		p.connection.isAnswerDue = true
		p.startSweepLocked()
	}
	if p.isSweeping {
		p.remainingReportSweeps = max(p.remainingReportSweeps, sweepCount)
	}
}

func (p *Peer) withdrawFailure(failure *connectionFailure) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure.Load() == failure {
		p.clearFailureLocked()
	}
}

// removeSuspectCallsLocked runs once in each sweep, and returns the calls that a report of silence fails.
func (p *Peer) removeSuspectCallsLocked() []pendingCall {
	if p.remainingReportSweeps == 0 {
		return nil
	}
	if p.remainingReportSweeps--; p.remainingReportSweeps > 0 || p.failure.Load() == nil {
		return nil
	}
	return p.calls.removeCalls(func(call *pendingCall) bool { return !call.isLocal })
}
