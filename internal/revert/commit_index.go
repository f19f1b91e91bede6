package revert

import "github.com/perkv/perkv/internal/kv"

// maxGroupMemorySize bounds the memory of a group, whose values after the window may be far larger than its revert.
const maxGroupMemorySize = 4 * defaultMemoryLimit

// commitNode is one commit of the window. Every field but parent is valid only in a root, and describes its whole group.
type commitNode struct {
	parent *commitNode // Nil in a root.

	keyCount, writeSize int // Of the transaction that reverts the group.
	memorySize          int
	firstPart, lastPart int32 // The indexes of the parts of the span that have its keys. They are valid if memorySize > 0.
	pass                int32 // The pass that reads all keys of the group, or 0 if each is read with its part.
	isOutsideSpan       bool  // A commit has also written a key outside the span.
}

// getObstacle returns the action for every key of a group that no transaction can revert, or "".
func (n *commitNode) getObstacle() Action {
	switch {
	case n.isOutsideSpan:
		return ActionGroupOutsideSpan
	case n.keyCount > kv.MaxTransactionKeyCount || n.writeSize > kv.MaxTransactionSize || n.memorySize > maxGroupMemorySize:
		return ActionGroupTooLarge
	}
	return ""
}

// commitIndex divides the window's commits in the span into groups, as a union-find forest. Two commits that have written the same key
// are in one group. A commit is identified by its timestamp, which only batches that have committed together share.
type commitIndex map[kv.Timestamp]*commitNode

// findGroup returns the root of the group of commitTS, or nil if that commit has written no key of the span.
func (index commitIndex) findGroup(commitTS kv.Timestamp) *commitNode {
	node := index[commitTS]
	for node != nil && node.parent != nil {
		if node.parent.parent != nil {
			node.parent = node.parent.parent
		}
		node = node.parent
	}
	return node
}

// linkCommits adds both commits if they are new, and merges their groups.
func (index commitIndex) linkCommits(left, right kv.Timestamp) {
	for _, commitTS := range []kv.Timestamp{left, right} {
		if index[commitTS] == nil {
			index[commitTS] = &commitNode{}
		}
	}
	if root, merged := index.findGroup(left), index.findGroup(right); root != merged {
		merged.parent = root
		root.addKeys(merged)
	}
}

// addKey adds key, which is in the part with partIndex, to its group. Call it once for each key, after linkCommits.
func (index commitIndex) addKey(key *changedKey, partIndex int32) {
	added := commitNode{memorySize: key.getMemorySize(), firstPart: partIndex, lastPart: partIndex}
	if !key.isUnchanged() {
		added.keyCount, added.writeSize = 1, key.getWriteSize()
	}
	index.findGroup(key.firstTS).addKeys(&added)
}

func (n *commitNode) addKeys(added *commitNode) {
	switch {
	case added.memorySize == 0:
	case n.memorySize == 0:
		n.firstPart, n.lastPart = added.firstPart, added.lastPart
	default:
		n.firstPart, n.lastPart = min(n.firstPart, added.firstPart), max(n.lastPart, added.lastPart)
	}
	n.keyCount, n.writeSize, n.memorySize = n.keyCount+added.keyCount, n.writeSize+added.writeSize, n.memorySize+added.memorySize
}
