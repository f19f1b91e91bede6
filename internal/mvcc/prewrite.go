package mvcc

import (
	"bytes"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/percolator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// EvaluatePrewrite locks the keys of request, with a MinCommitTS of at least minCommitTS. It returns commitTS if the
// transaction has already committed, or the first foreign lock if no key has a conflict.
func (r *Range) EvaluatePrewrite(effects *Effects, request *pb.PrewriteRequest, minCommitTS kv.Timestamp) (
	commitTS kv.Timestamp, foreignLock *Lock, err error,
) {
	return r.EvaluateQueuedPrewrite(effects, request, minCommitTS, QueuedKeys{})
}

// EvaluateQueuedPrewrite is EvaluatePrewrite for a part of EvaluateOnePhaseCommits. It locks queuedKeys without any
// check: the caller has found no lock on them, and has computed their mutations from their newest values.
func (r *Range) EvaluateQueuedPrewrite(effects *Effects, request *pb.PrewriteRequest, minCommitTS kv.Timestamp, queuedKeys QueuedKeys) (
	commitTS kv.Timestamp, foreignLock *Lock, err error,
) {
	effectSize, hasPrimary, err := validatePrewrite(request)
	if err != nil {
		return 0, nil, err
	}
	reader := r.engine.acquireReader()
	defer reader.release()
	startTS := request.StartTs
	writer := newEffectWriter(effects, operationPrewrite, startTS, max(minCommitTS, startTS+1))
	writer.data = slices.Grow(writer.data, effectSize)
	writer.header.ttlMS, writer.header.primaryKey = request.LockTtlMs, request.PrimaryKey
	writer.header.isLeaderTimed = request.IsLeaderTimed
	if hasPrimary {
		writer.header.batchIDs = request.BatchIds
	}
	// A check leaves no record, so its failure is final only once no other key shows that the transaction committed.
	var checkErr error
	for _, mutation := range request.Mutations {
		if queuedKeys.FindKey(mutation.Key) >= 0 {
			writer.addMutation(mutation)
			continue
		}
		conflictTS := percolator.GetConflictTS(mutation, startTS)
		state, err := r.loadState(reader, mutation.Key, startTS, conflictTS, mutation.RequireAbsent)
		if err != nil || state.OwnCommitTS != 0 {
			return state.OwnCommitTS, nil, err
		}
		switch action, err := percolator.PrewriteKey(&state.KeyState, mutation); {
		case err != nil && mutation.Kind != pb.MutationKind_MUTATION_KIND_CHECK:
			return 0, nil, err
		case err != nil && checkErr == nil:
			checkErr = err
		case action == percolator.ActionWait && foreignLock == nil:
			foreignLock = state.lock
		case action == percolator.ActionLock:
			writer.addMutation(mutation)
		case state.HasOwnLock():
			state.lock.KeepAlive(time.Duration(request.LockTtlMs) * time.Millisecond)
		}
	}
	if checkErr != nil {
		return 0, nil, checkErr
	}
	if err := r.checkBatchIDs(reader, request.PrimaryKey, writer.header.batchIDs); err != nil {
		return 0, nil, err
	}
	if foreignLock == nil {
		writer.finish(effects)
	}
	return 0, foreignLock, nil
}

// IsBatchRolledBack reports whether batchID has a rollback record at anchorKey. It returns false after a read error, which
// EvaluatePrewrite then reports.
func (r *Range) IsBatchRolledBack(anchorKey []byte, batchID kv.Timestamp) bool {
	reader := r.engine.acquireReader()
	defer reader.release()
	isRolledBack, err := r.hasRollback(reader, anchorKey, hashKey(anchorKey), batchID)
	return err == nil && isRolledBack
}

func (r *Range) checkBatchIDs(reader *pointReader, primaryKey []byte, batchIDs []kv.Timestamp) error {
	keyHash := hashKey(primaryKey)
	for _, batchID := range batchIDs {
		if isRolledBack, err := r.hasRollback(reader, primaryKey, keyHash, batchID); err != nil {
			return err
		} else if isRolledBack {
			err := kv.NewError(pb.Code_CODE_ROLLED_BACK, "batch is rolled back: anchor_key=%q batch_id=%d",
				primaryKey, batchID)
			err.Key, err.Timestamp = primaryKey, batchID
			return err
		}
	}
	return nil
}

// validatePrewrite also returns an upper bound of the effect's size, and whether request locks the primary.
func validatePrewrite(request *pb.PrewriteRequest) (effectSize int, hasPrimary bool, err error) {
	if request.StartTs == 0 || request.StartTs == maxTimestamp {
		return 0, false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"prewrite has start_ts=%d: expected a timestamp from the oracle", request.StartTs)
	}
	if err := kv.ValidateKey(request.PrimaryKey); err != nil {
		return 0, false, err
	}
	effectSize = 32 + len(request.PrimaryKey) + 8*len(request.BatchIds)
	for _, mutation := range request.Mutations {
		if err := kv.ValidateValue(mutation.Value); err != nil {
			return 0, false, err
		}
		isPrimary := bytes.Equal(mutation.Key, request.PrimaryKey)
		if kind := mutation.Kind; kind < 0 || kind > pb.MutationKind_MUTATION_KIND_CHECK ||
			isPrimary && kind == pb.MutationKind_MUTATION_KIND_CHECK && len(request.BatchIds) > 0 {
			return 0, false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"mutation of key=%q has kind %v: expected put, delete or lock", mutation.Key, kind)
		}
		effectSize += len(mutation.Key) + len(mutation.Value) + 7
		hasPrimary = hasPrimary || isPrimary
	}
	if key := findRepeatedKey(request.Mutations); key != nil {
		return 0, false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "prewrite has two mutations of key=%q", key)
	}
	return effectSize, hasPrimary, nil
}

func findRepeatedKey(mutations []*pb.Mutation) []byte {
	compareKeys := func(a, b *pb.Mutation) int { return bytes.Compare(a.Key, b.Key) }
	if !slices.IsSortedFunc(mutations, compareKeys) {
		mutations = append(make([]*pb.Mutation, 0, 32), mutations...)
		slices.SortFunc(mutations, compareKeys)
	}
	for index := 1; index < len(mutations); index++ {
		if compareKeys(mutations[index-1], mutations[index]) == 0 {
			return mutations[index].Key
		}
	}
	return nil
}
