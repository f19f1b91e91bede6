package store

import (
	"github.com/perkv/perkv/internal/transport"
)

// rangeState is the part of a store that reports its ranges to meta, and changes them.
type rangeState struct {
	reporter reporter
}

// startRanges begins to serve changes of ranges, and to send heartbeats.
func (s *store) startRanges() {
	transport.HandleFunc(s.listener, transport.MethodSplitRange, s.serveSplitRange)
	transport.HandleFunc(s.listener, transport.MethodChangeReplicas, s.serveChangeReplicas)
	transport.HandleFunc(s.listener, transport.MethodTransferLeader, s.serveTransferLeader)
	s.tasks.Go(s.sendHeartbeats)
	s.tasks.Go(s.refreshRoutes)
	s.runReplicaScans(safePointInterval, s.answerRemovalCheck)
	s.runReplicaScans(loadInterval, s.measureRanges)
	s.runReplicaScans(servingInterval, s.collectServingRanges)
}
