package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Prewrite holds the fields that all prewrite requests of a transaction share. See pb.PrewriteRequest.
type Prewrite struct {
	StartTS          kv.Timestamp
	PrimaryKey       []byte
	LockTTL          time.Duration
	MaxWait          time.Duration // 0 selects the store's default.
	BatchIDs         []kv.Timestamp
	ReservationOwner uint64
	IsFirstStep      bool
	IsLeaderTimed    bool
	IsLarge          bool
	// BeforeCommit, if not nil, precedes each request of CommitForExternalCaller after which the end of ctx leaves an unknown outcome.
	BeforeCommit func()
	isDryRun     bool
	isRestore    bool
}

// prewriteState records what the requests of a Prewrite did.
type prewriteState struct {
	Prewrite
	lowPriorityState
	isPrimaryLocked *atomic.Bool
	locked          [][]*pb.Mutation // Requests that succeeded.
	uncertain       [][]*pb.Mutation // Requests that may have written their locks, or may still do so.
	commitTS        kv.Timestamp     // Not 0 if a store reported that the transaction has committed.
}

// PrewriteKeys locks the distinct keys of mutations in any number of ranges, for a caller that runs the protocol
// itself. It rolls nothing back. The result is not 0 if the transaction has already committed.
func (c *Coordinator) PrewriteKeys(
	ctx context.Context, prewrite Prewrite, mutations []*pb.Mutation,
) (kv.Timestamp, error) {
	state, mutations := &prewriteState{Prewrite: prewrite}, sortMutations(mutations)
	if err := c.waitForExternalRanges(ctx, prewrite, mutations); err != nil {
		return 0, err
	}
	err := c.sendPrewrites(ctx, state, mutations)
	return state.commitTS, err
}

// sendPrewrites locks mutations, which are in key order.
func (c *Coordinator) sendPrewrites(ctx context.Context, state *prewriteState, mutations []*pb.Mutation) error {
	return sendByRange(ctx, c.router, mutations, rangeOperation[*pb.Mutation]{
		describeItem: describeMutation,
		newCall:      state.newCall,
		finishCall:   state.finishCall,
	})
}

func (s *prewriteState) newCall(mutations []*pb.Mutation) routing.Call {
	messages := &struct {
		request  pb.PrewriteRequest
		response pb.PrewriteResponse
	}{request: pb.PrewriteRequest{
		StartTs: s.StartTS, PrimaryKey: s.PrimaryKey, Mutations: mutations, ReservationOwner: s.ReservationOwner,
		LockTtlMs: kv.ConvertToMilliseconds(s.LockTTL), MaxWaitMs: kv.ConvertToMilliseconds(s.MaxWait),
		IsFirstStep: s.IsFirstStep && len(s.locked) == 0, IsLeaderTimed: s.IsLeaderTimed, IsLarge: s.IsLarge,
		IsDryRun: s.isDryRun, IsLowPriority: s.isLowPriority, IsRestore: s.isRestore,
	}}
	call := routing.Call{Method: transport.MethodPrewrite, Request: &messages.request, Response: &messages.response}
	if findMutation(mutations, s.PrimaryKey) >= 0 {
		messages.request.BatchIds, call.Succeeded, call.MayRunInline = s.BatchIDs, s.isPrimaryLocked, true
	}
	return call
}

func (s *prewriteState) finishCall(mutations []*pb.Mutation, call *routing.Call) ([]*pb.Mutation, error) {
	switch {
	case call.Err == nil:
		s.locked = append(s.locked, mutations)
		response := call.Response.(*pb.PrewriteResponse)
		s.commitTS, s.isPaced = max(s.commitTS, response.CommitTs), s.isPaced || response.IsPaced
	case call.MayHaveApplied:
		s.uncertain = append(s.uncertain, mutations)
	}
	return nil, nil
}

