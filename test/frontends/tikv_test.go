package frontends

import (
	"context"
	"errors"
	"testing"

	"github.com/pingcap/log"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
)

func TestMain(m *testing.M) {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	m.Run()
}

func openClientGo(t *testing.T, cluster *localcluster.Cluster) transferFunction {
	tikv, err := txnkv.NewClient(cluster.TiKVEndpoints)
	requireSuccess(t, err)
	t.Cleanup(func() { tikv.Close() })
	return func(ctx context.Context, keys [][]byte) error {
		transaction, err := tikv.Begin()
		if err != nil {
			return err
		}
		entries, err := transaction.BatchGet(ctx, keys)
		for _, row := range buildRows(keys, func(index int) []byte { return entries[string(keys[index])].Value }) {
			err = errors.Join(err, transaction.Set(row.Key, row.Value))
		}
		if err == nil {
			err = transaction.Commit(ctx)
		}
		if tikverr.IsErrWriteConflict(err) {
			return client.ErrConflict
		}
		return err
	}
}
