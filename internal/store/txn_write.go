package store

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// errLockFound ends an evaluation that met a foreign lock. It is not an answer, so it needs no confirmation.
var errLockFound = errors.New("key has a foreign lock")

// maxPooledEffectSize bounds the capacity of a command that is reused.
const maxPooledEffectSize = 16 << 10

var effectsPool syncutil.Pool[mvcc.Effects]

func releaseEffects(effects *mvcc.Effects) {
	if cap(effects.Data) <= maxPooledEffectSize {
		effectsPool.Put(effects)
	}
}

// evaluator computes the effects of a request while its keys are latched. It may run again after a split.
type evaluator func(view *rangeView, effects *mvcc.Effects) error

// executeWrite evaluates a request on the local leader of keys and replicates its effects. It is for a step that finishes a
// transaction, which is useful even if ctx ends while it waits for its latches.
func (s *store) executeWrite(ctx context.Context, keys [][]byte, evaluate evaluator) error {
	return s.executeExpiringWrite(ctx, context.Background(), keys, evaluate)
}

// executeExpiringWrite is executeWrite for a request that is not evaluated once deadline has ended.
func (s *store) executeExpiringWrite(ctx, deadline context.Context, keys [][]byte, evaluate evaluator) error {
	if err := validateKeys(keys); err != nil {
		return err
	}
	for {
		view, err := s.findLeader(ctx, keys...)
		if err != nil {
			return err
		}
		if err := view.executeLatched(deadline, keys, evaluate); err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

// executeLatched rejects the request if ctx ends before its evaluation. After that, the request keeps its latches until its command
// has been applied or has failed.
func (v *rangeView) executeLatched(ctx context.Context, keys [][]byte, evaluate evaluator) error {
	start := v.store.pool.Events.ReadClock()
	guard := v.latches.acquireLatches(ctx.Done(), keys)
	if guard == nil {
		return transport.ErrRequestExpired
	}
	return v.executeGuarded(start, guard, evaluate, nil)
}

// executeGuarded runs a request that has waited for guard since start, and releases guard. It calls onProposed, if not nil, once the
// command precedes every later one of the view in the log.
func (v *rangeView) executeGuarded(start event.Instant, guard *latchGuard, evaluate evaluator, onProposed func()) error {
	events := v.store.pool.Events
	latched := events.ReadClock()
	effects := effectsPool.Get()
	defer releaseEffects(effects) // Propose retains the data only until it has reported the result.
	effects.Data = v.appendCommandHeader(effects.Data[:0], commandEffects)
	headerSize := len(effects.Data)
	err := errViewChanged
	if v.isCurrent() {
		err = evaluate(v, effects)
	}
	if !v.isCurrent() {
		err = errViewChanged
	}
	if err == nil && len(effects.Data) > headerSize {
		evaluated := events.ReadClock()
		err = v.proposeEffects(effects, onProposed)
		v.columns.ReleaseMemoryLocks(effects)
		v.latches.releaseLatches(guard)
		v.store.recordWrite(start, latched, evaluated)
		return err
	}
	v.columns.ReleaseMemoryLocks(effects)
	v.latches.releaseLatches(guard)
	// A conflict only aborts the caller's attempt, which is always safe. Every other answer is a read.
	if errors.Is(err, errViewChanged) || errors.Is(err, errLockFound) || kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT) {
		return err
	}
	if confirmationError := v.confirmLeadership(); confirmationError != nil {
		return confirmationError
	}
	return v.store.checkEngineError(err)
}

// proposeEffects is proposeCommand for effects that may hold a one-phase commit.
func (v *rangeView) proposeEffects(effects *mvcc.Effects, onProposed func()) error {
	pending := v.store.waiters.Get().(*waiter)
	if err := v.columns.ProposeInOrder(effects, func() { v.group.Propose(v.leadership.Term, effects.Data, pending.complete) }); err != nil {
		v.store.waiters.Put(pending)
		return err
	}
	if onProposed != nil && len(pending.result) == 0 { // Propose reports a rejection before it returns.
		onProposed()
	}
	return v.awaitResult(pending)
}
