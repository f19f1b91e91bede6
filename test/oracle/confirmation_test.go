package oracle

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func runForMemberCounts(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			runCluster(t, testcluster.Config{MetaCount: memberCount}, test)
		})
	}
}

// The followers stop hearing the leader, while it keeps hearing what they sent before. It thus still answers callers
// after its successor has issued timestamps. With five members, one follower stays in the leader's term too.
func TestTS1CallersDiscardTimestampsOfADeposedLeader(t *testing.T) {
	runForMemberCounts(t, func(t *testing.T, c *testcluster.Cluster) {
		leader, followers := findMetaMembers(t, c)
		isMinority := map[string]bool{leader.Name: true, followers[0].Name: len(followers) > 2}
		callers := startCallers(t, c, 6, 1, 2*time.Millisecond)
		var delay, staleReplyCount atomic.Int64
		var isCut, hasSuccessor atomic.Bool
		c.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			if strings.HasPrefix(from, "meta") && strings.HasPrefix(to, "meta") && isMinority[from] != isMinority[to] {
				if isMinority[from] {
					return simnet.Action{Drop: isCut.Load()}
				}
				return simnet.Action{Delay: time.Duration(delay.Load())}
			}
			var response pb.GetTimestampsResponse
			if frame.Kind == transport.FrameReply && frame.Method == transport.MethodGetTimestamps &&
				response.UnmarshalVT(frame.Payload) == nil {
				if from != leader.Name {
					hasSuccessor.Store(true)
				} else if hasSuccessor.Load() && response.IsUnconfirmed {
					staleReplyCount.Add(1)
				}
			}
			// Half of the callers get the followers' refusals late, so they keep asking the deposed leader.
			isLate := frame.Kind == transport.FrameError && strings.HasPrefix(to, "caller") && to < "caller3"
			if isLate {
				return simnet.Action{Delay: 200 * time.Millisecond}
			}
			return simnet.Action{}
		})
		idleCaller := connectCaller(t, c, "idle")
		callers.checkTimestamps(t.Context(), t, idleCaller, 1)
		// With a correct clock, the leader exhausts its bound before its successor serves.
		leader.SetClockOffset(-time.Minute)
		for range 5 {
			delay.Add(int64(250 * time.Millisecond))
			time.Sleep(250 * time.Millisecond)
		}
		isCut.Store(true)
		requireSuccess(t, retry.WaitUntil(t.Context(), func() error {
			if !hasSuccessor.Load() {
				return fmt.Errorf("%s has no successor", leader.Name)
			}
			return nil
		}))
		time.Sleep(3 * roundTrip)
		callers.checkTimestamps(t.Context(), t, idleCaller, 1)
		if staleReplyCount.Load() == 0 {
			t.Error("the deposed leader sent no unconfirmed reply after its successor's first reply")
		}
		time.Sleep(2 * time.Second)
		callers.measureLatencies(t, time.Second)
	})
}

func TestTS1OrderSurvivesReplacedAndRolledBackMembers(t *testing.T) {
	testtier.RequireIntegration(t)
	runForMemberCounts(t, func(t *testing.T, c *testcluster.Cluster) {
		callers := startCallers(t, c, 4, 2, 20*time.Millisecond)
		for round := range 4 {
			leader, followers := findMetaMembers(t, c)
			target := []*testcluster.Node{leader, followers[0]}[round%2]
			image := target.CopyDisk()
			time.Sleep(time.Second)
			if round < 2 {
				target.WipeDisk()
			} else {
				target.RestoreDisk(image)
			}
			requireSuccess(t, target.Start())
			requireSuccess(t, c.WaitUntilHealthy(t.Context()))
			time.Sleep(5 * time.Second)
			if latency := slices.Max(callers.measureLatencies(t, time.Second)); latency >= 2*roundTrip {
				t.Errorf("round %d: latency=%v, expected less than two round trips", round, latency)
			}
		}
	})
}

