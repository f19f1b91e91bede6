package kv

import (
	"testing"
	"time"
)

func TestJointQuorumNeedsTheFastestMajorityOfBothSets(t *testing.T) {
	quorum, mask := Quorum{IncomingMask: 0b00111, OutgoingMask: 0b11001}, uint64(0b00001)
	for _, expectedIndex := range []int{2, 4} {
		if quorum.IsReached(mask) {
			t.Fatalf("mask=%05b is a quorum: expected it to lack voter %d", mask, expectedIndex)
		}
		index := quorum.SelectVoter(mask, func(index int) time.Duration { return time.Duration(10 - index) })
		if index != expectedIndex {
			t.Fatalf("index=%d for mask=%05b: expected %d", index, mask, expectedIndex)
		}
		mask |= 1 << index
	}
	if !quorum.IsReached(mask) {
		t.Errorf("mask=%05b is no quorum", mask)
	}
}
