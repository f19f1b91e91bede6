package tikv

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Hand-built prewrites give "a" the primary "b", and "b" the primary "c".
func TestChainOfPrimariesCommitsAllKeysOrNone(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isCommitted := range []bool{false, true} {
		t.Run(fmt.Sprint("is_committed=", isCommitted), func(t *testing.T) {
			f := newFixture(t, testcluster.Config{})
			transaction := f.prewriteKeys(longLockTTLMS, "1", "c", "b")
			response, err := transaction.store.KvPrewrite(f.ctx, &kvrpcpb.PrewriteRequest{
				StartVersion: transaction.startTS, PrimaryLock: []byte("b"), LockTtl: longLockTTLMS,
				Mutations: []*kvrpcpb.Mutation{{Key: []byte("a"), Value: []byte("1")}},
			})
			if err != nil || len(response.Errors) > 0 {
				t.Fatalf("the prewrite has the response {%v} and the error %v: expected a success", response, err)
			}
			requireRowCount := func(expectedCount int) {
				snapshot, err := f.native.OpenSnapshot(f.ctx)
				f.requireSuccess(err)
				defer snapshot.Close()
				if values, err := snapshot.GetValues(f.ctx, convertKeys("a", "b", "c")); err != nil || len(values) != expectedCount {
					t.Fatalf("values=%q error=%v: expected %d keys", values, err, expectedCount)
				}
			}
			requireRowCount(0) // The reader of "a" queries the status at "b" while that is locked.
			if isCommitted {
				f.requireSuccess(transaction.commitKeys(f.getTimestamp(), "c"))
				requireRowCount(3)
				return
			}
			_, err = transaction.store.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{StartVersion: transaction.startTS, Keys: convertKeys("c")})
			f.requireSuccess(err)
			f.requireSuccess(f.setValues("later", "a"))
			requireRowCount(1)
		})
	}
}
