package store

import (
	"sync/atomic"

	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/store/groupcommit"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// txnState is the part of a store that serves reads, transactions and batches.
type txnState struct {
	statuses            statusTable
	resolutions         resolutionTable
	reservations        reservation.Table
	setQueue            reservation.SetQueue
	commitQueues        commitQueueTable
	ranks               reservation.RankTable
	executor            *groupcommit.Executor
	isOracleUnavailable atomic.Bool // The last request to the oracle failed.
}

// startTransactions begins to serve the steps that follow admission, and to resolve the locks that no request meets.
func (s *store) startTransactions() {
	transport.Handle(s.listener, transport.MethodRelayTimestamps,
		transport.Handler[pb.GetTimestampsRequest, pb.GetTimestampsResponse]{ServeInline: s.meta.RelayTimestamps})
	transport.Handle(s.listener, transport.MethodAttestRangeTerms, transport.Handler[pb.AttestRangeTermsRequest, pb.AttestRangeTermsResponse]{
		ServeInline: s.serveAttestRangeTerms, ResetRequest: resetAttestRequest,
	})
	transport.HandleFunc(s.listener, transport.MethodCommit, s.serveCommit)
	transport.HandleFunc(s.listener, transport.MethodRollback, s.serveRollback)
	transport.Handle(s.listener, transport.MethodResolveLocks,
		transport.Handler[pb.ResolveLocksRequest, pb.Empty]{Serve: s.servePacedResolveLocks, ServeInline: s.serveResolutionInline})
	transport.HandleFunc(s.listener, transport.MethodCheckStatus, s.serveCheckStatus)
	transport.HandleFunc(s.listener, transport.MethodKeepAlive, s.serveKeepAlive)
	transport.HandleFunc(s.listener, transport.MethodLoadRows, s.servePacedLoadRows)
	s.startBatches()
	s.runPeriodically(oracleProbeInterval, s.probeOracle)
	s.runReplicaScans(sweepInterval, s.sweepExpiredLocks)
	s.runReplicaScans(safePointInterval, s.settleOldLocks)
}
