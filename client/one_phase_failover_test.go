package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func (f *fixture) transferLeader(key string, target *testcluster.Node) {
	f.Helper()
	nodeID, err := f.cluster.GetNodeID(f.ctx, target)
	f.requireSuccess(err)
	f.requireSuccess(f.cluster.TransferLeader(f.ctx, []byte(key), nodeID))
}

// holdTimestampRequests returns a filter that holds the timestamp requests of store.
func holdTimestampRequests(store *testcluster.Node) func(from, to string, frame simnet.FrameInfo) simnet.Action {
	return func(from, _ string, frame simnet.FrameInfo) simnet.Action {
		isTimestamp := frame.Method == transport.MethodGetTimestamps || frame.Method == transport.MethodRelayTimestamps
		return simnet.Action{Hold: isTimestamp && from == store.Name && !frame.IsReply()}
	}
}

// A one-phase commit of "b" waits for the oracle while its store loses the leadership and regains it. Under the other leader, a
// transaction commits at its primary "j" and leaves its lock on "b".
func TestMemoryLockOfAnEarlierTermHidesNoCommittedSecondary(t *testing.T) {
	for writerName := range onePhaseWriters {
		t.Run(writerName, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareOnePhaseCommit()
				leader := f.findLeader("a")
				waitForResult := f.startOnePhaseCommit(writerName, holdTimestampRequests(leader))
				f.transferLeader("a", f.findLeader("z"))
				_, err := f.beginWrites(f.observer, "other", "j", "b").Commit(coordinator.WithCrashPoint(f.ctx, coordinator.CrashAfterPrimaryCommit))
				f.requireUnknown(err)
				f.transferLeader("a", leader)

				snapshot := f.openSnapshot()
				var readers sync.WaitGroup
				for _, readRows := range []func() []string{
					func() []string { return f.readRow(snapshot, "b") },
					func() []string { return f.collectRows(snapshot, "b", "c", client.ScanOptions{}) },
				} {
					readers.Go(func() {
						if rows, expected := readRows(), []string{"b=other"}; !slices.Equal(rows, expected) {
							f.Errorf("rows=%q: expected %q", rows, expected)
						}
					})
				}
				time.Sleep(50 * time.Millisecond)
				f.cluster.Network.SetFilter(nil)
				f.cluster.Network.ReleaseHeldFrames()
				readers.Wait()
				f.requireReaderValues(snapshot, "other", "j")
				if _, err := waitForResult(); err == nil {
					f.Error(`the one-phase commit succeeded: expected it to fail on the newer version of "b"`)
				}
			})
		})
	}
}

// The range splits between the primary "a" and "b" while the commit holds memory locks on both.
func TestOnePhaseCommitAcrossASplitIsAtomic(t *testing.T) {
	for writerName := range onePhaseWriters {
		t.Run(writerName, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareOnePhaseCommit()
				waitForResult := f.startOnePhaseCommit(writerName, holdTimestampRequests(f.findLeader("a")))
				f.requireSuccess(f.cluster.SplitRange(f.ctx, []byte("b")))
				snapshot := f.openSnapshot()
				f.requireReaderValues(snapshot, "", "b")
				f.cluster.Network.SetFilter(nil)
				f.cluster.Network.ReleaseHeldFrames()
				_, err := waitForResult()
				f.requireReaderValues(snapshot, "old", "a", "z")
				f.requireReaderValues(snapshot, "", "b")
				if err == nil {
					f.requireValues("new", "a", "b", "z")
					return
				}
				f.requireError(err, client.ErrConflict) // The lock on "z" has expired.
				f.requireValues("old", "a", "z")
				f.requireValues("", "b")
			})
		})
	}
}
