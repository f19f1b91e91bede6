package backup_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

const slowLinkDataSize = 12 << 20

func loadOneLargeFile(t *testing.T, session *admin.Session) {
	rows, random := make([]client.KeyValue, slowLinkDataSize>>16), rand.NewChaCha8([32]byte{})
	for index := range rows {
		rows[index] = client.KeyValue{Key: formatKey(0, index), Value: make([]byte, 1<<16)}
		_, _ = random.Read(rows[index].Value)
	}
	requireSuccess(t, session.Client.LoadRows(t.Context(), rows, client.LoadOptions{}))
}

// A request takes 32 s, three times its timeout, and the file twice the RetryTimeout.
func TestRestoreAndBackupOverASlowLinkSendEachRowOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	options, expected := createBackup(t, loadOneLargeFile)
	options.RetryTimeout = 48 * time.Second
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		link := simnet.Link{Latency: time.Millisecond, BytesPerSecond: 128 << 10}
		for _, store := range cluster.ListStores() {
			cluster.Network.SetLink("client", store.Name, link)
			cluster.Network.SetLink(store.Name, "client", link)
		}
		var transferredSize atomic.Int64
		cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodLoadRows || frame.Method == transport.MethodScan {
				transferredSize.Add(int64(len(frame.Payload)))
			}
			return simnet.Action{}
		})
		_, err := restoreBackup(t.Context(), session, options)
		requireSuccess(t, err)
		options.Store = objectstore.NewDirectory(vfs.NewMem(), directoryName)
		_, err = backup.CreateBackup(t.Context(), session, openSnapshot(t, session.Client), options)
		requireSuccess(t, err)
		if size, limit := transferredSize.Load(), int64(3*slowLinkDataSize+1<<20); size > limit {
			t.Errorf("transferred_size=%d: expected at most %d for the load, the comparison and the backup", size, limit)
		}
		requireRows(t, session.Client, expected)
	})
}

func TestRestoreWithoutProgressFailsAtTheRetryTimeout(t *testing.T) {
	options, _ := createBackup(t, loadFewRows)
	options.RetryTimeout = 30 * time.Second
	runSession(t, nil, func(t *testing.T, cluster *testcluster.Cluster, session *admin.Session) {
		var faultTime time.Time
		_, err := restoreBackup(t.Context(), session, onFirstProgress(options, backup.PhaseRestore, func() {
			faultTime = time.Now()
			cluster.Network.IsolateHost("client")
		}))
		elapsed := time.Since(faultTime)
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) ||
			(elapsed-options.RetryTimeout).Abs() > time.Second {
			t.Errorf("err=%v after %v: expected a deadline after %v", err, elapsed, options.RetryTimeout)
		}
	})
}
