package recovery

import (
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// replicationDelay exceeds the time in which every follower receives and applies a commit.
const replicationDelay = time.Second

func listNodeIDs(s *scenario.Scenario, nodes ...*testcluster.Node) (nodeIDs []kv.NodeID) {
	for _, n := range nodes {
		nodeIDs = append(nodeIDs, s.FindNodeID(n))
	}
	return nodeIDs
}

func listNames(nodes ...*testcluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// destroyDisks returns the ids that nodes had.
func destroyDisks(s *scenario.Scenario, nodes ...*testcluster.Node) []kv.NodeID {
	nodeIDs := listNodeIDs(s, nodes...)
	for _, n := range nodes {
		n.WipeDisk()
	}
	return nodeIDs
}

func startNodes(s *scenario.Scenario, nodes ...*testcluster.Node) {
	for _, n := range nodes {
		s.Require(n.Start())
	}
}

// dropRaftMessages loses the Raft messages of the links for which isDropped returns true. Node heartbeats still arrive. Meta
// moves no leader and no replica until the filter is replaced.
func dropRaftMessages(s *scenario.Scenario, isDropped func(from, to string) bool) {
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		isBalancing := (frame.Method == transport.MethodTransferLeader || frame.Method == transport.MethodChangeReplicas) &&
			strings.HasPrefix(from, string(testcluster.RoleMeta))
		return simnet.Action{Drop: isBalancing || frame.Method == transport.FirstRaftMethod && isDropped(from, to)}
	})
}

// moveLeaders makes store lead the ranges of keys. It sets the filter of dropRaftMessages, so that they stay there.
func moveLeaders(s *scenario.Scenario, store *testcluster.Node, keys ...string) {
	dropRaftMessages(s, func(_, _ string) bool { return false })
	time.Sleep(100 * time.Millisecond) // A transfer that meta has already requested ends.
	for _, key := range keys {
		s.Require(s.TransferLeader(s.Context, []byte(key), s.FindNodeID(store)))
	}
}

func requireErrorText(s *scenario.Scenario, err error, expected string) {
	s.T.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		s.T.Fatalf("error is %v: expected one that contains %q", err, expected)
	}
}

func waitForHealthText(s *scenario.Scenario, n *testcluster.Node, expected string) {
	s.T.Helper()
	var health error
	_ = retry.WaitUntil(s.WithTimeout(time.Minute), func() error {
		if health = n.CheckHealth(); health != nil && strings.Contains(health.Error(), expected) {
			return nil
		}
		return testcluster.ErrNotRunning
	})
	requireErrorText(s, health, expected)
}

func requireIncident(s *scenario.Scenario, kind pb.IncidentKind, expected string) {
	s.T.Helper()
	status, err := s.GetStatus(s.Context)
	s.Require(err)
	if !slices.ContainsFunc(status.Incidents, func(recorded *pb.Incident) bool {
		return recorded.Kind == kind && strings.Contains(recorded.Summary, expected)
	}) {
		s.T.Fatalf("incidents=%v: expected one of kind %v that contains %q", status.Incidents, kind, expected)
	}
}

// requireWorkingCluster checks the values, and that the ranges are replicated again, split, commit and survive a power loss.
func requireWorkingCluster(s *scenario.Scenario) {
	s.T.Helper()
	s.CheckValues()
	s.Require(s.WaitUntilHealthy(s.Context))
	s.SplitRanges("c2", "x2")
	s.SetValues("after", "c1", "c3", "x3")
	running := slices.DeleteFunc(s.ListNodes(), func(n *testcluster.Node) bool { return !n.IsRunning() })
	s.RestartNodes(running...)
}
