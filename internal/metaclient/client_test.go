package metaclient_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runWithClient connects through one follower, so every test also depends on the discovery of the other members.
func runWithClient(t *testing.T, test func(*testing.T, *fakecluster.Cluster, *metaclient.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(t, fakecluster.NewRoute(1, "", "", 1, 2, 3))
		client, err := metaclient.Connect(t.Context(), cluster.NewPool(t), []string{fakecluster.GetMetaAddress(2)}, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		mustGetTimestamp(t, client)
		test(t, cluster, client)
	})
}

func mustGetTimestamp(t *testing.T, client *metaclient.Client) kv.Timestamp {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ts, err := client.GetTimestamp(ctx)
	if err != nil {
		t.Errorf("GetTimestamp: %v", err)
	}
	return ts
}

func TestConnectNamesTheCauseOfFailure(t *testing.T) {
	for name, test := range map[string]struct {
		endpoints                   []string
		actualID, expectedClusterID uint64
		code                        pb.Code
		text                        string
	}{
		"no endpoint":   {nil, 1, 0, pb.Code_CODE_INVALID_ARGUMENT, "host:port"},
		"refused":       {[]string{"meta1:9"}, 1, 0, pb.Code_CODE_UNAVAILABLE, "meta1:9"},
		"uninitialized": {[]string{"meta1:9", "meta2:1"}, 0, 0, pb.Code_CODE_NOT_INITIALIZED, "perkv init"},
		"other cluster": {[]string{"meta1:1"}, 1, 2, pb.Code_CODE_WRONG_CLUSTER, "expected 0000000000000002"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := fakecluster.Start(t)
				cluster.UpdateState(func(state *fakecluster.State) { state.ClusterID = test.actualID })
				_, err := metaclient.Connect(t.Context(), cluster.NewPool(t), test.endpoints, test.expectedClusterID)
				if !kv.HasCode(err, test.code) || !strings.Contains(err.Error(), test.text) {
					t.Fatalf("err=%v: expected %s with %q", err, test.code, test.text)
				}
				if strings.Contains(err.Error(), "meta1:9: meta1:9") {
					t.Errorf("err=%v: expected no repeated address", err)
				}
			})
		})
	}
}

func TestConnectSucceedsBesideSilentEndpointsWithinAShortDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(t)
		cluster.Network.IsolateHost("meta1")
		cluster.Network.IsolateHost("meta3")
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		client, err := metaclient.Connect(ctx, cluster.NewPool(t), []string{"meta1:1", "meta2:1", "meta3:1"}, 0)
		if err != nil {
			t.Fatal(err)
		}
		client.Close()
	})
}

func TestTimestampsAreUniqueFreshAndPipelined(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		for range 30 { // The first round trip included a handshake.
			mustGetTimestamp(t, client)
		}
		const callerCount, interval = 4000, 25 * time.Microsecond
		var callers sync.WaitGroup
		var issued sync.Map
		for range callerCount {
			time.Sleep(interval)
			callers.Go(func() {
				startTime, floorTS := time.Now(), cluster.GetState().LastTS
				ts := mustGetTimestamp(t, client)
				if _, isDuplicate := issued.LoadOrStore(ts, true); isDuplicate || ts <= floorTS {
					t.Errorf("ts=%d is_duplicate=%t: expected a new timestamp above %d", ts, isDuplicate, floorTS)
				}
				if elapsed := time.Since(startTime); elapsed > fakecluster.RoundTripTime*14/10 {
					t.Errorf("waited %v of virtual time: expected at most 1.4 round trips", elapsed)
				}
			})
		}
		callers.Wait()
		if count := cluster.GetState().TimestampCount; count > callerCount/20 {
			t.Errorf("%d callers sent %d requests: expected batching", callerCount, count)
		}
	})
}

func TestTimestampBlocksDoNotOverlap(t *testing.T) {
	runWithClient(t, func(t *testing.T, _ *fakecluster.Cluster, client *metaclient.Client) {
		const count = metaclient.MaxTimestampCount/2 - 1
		firstTimestamps := make([]kv.Timestamp, 30)
		var callers sync.WaitGroup
		for i := range firstTimestamps {
			callers.Go(func() { firstTimestamps[i], _ = client.GetTimestamps(t.Context(), count) })
		}
		callers.Wait()
		for i, first := range firstTimestamps {
			for _, other := range firstTimestamps[:i] {
				if max(first, other)-min(first, other) < count {
					t.Fatalf("blocks of %d timestamps at %d and %d overlap", count, first, other)
				}
			}
		}
	})
}

