package store

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxPushDelay bounds the time for which a reader waits for an external coordinator to replace its commit timestamp.
const maxPushDelay = time.Second

func (s *store) serveCommit(ctx context.Context, request *pb.CommitRequest, response *pb.CommitResponse) error {
	sample := s.statistics.commits.startSample()
	defer sample.finishSample()
	if err := s.validateCommitTS(request.CommitTs); err != nil {
		return err
	}
	if s.isOracleUnavailable.Load() && s.hasLock(request.Keys, request.StartTs) {
		if err := s.waitForOracle(); err != nil {
			return err
		}
	}
	var fenced error
	err := s.executeWrite(ctx, request.Keys, func(view *rangeView, effects *mvcc.Effects) (err error) {
		commitTS := request.CommitTs
		lock := view.columns.GetLock(request.Keys[0])
		hasOwnLock := lock != nil && lock.StartTS == request.StartTs
		response.Reset()
		if fenced = nil; hasOwnLock && bytes.Equal(lock.Key, lock.PrimaryKey) {
			fenced = s.checkFence(request.StartTs, request.Keys[0])
		}
		switch {
		case fenced != nil: // The record makes the rejection final for a duplicate, whichever leader receives it.
			return view.columns.EvaluateRollback(effects, request.Keys[:1], request.StartTs)
		case hasOwnLock && request.IsExternal && !bytes.Equal(lock.Key, lock.PrimaryKey):
			response.PrimaryKey = bytes.Clone(lock.PrimaryKey)
			return nil
		case hasOwnLock && request.IsExternal && lock.IsLeaderTimed:
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
				"commit_ts=%d: start_ts=%d belongs to another coordinator, whose commit timestamp the leader selects",
				commitTS, request.StartTs)
		case hasOwnLock && request.IsExternal && commitTS < lock.MinCommitTS:
			// The coordinator needs two round trips to retry, and the age of the lock includes those of its last attempt.
			lock.DelayPushes(min(2*lock.GetAge(), maxPushDelay))
			response.MinCommitTs = lock.MinCommitTS
			return nil
		case hasOwnLock && (lock.IsLeaderTimed || commitTS < lock.MinCommitTS):
			// No reader can push the lock while it is latched, so this timestamp stays valid.
			if commitTS, err = view.columns.SelectCommitTS(lock, s.fetchCommitTS); err != nil {
				return err
			}
		}
		response.CommitTs, err = view.columns.EvaluateCommit(effects, request.Keys, request.StartTs, commitTS)
		if errors.Is(err, mvcc.ErrCommitTSExpired) {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "commit_ts=%d of start_ts=%d: %v", commitTS, request.StartTs, err)
		}
		if kv.HasCode(err, pb.Code_CODE_ROLLED_BACK) {
			if tooOld := s.checkSafePoint(request.StartTs); tooOld != nil {
				return tooOld // The commit record may have been collected.
			}
		}
		return err
	})
	if err == nil && fenced != nil {
		rolledBack := kv.ConvertError(fenced)
		rolledBack.Code, rolledBack.Timestamp = pb.Code_CODE_ROLLED_BACK, request.StartTs
		return rolledBack
	}
	return err
}

// hasLock reports whether this store leads the range of the first of keys, and that key has a lock with startTS.
func (s *store) hasLock(keys [][]byte, startTS kv.Timestamp) bool {
	if len(keys) == 0 {
		return false
	}
	view := s.replicas.findByKey(keys[0])
	if view == nil || !view.isReady() {
		return false
	}
	lock := view.columns.GetLock(keys[0])
	return lock != nil && lock.StartTS == startTS
}

func (s *store) fetchCommitTS(lock *mvcc.Lock) (kv.Timestamp, error) {
	return s.fetchCommitTimestamps(lock, 1)
}

// fetchCommitTimestamps returns the first of count consecutive timestamps, of which none is below the MinCommitTS of lock. The
// caller holds latches, so it fails at once during an outage of the oracle. Each commit in their queues would otherwise add a timeout.
func (s *store) fetchCommitTimestamps(lock *mvcc.Lock, count int) (kv.Timestamp, error) {
	if s.isOracleUnavailable.Load() {
		return 0, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot fetch a timestamp: its last request to the oracle failed", s.nodeID)
	}
	commitTS, err := s.fetchTimestamps(count)
	if err != nil {
		return 0, err
	}
	if commitTS < lock.MinCommitTS {
		return 0, kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "start_ts=%d is ahead of the oracle, which is at %d",
			lock.StartTS, commitTS)
	}
	return commitTS, nil
}
