package revert

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

const changedKeyOverhead = 192 // The memory of a changedKey and its map entry.

var errMemoryLimit = errors.New("the changes exceed the memory limit")

// changedKey summarizes the versions of one key from the start of the window. It owns its bytes.
type changedKey struct {
	key                                 []byte
	valueBefore, valueAfter, laterValue []byte
	firstTS, lastTS                     kv.Timestamp // Of the key's versions in the window.
	laterTS                             kv.Timestamp // Of laterValue, the newest known version after the window, or 0.
}

func isSameValue(left, right []byte) bool {
	return (left == nil) == (right == nil) && bytes.Equal(left, right)
}

func (k *changedKey) getOutcome() Outcome {
	outcome := Outcome{Key: k.key, ValueBefore: k.valueBefore, ValueAfter: k.valueAfter, CurrentValue: k.valueAfter}
	switch {
	case k.laterTS == 0 && k.valueBefore == nil:
		outcome.Action = ActionDeleted
	case k.laterTS == 0:
		outcome.Action = ActionRestored
	case isSameValue(k.laterValue, k.valueBefore):
		outcome.Action, outcome.CurrentValue = ActionAlreadyRestored, k.laterValue
	default:
		outcome.Action, outcome.CurrentValue = ActionWrittenSince, k.laterValue
	}
	return outcome
}

// recordLaterChange applies a change after the window to its element of the sorted keys, if it has one.
func recordLaterChange(keys []*changedKey, change *kv.Change) {
	index, isFound := slices.BinarySearchFunc(keys, change.Key, func(k *changedKey, key []byte) int { return bytes.Compare(k.key, key) })
	if isFound && change.CommitTS > keys[index].laterTS {
		keys[index].laterTS, keys[index].laterValue = change.CommitTS, bytes.Clone(change.Value)
	}
}

// windowChanges collects the changes of the window, which arrive in no order.
type windowChanges struct {
	keys              map[string]*changedKey
	size, memoryLimit int
}

func newWindowChanges(memoryLimit int) *windowChanges {
	return &windowChanges{keys: map[string]*changedKey{}, memoryLimit: memoryLimit}
}

// addChange returns errMemoryLimit only if there are two keys or more. It ignores the marker of a restore, whose earlier value would
// make a finished restore an unfinished one.
func (w *windowChanges) addChange(change *kv.Change) error {
	if kv.IsRestoreMarker(change.Key) {
		return nil
	}
	k := w.keys[string(change.Key)]
	if k == nil {
		k = &changedKey{key: bytes.Clone(change.Key), firstTS: ^kv.Timestamp(0)}
		w.keys[string(change.Key)] = k
		w.size += changedKeyOverhead + 2*len(change.Key)
	}
	w.size -= len(k.valueBefore) + len(k.valueAfter)
	if change.CommitTS < k.firstTS {
		k.firstTS, k.valueBefore = change.CommitTS, bytes.Clone(change.PreviousValue)
	}
	if change.CommitTS > k.lastTS {
		k.lastTS, k.valueAfter = change.CommitTS, bytes.Clone(change.Value)
	}
	w.size += len(k.valueBefore) + len(k.valueAfter)
	if w.size > w.memoryLimit && len(w.keys) > 1 {
		return errMemoryLimit
	}
	return nil
}

// takeSortedKeys empties w.
func (w *windowChanges) takeSortedKeys() []*changedKey {
	keys := slices.SortedFunc(maps.Values(w.keys), func(left, right *changedKey) int { return bytes.Compare(left.key, right.key) })
	w.keys = nil
	return keys
}

// takeMedianKey empties w, and returns a key that is above its first one.
func (w *windowChanges) takeMedianKey() []byte {
	keys := w.takeSortedKeys()
	return keys[len(keys)/2].key
}

// takeChangedKeys empties w, and returns the keys whose value at the end of the window differs from that at its start.
func (w *windowChanges) takeChangedKeys() []*changedKey {
	return slices.DeleteFunc(w.takeSortedKeys(), func(k *changedKey) bool { return isSameValue(k.valueBefore, k.valueAfter) })
}
