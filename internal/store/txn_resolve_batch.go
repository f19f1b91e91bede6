package store

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxRoundResolutionCount = 1024

// batchResolution is the evaluation of one batch id. It is constant once its round is done.
type batchResolution struct {
	request  *pb.ResolveBatchRequest
	search   mvcc.BatchSearch
	response pb.ResolveBatchResponse
	lock     *mvcc.Lock // Of the undecided group that lists the id, or nil.
	err      error
}

// resolutionRound resolves several batches of one anchor key under one latch and in one command. A failover leaves a
// hot key with thousands of unknown batches; one replication for each would block the key for longer than the clients
// wait, and their retries would keep it blocked.
type resolutionRound struct {
	resolutions map[kv.Timestamp]*batchResolution
	done        chan struct{} // Closed after view and err are set.
	view        *rangeView
	err         error
}

// resolutionTable holds, by anchor key, the rounds that wait for their latch. A round is evaluated only after it has
// left the table, and so after all of its requests arrived.
type resolutionTable struct {
	mutex  sync.Mutex
	rounds map[string]*resolutionRound
}

// joinRound reports isNew if the caller must run the round.
func (t *resolutionTable) joinRound(request *pb.ResolveBatchRequest, search mvcc.BatchSearch) (
	round *resolutionRound, isNew bool,
) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	round = t.rounds[string(request.AnchorKey)]
	if isNew = round == nil || len(round.resolutions) >= maxRoundResolutionCount; isNew {
		if t.rounds == nil {
			t.rounds = make(map[string]*resolutionRound)
		}
		round = &resolutionRound{resolutions: make(map[kv.Timestamp]*batchResolution), done: make(chan struct{})}
		t.rounds[string(request.AnchorKey)] = round
	}
	if round.resolutions[request.BatchId] == nil {
		round.resolutions[request.BatchId] = &batchResolution{request: request, search: search}
	}
	return round, isNew
}

// closeRound makes later requests for anchorKey start another round. It is idempotent.
func (t *resolutionTable) closeRound(anchorKey []byte, round *resolutionRound) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rounds[string(anchorKey)] == round {
		delete(t.rounds, string(anchorKey))
	}
}

func (s *store) runResolutionRound(anchorKey []byte, round *resolutionRound) {
	defer close(round.done)
	defer s.resolutions.closeRound(anchorKey, round)
	round.err = s.executeWrite(s.getCallContext(), [][]byte{anchorKey}, func(view *rangeView, effects *mvcc.Effects) error {
		s.resolutions.closeRound(anchorKey, round)
		round.view = view
		for _, r := range round.resolutions {
			r.response.Reset()
			r.lock, r.err = view.columns.EvaluateBatchResolution(effects, r.request, r.search, &r.response)
			if r.err != nil && !kv.HasCode(r.err, pb.Code_CODE_INVALID_ARGUMENT) {
				return r.err
			}
		}
		return nil
	})
}

// searchBatchCommit reads the anchor's commit records without its latch, so that an old id does not delay a hot key.
func (s *store) searchBatchCommit(ctx context.Context, request *pb.ResolveBatchRequest, response *pb.ResolveBatchResponse) (
	mvcc.BatchSearch, error,
) {
	for {
		view, err := s.findLeader(ctx, request.AnchorKey)
		if err != nil {
			return mvcc.BatchSearch{}, err
		}
		response.Reset()
		search, err := view.columns.SearchBatchCommit(request, response)
		if !view.isCurrent() {
			continue
		}
		if err == nil && response.CommitTs != 0 {
			return search, view.confirmLeadership()
		}
		return search, s.checkEngineError(err)
	}
}

func (s *store) serveResolveBatch(ctx context.Context, request *pb.ResolveBatchRequest, response *pb.ResolveBatchResponse) error {
	endResolution := s.executor.BeginResolution(ctx, request.AnchorKey, request.BatchId)
	defer endResolution()
	for {
		search, err := s.searchBatchCommit(ctx, request, response)
		if err != nil || response.CommitTs != 0 {
			return err
		}
		round, isNew := s.resolutions.joinRound(request, search)
		if isNew {
			s.runResolutionRound(request.AnchorKey, round)
		}
		if <-round.done; round.err != nil {
			return round.err
		}
		switch result := round.resolutions[request.BatchId]; {
		case result.err != nil:
			return result.err
		case result.lock != nil:
			// The group that lists the batch is undecided: give it time to commit, then decide it.
			if !round.view.waitForRelease(ctx, result.lock, result.lock.GetRemainingTTL()) {
				if _, err := s.settleLocks([]*mvcc.Lock{result.lock}, statusQuery{isForced: true}); err != nil {
					return err
				}
			}
		case result.response.CommitTs == 0:
			// GC may have moved the commit record since the search. The lookup is valid only while the view holds the anchor.
			outcome, err := round.view.columns.FindOutcome(request.AnchorKey, request.BatchId)
			if !round.view.isCurrent() {
				continue
			}
			response.CommitTs, response.Sequence = outcome.CommitTS, outcome.Sequence
			if err != nil || outcome.CommitTS != 0 {
				return s.checkEngineError(err)
			}
			return s.checkOutcomeSafePoint(request.BatchId)
		default:
			response.CommitTs, response.Sequence = result.response.CommitTs, result.response.Sequence
			return nil
		}
	}
}
