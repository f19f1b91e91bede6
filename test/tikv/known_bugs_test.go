package tikv

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tikv/client-go/v2/kv"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStatusAtAnInsertedAndDeletedKeyIsNoRollback(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	knownbug.ExpectFailure(t, "a key that client-go has skipped does not know its transaction", func() error {
		transaction := f.beginTransaction("1", "b")
		f.requireSuccess(transaction.GetMemBuffer().SetWithFlags([]byte("a"), []byte("1"), kv.SetPresumeKeyNotExists))
		f.requireSuccess(errors.Join(transaction.Delete([]byte("a")), transaction.Commit(f.ctx)))
		f.requireRows(f.getTimestamp(), "b=1")
		// An error leaves the outcome unknown, so it is no wrong answer.
		if commitTS, err := resolveOutcome(f.ctx, f.tikv, transaction.StartTS(), []byte("a")); err == nil && commitTS != getCommitTS(transaction) {
			return fmt.Errorf("commit_ts=%d: expected %d, or an error", commitTS, getCommitTS(transaction))
		}
		return nil
	})
}

// cancellingPDClient calls cancel after each ScanRegions.
type cancellingPDClient struct {
	pd.Client
	cancel context.CancelFunc
}

func (c *cancellingPDClient) ScanRegions(
	ctx context.Context, startKey, endKey []byte, limit int, options ...opt.GetRegionOption,
) ([]*router.Region, error) {
	defer c.cancel()
	return c.Client.ScanRegions(ctx, startKey, endKey, limit, options...) //nolint:staticcheck // DeleteRange calls this deprecated method.
}

func TestDeleteRangeWithACancelledContextDeletesOrFails(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	f.requireSuccess(f.setValues("old", "a"))
	tikv := f.newClient()
	pdClient := &cancellingPDClient{Client: tikv.GetRegionCache().PDClient(), cancel: func() {}}
	tikv.GetRegionCache().SetPDClient(pdClient)
	_, err := tikv.DeleteRange(f.ctx, []byte("x"), []byte("z"), 1) // The client caches the store, whose lookup would see the context.
	f.requireSuccess(err)
	knownbug.ExpectFailure(t, "client-go reports a DeleteRange that it has not sent as a success", func() error {
		for range 20 { // A select statement of client-go chooses at random between the cancelled context and the task.
			ctx, cancel := context.WithCancel(f.ctx)
			pdClient.cancel = cancel
			if regionCount, err := tikv.DeleteRange(ctx, []byte("a"), []byte("z"), 1); err == nil && regionCount == 0 {
				f.requireRows(f.getTimestamp(), "a=old")
				return errors.New("DeleteRange returned nil and kept the row: expected an error")
			}
		}
		return nil
	})
}