func TestOnlyTheNamedIncarnationAttests(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		_, followers := findMetaMembers(t, c)
		follower, response := followers[0], &pb.GetTimestampsResponse{}
		requireSuccess(t, c.Admin.Meta.Call(t.Context(), transport.MethodGetTimestamps,
			&pb.GetTimestampsRequest{Count: 1, AcceptsDirective: true}, response))
		voters, term := response.Directive.Voters, response.Directive.Term
		voter := voters[slices.IndexFunc(voters, func(v *pb.Voter) bool { return v.Address == follower.Address })]
		attestTerm := func(replicaID, nonce, term uint64) error {
			return c.Admin.Pool.GetPeer(follower.Address, transport.LaneRequest).Call(t.Context(),
				transport.MethodAttestTerm, &pb.AttestTermRequest{ReplicaId: replicaID, Nonce: nonce, Term: term}, nil, 0)
		}
		requireCode := func(err error, code pb.Code) {
			t.Helper()
			if !kv.HasCode(err, code) {
				t.Errorf("err=%v: expected %s", err, code)
			}
		}
		requireSuccess(t, attestTerm(voter.ReplicaId, voter.Nonce, term))
		requireCode(attestTerm(voter.ReplicaId, voter.Nonce, term-1), pb.Code_CODE_NOT_LEADER)
		requireCode(attestTerm(voter.ReplicaId+1<<32, voter.Nonce, term), pb.Code_CODE_UNAVAILABLE)
		follower.Kill()
		requireSuccess(t, follower.Start())
		time.Sleep(3 * time.Second)
		requireSuccess(t, follower.CheckHealth())
		requireCode(attestTerm(voter.ReplicaId, voter.Nonce, term), pb.Code_CODE_UNAVAILABLE)
	})
}

func TestFailedFollowerDelaysOnlyTheRequestInFlight(t *testing.T) {
	testtier.RequireIntegration(t)
	runForMemberCounts(t, func(t *testing.T, c *testcluster.Cluster) {
		callers := startCallers(t, c, 1, 1, 10*time.Millisecond)
		_, followers := findMetaMembers(t, c)
		time.Sleep(3 * time.Second)
		for index, follower := range slices.Repeat(followers, 2) {
			if index < len(followers) {
				c.Network.PauseHost(follower.Name)
			} else {
				follower.Kill()
			}
			latencies := callers.measureLatencies(t, 3*time.Second)
			slices.Sort(latencies)
			if slowest := latencies[len(latencies)-2:]; slowest[0] > roundTrip || slowest[1] > 4*roundTrip {
				t.Errorf("failure %d: highest latencies=%v, expected one round trip and at most four", index, slowest)
			}
			if c.Network.ResumeHost(follower.Name); !follower.IsRunning() {
				requireSuccess(t, follower.Start())
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestLeaderConfirmsWhenFollowersAreUnreachableOrFar(t *testing.T) {
	for name, latency := range map[string]time.Duration{"unreachable": time.Hour, "far": 10 * roundTrip} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
				callers := startCallers(t, c, 1, 1, 10*time.Millisecond)
				_, followers := findMetaMembers(t, c)
				for _, follower := range followers {
					c.Network.SetLink("caller0", follower.Name, simnet.Link{Latency: latency})
				}
				time.Sleep(10 * time.Second)
				if latency := slices.Max(callers.measureLatencies(t, 3*time.Second)); latency > 2*roundTrip+roundTrip/2 {
					t.Errorf("latency=%v: expected about two round trips", latency)
				}
			})
		})
	}
}

func TestCallerAsksOnlyTheFollowersThatAQuorumNeeds(t *testing.T) {
	runForMemberCounts(t, func(t *testing.T, c *testcluster.Cluster) {
		callers := startCallers(t, c, 1, 40, time.Millisecond)
		time.Sleep(time.Second)
		counts := countRequests(c, func() { callers.measureLatencies(t, time.Second) })
		requestCount := counts.getTotal(transport.MethodGetTimestamps)
		attestationCount := counts.getTotal(transport.MethodAttestTerm)
		expectedCount := requestCount * (len(c.ListMetaMembers()) / 2)
		if attestationCount < expectedCount*9/10 || attestationCount > expectedCount*11/10 {
			t.Errorf("%d attestations for %d requests: expected about %d", attestationCount, requestCount, expectedCount)
		}
		if limit := int(2*time.Second/roundTrip) + 20; requestCount > limit {
			t.Errorf("%d requests in a second: expected at most %d, two for each round trip", requestCount, limit)
		}
	})
}
