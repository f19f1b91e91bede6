package coordinator

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// resolveFailedCommit determines the outcome of a transaction whose commit call failed (invariant 3).
func (c *Coordinator) resolveFailedCommit(
	ctx context.Context, startTS kv.Timestamp, primaryKey []byte, call *routing.Call,
) (kv.Timestamp, error) {
	cause := call.Err
	if !call.WasSent || kv.HasCode(cause, pb.Code_CODE_ROLLED_BACK) {
		return 0, cause
	}
	if !call.MayHaveApplied && !routing.IsTransient(cause) && ctx.Err() == nil && !errors.Is(cause, metaclient.ErrClosed) {
		return 0, cause // The leader refused the commit, and no other attempt is outstanding.
	}
	return c.waitForOutcome(ctx, startTS, primaryKey, cause)
}

// resolveAbandonedCommit decides, in the background, a transaction whose outcome is unknown because of cause, and
// resolves its lockedKeys. They would otherwise block writers for the TTL of the last keep-alive, up to maximumLockTTL.
func (c *Coordinator) resolveAbandonedCommit(startTS kv.Timestamp, primaryKey []byte, lockedKeys [][]byte, cause error) {
	c.startGoroutine(func(ctx context.Context) {
		if commitTS, err := c.waitForOutcome(ctx, startTS, primaryKey, cause); !kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			c.ResolveLocksInBackground(startTS, commitTS, lockedKeys)
		}
	})
}

// waitForOutcome repeats ResolveCommit until ctx ends. Its error has CODE_ROLLED_BACK or CODE_OUTCOME_UNKNOWN.
func (c *Coordinator) waitForOutcome(
	ctx context.Context, startTS kv.Timestamp, primaryKey []byte, cause error,
) (kv.Timestamp, error) {
	backoff := routing.NewBackoff()
	for ctx.Err() == nil {
		commitTS, err := c.ResolveCommit(ctx, primaryKey, startTS)
		switch {
		case err == nil && commitTS != 0:
			return commitTS, nil
		case err == nil:
			return 0, kv.NewError(pb.Code_CODE_ROLLED_BACK, "start_ts=%d was rolled back after its commit failed: %v",
				startTS, cause)
		case !routing.IsTransient(err) && !kv.HasCode(err, pb.Code_CODE_DISK_FULL):
			return 0, newUnknownError(ctx, startTS, err)
		}
		_ = backoff.Wait(ctx) // The loop condition reports the end of ctx.
	}
	return 0, newUnknownError(ctx, startTS, cause)
}

// newUnknownError has CODE_OUTCOME_UNKNOWN and wraps the error of ctx. It only quotes cause, whose code would suggest
// a definite failure.
func newUnknownError(ctx context.Context, startTS kv.Timestamp, cause error) error {
	coded := kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the outcome of start_ts=%d is unknown: %v", startTS, cause)
	if ctx.Err() == nil {
		return coded
	}
	return retry.WrapContextError(ctx, coded)
}

// ResolveCommit returns the commit timestamp of a transaction, or 0 once it can never commit.
// Below the outcome safe point, a transaction without a commit record yields CODE_SNAPSHOT_TOO_OLD.
func (c *Coordinator) ResolveCommit(
	ctx context.Context, primaryKey []byte, startTS kv.Timestamp,
) (kv.Timestamp, error) {
	return c.ResolveCommitAbove(ctx, primaryKey, startTS, 0)
}

// ResolveCommitAbove is ResolveCommit for a transaction that can commit only above commitFloorTS. Its outcome is known
// until the outcome safe point passes both startTS and commitFloorTS.
func (c *Coordinator) ResolveCommitAbove(
	ctx context.Context, primaryKey []byte, startTS, commitFloorTS kv.Timestamp,
) (kv.Timestamp, error) {
	request := &pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: startTS, RollbackIfAbsent: true,
		ForceRollback: true, CommitFloorTs: commitFloorTS}
	response := &pb.CheckStatusResponse{}
	if err := c.outcomeKeys.runWithSlot(ctx, string(primaryKey), maxOutcomeRequestsPerKey, func() error {
		return c.requestOutcome(ctx, primaryKey, transport.MethodCheckStatus, request, response)
	}); err != nil {
		return 0, err
	}
	switch {
	case response.State == pb.TransactionState_TRANSACTION_STATE_COMMITTED && response.CommitTs > startTS:
		return response.CommitTs, nil
	case response.IsBelowSafePoint:
		return 0, kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD,
			"start_ts=%d is below the outcome safe point: its outcome has expired, so check the rows that it writes", startTS)
	case response.State == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK:
		return 0, nil
	}
	return 0, fmt.Errorf("a store answered the forced rollback of start_ts=%d with state=%s commit_ts=%d",
		startTS, response.State, response.CommitTs)
}

// ResolveBatch is ResolveCommit for the batch batchID. It also returns the batch's index in its commit record.
func (c *Coordinator) ResolveBatch(
	ctx context.Context, anchorKey []byte, batchID kv.Timestamp,
) (commitTS kv.Timestamp, sequence int, err error) {
	request, response := &pb.ResolveBatchRequest{AnchorKey: anchorKey, BatchId: batchID}, &pb.ResolveBatchResponse{}
	if err := c.requestOutcome(ctx, anchorKey, transport.MethodResolveBatch, request, response); err != nil {
		return 0, 0, err
	}
	return response.CommitTs, int(response.Sequence), nil
}