// rollBackPrewrites releases, in the background, the locks of a transaction that never commits. A request
// that may still be in flight gets rollback records, which refuse it if it arrives later.
func (c *Coordinator) rollBackPrewrites(state *prewriteState) {
	locked := state.locked
	if state.isPaced && len(locked) > 1 { // The first request holds the primary, whose rollback ends every wait.
		keys := sortKeys(appendLockedKeys(nil, slices.Concat(locked[1:]...)))
		c.startGoroutine(func(ctx context.Context) { c.resolveInChunks(ctx, state, 0, keys) })
		locked = locked[:1]
	}
	for _, mutations := range locked {
		c.ResolveLocksInBackground(state.StartTS, 0, appendLockedKeys(nil, mutations))
	}
	c.rollBackInBackground(state.StartTS, appendLockedKeys(nil, slices.Concat(state.uncertain...)), nil)
}

// rollBackInBackground is rollBackKeysAndRows without the wait. It retains keys and rowPrefixes.
func (c *Coordinator) rollBackInBackground(startTS kv.Timestamp, keys, rowPrefixes [][]byte) {
	if len(keys) > 0 {
		c.startGoroutine(func(ctx context.Context) {
			_ = c.rollBackKeysAndRows(ctx, startTS, keys, rowPrefixes) // Invariant 4.
		})
	}
}

// RollbackKeys writes a rollback record for each key. Unless the transaction's commit was never sent, the caller rolls
// back the primary first. A key that has committed yields CODE_ALREADY_COMMITTED.
func (c *Coordinator) RollbackKeys(ctx context.Context, startTS kv.Timestamp, keys [][]byte) error {
	return c.rollBackKeysAndRows(ctx, startTS, keys, nil)
}

// rollBackKeysAndRows is RollbackKeys with pb.RollbackRequest.RowPrefixes.
func (c *Coordinator) rollBackKeysAndRows(ctx context.Context, startTS kv.Timestamp, keys, rowPrefixes [][]byte) error {
	return c.sendKeys(ctx, keys, transport.MethodRollback, func(keys [][]byte) transport.Message {
		return &pb.RollbackRequest{StartTs: startTS, Keys: keys, RowPrefixes: rowPrefixes}
	})
}

// CommitPrimary commits the prewritten primaryKey alone, at commitTS if no reader has invalidated it, and returns the
// recorded timestamp. CODE_OUTCOME_UNKNOWN means that the commit may have been applied.
func (c *Coordinator) CommitPrimary(
	ctx context.Context, startTS, commitTS kv.Timestamp, primaryKey []byte,
) (kv.Timestamp, error) {
	request := &pb.CommitRequest{StartTs: startTS, CommitTs: commitTS, Keys: [][]byte{primaryKey}}
	response := &pb.CommitResponse{}
	call := routing.Call{Method: transport.MethodCommit, Request: request, Response: response, Key: primaryKey}
	if c.router.Send(ctx, &call) != nil {
		return c.resolveFailedCommit(ctx, startTS, primaryKey, &call)
	}
	return response.CommitTs, nil
}

func compareMutations(a, b *pb.Mutation) int { return bytes.Compare(a.Key, b.Key) }

func sortMutations(mutations []*pb.Mutation) []*pb.Mutation {
	sorted := slices.Clone(mutations)
	slices.SortFunc(sorted, compareMutations)
	return sorted
}

// findMutation returns the index of key in the sorted mutations, or -1.
func findMutation(mutations []*pb.Mutation, key []byte) int {
	index, found := slices.BinarySearchFunc(mutations, key, func(mutation *pb.Mutation, key []byte) int {
		return bytes.Compare(mutation.Key, key)
	})
	if !found {
		return -1
	}
	return index
}

// appendLockedKeys appends the keys of the mutations that take a lock.
func appendLockedKeys(keys [][]byte, mutations []*pb.Mutation) [][]byte {
	for _, mutation := range mutations {
		if mutation.Kind != pb.MutationKind_MUTATION_KIND_CHECK {
			keys = append(keys, mutation.Key)
		}
	}
	return keys
}
