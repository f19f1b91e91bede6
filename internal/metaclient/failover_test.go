package metaclient_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two pauses extend the transport's timeout for a node's calls to 4.8 s, on both lanes.
func TestEarlierPausesOfTheLeaderDoNotDelayItsReplacement(t *testing.T) {
	const pauseDuration, electionTime = 3 * time.Second, 800 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(t, fakecluster.NewRoute(1, "", "", 1, 2, 3))
		pool := transport.NewPool(transport.PoolConfig{Network: cluster.Network.GetHost("node"), IsNode: true})
		t.Cleanup(pool.Close)
		client, err := metaclient.Connect(t.Context(), pool, []string{fakecluster.GetMetaAddress(1)}, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		measureCalls := func() time.Duration {
			startTime := time.Now()
			var callers sync.WaitGroup
			callers.Go(func() { mustGetTimestamp(t, client) })
			if err := client.Call(t.Context(), transport.MethodLocateRanges, &pb.LocateRangesRequest{Limit: 1}, &pb.LocateRangesResponse{}); err != nil {
				t.Error(err)
			}
			callers.Wait()
			return time.Since(startTime)
		}
		measureCalls()
		for range 2 {
			cluster.Network.StallHost("meta1", pauseDuration)
			measureCalls()
			time.Sleep(2 * time.Second)
			measureCalls()
		}
		cluster.Network.StallHost("meta1", time.Minute)
		time.AfterFunc(electionTime, func() { cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 3 }) })
		if duration := measureCalls(); duration > electionTime+250*time.Millisecond {
			t.Errorf("duration=%v: expected at most 250ms more than election_time=%v", duration, electionTime)
		}
	})
}
