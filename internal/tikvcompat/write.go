package tikvcompat

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Bounds on the time for which a lock outlives its last prewrite or heartbeat.
const (
	minimumLockTTL = 100 * time.Millisecond
	baseLockTTL    = 3 * time.Second         // The least that client-go adds to the age of a transaction.
	usualLockTTL   = 3500 * time.Millisecond // Above what client-go adds to the age of a small transaction.
	uploadLockTTL  = 20 * time.Second        // What client-go's own heartbeats add.
	maximumLockTTL = 2 * time.Minute
)

// fullPrewriteSize is the size at which client-go divides a transaction into prewrites.
const fullPrewriteSize = 16 << 10

// admitWrite checks the caller's cluster id and role, and that the oracle has issued timestamp.
func (s *storeService) admitWrite(ctx context.Context, options *kvrpcpb.Context, timestamp kv.Timestamp) error {
	if err := s.checkClusterID(options.GetClusterId()); err != nil {
		return err
	}
	if role := s.getCallerRole(ctx); role < security.RoleClient {
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED, "a write requires the %s role: the certificate has the %s role",
			security.RoleClient, role)
	}
	return s.Cluster.Meta.ValidateTimestamp(ctx, timestamp)
}

// getTransactionAge measures on the oracle's clock. It is too low if this process has fetched no recent timestamp.
func (s *storeService) getTransactionAge(startTS kv.Timestamp) time.Duration {
	return max(kv.GetTime(s.Cluster.Meta.GetHighestTimestamp()).Sub(kv.GetTime(startTS)), 0)
}

// convertLockTTL converts TiKV's TTL, in milliseconds from startTS, to a duration from now.
func (s *storeService) convertLockTTL(ctx context.Context, startTS kv.Timestamp, ttlMS uint64) time.Duration {
	if ttlMS > uint64((s.getTransactionAge(startTS) + usualLockTTL).Milliseconds()) {
		_, _ = s.fetchTimestamp(ctx, epochTimeout) // The age may be too low. After a failure, the lock lives longer.
	}
	age := s.getTransactionAge(startTS)
	ttlMS = min(ttlMS, uint64((age + maximumLockTTL).Milliseconds()))
	return max(time.Duration(ttlMS)*time.Millisecond-age, minimumLockTTL)
}

// convertRemainingTTL is the inverse of convertLockTTL. The result is never 0, which would mean that there is no lock.
func (s *storeService) convertRemainingTTL(startTS kv.Timestamp, remainingMS uint32) uint64 {
	return uint64(s.getTransactionAge(startTS).Milliseconds()) + uint64(max(remainingMS, 1))
}

// isOnePhaseRequest reports whether the front end commits the transaction of request, whose keys are mutations.
func isOnePhaseRequest(request *kvrpcpb.PrewriteRequest, mutations []*pb.Mutation) bool {
	return request.TryOnePc && slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool {
		return mutation.Kind != pb.MutationKind_MUTATION_KIND_CHECK && bytes.Equal(mutation.Key, request.PrimaryLock)
	})
}

