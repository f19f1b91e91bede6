package transport

import (
	"context"
	"errors"
	"maps"
	"math/bits"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A request that starts work carries its remaining time in the high bits of its id. A server of an earlier release only repeats
// the id. A server ignores those bits unless the caller's hello has flagSendsDeadlines. The time counts from the request's arrival,
// so it needs no synchronized clocks. Its end only rejects work that has not started, which is always safe. See journal/deadlines.md.
const (
	remainingTimeBits  = 12 // The value 0 means that the request has no deadline.
	remainingTimeShift = 64 - remainingTimeBits
	remainingTimeUnit  = 8 * time.Millisecond
	// deadlinePrecisionBits bounds the rounding of a deadline to a sixteenth of the remaining time.
	deadlinePrecisionBits = 4
)

// ErrRequestExpired rejects a request whose deadline has passed before its evaluation. It concerns only that request's queue,
// so a caller with a short deadline keeps its route. It is also the cause with which the request's context ends.
var ErrRequestExpired = kv.NewQueueFullError("the request waited in a store until its deadline, and had no effect")

// IsRequestExpired reports whether err is ErrRequestExpired, or the reply that carried it.
func IsRequestExpired(err error) bool {
	coded, isCoded := errors.AsType[*pb.Error](err)
	return isCoded && coded.IsQueueFull && coded.Message == ErrRequestExpired.Message
}

// GetCommitDeadline returns the time after which a server rejects a commit with timeout. No other method expires earlier.
func GetCommitDeadline(timeout time.Duration) time.Duration { return timeout - timeout/4 }

// isExpirable reports whether requests of method have a deadline. Those that finish, extend or resolve a transaction have none.
func isExpirable(method Method) bool {
	return isCommitAttempt(method) || method == MethodGet || method == MethodScan || method == MethodPrewrite || method == MethodPrewriteOperations
}

// isCommitAttempt reports whether a caller that gets no reply to method is left with an unknown outcome.
func isCommitAttempt(method Method) bool {
	return method == MethodCommitOnePhase || method == MethodCommitOperations || method == MethodExecuteBatch || method == MethodLoadRows
}

// computeRemainingTime returns the time within which a server must start the request of a call under ctx, or 0 for no limit.
// timeout is that of Peer.Call. A commit leaves a quarter for its replication and reply, so that its rejection reaches the caller,
// which then has no outcome to resolve.
func computeRemainingTime(ctx context.Context, method Method, timeout time.Duration) time.Duration {
	if !isExpirable(method) {
		return 0
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		if remainingTime := max(time.Until(deadline), time.Millisecond); timeout <= 0 || remainingTime < timeout {
			timeout = remainingTime
		}
	}
	if isCommitAttempt(method) {
		return GetCommitDeadline(timeout)
	}
	return timeout
}

// encodeRemainingTime returns the high bits of a request's id. It rounds remainingTime up, and omits one that does not fit.
func encodeRemainingTime(remainingTime time.Duration) uint64 {
	if remainingTime <= 0 || remainingTime > (1<<remainingTimeBits-1)*remainingTimeUnit {
		return 0
	}
	return uint64((remainingTime+remainingTimeUnit-1)/remainingTimeUnit) << remainingTimeShift
}

// deadlineContexts supplies the contexts of one connection's requests. Those with similar deadlines share one, so that a request
// needs no timer and no allocation. Only the reader goroutine uses it.
type deadlineContexts struct {
	startTime time.Time
	contexts  map[time.Duration]context.Context // By deadline, relative to startTime.
}

// getContext returns a context under parent for the request with id that has arrived at arrivalTime.
func (d *deadlineContexts) getContext(parent context.Context, id uint64, arrivalTime time.Time) context.Context {
	remainingTime := time.Duration(id>>remainingTimeShift) * remainingTimeUnit
	if remainingTime == 0 {
		return parent
	}
	if d.contexts == nil {
		d.startTime, d.contexts = arrivalTime, make(map[time.Duration]context.Context)
	}
	precision := time.Duration(1) << (bits.Len64(uint64(remainingTime)) - 1 - deadlinePrecisionBits)
	offset := (arrivalTime.Sub(d.startTime) + remainingTime) | (precision - 1)
	ctx := d.contexts[offset]
	if ctx == nil {
		maps.DeleteFunc(d.contexts, func(_ time.Duration, ctx context.Context) bool { return ctx.Err() != nil })
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(parent, d.startTime.Add(offset), ErrRequestExpired)
		_ = cancel // The deadline, or the end of parent, releases the context.
		d.contexts[offset] = ctx
	}
	return ctx
}
