package tikv

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// docs/tikv.md quotes commitTransaction and resolveOutcome. transferWorkload runs them under faults.

// commitTransaction returns the error of Commit, and the primary key that the client chose.
func commitTransaction(ctx context.Context, transaction *txnkv.KVTxn) (primaryKey []byte, err error) {
	var once sync.Once // Prewrites are concurrent, and may outlive Commit.
	transaction.AddRPCInterceptor(interceptor.NewRPCInterceptor("primary key",
		func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
			return func(target string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
				if request.Type == tikvrpc.CmdPrewrite {
					once.Do(func() { primaryKey = request.Prewrite().PrimaryLock })
				}
				return next(target, request)
			}
		}))
	err = transaction.Commit(ctx)
	once.Do(func() {})
	return primaryKey, err
}

// resolveOutcome returns the commit timestamp, or 0 if the transaction never commits. After an error the outcome is
// still unknown.
func resolveOutcome(ctx context.Context, tikv *txnkv.Client, startTS uint64, primaryKey []byte) (uint64, error) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		status, err := tikv.GetLockResolver().GetTxnStatus(startTS, 0, primaryKey)
		if err != nil || status.TTL() == 0 {
			return status.CommitTS(), err
		}
	}
	return 0, ctx.Err()
}

func TestOutcomeIsResolvedIfLowestWrittenKeyIsNotPrimary(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	// The client sends only a check for a deleted key with the first flag, and nothing for one with the second.
	for _, flag := range []kv.FlagsOp{kv.SetPresumeKeyNotExists, kv.SetNewlyInserted} {
		transaction := f.beginTransaction("1", "s/b")
		f.requireSuccess(transaction.GetMemBuffer().SetWithFlags([]byte("s/a"), []byte("1"), flag))
		f.requireSuccess(transaction.Delete([]byte("s/a")))
		primaryKey, err := commitTransaction(f.ctx, transaction)
		f.requireSuccess(err)
		commitTS, err := resolveOutcome(f.ctx, f.tikv, transaction.StartTS(), primaryKey)
		if err != nil || commitTS != getCommitTS(transaction) {
			t.Errorf("primary_key=%q has commit_ts=%d, error %v: expected %d",
				primaryKey, commitTS, err, getCommitTS(transaction))
		}
	}
}
