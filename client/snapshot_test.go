package client_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const testRetention = 2 * time.Second

func runWithShortRetention(t *testing.T, test func(*fixture)) {
	settings := &pb.ClusterSettings{GcRetentionMs: uint64(testRetention.Milliseconds())}
	runWithCluster(t, testcluster.Config{Settings: settings}, test)
}

func (f *fixture) getStatus() *pb.GetStatusResponse {
	f.Helper()
	status, err := f.cluster.GetStatus(f.ctx)
	f.requireSuccess(err)
	return status
}

func (f *fixture) waitUntilCollected(ts client.Timestamp) {
	f.Helper()
	for f.getStatus().GcSafePoint <= uint64(ts) {
		time.Sleep(testRetention / 4)
	}
}

func TestGC3aOpenSnapshotOutlivesTheRetention(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		expiredTS := f.commitWrites("expired", "a")
		f.commitWrites("old", "a")
		snapshot, err := f.client.OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		f.commitWrites("new", "a")
		f.waitUntilCollected(expiredTS)

		// A refused timestamp must not keep the shared hold from being renewed.
		_, err = f.client.OpenSnapshotAt(f.ctx, expiredTS)
		f.requireError(err, client.ErrSnapshotTooOld)
		time.Sleep(8 * testRetention)
		f.requireReaderValues(snapshot, "old", "a")
		if holds := f.getStatus().Holds; len(holds) != 1 || !strings.HasPrefix(holds[0].Name, "client/") {
			f.Fatalf("holds=%v: expected the client's hold", holds)
		}
		snapshot.Close()
		snapshot.Close()
		f.waitUntilCollected(snapshot.GetTimestamp())
	})
}

func TestGC3bHoldOfADeadClientExpires(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		commitTS := f.commitWrites("old", "a")
		snapshot, err := f.client.OpenSnapshotAt(f.ctx, commitTS)
		f.requireSuccess(err)
		f.cluster.Network.IsolateHost("client")
		if holds := f.getStatus().Holds; len(holds) != 1 || holds[0].Timestamp != uint64(commitTS) {
			f.Fatalf("holds=%v: expected one at %d", holds, commitTS)
		}
		f.waitUntilCollected(commitTS)
		f.cluster.Network.HealPartitions()
		time.Sleep(time.Second)
		_, _, err = snapshot.GetValue(f.ctx, []byte("a"))
		f.requireError(err, client.ErrSnapshotTooOld)
	})
}

func TestUnreachableSnapshotAndTransactionStopHoldingBackGC(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		commitTS := f.commitWrites("old", "a")
		_, err := f.client.OpenSnapshotAt(f.ctx, commitTS)
		f.requireSuccess(err)
		f.beginWrites(f.client, "abandoned", "b")
		reachable := f.beginWrites(f.client, "kept", "c")
		f.commitWrites("new", "a")
		time.Sleep(testRetention)
		runtime.GC()
		time.Sleep(4 * testRetention)
		if safePoint := f.getStatus().GcSafePoint; safePoint != uint64(reachable.GetTimestamp()) {
			f.Fatalf("gc_safe_point=%d: expected %d, the start of the reachable transaction", safePoint, reachable.GetTimestamp())
		}
		f.requireReaderValues(reachable, "old", "a")
		commitTS, err = reachable.Commit(f.ctx)
		f.requireSuccess(err)
		f.waitUntilCollected(commitTS)
	})
}

func TestShortSnapshotsSendNoHold(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		requestCount := f.filterFrames(transport.MethodSetHold, nil)
		for range 30 {
			snapshot, err := f.client.OpenSnapshot(f.ctx)
			f.requireSuccess(err)
			time.Sleep(testRetention / 20)
			snapshot.Close()
		}
		if count := requestCount.Load(); count != 0 {
			f.Fatalf("%d holds were set", count)
		}
	})
}

func TestNamedHoldKeepsATimestampReadable(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		transaction := f.beginWrites(f.client, "old", "a")
		commitTS, err := transaction.Commit(f.ctx)
		f.requireSuccess(err)
		futureTS := client.NewTimestamp(time.Now().Add(time.Hour))
		f.requireError(f.client.CreateHold(f.ctx, "report", client.Timestamp(time.Now().AddDate(30, 0, 0).UnixNano()), time.Hour), client.ErrFutureTimestamp)
		f.requireError(f.client.CreateHold(f.ctx, "report", commitTS, 0), client.ErrInvalidArgument)
		_, err = f.client.OpenSnapshotAt(f.ctx, futureTS)
		f.requireError(err, client.ErrFutureTimestamp)
		f.requireSuccess(f.client.CreateHold(f.ctx, "report", commitTS, time.Hour))
		f.requireSuccess(f.client.Close())
		lastTS := f.commitWrites("new", "a")
		time.Sleep(5 * testRetention)

		snapshot, err := f.observer.OpenSnapshotAt(f.ctx, commitTS)
		f.requireSuccess(err)
		f.requireReaderValues(snapshot, "old", "a")
		snapshot.Close()
		for range 2 {
			f.requireSuccess(f.observer.DeleteHold(f.ctx, "report"))
		}
		f.waitUntilCollected(lastTS)

		// The commit record may be collected by now, which must never read as "not committed".
		token, _ := transaction.GetCommitToken()
		if _, committed, err := f.observer.ResolveCommit(f.ctx, token); !committed {
			f.requireError(err, client.ErrSnapshotTooOld)
		}
	})
}
