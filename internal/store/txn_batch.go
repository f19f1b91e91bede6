package store

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/store/groupcommit"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startBatches begins to serve batches and reservations.
func (s *store) startBatches() {
	s.executor = groupcommit.NewExecutor(groupcommit.Config{Host: s, Meta: s.meta, Router: s.router, Ranks: &s.ranks})
	transport.Handle(s.listener, transport.MethodExecuteBatch,
		transport.Handler[pb.ExecuteBatchRequest, pb.ExecuteBatchResponse]{
			Serve: s.servePacedBatch, ServeInline: s.refuseBatch,
		})
	transport.Handle(s.listener, transport.MethodCommitOnePhase, transport.Handler[pb.PrewriteRequest, pb.PrewriteResponse]{
		Serve: s.serveOnePhaseCommit,
		ServeInline: func(request *pb.PrewriteRequest, responder transport.Responder) bool {
			return s.rejectOnePhaseCommit(responder, request.StartTs, request.IsFirstStep)
		},
	})
	transport.Handle(s.listener, transport.MethodPrewriteOperations, transport.Handler[pb.OperationsRequest, pb.ExecuteBatchResponse]{
		Serve: s.servePrewriteOperations, ResetRequest: resetOperationsRequest, ResetResponse: (*pb.ExecuteBatchResponse).Reset,
		ServeInline: func(request *pb.OperationsRequest, responder transport.Responder) bool {
			return request.IsFirstStep && s.rejectNewWork(responder, request.StartTs, false)
		},
	})
	transport.Handle(s.listener, transport.MethodCommitOperations, transport.Handler[pb.OperationsRequest, pb.ExecuteBatchResponse]{
		Serve: s.serveCommitOperations, ResetRequest: resetOperationsRequest, ResetResponse: (*pb.ExecuteBatchResponse).Reset,
		ServeInline: func(request *pb.OperationsRequest, responder transport.Responder) bool {
			return s.rejectOnePhaseCommit(responder, request.StartTs, request.IsFirstStep)
		},
	})
	s.tasks.Go(func() { s.executor.AdmitNewIDs(s.ctx) })
	transport.HandleFunc(s.listener, transport.MethodResolveBatch, s.serveResolveBatch)
	transport.HandleFunc(s.listener, transport.MethodReserveKeys, s.ReserveKeys)
	transport.HandleFunc(s.listener, transport.MethodReleaseKeys, s.ReleaseKeys)
	transport.HandleFunc(s.listener, transport.MethodYieldClaim, s.executor.YieldClaim)
	transport.HandleFunc(s.listener, transport.MethodUpdatePriority, s.UpdatePriority)
	s.runPeriodically(reservation.RankInterval, func() {
		s.ranks.FinishInterval()
		s.reservations.RemoveExpired()
	})
}

// rejectOnePhaseCommit responds with an unknown outcome if a one-phase commit of startTS may have arrived before. That precedes every
// other check: after a rejection the coordinator rolls back the secondaries, so no duplicate may commit.
func (s *store) rejectOnePhaseCommit(responder transport.Responder, startTS kv.Timestamp, isFirstStep bool) bool {
	if s.executor.AdmitID(startTS) {
		return isFirstStep && s.rejectNewWork(responder, startTS, false)
	}
	responder.Reply(nil, kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the commit of start_ts=%d may be a duplicate: resolve it", startTS))
	return true
}

// CheckLeader implements groupcommit.Host.
func (s *store) CheckLeader(ctx context.Context, key []byte) error {
	_, err := s.findLeader(ctx, key)
	return err
}

// IsLeader implements groupcommit.Host.
func (s *store) IsLeader(key []byte) bool {
	view := s.replicas.findByKey(key)
	return view != nil && view.leadership.IsServing
}

// IsBatchRolledBack implements groupcommit.Host.
func (s *store) IsBatchRolledBack(homeKey []byte, batchID kv.Timestamp) bool {
	view := s.replicas.findByKey(homeKey)
	return view != nil && view.leadership.IsServing && view.columns.IsBatchRolledBack(homeKey, batchID)
}

// GetCallContext implements groupcommit.Host.
func (s *store) GetCallContext() context.Context { return s.getCallContext() }

// GetExpectedLockTime implements groupcommit.Host.
func (s *store) GetExpectedLockTime() time.Duration { return s.statistics.getExpectedLockTime() }

// AddQueuedBatches implements groupcommit.Host.
func (s *store) AddQueuedBatches(delta int) { s.load.AddExemptRequests(delta) }

// RecordGroup implements groupcommit.Host. The group's prewrite and commit have already accounted for one batch.
func (s *store) RecordGroup(homeKey []byte, batchCount int) {
	s.statistics.waits.groupSize.Observe(float64(batchCount))
	if batchCount == 1 {
		return
	}
	s.statistics.commits.count.Add(uint64(batchCount - 1))
	if view := s.replicas.findByKey(homeKey); view != nil && !batch.IsSharedHomeKey(homeKey) {
		keys := [][]byte{homeKey}
		for range batchCount - 1 {
			view.recordWrite(keys)
		}
	}
}
