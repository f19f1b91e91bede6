package tikv

import (
	"fmt"
	"testing"

	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStatusCheckResolvesBelowTheGCSafePoint(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 1000}})
	committed, abortedTS := f.beginTransaction("1", "a", "b"), f.getTimestamp()
	f.requireSuccess(committed.Commit(f.ctx))
	onePhase := f.beginTransaction("2", "a", "b")
	onePhase.SetEnable1PC(true)
	f.requireSuccess(onePhase.Commit(f.ctx))
	f.requireSuccess(f.beginTransaction("3", "a", "b").Commit(f.ctx))
	for range 2 { // The passes of the first GC round run during the second.
		ts := f.getTimestamp()
		f.requireSuccess(retry.WaitUntil(f.ctx, func() error {
			status, err := f.cluster.GetStatus(f.ctx)
			if err == nil && status.GcSafePoint <= ts {
				err = fmt.Errorf("gc_safe_point=%d: expected more than %d", status.GcSafePoint, ts)
			}
			return err
		}))
	}
	commitTimestamps := map[uint64]uint64{committed.StartTS(): getCommitTS(committed), onePhase.StartTS(): getCommitTS(onePhase), abortedTS: 0}
	for startTS, expectedTS := range commitTimestamps {
		for _, key := range []string{"a", "b"} { // The caller may take the secondary key b for the primary.
			resolver := txnlock.NewLockResolver(f.tikv) // A resolver caches the status by start_ts.
			status, err := resolver.GetTxnStatus(startTS, 0, []byte(key))
			if resolver.Close(); err != nil || status.TTL() != 0 || status.CommitTS() != expectedTS {
				t.Errorf("key=%s start_ts=%d has status=%v error=%v: expected commit_ts=%d", key, startTS, status, err, expectedTS)
			}
		}
	}
}
