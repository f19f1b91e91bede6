package tikvcompat

import (
	"hash/maphash"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/testcluster"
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

func TestLockOfAnOldTransactionExpiresOnAnIdleFrontEnd(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const age, ttl = 30 * time.Second, 3 * time.Second
		service, key := startService(t, cluster, time.Second), []byte("a")
		defer service.Cluster.Close()
		startTS, err := service.Cluster.Meta.GetTimestamp(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(age)
		if response := service.prewriteKeys(t.Context(), &kvrpcpb.PrewriteRequest{
			StartVersion: startTS, PrimaryLock: key, LockTtl: uint64((age + ttl).Milliseconds()),
			Mutations: []*kvrpcpb.Mutation{{Key: key}},
		}); response.Size() > 0 {
			t.Fatal(response)
		}
		startTime := time.Now()
		_, err = cluster.MustNewClient(t).ExecuteBatch(t.Context(), client.SetValue(key, nil))
		if waitTime := time.Since(startTime); err != nil || waitTime < ttl-time.Second || waitTime > ttl+time.Second {
			t.Fatalf("a write ended after %s with error %v: expected success after about %s", waitTime, err, ttl)
		}
	})
}
