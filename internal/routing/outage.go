package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type outageTimeoutKey struct{}

// WithOutageTimeout makes a call fail with an *OutageError once its range has had no leader for timeout. It is for a
// caller that holds keys of other ranges meanwhile. A timeout of 0 has no effect.
func WithOutageTimeout(ctx context.Context, timeout time.Duration) context.Context {
	if timeout == 0 {
		return ctx
	}
	return context.WithValue(ctx, outageTimeoutKey{}, timeout)
}

// OutageError reports that the range of Key had no leader for the timeout of WithOutageTimeout. Its CODE_UNAVAILABLE
// does not prove that the request had no effect.
type OutageError struct {
	Key   []byte
	cause error
}

func (e *OutageError) Error() string {
	return fmt.Sprintf("the range of key %.64q has no leader: last failure: %v", e.Key, e.cause)
}

// Unwrap returns the coded error.
func (e *OutageError) Unwrap() error { return kv.NewError(pb.Code_CODE_UNAVAILABLE, "%s", e.Error()) }

// outageTimer measures for how long the attempts of one call have found no leader.
type outageTimer struct {
	startTime  time.Time
	leaderTerm uint64 // Highest term for which a redirect has named a leader.
}

// recordFailure returns an *OutageError if the transient failure cause ends the call for key.
func (t *outageTimer) recordFailure(ctx context.Context, key []byte, cause error) error {
	timeout, hasTimeout := ctx.Value(outageTimeoutKey{}).(time.Duration)
	isLeaderBusy := errors.Is(cause, transport.ErrTimeout) || errors.Is(cause, transport.ErrSendQueueFull) ||
		kv.HasCode(cause, pb.Code_CODE_OVERLOADED)
	switch {
	case !hasTimeout:
	case t.recordLeader(kv.ConvertError(cause).Routes) || isLeaderBusy || t.startTime.IsZero():
		t.startTime = time.Now()
	case time.Since(t.startTime) >= timeout:
		return &OutageError{Key: key, cause: cause}
	}
	return nil
}

// recordLeader reports whether routes name the leader of a new term. A follower may repeat the name of a dead one.
func (t *outageTimer) recordLeader(routes []*pb.RangeRoute) bool {
	if len(routes) == 0 || routes[0].GetLeaderNodeId() == 0 || routes[0].GetTerm() <= t.leaderTerm {
		return false
	}
	t.leaderTerm = routes[0].GetTerm()
	return true
}
