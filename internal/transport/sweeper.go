package transport

import (
	"slices"
	"sync"
	"time"
)

// sweeper runs the sweeps of all of a Pool's peers on one timer, so that its wake-ups do not grow with the cluster.
type sweeper struct {
	mutex     sync.Mutex // Follows Peer.mutex.
	added     []*Peer    // Peers whose isSweeping has been set since the last sweep.
	isRunning bool
}

// startSweepLocked makes the Pool enforce the Peer's timeouts and liveness, for as long as an answer is due.
func (p *Peer) startSweepLocked() {
	if p.isSweeping {
		return
	}
	p.isSweeping = true
	s := &p.pool.sweeper
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.added = append(s.added, p); !s.isRunning {
		s.isRunning = true
		p.pool.goroutines.Go(func() { s.runSweeps(p.pool.ctx.Done()) })
	}
}

// runSweeps returns when no peer needs a sweep, or when stop is closed.
func (s *sweeper) runSweeps(stop <-chan struct{}) {
	timer := time.NewTimer(sweepInterval)
	defer timer.Stop()
	var peers []*Peer
	for isRunning := true; isRunning; timer.Reset(sweepInterval) {
		select {
		case <-timer.C:
		case <-stop:
			return
		}
		s.mutex.Lock()
		peers, s.added = append(peers, s.added...), s.added[:0]
		s.mutex.Unlock()
		peers = slices.DeleteFunc(peers, func(p *Peer) bool { return !p.sweepCalls() })
		s.mutex.Lock()
		isRunning = len(peers)+len(s.added) > 0
		s.isRunning = isRunning
		s.mutex.Unlock()
	}
}
