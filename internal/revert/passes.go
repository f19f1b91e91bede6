package revert

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
)

// pass is one read of the window that fits into the memory. It selects the keys of its span whose group has commitNode.pass == id.
type pass struct {
	span
	id int32
}

// revertEachKey serves Options.AllowsPartialTransactions: every key is a group.
func (r *reverter) revertEachKey(ctx context.Context) error {
	return r.visitParts(ctx, span{r.StartKey, r.EndKey}, nil, func(_ span, keys []*changedKey) error {
		var groups []group
		for key := range slices.Chunk(slices.DeleteFunc(keys, (*changedKey).isUnchanged), 1) {
			groups = append(groups, group{keys: key})
		}
		return r.revertGroups(ctx, groups)
	})
}

// revertWholeTransactions finds the groups, and then reads their keys again in passes, so that no more than one pass is in memory.
func (r *reverter) revertWholeTransactions(ctx context.Context) error {
	index, parts := commitIndex{}, []span{}
	err := r.visitParts(ctx, span{r.StartKey, r.EndKey}, index.linkCommits, func(part span, keys []*changedKey) error {
		for _, key := range keys {
			index.addKey(key, int32(len(parts)))
		}
		parts = append(parts, part)
		return nil
	})
	if err != nil || len(index) == 0 {
		return err
	}
	if err := r.markOutsideWrites(ctx, index); err != nil {
		return err
	}
	for _, next := range planPasses(index, parts, r.MemoryLimit) {
		groups, err := r.readGroups(ctx, index, next)
		if err != nil {
			return err
		}
		if err := r.revertGroups(ctx, groups); err != nil {
			return err
		}
	}
	return nil
}

// markOutsideWrites marks the groups that have written outside the span. The groups that those keys would connect are all marked, so
// the keys themselves need no memory.
func (r *reverter) markOutsideWrites(ctx context.Context, index commitIndex) error {
	minTS, maxTS := ^kv.Timestamp(0), kv.Timestamp(0)
	for commitTS := range index {
		minTS, maxTS = min(minTS, commitTS), max(maxTS, commitTS)
	}
	var outside []feed.Config
	if bytes.Compare(r.StartKey, []byte{0}) > 0 { // No key is lower.
		outside = append(outside, feed.Config{EndKey: r.StartKey})
	}
	if len(r.EndKey) > 0 {
		outside = append(outside, feed.Config{StartKey: r.EndKey})
	}
	for _, config := range outside {
		err := r.readChanges(ctx, config, client.Timestamp(minTS-1), client.Timestamp(maxTS), func(change *kv.Change) error {
			if root := index.findGroup(change.CommitTS); root != nil {
				root.isOutsideSpan = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// planPasses returns one pass for each part, and further ones for the groups that must be reverted across several parts. It sets
// commitNode.pass.
func planPasses(index commitIndex, parts []span, memoryLimit int) (passes []pass) {
	for _, part := range parts {
		passes = append(passes, pass{span: part})
	}
	var roots []*commitNode
	for _, node := range index {
		if node.parent == nil && node.firstPart != node.lastPart && node.getObstacle() == "" {
			roots = append(roots, node)
		}
	}
	slices.SortFunc(roots, func(left, right *commitNode) int {
		return cmp.Or(cmp.Compare(left.firstPart, right.firstPart), cmp.Compare(left.lastPart, right.lastPart))
	})
	for len(roots) > 0 {
		id, union := int32(len(passes)), commitNode{}
		for len(roots) > 0 && (union.memorySize == 0 || union.memorySize+roots[0].memorySize <= memoryLimit) {
			roots[0].pass = id
			union.addKeys(roots[0])
			roots = roots[1:]
		}
		passes = append(passes, pass{span{parts[union.firstPart].startKey, parts[union.lastPart].endKey}, id})
	}
	return passes
}

// readGroups returns the changed keys of a pass by group, in the order of their first keys. Each key of a group with an obstacle is
// returned by itself, since nothing is written for it.
func (r *reverter) readGroups(ctx context.Context, index commitIndex, selected pass) (groups []group, err error) {
	window := newWindowChanges()
	err = r.readWindow(ctx, selected.span, func(change *kv.Change) error {
		root := index.findGroup(change.CommitTS)
		if root == nil {
			return fmt.Errorf("key=%.64q has commit_ts=%d, which the first read of the window lacked", change.Key, change.CommitTS)
		}
		if root.pass == selected.id {
			window.addChange(change)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	groupIndexes := map[*commitNode]int{}
	for _, key := range slices.DeleteFunc(window.takeSortedKeys(), (*changedKey).isUnchanged) {
		root := index.findGroup(key.firstTS)
		if _, isKnown := groupIndexes[root]; !isKnown || root.getObstacle() != "" {
			groupIndexes[root], groups = len(groups), append(groups, group{obstacle: root.getObstacle()})
		}
		keys := &groups[groupIndexes[root]].keys
		*keys = append(*keys, key)
	}
	return groups, nil
}
