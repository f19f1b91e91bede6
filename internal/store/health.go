package store

import (
	"cmp"
	"errors"
)

func (s *store) checkHealth() error {
	if err := cmp.Or(s.checkAwaitedPeers(), s.reporter.checkConnections()); err != nil {
		return err
	}
	switch {
	case s.isDiskFull.Load():
		return s.newDiskFullError()
	case s.host.IsDiskSlow():
		return errors.New("log syncs or table reads are slow: the store refuses leadership")
	case s.host.IsStalled():
		return errors.New("a log sync or an event loop has been blocked for seconds: check the disk")
	case s.host.HasStalledSnapshot():
		return errors.New("a write of an incoming snapshot has been blocked for seconds: check the disk")
	case !s.host.HasCaughtUp():
		return errors.New("store has restarted, and its replicas are catching up with their leaders")
	}
	if err := s.checkQuarantine(); err != nil || !s.reporter.isLagging.Load() {
		return err
	}
	return errors.New("some replicas lack recent commits, and are catching up with their leaders")
}
