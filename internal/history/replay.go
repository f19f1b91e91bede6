package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// maxReplayCount bounds the search for the order of batches whose Sequence was not reported.
const maxReplayCount = 5000

// replayCommits applies the committed writes in timestamp order, verifies their conditions and reported values, and
// builds the versions of every key.
func (c *checker) replayCommits() {
	commits := slices.DeleteFunc(slices.Clone(c.writes), func(w *write) bool { return w.status != StatusCommitted })
	slices.SortStableFunc(commits, func(a, b *write) int {
		// An inferred commit timestamp is an upper bound, and may equal the timestamp of a batch on other keys.
		return cmp.Or(cmp.Compare(a.commitTS, b.commitTS), cmp.Compare(b.Kind, a.Kind),
			cmp.Compare(a.getSequence(), b.getSequence()))
	})
	for len(commits) > 0 {
		groupSize := 1
		for commits[0].isBatch() && groupSize < len(commits) && commits[groupSize].commitTS == commits[0].commitTS {
			groupSize++
		}
		c.replayGroup(commits[:groupSize])
		commits = commits[groupSize:]
	}
}

// getSequence returns the position of a batch in its group, or -1 if none was reported.
func (w *write) getSequence() int {
	if w.outcome == nil || w.outcome.Sequence == nil {
		return -1
	}
	return *w.outcome.Sequence
}

// replayGroup applies the writes that share one commit timestamp. Those without a sequence come first in group.
func (c *checker) replayGroup(group []*write) {
	states, unorderedCount := map[Key]keyState{}, 0
	for index, w := range group {
		if w.getSequence() < 0 {
			unorderedCount++
		} else if index > 0 && w.getSequence() == group[index-1].getSequence() {
			c.reportViolation(PromiseTimestampOrder, "%v and %v share sequence=%d", group[index-1], w, w.getSequence())
		}
		for _, operation := range w.Operations {
			// A transaction's keys do not change between its start and its commit.
			states[operation.Key] = c.keys[operation.Key].getState(cmp.Or(w.Timestamp, w.commitTS))
		}
	}
	if len(group) > 1 && unorderedCount > 0 {
		c.replayUnorderedGroup(group, unorderedCount, states)
		return
	}
	for index, w := range group {
		if index > 0 && w.getSequence() > group[index-1].getSequence()+1 {
			// The missing sequence numbers belong to batches whose outcome no call reported.
			for key := range states {
				if history := c.keys[key]; w.commitTS > history.unknownAfterTS && w.commitTS <= history.unknownUntilTS {
					states[key] = unknownState
				}
			}
		}
		if err := replayWrite(w, states); err != nil {
			c.reportViolation(PromiseSnapshot, "%v", err)
		}
		c.appendVersions(w, states)
	}
}

func (c *checker) appendVersions(w *write, states map[Key]keyState) {
	for _, operation := range w.Operations {
		if history := c.keys[operation.Key]; operation.isWrite() {
			history.versions = append(history.versions, version{states[operation.Key], w.commitTS, w})
		}
	}
}

// replayWrite applies w to states, and returns the first difference from what w reported.
func replayWrite(w *write, states map[Key]keyState) (err error) {
	for index, operation := range w.Operations {
		before := states[operation.Key]
		after, isSuccess := operation.applyToKey(before)
		if !isSuccess && err == nil {
			err = fmt.Errorf("%v committed, but its operation %d (%s key=%q) fails on the value %v",
				w, index, operation.Kind, operation.Key, before.value)
		}
		if w.outcome != nil && w.outcome.Values != nil {
			// Front ends need not tell an empty value from an absent one here.
			reported := w.outcome.Values[index]
			if !after.isUnknown && reported.Data != after.value.Data && err == nil {
				err = fmt.Errorf("%v returned %v for operation %d (%s key=%q), expected %v",
					w, reported, index, operation.Kind, operation.Key, after.value)
			}
			if reported.Data != "" {
				after = keyState{value: reported}
			}
		}
		states[operation.Key] = after
	}
	return err
}

