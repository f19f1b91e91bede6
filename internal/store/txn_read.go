package store

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
)

// readWithinMemory repeats read, with more memory each time, until its page fits. read discards a page that does not.
func readWithinMemory(ctx context.Context, memory *transport.ReplyMemory, options mvcc.ReadOptions,
	read func(mvcc.ReadOptions) ([]*mvcc.Lock, error),
) ([]*mvcc.Lock, error) {
	for {
		options.MaxSize = memory.GetSize()
		locks, err := read(options)
		excess, isExcess := errors.AsType[*mvcc.SizeError](err)
		if !isExcess {
			return locks, err
		}
		if err := memory.Reserve(ctx, excess.Size); err != nil {
			return nil, err
		}
	}
}

// runRead repeats read until it meets no lock. The leadership confirmation overlaps the first read and the look-up
// of its lock, and precedes every use of their results.
func (v *rangeView) runRead(ctx context.Context, memory *transport.ReplyMemory, options mvcc.ReadOptions,
	read func(mvcc.ReadOptions) ([]*mvcc.Lock, error),
) error {
	return v.readPastLocks(ctx, memory, options, read, v.startConfirmation())
}

// readPastLocks is runRead with a confirmation that has started. If confirmation is nil, the result is void until a quorum confirms
// the view's term. Settling a lock is safe without that: its primary decides, and a deposed leader cannot replicate the outcome.
func (v *rangeView) readPastLocks(ctx context.Context, memory *transport.ReplyMemory, options mvcc.ReadOptions,
	read func(mvcc.ReadOptions) ([]*mvcc.Lock, error), confirmation *waiter,
) error {
	options.NextCommandNumber = v.columns.GetNextCommandNumber()
	locks, err := readWithinMemory(ctx, memory, options, read)
	lookUpFirstLock := func() <-chan struct{} {
		if len(locks) == 0 {
			return nil
		}
		return v.startLookup(locks[0], options.ReadTS)
	}
	commitsLater := lookUpFirstLock()
	if confirmation != nil {
		if confirmationError := v.awaitResult(confirmation); confirmationError != nil {
			return confirmationError
		}
	}
	for {
		if !v.isCurrent() {
			return errViewChanged
		}
		if err != nil {
			return v.store.checkEngineError(err)
		}
		if err := v.store.checkSafePoint(options.ReadTS); err != nil || len(locks) == 0 {
			return err
		}
		if options.IgnoredStartTS == nil {
			options.IgnoredStartTS = make(map[kv.Timestamp]struct{})
		}
		if err := v.settleLocksForRead(ctx, locks, commitsLater, options); err != nil {
			return err
		}
		locks, err = readWithinMemory(ctx, memory, options, read)
		commitsLater = lookUpFirstLock()
	}
}