// prewriteKeys declines async commit by leaving its timestamp 0. It returns an error if a one-phase commit has an unknown outcome
// (invariant 2). The client then reports every later failure of the request as undetermined.
func (s *storeService) prewriteKeys(ctx context.Context, request *kvrpcpb.PrewriteRequest) (*kvrpcpb.PrewriteResponse, error) {
	var commitTS kv.Timestamp
	mutations, err := convertMutations(request)
	if err == nil {
		err = s.admitWrite(ctx, request.Context, request.StartVersion)
	}
	isAdmitted := err == nil
	isLarge := max(request.TxnSize, uint64(len(mutations))) > coordinator.MaxSmallKeyCount
	if isAdmitted {
		lockTTL := s.convertLockTTL(ctx, request.StartVersion, request.LockTtl)
		if request.Size() >= fullPrewriteSize {
			lockTTL = s.keepUploadAlive(ctx, request, lockTTL)
		}
		prewrite := coordinator.Prewrite{StartTS: request.StartVersion, PrimaryKey: request.PrimaryLock, LockTTL: lockTTL, IsLarge: isLarge}
		prewrite.BeforeCommit, _ = ctx.Value(preventEvictionKey{}).(func())
		if !isOnePhaseRequest(request, mutations) {
			_, err = s.Cluster.Coordinator.PrewriteKeys(ctx, prewrite, mutations)
		} else if commitTS, err = s.Cluster.Coordinator.CommitForExternalCaller(ctx, prewrite, mutations); isUnknownOutcome(err) {
			return nil, s.newUnknownOutcomeError(request.StartVersion, err)
		}
	}
	if err == nil {
		return &kvrpcpb.PrewriteResponse{OnePcCommitTs: commitTS}, nil
	}
	regionError, keyError := convertPrewriteError(request, err)
	if isLarge && isOverload(err) { // Its own locks may be the overload, and the client would keep them while it retries.
		regionError, keyError = nil, newAbortError(err)
	}
	if regionError != nil {
		return &kvrpcpb.PrewriteResponse{RegionError: regionError}, nil
	}
	if isAdmitted && request.TryOnePc { // The client assumes that the request locked nothing, and sends no rollback.
		keys := make([][]byte, len(mutations))
		for index, mutation := range mutations {
			keys[index] = mutation.Key
		}
		err := s.Cluster.Coordinator.RollbackExternalKeys(ctx, request.StartVersion, keys) // After a failure, the remaining locks expire.
		if kv.HasCode(err, pb.Code_CODE_ALREADY_COMMITTED) {                               // An earlier attempt has committed, and a check of absence has failed since.
			return &kvrpcpb.PrewriteResponse{OnePcCommitTs: kv.ConvertError(err).Timestamp}, nil
		}
	}
	return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{keyError}}, nil
}

func isUnknownOutcome(err error) bool { return kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) }

func (s *storeService) newUnknownOutcomeError(startTS kv.Timestamp, cause error) error {
	s.Logger.Debug("the outcome of a commit is unknown", "start_ts", startTS, "error", cause)
	return newTransportError(fmt.Errorf("the outcome of start_ts=%d is unknown: %w", startTS, cause))
}

// keepUploadAlive takes a prewrite for a heartbeat, and returns lockTTL, lengthened for a slow upload. client-go sends
// no heartbeat below 32 MiB, because TiKV rolls an expired lock back only if a request meets it.
func (s *storeService) keepUploadAlive(ctx context.Context, request *kvrpcpb.PrewriteRequest, lockTTL time.Duration) time.Duration {
	age := s.getTransactionAge(request.StartVersion)
	// request.LockTtl is the age at the start of the upload plus at least baseLockTTL, so this is a lower bound.
	uploadDuration := age + baseLockTTL - time.Duration(min(request.LockTtl, uint64((age+baseLockTTL).Milliseconds())))*time.Millisecond
	lockTTL = max(lockTTL, min(uploadDuration, uploadLockTTL))
	ctx, cancel := context.WithTimeout(ctx, epochTimeout)
	defer cancel()
	_ = s.sendKeepAlive(ctx, request.PrimaryLock, request.StartVersion, kv.ConvertToMilliseconds(lockTTL)) // It may have no lock yet.
	return lockTTL
}

func (s *storeService) sendKeepAlive(ctx context.Context, primaryKey []byte, startTS kv.Timestamp, ttlMS uint32) error {
	return s.Cluster.Router.CallKey(ctx, primaryKey, transport.MethodKeepAlive,
		&pb.KeepAliveRequest{PrimaryKey: primaryKey, StartTs: startTS, LockTtlMs: ttlMS}, &pb.Empty{})
}

