package revert

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
)

const (
	// One transaction writes at most these, or a single group. A larger one conflicts more often with the running application.
	maxTransactionKeyCount      = 1000
	maxTransactionSize          = 4 << 20
	maxParallelTransactionCount = 16
)

// group is a set of changed keys that one transaction reverts, or that stays as it is.
type group struct {
	keys     []*changedKey // They are sorted, and not empty.
	obstacle Action        // If not "", the action for each key.
}

// isRestored reports whether the group has returned to its values from before the window: it has them now, or the next commit that
// wrote any of its keys gave them to all, as an earlier revert does.
func (g group) isRestored() bool {
	return !slices.ContainsFunc(g.keys, func(k *changedKey) bool { return !isSameValue(k.getCurrentValue(), k.valueBefore) }) ||
		!slices.ContainsFunc(g.keys, func(k *changedKey) bool { return !k.isFirstLaterRestoring || k.firstLaterTS != g.keys[0].firstLaterTS })
}

func (g group) appendOutcomes(outcomes []Outcome) []Outcome {
	isRestored, isWrittenSince := g.isRestored(), slices.ContainsFunc(g.keys, (*changedKey).isWrittenSince)
	for _, k := range g.keys {
		outcome := Outcome{Key: k.key, ValueBefore: k.valueBefore, ValueAfter: k.valueAfter, CurrentValue: k.getCurrentValue()}
		switch {
		case g.obstacle != "":
			outcome.Action = g.obstacle
		case isRestored:
			outcome.Action = ActionAlreadyRestored
		case k.isWrittenSince():
			outcome.Action = ActionWrittenSince
		case isWrittenSince:
			outcome.Action = ActionGroupWrittenSince
		case k.valueBefore == nil:
			outcome.Action = ActionDeleted
		default:
			outcome.Action = ActionRestored
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func listSortedKeys(groups []group) (keys []*changedKey) {
	for _, g := range groups {
		keys = append(keys, g.keys...)
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// divideGroups returns the groups of each transaction.
func divideGroups(groups []group) (chunks [][]group) {
	firstIndex, keyCount, size := 0, 0, 0
	for index, g := range groups {
		groupSize := 0
		for _, key := range g.keys {
			groupSize += key.getWriteSize()
		}
		if index > firstIndex && (keyCount+len(g.keys) > maxTransactionKeyCount || size+groupSize > maxTransactionSize) {
			chunks, firstIndex, keyCount, size = append(chunks, groups[firstIndex:index]), index, 0, 0
		}
		keyCount, size = keyCount+len(g.keys), size+groupSize
	}
	return append(chunks, groups[firstIndex:])
}

// revertGroups runs several transactions at a time. The keys of each may be spread over those of all, so the later changes are read once
// for all of them, and a transaction reads only the newest ones itself.
func (r *reverter) revertGroups(ctx context.Context, groups []group) error {
	if len(groups) == 0 {
		return nil
	}
	keys, checkedTS := listSortedKeys(groups), r.UntilTS
	for chunks := range slices.Chunk(divideGroups(groups), maxParallelTransactionCount) {
		currentTS, err := r.session.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		// The groups are in the order of their first keys, so every lower key is done.
		firstIndex, _ := slices.BinarySearchFunc(keys, chunks[0][0].keys[0], compareKeys)
		if err := r.readLaterChanges(ctx, keys[firstIndex:], checkedTS, client.Timestamp(currentTS)); err != nil {
			return err
		}
		checkedTS = client.Timestamp(currentTS)
		if err := r.revertChunks(ctx, chunks, checkedTS); err != nil {
			return err
		}
	}
	return nil
}

// revertChunks runs a transaction for each chunk concurrently, and reports those that have committed.
func (r *reverter) revertChunks(ctx context.Context, chunks [][]group, checkedTS client.Timestamp) error {
	outcomes := make([][]Outcome, len(chunks))
	var transactions errgroup.Group
	for index, groups := range chunks {
		transactions.Go(func() (err error) {
			outcomes[index], err = r.revertChunk(ctx, groups, checkedTS)
			if len(groups) == 1 && errors.Is(err, client.ErrTooLarge) { // A store's memory limits the locks of a transaction further.
				outcomes[index], err = group{groups[0].keys, ActionGroupTooLarge}.appendOutcomes(nil), nil
			}
			return err
		})
	}
	err := transactions.Wait()
	r.watchdog.Stop() // The reader of the report may be slow.
	defer r.watchdog.Reset(r.RetryTimeout)
	return cmp.Or(err, r.ReportOutcomes(slices.Concat(outcomes...)))
}

// revertChunk reverts groups in one transaction. Their keys have recorded the changes up to checkedTS.
func (r *reverter) revertChunk(ctx context.Context, groups []group, checkedTS client.Timestamp) (outcomes []Outcome, err error) {
	keys := listSortedKeys(groups)
	_, err = r.session.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
		startTS := transaction.GetTimestamp()
		err := r.readLaterChanges(ctx, keys, checkedTS, startTS)
		if err != nil {
			return err
		}
		checkedTS, outcomes = startTS, outcomes[:0]
		for _, g := range groups {
			outcomes = g.appendOutcomes(outcomes)
		}
		for _, outcome := range outcomes {
			switch {
			case r.IsDryRun:
			case outcome.Action == ActionRestored:
				err = transaction.SetValue(outcome.Key, outcome.ValueBefore)
			case outcome.Action == ActionDeleted:
				err = transaction.DeleteKey(outcome.Key)
			}
			if err != nil {
				return err
			}
		}
		if r.ObserveAttempt != nil {
			r.ObserveAttempt(transaction, outcomes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return outcomes, nil
}
