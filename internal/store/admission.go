package store

import (
	"math/bits"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// admissionState is the part of a store that delays or rejects work.
type admissionState struct {
	scans            scanLimiter
	lockReservations lockReservationQueue
	writePauses      writePauseTable
}

// startAdmission registers the methods that start a read or a transaction, which an overloaded store refuses. It
// never refuses the prewrite of a transaction that has read, or of a batch.
func (s *store) startAdmission() {
	transport.HandleFunc(s.listener, transport.MethodReserveLockMemory, s.serveReserveLockMemory)
	transport.HandleFunc(s.listener, transport.MethodPauseWrites, s.servePauseWrites)
	transport.Handle(s.listener, transport.MethodGet, transport.Handler[pb.GetRequest, pb.GetResponse]{
		ServeWithMemory: s.serveGet, ResetRequest: resetGetRequest,
		ServeInline: func(request *pb.GetRequest, responder transport.Responder) bool {
			return refuseRead(responder, request.ReadTs, request.IsBackground) || s.serveCachedGet(request, responder)
		},
	})
	transport.Handle(s.listener, transport.MethodScan, transport.Handler[pb.ScanRequest, mvcc.ScanPage]{
		ServeWithMemory: s.serveScan, ResetRequest: (*pb.ScanRequest).Reset, ResetResponse: (*mvcc.ScanPage).ReleaseRows,
		ServeInline: func(request *pb.ScanRequest, responder transport.Responder) bool {
			return refuseRead(responder, request.ReadTs, request.IsBackground)
		},
	})
	transport.Handle(s.listener, transport.MethodPrewrite, transport.Handler[pb.PrewriteRequest, pb.PrewriteResponse]{
		Serve: s.servePrewrite,
		ServeInline: func(request *pb.PrewriteRequest, responder transport.Responder) bool {
			return request.IsFirstStep && responder.RefuseIfOverloaded(request.StartTs)
		},
	})
	s.metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "perkv_store_refused_requests_total", Help: "New reads and transactions refused because of overload.",
	}, func() float64 { return float64(s.listener.GetRefusalCount()) }))
}

// refuseRead makes a bulk read pass two independent draws, so that it yields to other work and still progresses.
func refuseRead(responder transport.Responder, readTS kv.Timestamp, isBackground bool) bool {
	return responder.RefuseIfOverloaded(readTS) || isBackground && responder.RefuseIfOverloaded(bits.Reverse64(readTS))
}

// refuseBatch answers a batch that must not start. The check for duplicates comes first, because a refusal promises
// that the id has no effect.
func (s *store) refuseBatch(request *pb.ExecuteBatchRequest, responder transport.Responder) bool {
	return s.executor.RefuseDuplicate(request, responder) || responder.RefuseIfOverloaded(request.BatchId)
}

// isBusy reports whether replica copies from and to the store should yield to its requests.
func (s *store) isBusy() bool { return s.engine.IsBacklogged() || s.listener.IsBusy() }