func convertMutations(request *kvrpcpb.PrewriteRequest) ([]*pb.Mutation, error) {
	if request.StartVersion == 0 {
		return nil, errZeroTimestamp
	}
	if request.ForUpdateTs != 0 ||
		slices.Contains(request.PessimisticActions, kvrpcpb.PrewriteRequest_DO_PESSIMISTIC_CHECK) {
		return nil, newUnsupportedError("pessimistic transactions")
	}
	if len(request.TxnFileChunks) > 0 {
		return nil, newUnsupportedError("file-based transactions")
	}
	if request.TxnSize > kv.MaxTransactionKeyCount && request.TxnSize != math.MaxUint64 { // MaxUint64 means unknown.
		return nil, kv.NewError(pb.Code_CODE_TOO_LARGE, "transaction has %d keys: the limit is %d keys",
			request.TxnSize, kv.MaxTransactionKeyCount)
	}
	mutations := make([]*pb.Mutation, len(request.Mutations))
	for index, source := range request.Mutations {
		if source.Assertion != kvrpcpb.Assertion_None && request.AssertionLevel != kvrpcpb.AssertionLevel_Off {
			return nil, newUnsupportedError("assertions")
		}
		mutation := &pb.Mutation{Key: source.Key}
		switch source.Op {
		case kvrpcpb.Op_Put, kvrpcpb.Op_Insert:
			mutation.Value, mutation.RequireAbsent = source.Value, source.Op == kvrpcpb.Op_Insert
		case kvrpcpb.Op_Del:
			mutation.Kind = pb.MutationKind_MUTATION_KIND_DELETE
		case kvrpcpb.Op_Lock:
			mutation.Kind = pb.MutationKind_MUTATION_KIND_LOCK
		case kvrpcpb.Op_CheckNotExists:
			mutation.Kind, mutation.RequireAbsent = pb.MutationKind_MUTATION_KIND_CHECK, true
		default:
			return nil, newUnsupportedError(fmt.Sprintf("the mutation %s", source.Op))
		}
		if err := cmp.Or(kv.ValidateKey(mutation.Key), kv.ValidateValue(mutation.Value)); err != nil {
			return nil, err
		}
		mutations[index] = mutation
	}
	return mutations, nil
}

// commitKeys returns an error unless the outcome is known (invariant 2). A key error also makes the client forget that
// an earlier attempt had an unknown outcome, so "this attempt had no effect" is not enough for one.
func (s *storeService) commitKeys(
	ctx context.Context, request *kvrpcpb.CommitRequest,
) (*kvrpcpb.CommitResponse, error) {
	if err := s.checkClusterID(request.Context.GetClusterId()); err != nil {
		return nil, newTransportError(err) // An earlier attempt may have committed in the client's own cluster.
	}
	response := &kvrpcpb.CommitResponse{}
	err := s.admitWrite(ctx, request.Context, request.CommitVersion)
	if kv.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) && s.getCallerRole(ctx) < security.RoleClient {
		return &kvrpcpb.CommitResponse{Error: newAbortError(err)}, nil
	}
	if err == nil {
		response.CommitVersion, err = s.Cluster.Coordinator.CommitExternalKeys(
			ctx, request.StartVersion, request.CommitVersion, request.Keys)
	}
	if err == nil {
		return response, nil
	}
	if expired, isExpired := errors.AsType[*coordinator.CommitTSExpiredError](err); isExpired {
		return &kvrpcpb.CommitResponse{Error: &kvrpcpb.KeyError{CommitTsExpired: &kvrpcpb.CommitTsExpired{
			StartTs: expired.StartTS, AttemptedCommitTs: expired.CommitTS,
			Key: expired.PrimaryKey, MinCommitTs: expired.MinCommitTS,
		}}}, nil
	}
	switch kv.ConvertError(err).Code {
	case pb.Code_CODE_ROLLED_BACK: // Applications match the prefix to decide on a retry.
		return &kvrpcpb.CommitResponse{Error: &kvrpcpb.KeyError{Retryable: "TxnLockNotFound: " + err.Error()}}, nil
	case pb.Code_CODE_INVALID_ARGUMENT, pb.Code_CODE_TOO_LARGE, pb.Code_CODE_FUTURE_TIMESTAMP:
		return &kvrpcpb.CommitResponse{Error: newAbortError(err)}, nil
	}
	return nil, s.newUnknownOutcomeError(request.StartVersion, err)
}

func (s *storeService) rollBackKeys(
	ctx context.Context, request *kvrpcpb.BatchRollbackRequest,
) *kvrpcpb.BatchRollbackResponse {
	err := s.admitWrite(ctx, request.Context, request.StartVersion)
	if err == nil {
		// An invalid key has no lock, and must not prevent the rollback of the others.
		keys := slices.DeleteFunc(request.Keys, func(key []byte) bool { return kv.ValidateKey(key) != nil })
		err = s.Cluster.Coordinator.RollbackExternalKeys(ctx, request.StartVersion, keys)
	}
	response := &kvrpcpb.BatchRollbackResponse{}
	response.RegionError, response.Error = convertError(request.Context, err)
	return response
}

