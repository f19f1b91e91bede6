package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// SplitRanges makes each key the start of a range, and waits until the ranges are spread over the stores.
func (s *Scenario) SplitRanges(keys ...string) {
	s.T.Helper()
	s.Require(s.Client.SplitRanges(s.Context, ConvertKeys(keys)))
	s.Require(s.WaitUntilHealthy(s.Context))
}

// FindLeader returns the store that serves key now.
func (s *Scenario) FindLeader(key string) (leader *testcluster.Node) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.Context, func() (err error) {
		if leader, err = s.FindRangeLeader(s.Context, []byte(key)); err != nil {
			return err
		}
		// Only a serving leader answers a keep-alive with CODE_NOT_FOUND.
		err = s.CallNode(s.Context, leader, transport.MethodKeepAlive, &pb.KeepAliveRequest{PrimaryKey: []byte(key)}, nil)
		if !kv.HasCode(err, pb.Code_CODE_NOT_FOUND) {
			return fmt.Errorf("%s does not serve key=%q: %w", leader.Name, key, err)
		}
		return nil
	}))
	return leader
}

// ListReplicaStores returns the stores that the directory lists for key.
func (s *Scenario) ListReplicaStores(key string) (stores []*testcluster.Node) {
	s.T.Helper()
	route, err := s.LocateKey(s.Context, []byte(key))
	s.Require(err)
	for _, address := range route.Nodes {
		stores = append(stores, s.FindNode(address.Address))
	}
	return stores
}

// ExcludeNodes returns the members of nodes that are not in excluded.
func ExcludeNodes(nodes []*testcluster.Node, excluded ...*testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *testcluster.Node) bool { return slices.Contains(excluded, n) })
}

// FindNodeID returns the current id of n.
func (s *Scenario) FindNodeID(n *testcluster.Node) kv.NodeID {
	s.T.Helper()
	nodeID, err := s.GetNodeID(s.Context, n)
	s.Require(err)
	return nodeID
}

// RestartNodes cuts the power of all of nodes, and then starts them.
func (s *Scenario) RestartNodes(nodes ...*testcluster.Node) {
	s.T.Helper()
	for _, n := range nodes {
		n.CutPower(0)
	}
	for _, n := range nodes {
		s.Require(n.Start())
	}
}

// WaitForStatus returns the first status for which isExpected is true.
func (s *Scenario) WaitForStatus(isExpected func(*pb.GetStatusResponse) bool) (status *pb.GetStatusResponse) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.Context, func() (err error) {
		if status, err = s.GetStatus(s.Context); err == nil && !isExpected(status) {
			err = fmt.Errorf("status is {%v}", status)
		}
		return err
	}))
	return status
}

// WaitForProblem waits until the status names a problem that contains text.
func (s *Scenario) WaitForProblem(text string) {
	s.T.Helper()
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), text)
	})
}

// WaitForLockCount waits until the range leaders report lockCount locks.
func (s *Scenario) WaitForLockCount(lockCount int) {
	s.T.Helper()
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.LockCount == uint64(lockCount) })
}
