package revert

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

const changedKeyOverhead = 208 // The memory of a changedKey and its map entry.

var errMemoryLimit = errors.New("the changes exceed the memory limit")

// changedKey summarizes the versions of one key from the start of the window. It owns its bytes.
type changedKey struct {
	key                                 []byte
	valueBefore, valueAfter, laterValue []byte
	firstTS, lastTS                     kv.Timestamp // Of the key's versions in the window.
	laterTS                             kv.Timestamp // Of laterValue, the newest known version after the window, or 0.
	firstLaterTS                        kv.Timestamp // Of the oldest version after the window, or 0.
	isFirstLaterRestoring               bool         // The version at firstLaterTS has valueBefore.
}

func isSameValue(left, right []byte) bool {
	return (left == nil) == (right == nil) && bytes.Equal(left, right)
}

func compareKeys(left, right *changedKey) int { return bytes.Compare(left.key, right.key) }

// isUnchanged reports whether the key has the same value at both ends of the window.
func (k *changedKey) isUnchanged() bool { return isSameValue(k.valueBefore, k.valueAfter) }

func (k *changedKey) isWrittenSince() bool { return k.laterTS != 0 }

func (k *changedKey) getCurrentValue() []byte {
	if k.isWrittenSince() {
		return k.laterValue
	}
	return k.valueAfter
}

// getWriteSize returns the key's share of the size of the transaction that restores it.
func (k *changedKey) getWriteSize() int { return len(k.key) + len(k.valueBefore) }

func (k *changedKey) getMemorySize() int {
	return changedKeyOverhead + 2*len(k.key) + len(k.valueBefore) + len(k.valueAfter)
}

// recordLaterChange applies a change after the window. Changes may arrive in any order, and repeatedly.
func (k *changedKey) recordLaterChange(change *kv.Change) {
	if k.firstLaterTS == 0 || change.CommitTS < k.firstLaterTS {
		k.firstLaterTS, k.isFirstLaterRestoring = change.CommitTS, isSameValue(change.Value, k.valueBefore)
	}
	if change.CommitTS > k.laterTS {
		k.laterTS, k.laterValue = change.CommitTS, bytes.Clone(change.Value)
	}
}

// windowChanges collects the changes of the window, which arrive in no order.
type windowChanges struct {
	keys map[string]*changedKey
	size int
}

func newWindowChanges() *windowChanges { return &windowChanges{keys: map[string]*changedKey{}} }

// addChange returns the summary of the change's key.
func (w *windowChanges) addChange(change *kv.Change) *changedKey {
	k := w.keys[string(change.Key)]
	if k == nil {
		k = &changedKey{key: bytes.Clone(change.Key), firstTS: ^kv.Timestamp(0)}
		w.keys[string(change.Key)] = k
	} else {
		w.size -= k.getMemorySize()
	}
	if change.CommitTS < k.firstTS {
		k.firstTS, k.valueBefore = change.CommitTS, bytes.Clone(change.PreviousValue)
	}
	if change.CommitTS > k.lastTS {
		k.lastTS, k.valueAfter = change.CommitTS, bytes.Clone(change.Value)
	}
	w.size += k.getMemorySize()
	return k
}

// takeSortedKeys empties w.
func (w *windowChanges) takeSortedKeys() []*changedKey {
	keys := slices.SortedFunc(maps.Values(w.keys), compareKeys)
	w.keys = nil
	return keys
}

// takeMedianKey empties w, and returns a key that is above its first one.
func (w *windowChanges) takeMedianKey() []byte {
	keys := w.takeSortedKeys()
	return keys[len(keys)/2].key
}
