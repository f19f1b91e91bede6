package scenarios

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func findLeaderOfRole(s *scenario.Scenario, role testcluster.Role) *testcluster.Node {
	if role == testcluster.RoleStore {
		return s.FindLeader("a")
	}
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	return leader
}

func readKeyAtNewSnapshot(ctx context.Context, database *client.Client, key string) error {
	snapshot, err := database.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	_, _, err = snapshot.GetValue(ctx, []byte(key))
	return err
}

// runForEachLeader runs script on the leader of the key "a", and on the meta leader.
func runForEachLeader(t *testing.T, script func(s *scenario.Scenario, leader *testcluster.Node)) {
	for _, role := range []testcluster.Role{testcluster.RoleStore, testcluster.RoleMeta} {
		t.Run(string(role), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				script(s, findLeaderOfRole(s, role))
			})
		})
	}
}

func TestRareCallsWithShortDeadlinesLeaveAnUnreachableLeader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const timeout, interval = 200 * time.Millisecond, 7 * time.Second // Below failure detection, and above the redial time.
	for name, cutLinks := range map[string]func(*simnet.Network, string){
		"isolated": (*simnet.Network).IsolateHost,
		"cut from the client": func(network *simnet.Network, host string) {
			network.PartitionHosts([]string{host}, []string{scenario.ClientHost})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachLeader(t, func(s *scenario.Scenario, leader *testcluster.Node) {
				cutLinks(s.Network, leader.Name)
				_ = readKeyAtNewSnapshot(s.WithTimeout(timeout), s.Client, "a") // It ends before the failure is detected.
				for range 5 {
					time.Sleep(interval)
					s.Require(readKeyAtNewSnapshot(s.WithTimeout(timeout), s.Client, "a"))
				}
			})
		})
	}
}

func TestClientReachesALeaderThroughAFollower(t *testing.T) {
	t.Parallel()
	runForEachLeader(t, func(s *scenario.Scenario, leader *testcluster.Node) {
		s.Network.PartitionHosts([]string{leader.Name}, []string{scenario.ClientHost})
		s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
		writeRepeatedly(s, 5*time.Second, healthyLatency, "a")
		s.RequireDuration(healthyLatency, s.CheckValues)

		newClient := s.MustNewClient(s.T)
		ctx := s.WithTimeout(scenario.FailoverBound)
		result, err := newClient.ExecuteBatch(ctx, client.AddInt64([]byte("count"), 1))
		s.Require(err)
		s.Require(newClient.CreateHold(ctx, "report", result.CommitTS, time.Minute))
		s.Require(newClient.LoadRows(ctx, []client.KeyValue{{Key: []byte("loaded")}}, client.LoadOptions{}))

		s.Network.HealPartitions()
		writeRepeatedly(s, scenario.FailoverBound, healthyLatency, "a")
		var forwardedCount atomic.Int64
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodForward {
				forwardedCount.Add(1)
			}
			return simnet.Action{}
		})
		if s.SetValues("healed", "a"); forwardedCount.Load() != 0 {
			s.T.Errorf("forwarded_count=%d after the partition: expected 0", forwardedCount.Load())
		}
	})
}

func TestClientChangesItsProxyAfterASecondLinkFails(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader := s.FindLeader("a")
		for _, follower := range scenario.ExcludeNodes(s.ListStores(), leader) {
			s.Network.PartitionHosts([]string{leader.Name, follower.Name}, []string{scenario.ClientHost})
			s.RequireDuration(2*scenario.FailoverBound, func() { s.SetValues(follower.Name, "a") })
			writeRepeatedly(s, 5*time.Second, healthyLatency, "a")
			s.Network.UnblockLink(follower.Name, scenario.ClientHost)
			s.Network.UnblockLink(scenario.ClientHost, follower.Name)
		}
	})
}

func TestLostLinkBetweenTwoLeadersStopsNoBatchAndNoReader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		keys := []string{"a", "b", "c", "d", "e", "f"}
		s.SplitRanges(keys[1:]...)
		s.SetValues("old", keys...)
		s.Network.PartitionHosts([]string{"store0"}, []string{"store1"})
		for _, first := range keys {
			for _, second := range keys {
				_, err := s.Client.ExecuteBatch(s.WithTimeout(scenario.FailoverBound),
					client.AddInt64([]byte(first+"/balance"), -1), client.AddInt64([]byte(second+"/balance"), 1))
				s.Require(err)
				primaryKey, secondaryKey := fmt.Sprint(first, "/primary/", second), fmt.Sprint(second, "/secondary/", first)
				s.BeginTransaction(primaryKey, "orphan", time.Minute).LockKeys(primaryKey, secondaryKey).
					RequireCommit(primaryKey, secondaryKey)
				s.RequireDuration(scenario.FailoverBound, s.CheckValues)
			}
		}
	})
}

// replaceByTLSServer stops n, and denies the plaintext handshakes at its address until the result is called.
func replaceByTLSServer(s *scenario.Scenario, n *testcluster.Node) (restoreNode func()) {
	s.Require(n.Stop())
	server, err := transport.NewServer(transport.ServerConfig{
		Network: s.Network.GetHost(n.Name), Address: n.Address, TLS: &tls.Config{MinVersion: tls.VersionTLS13},
	})
	s.Require(err)
	s.T.Cleanup(server.Close)
	return func() {
		server.Close()
		s.Require(n.Start())
	}
}

func TestClientLeavesAFormerLeaderThatDeniesItsHandshake(t *testing.T) {
	t.Parallel()
	runForEachLeader(t, func(s *scenario.Scenario, leader *testcluster.Node) {
		restoreNode := replaceByTLSServer(s, leader)
		s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
		restoreNode()
	})
}

func TestHandshakeThatEveryReplicaDeniesFailsTheCall(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		snapshot, err := s.Client.OpenSnapshot(s.Context) // Meta issues no timestamp without the stores.
		s.Require(err)
		defer snapshot.Close()
		for _, store := range s.ListStores() {
			defer replaceByTLSServer(s, store)()
		}
		if _, _, err := snapshot.GetValue(s.WithTimeout(time.Second), []byte("a")); !errors.Is(err, client.ErrPermissionDenied) {
			s.T.Errorf("err=%v: expected ErrPermissionDenied", err)
		}
	})
}

// The client and the batch's coordinator both need the silent store, and must detect that at the same time.
func TestBatchWaitsOnceForASilentLeaderOfBothRanges(t *testing.T) {
	t.Parallel()
	const maxLatency = 1200 * time.Millisecond // An election, and less than a second failure detection.
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		keys := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
		s.SplitRanges(keys[1:]...)
		leader := s.FindLeader("a")
		var operations []client.Operation
		for _, key := range keys {
			operations = append(operations, client.AddInt64([]byte(key), 1))
		}
		s.Require(readKeyAtNewSnapshot(s.Context, s.Client, "a"))
		for _, key := range keys { // Every store caches every route.
			_, err := s.Client.ExecuteBatch(s.Context, client.AddInt64([]byte(key), 1), operations[0])
			s.Require(err)
		}
		time.Sleep(100 * time.Millisecond)
		s.Network.IsolateHost(leader.Name)
		_, err := s.Client.ExecuteBatch(s.WithTimeout(maxLatency), operations...)
		s.Require(err)
	})
}