func newTransactionNotFoundError(startTS kv.Timestamp, primaryKey []byte) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: startTS, PrimaryKey: primaryKey}}
}

func (s *storeService) keepLockAlive(
	ctx context.Context, request *kvrpcpb.TxnHeartBeatRequest,
) *kvrpcpb.TxnHeartBeatResponse {
	err := s.admitWrite(ctx, request.Context, request.StartVersion)
	ttlMS, status := uint32(s.convertLockTTL(ctx, request.StartVersion, request.AdviseLockTtl).Milliseconds()), &pb.CheckStatusResponse{}
	if err == nil {
		err = s.sendKeepAlive(ctx, request.PrimaryLock, request.StartVersion, ttlMS)
	}
	if err == nil {
		status, err = s.fetchStatus(ctx, &pb.CheckStatusRequest{PrimaryKey: request.PrimaryLock, StartTs: request.StartVersion})
	}
	if kv.HasCode(err, pb.Code_CODE_NOT_FOUND) {
		return &kvrpcpb.TxnHeartBeatResponse{Error: newTransactionNotFoundError(request.StartVersion, request.PrimaryLock)}
	}
	response := &kvrpcpb.TxnHeartBeatResponse{LockTtl: request.AdviseLockTtl}
	if status.RemainingTtlMs > ttlMS { // A heartbeat never shortens a TTL.
		response.LockTtl = s.convertRemainingTTL(request.StartVersion, status.RemainingTtlMs)
	}
	response.RegionError, response.Error = convertError(request.Context, err)
	return response
}

func (s *storeService) fetchStatus(ctx context.Context, query *pb.CheckStatusRequest) (*pb.CheckStatusResponse, error) {
	status := &pb.CheckStatusResponse{}
	return status, s.Cluster.Router.CallKey(ctx, query.PrimaryKey, transport.MethodCheckStatus, query, status)
}

// getRollbackAction returns the rollback that the request for status has made, or Action_NoAction.
func getRollbackAction(status *pb.CheckStatusResponse) kvrpcpb.Action {
	switch {
	case status.ReplacedState == nil:
		return kvrpcpb.Action_NoAction
	case *status.ReplacedState == pb.TransactionState_TRANSACTION_STATE_LOCKED:
		return kvrpcpb.Action_TTLExpireRollback
	}
	return kvrpcpb.Action_LockNotExistRollback
}

// checkStatus lets an application learn an unknown outcome. The store's clock decides expiry, not request.CurrentTs.
func (s *storeService) checkStatus(
	ctx context.Context, request *kvrpcpb.CheckTxnStatusRequest,
) *kvrpcpb.CheckTxnStatusResponse {
	query := &pb.CheckStatusRequest{
		PrimaryKey: request.PrimaryKey, StartTs: request.LockTs, RollbackIfAbsent: request.RollbackIfNotExist,
		ForceRollback: request.CurrentTs == latestTimestamp,
	}
	if request.CallerStartTs != latestTimestamp {
		query.ReadTs = request.CallerStartTs
	}
	status, response := &pb.CheckStatusResponse{}, &kvrpcpb.CheckTxnStatusResponse{}
	err := s.admitWrite(ctx, request.Context, max(query.StartTs, query.ReadTs))
	if err == nil {
		status, err = s.fetchStatus(ctx, query)
	}
	if err == nil && status.IsBelowSafePoint {
		err = kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD,
			"start_ts=%d is below the outcome safe point: its outcome has expired, so check the rows that it writes", request.LockTs)
	}
	switch {
	case err != nil:
		response.RegionError, response.Error = convertError(request.Context, err)
	case status.State == pb.TransactionState_TRANSACTION_STATE_ABSENT:
		response.Error = newTransactionNotFoundError(request.LockTs, request.PrimaryKey)
	case status.State == pb.TransactionState_TRANSACTION_STATE_LOCKED:
		response.LockTtl = s.convertRemainingTTL(request.LockTs, status.RemainingTtlMs)
		if query.ReadTs != 0 {
			response.Action = kvrpcpb.Action_MinCommitTSPushed
		}
	case status.State == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK: // It has neither a TTL nor a commit_version.
		response.Action = getRollbackAction(status)
	default:
		response.CommitVersion = status.CommitTs
	}
	return response
}
