package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A small transaction without contention prewrites the other ranges first. The leader of the primary's range then locks and
// commits that range's keys in one command. The request is sent at most once, and the leader admits each start timestamp at most
// once, so a rejection proves that the request has no effect. See journal/fast-path.md.

// maxOnePhaseAge bounds the age of a start timestamp. A store takes a much older one for a possible duplicate.
const maxOnePhaseAge = 500 * time.Millisecond

// canCommitInOnePhase reports whether the cluster supports one-phase commits, and the leader of route is known and has responded to
// them within lockTTL.
func (c *Coordinator) canCommitInOnePhase(route *routing.Route, lockTTL time.Duration) bool {
	return route != nil && !route.HasFailed() && c.HasOnePhaseCommits() && c.getCommitProgress(route).isResponsive(lockTTL)
}

// HasOnePhaseCommits reports whether the cluster's version includes them.
func (c *Coordinator) HasOnePhaseCommits() bool { return c.isFeatureActive(version.OnePhaseCommit) }

// HasSequencedRounds reports whether the cluster's version includes version.SequencedRounds.
func (c *Coordinator) HasSequencedRounds() bool { return c.isFeatureActive(version.SequencedRounds) }

func (c *Coordinator) isFeatureActive(feature version.Feature) bool {
	return version.DecodePair(c.meta.GetCluster().GetClusterVersion()).Active.Includes(feature)
}

// sendOnePhaseCommit makes the only attempt of request.
func (c *Coordinator) sendOnePhaseCommit(
	ctx context.Context, route *routing.Route, method transport.Method, request, response transport.Message,
) error {
	if err := ctx.Err(); err != nil {
		return kv.NewError(pb.Code_CODE_NOT_SENT, "the commit was not sent: %v", err)
	}
	progress := c.getCommitProgress(route)
	if progress.pendingCount.Load() == 0 {
		progress.updateTime.Store(time.Now().UnixNano())
	}
	progress.pendingCount.Add(1)
	defer progress.pendingCount.Add(-1)
	err := c.router.CallRoute(ctx, route, method, request, response)
	if err == nil {
		progress.updateTime.Store(time.Now().UnixNano())
		route.RecordQuorumResponse()
	}
	return err
}

// tryOnePhaseCommit returns the commit timestamp, or an error after which the transaction never commits. If it returns neither, the
// caller continues in two phases, and state.mayHaveCommitted tells whether the request had an unknown outcome.
func (c *Coordinator) tryOnePhaseCommit(ctx context.Context, state *commitState) (kv.Timestamp, error) {
	route := c.router.GetCachedRoute(state.PrimaryKey)
	age := kv.GetTime(c.meta.GetHighestTimestamp()).Sub(kv.GetTime(state.StartTS))
	if age > maxOnePhaseAge || !c.canCommitInOnePhase(route, state.LockTTL) || route.MayRefusePrewrite() {
		return 0, nil
	}
	isLocal := func(mutation *pb.Mutation) bool { return kv.ContainsKey(route.Range, mutation.Key) }
	start := slices.IndexFunc(state.mutations, isLocal)
	count, _ := measureRequest(state.mutations[start:], route.Range.EndKey, describeMutation)
	local, secondaries := state.mutations[start:start+count], slices.Concat(state.mutations[:start], state.mutations[start+count:])
	if len(secondaries) == 0 && state.IsFirstStep {
		state.blindWrites = &c.getCommitProgress(route).blindWrites
		if !state.blindWrites.isContinuous() {
			return 0, nil
		}
	}
	c.onePhaseCount.Add(1)
	defer c.onePhaseCount.Add(-1)
	var probe *leaderProbe
	if len(secondaries) > 0 {
		probe = c.startLeaderProbe(ctx, route, state.PrimaryKey, state.StartTS)
		if isLocked, err := c.prewriteSecondaries(ctx, state, secondaries); !isLocked {
			return 0, err
		}
	} else if state.blindWrites != nil {
		probe = c.sendLeaderProbe(ctx, route, state.PrimaryKey, state.StartTS)
	}
	state.unlocked = local
	if !probe.isLeaderConfirmed(ctx) || !c.canCommitInOnePhase(route, state.LockTTL) {
		return 0, nil
	}
	call := state.newCall(local)
	request := call.Request.(*pb.PrewriteRequest)
	// The locks of CommitForExternalCaller are leader-timed only here, where none is replicated without its commit.
	request.IsExternal, request.IsLeaderTimed = !state.IsLeaderTimed, true
	state.announceCommit()
	switch err := c.sendOnePhaseCommit(ctx, route, transport.MethodCommitOnePhase, call.Request, call.Response); {
	case err == nil && call.Response.(*pb.PrewriteResponse).CommitTs > state.StartTS:
	case err == nil || routing.MayHaveApplied(err):
		state.mayHaveCommitted = true
		return 0, nil
	case routing.IsTransient(err),
		kv.HasCode(err, pb.Code_CODE_KEY_LOCKED) && kv.ConvertError(err).Timestamp == state.StartTS: // A repeated external request has prewritten it.
		return 0, nil
	default:
		c.recordCommitResult(route, time.Since(state.keepAlive.startTime), state.LockTTL, err)
		return 0, err
	}
	commitTS := call.Response.(*pb.PrewriteResponse).CommitTs
	c.recordCommitResult(route, time.Since(state.keepAlive.startTime), state.LockTTL, nil)
	state.blindWrites.recordCommit()
	c.ResolveLocksInBackground(state.StartTS, commitTS, appendLockedKeys(make([][]byte, 0, len(secondaries)), secondaries))
	return commitTS, nil
}

// prewriteSecondaries locks the ascending, non-empty secondaries. Keep-alives need the primary's lock, so with several ranges it gives up, without
// an error, before one slow range lets the locks in the others expire.
func (c *Coordinator) prewriteSecondaries(ctx context.Context, state *commitState, secondaries []*pb.Mutation) (
	isLocked bool, err error,
) {
	prewriteContext := ctx
	if route := c.router.GetCachedRoute(secondaries[0].Key); route == nil ||
		!kv.ContainsKey(route.Range, secondaries[len(secondaries)-1].Key) {
		var cancel context.CancelFunc
		prewriteContext, cancel = context.WithTimeout(ctx, state.LockTTL/3)
		defer cancel()
	}
	err = c.prewriteDuringOutages(prewriteContext, state, secondaries)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return false, nil
	}
	return err == nil, err
}
