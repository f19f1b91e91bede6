package mvcc

import (
	"context"

	"pgregory.net/rapid"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// outcomeModel is the part of modelMachine that concerns the outcome column. Each node starts to keep outcomes at its own time.
type outcomeModel struct {
	oldTransactions []*pb.PrewriteRequest // Those that started below the safe point.
	lostTS          kv.Timestamp          // No node may have lost an outcome above it.
}

// skipBuckets moves later commits to another bucket.
func (m *modelMachine) skipBuckets(t *rapid.T) {
	m.now += outcomeBucket(rapid.SampledFrom([]int{1, 2, 63, 5000}).Draw(t, "bucketCount")).getStartTS()
}

func (m *modelMachine) enableOutcomes(t *rapid.T) {
	requireNoError(t, m.drawNode(t).engine.enableOutcomes())
}

func (m *modelMachine) expireOutcomes(t *rapid.T) {
	if len(m.oldTransactions) == 0 {
		return
	}
	safePoint := min(rapid.SampledFrom(m.oldTransactions[:len(m.oldTransactions)/2+1]).Draw(t, "oldest").StartTs, m.safePoint)
	m.lostTS = max(m.lostTS, safePoint)
	engine := m.drawNode(t).engine
	requireNoError(t, engine.RaiseOutcomeSafePoint(safePoint))
	requireNoError(t, engine.DeleteExpiredOutcomes(context.Background()))
}

// resolveOldTransactions takes the steps of a store for each old transaction and batch, and replicates their rollback records.
func (m *modelMachine) resolveOldTransactions(t *rapid.T) {
	header := m.leader.engine.newCheckpointHeader(nil, rangeStatistics{})
	lostTS := header.getLostOutcomeTS()
	if m.leader.engine.keepsOutcomes() && lostTS > max(m.lostTS, 1) {
		t.Fatalf("outcome_safe_point=%d: expected at most %d", lostTS, m.lostTS)
	}
	expectResult := func(id kv.Timestamp, actual, expected Outcome) {
		if actual != expected && (id >= lostTS || actual != Outcome{}) {
			t.Fatalf("id=%d has the outcome %v at outcome_safe_point=%d: expected %v", id, actual, lostTS, expected)
		}
	}
	for _, transaction := range m.oldTransactions {
		key, replica := transaction.PrimaryKey, m.leader.findReplica(string(transaction.PrimaryKey))
		commitTS := m.keys[string(key)].getCommitTS(transaction.StartTs)
		var effects Effects
		var status pb.CheckStatusResponse
		request := &pb.CheckStatusRequest{PrimaryKey: key, StartTs: transaction.StartTs, ForceRollback: true}
		requireNoError(t, replica.EvaluateStatus(&effects, request, m.now+1, &status))
		expectResult(transaction.StartTs, Outcome{CommitTS: status.CommitTs}, Outcome{CommitTS: commitTS})
		m.propose(t, replica, logEntry{effects: effects.Data})
		for sequence, batchID := range transaction.BatchIds {
			var response pb.ResolveBatchResponse
			_, err := replica.SearchBatchCommit(&pb.ResolveBatchRequest{AnchorKey: key, BatchId: batchID}, &response)
			requireNoError(t, err)
			var expected Outcome
			if commitTS != 0 {
				expected = Outcome{commitTS, uint32(sequence)}
			}
			expectResult(batchID, Outcome{response.CommitTs, response.Sequence}, expected)
		}
	}
}
