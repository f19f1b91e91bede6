package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/transport"
)

// continuousCommitCount is the number of consecutive blind transactions after which a client commits them in one phase.
const continuousCommitCount = 16

// commitBlindWrites commits count transactions in a row, each of which sets "a" and "b" to its index without reading.
func (f *fixture) commitBlindWrites(count int) {
	for index := range count {
		f.requireSuccess(getError(f.beginWrites(f.client, fmt.Sprint(index), "a", "b").Commit(f.ctx)))
	}
}

func TestBlindWritesCommitInOnePhaseOnlyWhileTheyAreContinuous(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareOnePhaseCommit()
		prewriteCount := f.filterFrames(transport.MethodPrewrite, nil)
		for round := range 2 {
			prewriteCount.Store(0)
			f.commitBlindWrites(3 * continuousCommitCount)
			if count := prewriteCount.Load(); count != continuousCommitCount {
				f.Fatalf("round=%d prewrite_count=%d: expected %d", round, count, continuousCommitCount)
			}
			f.requireValues(fmt.Sprint(3*continuousCommitCount-1), "a", "b")
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestContinuousBlindWriteToAnUnreachableLeaderFailsDefinitely(t *testing.T) {
	runWithCluster(t, newUnreplicatedConfig(1<<30), func(f *fixture) {
		f.prepareOnePhaseCommit()
		f.commitBlindWrites(continuousCommitCount + 1)
		f.cluster.Network.IsolateHost(f.findLeader("a").Name)
		_, err := f.beginWrites(f.client, "new", "a").Commit(f.newDeadline(2 * time.Second))
		if f.requireError(err, client.ErrUnavailable); errors.Is(err, client.ErrCommitUnknown) {
			f.Fatalf("err=%v: expected a definite failure", err)
		}
	})
}
