package store

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
)

// runRead repeats read until it meets no lock. The leadership confirmation overlaps the first read and the look-up
// of its lock, and precedes every use of their results.
func (v *rangeView) runRead(ctx context.Context, options mvcc.ReadOptions,
	read func(mvcc.ReadOptions) ([]*mvcc.Lock, error),
) error {
	confirmation := v.startConfirmation()
	var commitsLater <-chan struct{}
	readAndLookUp := func() ([]*mvcc.Lock, error) {
		locks, err := read(options)
		if len(locks) > 0 {
			commitsLater = v.startLookup(locks[0], options.ReadTS)
		}
		return locks, err
	}
	locks, err := readAndLookUp()
	if confirmationError := v.awaitResult(confirmation); confirmationError != nil {
		return confirmationError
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
		locks, err = readAndLookUp()
	}
}
