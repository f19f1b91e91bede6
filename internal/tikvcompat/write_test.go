package tikvcompat

import (
	"fmt"
	"hash/maphash"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func startService(t *testing.T, cluster *testcluster.Cluster, requestTimeout time.Duration) *storeService {
	shared, err := connection.Open(t.Context(), cluster.GetHostNetwork("front-end"), nil, cluster.Endpoints)
	if err != nil {
		t.Fatal(err)
	}
	return &storeService{
		Config:        Config{Cluster: shared, RequestTimeout: requestTimeout},
		epochRefusals: epochRefusalTable{seed: maphash.MakeSeed()},
	}
}

func TestLockOfAnOldTransactionExpiresOnAnIdleFrontEnd(t *testing.T) { checkOldLockExpiry(t, 0) }

func TestLargeLockOfAnOldTransactionExpiresOnTime(t *testing.T) {
	checkOldLockExpiry(t, fullPrewriteSize)
}

// checkOldLockExpiry prewrites valueSize bytes for a transaction that has been idle, and measures the wait of a writer.
func checkOldLockExpiry(t *testing.T, valueSize int) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const age, ttl = 30 * time.Second, 3 * time.Second
		service, key := startService(t, cluster, time.Second), []byte("a")
		defer service.Cluster.Close()
		startTS, err := service.Cluster.Meta.GetTimestamp(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(age)
		if response, err := service.prewriteKeys(t.Context(), &kvrpcpb.PrewriteRequest{
			StartVersion: startTS, PrimaryLock: key, LockTtl: uint64((age + ttl).Milliseconds()),
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, valueSize)}},
		}); err != nil || response.Size() > 0 {
			t.Fatal(response)
		}
		startTime := time.Now()
		_, err = cluster.MustNewClient(t).ExecuteBatch(t.Context(), client.SetValue(key, nil))
		if waitTime := time.Since(startTime); err != nil || waitTime < ttl-time.Second || waitTime > ttl+time.Second {
			t.Fatalf("a write ended after %s with error %v: expected success after about %s", waitTime, err, ttl)
		}
	})
}

func TestPrewritesKeepASlowUploadAlive(t *testing.T) {
	testtier.RequireIntegration(t)
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const ttl, prewriteCount = 3 * time.Second, 20
		service, primaryKey := startService(t, cluster, time.Second), []byte("0")
		defer service.Cluster.Close()
		startTS, err := service.Cluster.Meta.GetTimestamp(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for index := range prewriteCount {
			if response, err := service.prewriteKeys(t.Context(), &kvrpcpb.PrewriteRequest{
				StartVersion: startTS, PrimaryLock: primaryKey, LockTtl: uint64(ttl.Milliseconds()),
				Mutations: []*kvrpcpb.Mutation{{Key: fmt.Append(nil, index), Value: make([]byte, 16<<10)}},
			}); err != nil || response.Size() > 0 {
				t.Fatal(response)
			}
			time.Sleep(2 * time.Second)
		}
		request := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: primaryKey, LockTs: startTS}
		if status := service.checkStatus(t.Context(), request); status.LockTtl == 0 {
			t.Fatalf("the status after the upload is %q: expected a live lock", status)
		}
		time.Sleep(20 * time.Second)
		if status := service.checkStatus(t.Context(), request); status.LockTtl != 0 {
			t.Fatalf("the status 22 s after the last prewrite is %q: expected a rollback", status)
		}
	})
}
