package client

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// executeCrashingBatch runs a batch until the injected crashPoint. This client coordinates it, on the fast path if that has
// the point, and otherwise as it does a large batch: a store coordinates a group of several callers' batches, and no caller may stop that.
func (c *Client) executeCrashingBatch(
	ctx context.Context, operations []*pb.BatchOperation, crashPoint coordinator.CrashPoint,
) (BatchResult, error) {
	if crashPoint == coordinator.CrashAfterSecondaryPrewrite || crashPoint == coordinator.CrashAfterPrimaryCommit {
		err := c.batchSender.SendOnFastPath(ctx, &pb.ExecuteBatchRequest{Operations: operations}, &pb.ExecuteBatchResponse{})
		if unknown, isUnknown := errors.AsType[*batch.UnknownError](err); isUnknown {
			return BatchResult{}, c.convertUnknownBatch(unknown)
		}
	}
	if crashPoint != coordinator.CrashAfterReservation {
		return c.executeBatchLocally(ctx, operations, 0)
	}
	plan, err := batch.NewPlan(operations)
	if err != nil {
		return BatchResult{}, convertError(err)
	}
	transaction, err := c.beginTransaction(ctx, true)
	if err != nil {
		return BatchResult{}, err
	}
	defer transaction.Rollback()
	startTS := transaction.snapshot.hold.ts
	writer := reservation.Writer{Router: c.connection.Router, Owner: startTS}
	for _, key := range plan.Keys {
		if err := writer.ReserveKeys(ctx, key.Key, nil, minReservationTTL); err != nil {
			writer.ReleaseKeys(nil)
			return BatchResult{}, convertError(err)
		}
	}
	c.holder.holdToken(startTS)
	return BatchResult{}, &CommitUnknownError{
		Token: c.newCommitToken(tokenKindTransaction, plan.Keys[0].Key, startTS),
		cause: kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the coordinator stopped after it had reserved %d keys", len(plan.Keys)),
	}
}

// restoreUnusedCrashPoint returns point to c.crashQueue unless the commit that ended with err has reached it. It returns err.
func (c *Client) restoreUnusedCrashPoint(point coordinator.CrashPoint, err error) error {
	if !errors.Is(err, ErrCommitUnknown) {
		c.crashQueue.RestorePoint(point)
	}
	return err
}