func TestTS3ClientAbandonsAFailedLeader(t *testing.T) {
	for name, failLeader := range map[string]func(*simnet.Network){
		"killed": func(network *simnet.Network) { network.CrashHost("meta1", simnet.CrashWithResets) },
		"silent": func(network *simnet.Network) { network.IsolateHost("meta1") },
		"answers only pings": func(network *simnet.Network) {
			network.SetFilter(func(from, _ string, _ simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: from == "meta1"}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
				const electionTime = time.Second
				failLeader(cluster.Network)
				time.AfterFunc(electionTime, func() {
					cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 3 })
				})
				startTime := time.Now()
				var callers sync.WaitGroup
				for range 100 {
					callers.Go(func() { mustGetTimestamp(t, client) })
					time.Sleep(time.Millisecond)
				}
				callers.Wait()
				if elapsed := time.Since(startTime); elapsed > electionTime+200*time.Millisecond {
					t.Errorf("served after %v of virtual time: the election ended after %v", elapsed, electionTime)
				}
			})
		})
	}
}

func TestClientOutlivesEveryOriginalMember(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		cluster.UpdateState(func(state *fakecluster.State) { state.MetaMembers = []kv.NodeID{1, 4} })
		time.Sleep(time.Minute)
		cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 4 })
		for _, host := range []string{"meta1", "meta2", "meta3"} {
			cluster.Network.CrashHost(host, simnet.CrashWithResets)
		}
		mustGetTimestamp(t, client)
	})
}

func TestDeadlineErrorNamesTheLastCause(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 0 })
		for _, call := range []func(context.Context) error{
			func(ctx context.Context) error { _, err := client.GetTimestamp(ctx); return err },
			func(ctx context.Context) error {
				return client.Call(ctx, transport.MethodLocateRanges, &pb.LocateRangesRequest{}, &pb.LocateRangesResponse{})
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := call(ctx)
			cancel()
			if !errors.Is(err, context.DeadlineExceeded) || !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) ||
				!strings.Contains(err.Error(), "not the meta leader") {
				t.Errorf("err=%v: expected the deadline, CODE_UNAVAILABLE and the cause", err)
			}
		}
		time.Sleep(time.Second)
		requestCount := cluster.GetState().TimestampCount
		time.Sleep(time.Second)
		if count := cluster.GetState().TimestampCount; count != requestCount {
			t.Errorf("%d requests were sent for callers that had left", count-requestCount)
		}
	})
}

func TestCloseFailsWaitingCallers(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		cluster.Network.IsolateHost("client")
		time.AfterFunc(2*time.Second, client.Close)
		for range 2 { // The first call waits; the second starts after Close.
			if _, err := client.GetTimestamp(t.Context()); !errors.Is(err, metaclient.ErrClosed) {
				t.Errorf("err=%v: expected ErrClosed", err)
			}
		}
	})
}

func TestValidateTimestampAsksTheOracle(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		cluster.UpdateState(func(state *fakecluster.State) { state.LastTS = 1000 })
		if err := client.ValidateTimestamp(t.Context(), 1000); err != nil {
			t.Errorf("a timestamp that another client received: %v", err)
		}
		if err := client.ValidateTimestamp(t.Context(), 2000); !kv.HasCode(err, pb.Code_CODE_FUTURE_TIMESTAMP) {
			t.Errorf("err=%v: expected CODE_FUTURE_TIMESTAMP", err)
		}
	})
}

// The delay stands for a pause of the client, during which the reply waits in its socket.
func TestPrefetchedIDAgesFromItsRequest(t *testing.T) {
	const replyDelay = 600 * time.Millisecond
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		time.Sleep(time.Second) // An idle client prefetches at once.
		cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetTimestamps && frame.IsReply() {
				return simnet.Action{Delay: replyDelay}
			}
			return simnet.Action{}
		})
		client.StartPrefetch()
		time.Sleep(replyDelay + 20*time.Millisecond)
		cluster.Network.SetFilter(nil)
		lastPrefetchedTS := client.GetHighestTimestamp()
		if ts, err := client.GetPrefetchedTimestamp(t.Context(), 0); err != nil || ts > lastPrefetchedTS {
			t.Fatalf("ts=%d err=%v after a slow reply: expected at most %d", ts, err, lastPrefetchedTS)
		}
		time.Sleep(replyDelay)
		if id, err := client.GetPrefetchedID(t.Context()); err != nil || id <= lastPrefetchedTS {
			t.Fatalf("id=%d err=%v over 1 s after the request: expected more than %d", id, err, lastPrefetchedTS)
		}
	})
}

func TestCheckOracleFailsOnlyWhileACallerWaitsInVain(t *testing.T) {
	runWithClient(t, func(t *testing.T, cluster *fakecluster.Cluster, client *metaclient.Client) {
		leaderID := cluster.GetState().MetaLeader
		cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 0 })
		if err := client.CheckOracle(); err != nil {
			t.Errorf("err=%v without a caller: expected none", err)
		}
		go mustGetTimestamp(t, client)
		time.Sleep(200 * time.Millisecond)
		if err := client.CheckOracle(); err == nil || !strings.Contains(err.Error(), "not the meta leader") {
			t.Errorf("err=%v: expected the cause of the wait", err)
		}
		cluster.UpdateState(func(state *fakecluster.State) { state.MetaLeader = leaderID })
		time.Sleep(time.Second)
		if err := client.CheckOracle(); err != nil {
			t.Errorf("err=%v after the failover: expected none", err)
		}
	})
}
