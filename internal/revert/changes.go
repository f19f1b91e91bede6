package revert

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
)

// span is the keys of [startKey, endKey). An empty endKey is unbounded.
type span struct{ startKey, endKey []byte }

// readChanges passes the changes of a span in (afterTS, untilTS] to visit, in no order. It omits the marker of a restore, whose
// earlier value would make a finished restore an unfinished one.
func (r *reverter) readChanges(ctx context.Context, config feed.Config, afterTS, untilTS client.Timestamp, visit func(*kv.Change) error) error {
	changeFeed, err := feed.NewFeed(r.session.Router, r.session.Meta, config)
	if err != nil {
		return err
	}
	return changeFeed.ReadInterval(ctx, kv.Timestamp(afterTS), kv.Timestamp(untilTS), func(block []byte) error {
		r.watchdog.Reset(r.RetryTimeout)
		var change kv.Change
		for len(block) > 0 {
			remainder, isValid := kv.CutChange(block, &change)
			if !isValid {
				return errors.New("a store sent a malformed block of changes")
			}
			if block = remainder; kv.IsRestoreMarker(change.Key) {
				continue
			}
			if err := visit(&change); err != nil {
				return err
			}
		}
		return nil
	})
}

// readWindow passes the window's changes of keys to visit, with their previous values.
func (r *reverter) readWindow(ctx context.Context, keys span, visit func(*kv.Change) error) error {
	return r.readChanges(ctx, feed.Config{StartKey: keys.startKey, EndKey: keys.endKey, IncludesPreviousValue: true}, r.AfterTS, r.UntilTS, visit)
}

// visitParts divides whole into parts whose changes fit into MemoryLimit, and calls visit for each, in key order and with its sorted
// keys. linkCommits, if not nil, receives pairs of commits that have written the same key, which connect all such commits.
func (r *reverter) visitParts(ctx context.Context, whole span, linkCommits func(left, right kv.Timestamp), visit func(span, []*changedKey) error) error {
	window := newWindowChanges()
	err := r.readWindow(ctx, whole, func(change *kv.Change) error {
		if key := window.addChange(change); linkCommits != nil {
			linkCommits(key.firstTS, key.lastTS)
			linkCommits(key.firstTS, change.CommitTS)
		}
		if window.size > r.MemoryLimit && len(window.keys) > 1 {
			return errMemoryLimit
		}
		return nil
	})
	if errors.Is(err, errMemoryLimit) {
		splitKey := window.takeMedianKey()
		if err := r.visitParts(ctx, span{whole.startKey, splitKey}, linkCommits, visit); err != nil {
			return err
		}
		return r.visitParts(ctx, span{splitKey, whole.endKey}, linkCommits, visit)
	}
	if err != nil {
		return err
	}
	return visit(whole, window.takeSortedKeys())
}

// readLaterChanges records the changes of (afterTS, untilTS] in keys, which are sorted and not empty.
func (r *reverter) readLaterChanges(ctx context.Context, keys []*changedKey, afterTS, untilTS client.Timestamp) error {
	config := feed.Config{StartKey: keys[0].key, EndKey: append(bytes.Clone(keys[len(keys)-1].key), 0)}
	return r.readChanges(ctx, config, afterTS, untilTS, func(change *kv.Change) error {
		index, isFound := slices.BinarySearchFunc(keys, change.Key, func(k *changedKey, key []byte) int { return bytes.Compare(k.key, key) })
		if isFound {
			keys[index].recordLaterChange(change)
		}
		return nil
	})
}