// replayUnorderedGroup tries every position for the first unorderedCount batches. Some order must be valid. A key's
// result is known if all valid orders agree on it.
func (c *checker) replayUnorderedGroup(group []*write, unorderedCount int, states map[Key]keyState) {
	var search orderSearch
	search.visitOrders(group[:unorderedCount], group[unorderedCount:], states)
	isExhaustive := search.replayCount <= maxReplayCount
	if isExhaustive && search.finalStates == nil {
		c.reportViolation(PromiseSnapshot, "no order of the %d batches with commit_ts=%d is valid, for example: %v",
			len(group), group[0].commitTS, search.err)
	}
	for key := range states {
		states[key] = unknownState
	}
	for _, w := range group {
		c.appendVersions(w, states)
	}
	if isExhaustive && search.finalStates != nil {
		for _, w := range group {
			c.appendVersions(w, search.finalStates)
		}
	}
}

type orderSearch struct {
	replayCount int
	finalStates map[Key]keyState // Nil until an order is valid.
	err         error
}

func (s *orderSearch) visitOrders(unordered, ordered []*write, states map[Key]keyState) {
	visitNext := func(w *write, unordered, ordered []*write) {
		if s.replayCount++; s.replayCount > maxReplayCount {
			return
		}
		nextStates := maps.Clone(states)
		if err := replayWrite(w, nextStates); err != nil {
			s.err = err
			return
		}
		s.visitOrders(unordered, ordered, nextStates)
	}
	for index, w := range unordered {
		visitNext(w, slices.Concat(unordered[:index], unordered[index+1:]), ordered)
	}
	switch {
	case len(ordered) > 0:
		visitNext(ordered[0], unordered, ordered[1:])
	case len(unordered) > 0:
	case s.finalStates == nil:
		s.finalStates = states
	default:
		for key, state := range states {
			if state != s.finalStates[key] {
				s.finalStates[key] = unknownState
			}
		}
	}
}

// checkFailures verifies that every abort that blamed the data was justified at some time during the call.
func (c *checker) checkFailures() {
	for _, w := range c.writes {
		if w.status != StatusAborted || w.outcome.Failure == nil {
			continue
		}
		highTS := c.timeline.getUpperBound(w.outcome.ReturnTime)
		if w.isBatch() {
			c.checkBatchFailure(w, c.timeline.getLowerBound(w.InvokeTime), highTS)
			continue
		}
		isPresent := func(state keyState) bool { return state.value.IsPresent }
		if !slices.ContainsFunc(w.Operations, func(operation Operation) bool {
			return operation.Kind == OperationInsert &&
				c.keys[operation.Key].hasStateBetween(w.Timestamp, highTS, isPresent)
		}) {
			c.reportViolation(PromiseSnapshot,
				"%v failed because a key exists, but none that it inserts did up to ts=%d", w, highTS)
		}
	}
}

// checkBatchFailure requires, for each key, a state on which the earlier operations succeed and the reported one fails.
func (c *checker) checkBatchFailure(w *write, lowTS, highTS uint64) {
	failure := w.outcome.Failure
	if failure.Index < 0 || failure.Index >= len(w.Operations) {
		c.reportViolation(PromiseSnapshot, "%v has %d operations, but failed at index=%d", w, len(w.Operations),
			failure.Index)
		return
	}
	operations := w.Operations[:failure.Index+1]
	for _, checked := range operations {
		isMatch := func(state keyState) bool {
			for index, operation := range operations {
				if operation.Key != checked.Key {
					continue
				}
				next, isSuccess := operation.applyToKey(state)
				if index == failure.Index {
					return !isSuccess && (failure.Value == nil || *failure.Value == state.value)
				}
				if !isSuccess {
					return false
				}
				state = next
			}
			return true
		}
		if !c.keys[checked.Key].hasStateBetween(lowTS, highTS, isMatch) {
			c.reportViolation(PromiseSnapshot, "%v failed at index=%d on the value %v, which no value of key=%q from ts=%d to "+
				"ts=%d explains", w, failure.Index, failure.Value, checked.Key, lowTS, highTS)
			return
		}
	}
}
