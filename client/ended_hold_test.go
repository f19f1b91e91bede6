package client_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const endedHoldRetention = 4 * time.Second

func (f *fixture) listHolds() []*pb.Hold {
	status, err := f.cluster.GetStatus(f.ctx)
	f.requireSuccess(err)
	return status.Holds
}

// runWithReleasedSnapshot calls test after another client has deleted the hold of snapshot, in which the key "a" has the value "old".
func runWithReleasedSnapshot(t *testing.T, test func(f *fixture, snapshot *client.Snapshot)) {
	config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: uint64(endedHoldRetention.Milliseconds())}}
	runWithCluster(t, config, func(f *fixture) {
		f.commitWrites("old", "a")
		snapshot := f.openSnapshot()
		defer snapshot.Close()
		f.commitWrites("new", "a")
		time.Sleep(endedHoldRetention / 2)
		holds := f.listHolds()
		if len(holds) != 1 {
			f.Fatalf("holds=%v: expected that of the snapshot", holds)
		}
		f.requireSuccess(f.cluster.MustNewClient(f.T).DeleteHold(f.ctx, holds[0].Name))
		test(f, snapshot)
	})
}

func TestOperatorEndsTheHoldOfAnOpenSnapshot(t *testing.T) {
	runWithReleasedSnapshot(t, func(f *fixture, snapshot *client.Snapshot) {
		time.Sleep(endedHoldRetention / 4)
		if holds := f.listHolds(); len(holds) != 0 {
			f.Fatalf("holds=%v after the release: expected none", holds)
		}
		f.requireReaderValues(snapshot, "old", "a")
		laterSnapshot := f.openSnapshot()
		defer laterSnapshot.Close()
		f.commitWrites("newest", "a")
		time.Sleep(3 * endedHoldRetention)
		_, _, err := snapshot.GetValue(f.ctx, []byte("a"))
		f.requireError(err, client.ErrSnapshotTooOld)
		f.requireReaderValues(laterSnapshot, "new", "a")
	})
}

func TestClientWithAnEndedHoldReadsAtANamedHold(t *testing.T) {
	runWithReleasedSnapshot(t, func(f *fixture, snapshot *client.Snapshot) {
		f.requireSuccess(f.client.CreateHold(f.ctx, "report", snapshot.GetTimestamp(), time.Hour))
		time.Sleep(3 * endedHoldRetention)
		reopened, err := f.observer.OpenSnapshotAt(f.ctx, snapshot.GetTimestamp())
		f.requireSuccess(err)
		defer reopened.Close()
		f.requireReaderValues(reopened, "old", "a")
		f.requireSuccess(f.client.DeleteHold(f.ctx, "report"))
		time.Sleep(endedHoldRetention)
		_, _, err = reopened.GetValue(f.ctx, []byte("a"))
		f.requireError(err, client.ErrSnapshotTooOld)
	})
}
