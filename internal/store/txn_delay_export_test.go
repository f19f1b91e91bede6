package store

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// These methods stand for a goroutine that is descheduled between two steps of a request, which virtual time cannot produce.

// OpenResolutionRound starts a round for batchID, which the later requests for anchorKey join after their searches. runRound takes the
// anchor's latch, finishes the round and returns its number of batch ids.
func (s *Server) OpenResolutionRound(anchorKey []byte, batchID kv.Timestamp) (runRound func() (idCount int)) {
	current := s.current.Load()
	round, _ := current.resolutions.joinRound(&pb.ResolveBatchRequest{AnchorKey: anchorKey, BatchId: batchID}, mvcc.BatchSearch{})
	return func() int {
		current.runResolutionRound(anchorKey, round)
		return len(round.resolutions)
	}
}

// EvaluatePrewrite runs request until just after its last check of the view. proposeEffects runs the remainder.
func (s *Server) EvaluatePrewrite(ctx context.Context, request *pb.PrewriteRequest) (proposeEffects func() error, err error) {
	view, err := s.current.Load().findLeader(ctx, request.PrimaryKey)
	if err != nil {
		return nil, err
	}
	effects := &mvcc.Effects{Data: view.newCommand(commandEffects, 0)}
	_, _, err = view.columns.EvaluatePrewrite(effects, request, request.StartTs+1)
	return func() error { return view.proposeEffects(effects, nil) }, err
}
