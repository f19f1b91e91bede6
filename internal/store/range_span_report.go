package store

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// spanReport holds the spans that answer one question of meta, until heartbeats have taken them. The question is
// answered periodically, which makes up for a lost heartbeat.
type spanReport struct {
	mutex      sync.Mutex
	questionID uint64
	spans      []*pb.KeySpan
}

// setSpans has no effect while an earlier answer to questionID is being sent, whose last pages would otherwise starve.
func (r *spanReport) setSpans(questionID uint64, spans []*pb.KeySpan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if questionID != r.questionID || len(r.spans) == 0 {
		r.questionID, r.spans = questionID, spans
	}
}

// takePage removes the spans for one heartbeat.
func (r *spanReport) takePage() (questionID uint64, page []*pb.KeySpan, hasMore bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for size := 0; count < len(r.spans) && size <= maxReportedKeySize; count++ {
		size += r.spans[count].SizeVT()
	}
	if page, r.spans = r.spans[:count], r.spans[count:]; len(r.spans) == 0 {
		r.spans = nil
	}
	return r.questionID, page, r.spans != nil
}

// visitLedRanges calls visit concurrently for each range that this store leads, and returns the first error.
func (s *store) visitLedRanges(visit func(*replica) error) error {
	var ranges errgroup.Group
	ranges.SetLimit(maxParallelRanges)
	for view := range s.replicas.listViews() {
		if view.leadership.IsServing {
			ranges.Go(func() error { return visit(view.replica) })
		}
	}
	return ranges.Wait()
}

// listConfirmedSpans confirms the leadership of each led range, then calls isSelected for it, and returns the union
// of the selected ranges. It also returns the first error, which does not affect the result for other ranges.
// It excludes suspensions meanwhile, because steady loads would invalidate the view in every call.
func (s *store) listConfirmedSpans(isSelected func(*rangeView) bool) ([]*pb.KeySpan, error) {
	var mutex sync.Mutex
	var spans []*pb.KeySpan
	err := s.visitLedRanges(func(r *replica) error {
		if err := r.suspensionMutex.LockWithContext(s.ctx); err != nil {
			return err
		}
		defer r.suspensionMutex.Unlock()
		view := r.view.Load()
		if !view.isReady() {
			return nil
		}
		err := view.confirmLeadership()
		if err == nil && isSelected(view) && view.isCurrent() {
			mutex.Lock()
			spans = append(spans, &pb.KeySpan{StartKey: view.descriptor.StartKey, EndKey: view.descriptor.EndKey})
			mutex.Unlock()
		}
		return err
	})
	return mergeSpans(spans), err
}

// answerRemovalCheck reports the led ranges that have no replica on the stores that meta is about to remove.
func (s *store) answerRemovalCheck() {
	check := s.reporter.removalCheck.Load()
	if check == nil {
		return
	}
	for _, addNodeID := range s.reporter.runningChanges.Range {
		if slices.ContainsFunc(check.NodeIds, func(nodeID kv.NodeID) bool { return nodeID == addNodeID }) {
			return
		}
	}
	spans, err := s.listConfirmedSpans(func(view *rangeView) bool {
		return !slices.ContainsFunc(check.NodeIds, func(nodeID kv.NodeID) bool {
			return kv.FindReplica(view.descriptor.Membership, nodeID) != 0
		})
	})
	if err != nil {
		s.logger.Debug("some ranges did not answer a removal check", "node_ids", check.NodeIds, "error", err)
	}
	s.reporter.vacatedSpans.setSpans(check.Id, spans)
	s.reporter.requestHeartbeat()
}
