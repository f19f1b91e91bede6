package store

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// registerNewWork registers the methods that start a read or a transaction, which an overloaded store refuses. It
// never refuses the prewrite of a transaction that has read, or of a batch.
func (s *store) registerNewWork() {
	transport.Handle(s.listener, transport.MethodGet, transport.Handler[pb.GetRequest, pb.GetResponse]{
		Serve: s.serveGet,
		ServeInline: func(request *pb.GetRequest, responder transport.Responder) bool {
			return responder.RefuseIfOverloaded(request.ReadTs) || s.serveCachedGet(request, responder)
		},
	})
	transport.Handle(s.listener, transport.MethodScan, transport.Handler[pb.ScanRequest, pb.ScanResponse]{
		Serve: s.serveScan,
		ServeInline: func(request *pb.ScanRequest, responder transport.Responder) bool {
			return responder.RefuseIfOverloaded(request.ReadTs)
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

// refuseBatch answers a batch that must not start. The check for duplicates comes first, because a refusal promises
// that the id has no effect.
func (s *store) refuseBatch(request *pb.ExecuteBatchRequest, responder transport.Responder) bool {
	return s.executor.RefuseDuplicate(request, responder) || responder.RefuseIfOverloaded(request.BatchId)
}
