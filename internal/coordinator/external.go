package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file commits for an external coordinator, such as a TiKV client. The requests of its second phase list keys without
// naming the primary, and it chooses their commit timestamp.

// CommitTSExpiredError reports that a reader has invalidated a commit timestamp. The transaction is still undecided.
type CommitTSExpiredError struct {
	PrimaryKey                     []byte
	StartTS, CommitTS, MinCommitTS kv.Timestamp
}

func (e *CommitTSExpiredError) Error() string {
	return fmt.Sprintf("primary_key=%q start_ts=%d commit_ts=%d is below min_commit_ts=%d: retry with a new commit_ts",
		e.PrimaryKey, e.StartTS, e.CommitTS, e.MinCommitTS)
}

// CommitForExternalCaller runs both phases for an external coordinator whose one request has all of its mutations, of which one
// locks prewrite.PrimaryKey. That coordinator may repeat the request through another process at any time, or finish the transaction
// itself. The locks are therefore those of PrewriteKeys, and nothing is rolled back without the primary.
//
// CODE_OUTCOME_UNKNOWN means that this call may have committed. After any other error it has not, but its locks may remain.
func (c *Coordinator) CommitForExternalCaller(ctx context.Context, prewrite Prewrite, mutations []*pb.Mutation) (kv.Timestamp, error) {
	state := &commitState{prewriteState: prewriteState{Prewrite: prewrite}, mutations: sortMutations(mutations)}
	if err := c.waitForExternalRanges(ctx, prewrite, state.mutations); err != nil {
		return 0, err
	}
	state.unlocked, state.keepAlive.startTime = state.mutations, time.Now()
	if count, _ := measureRequest(state.mutations, nil, describeMutation); count == len(mutations) && !state.IsLarge {
		if commitTS, err := c.tryOnePhaseCommit(ctx, state); commitTS != 0 || err != nil {
			return commitTS, removeUnknownCode(err)
		}
	}
	lockedKeys := appendLockedKeys(nil, state.mutations)
	var commitTS kv.Timestamp
	var committedKeys indexSpan
	err := removeUnknownCode(c.sendPrewrites(ctx, &state.prewriteState, state.unlocked))
	if err == nil {
		prewrite.announceCommit()
		commitTS, committedKeys, err = c.decideTransaction(ctx, &state.prewriteState, lockedKeys)
	}
	if err != nil && state.mayHaveCommitted {
		commitTS, err = c.waitForOutcome(ctx, state.StartTS, state.PrimaryKey, err)
	}
	if err != nil {
		return 0, err
	}
	c.ResolveLocksInBackground(state.StartTS, commitTS, lockedKeys[:committedKeys.start])
	c.ResolveLocksInBackground(state.StartTS, commitTS, lockedKeys[committedKeys.end:])
	return commitTS, nil
}

func (p *Prewrite) announceCommit() {
	if p.BeforeCommit != nil {
		p.BeforeCommit()
	}
}

// CommitExternalKeys commits the prewritten keys and returns the timestamp that the primary has recorded. If keys
// include an undecided primary, it commits at exactly commitTS. A secondary commits only after its primary, in the
// background, and retains its key.
//
// *CommitTSExpiredError, CODE_ROLLED_BACK and CODE_INVALID_ARGUMENT mean that no attempt at commitTS has committed.
// Any other error leaves the outcome unknown.
func (c *Coordinator) CommitExternalKeys(
	ctx context.Context, startTS, commitTS kv.Timestamp, keys [][]byte,
) (kv.Timestamp, error) {
	if len(keys) == 0 || commitTS <= startTS {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"commit has %d keys, start_ts=%d and commit_ts=%d: expected a key and commit_ts > start_ts",
			len(keys), startTS, commitTS)
	}
	primaryKey, keys := keys[0], sortKeys(keys) // Most callers list the primary first.
	for range 2 {
		response := &pb.CommitResponse{}
		call := routing.Call{Method: transport.MethodCommit, Response: response}
		committedKeys := c.sendCommit(ctx, &call, startTS, commitTS, primaryKey, keys)
		switch {
		case call.Err != nil:
			return 0, call.Err
		case response.CommitTs != 0:
			c.ResolveLocksInBackground(startTS, response.CommitTs, keys[:committedKeys.start])
			c.ResolveLocksInBackground(startTS, response.CommitTs, keys[committedKeys.end:])
			return response.CommitTs, nil
		case response.MinCommitTs != 0:
			return 0, &CommitTSExpiredError{primaryKey, startTS, commitTS, response.MinCommitTs}
		}
		primaryKey = response.PrimaryKey
		if _, hasPrimary := slices.BinarySearchFunc(keys, primaryKey, bytes.Compare); !hasPrimary {
			return c.commitSecondaries(ctx, startTS, primaryKey, keys)
		}
	}
	return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the locks of start_ts=%d name several primary keys", startTS)
}

// commitSecondaries commits the ascending keys if primaryKey has committed.
func (c *Coordinator) commitSecondaries(
	ctx context.Context, startTS kv.Timestamp, primaryKey []byte, keys [][]byte,
) (kv.Timestamp, error) {
	request, status := &pb.CheckStatusRequest{PrimaryKey: primaryKey, StartTs: startTS}, &pb.CheckStatusResponse{}
	if err := c.router.CallKey(ctx, primaryKey, transport.MethodCheckStatus, request, status); err != nil {
		return 0, err
	}
	if status.State != pb.TransactionState_TRANSACTION_STATE_COMMITTED {
		return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"key=%q is a secondary of start_ts=%d, whose primary_key=%q has state=%s: commit the primary first",
			keys[0], startTS, primaryKey, status.State)
	}
	c.ResolveLocksInBackground(startTS, status.CommitTs, keys)
	return status.CommitTs, nil
}

// RollbackExternalKeys is RollbackKeys for a transaction that may have committed. It removes a secondary lock only
// after the primary is rolled back, and yields CODE_ALREADY_COMMITTED if the primary of such a lock has committed.
func (c *Coordinator) RollbackExternalKeys(ctx context.Context, startTS kv.Timestamp, keys [][]byte) error {
	return c.sendKeys(ctx, keys, transport.MethodRollback, func(keys [][]byte) transport.Message {
		return &pb.RollbackRequest{StartTs: startTS, Keys: keys, IsExternal: true}
	})
}
