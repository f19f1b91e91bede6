// Package admin implements the administrative operations on a cluster, and the JSON form of its status.
package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// listenTimeout is how long InitCluster waits for the first endpoint to accept a connection.
	listenTimeout     = 2 * time.Second
	memberCallTimeout = 2 * time.Second
)

// Session is a connection to one cluster, for both data and administration. It is safe for concurrent use.
type Session struct {
	*connection.Connection
	Client *client.Client
}

// OpenSession connects over TCP. A nil tlsConfig selects plaintext.
func OpenSession(ctx context.Context, endpoints []string, tlsConfig *tls.Config) (*Session, error) {
	return OpenClusterSession(ctx, endpoints, tlsConfig, 0)
}

// OpenClusterSession is OpenSession for the cluster with clusterID. If that is 0, the endpoints select the cluster.
// Unlike an application, a session can read a cluster that a promotion has fenced.
func OpenClusterSession(ctx context.Context, endpoints []string, tlsConfig *tls.Config, clusterID uint64) (*Session, error) {
	shared, err := connection.OpenCluster(connection.WithFencedClusterAccess(ctx), nil, tlsConfig, endpoints, clusterID)
	if err != nil {
		return nil, err
	}
	database, err := client.NewClient(connection.WithConnection(ctx, shared), client.Config{})
	if err != nil {
		shared.Close()
		return nil, err
	}
	return &Session{Connection: shared, Client: database}, nil
}

// Close releases the session.
func (s *Session) Close() {
	_ = s.Client.Close() // Nothing is left to do about a failure.
	s.Connection.Close()
}

// InitCluster creates a cluster from the meta members that the first reachable endpoint lists, and returns its description. It
// waits, until ctx ends, for members that are still starting. CODE_KEY_EXISTS means that the cluster already exists.
func InitCluster(
	ctx context.Context, endpoints []string, tlsConfig *tls.Config, settings *pb.ClusterSettings,
) (*pb.GetClusterResponse, error) {
	pool := transport.NewPool(transport.PoolConfig{Network: transport.TCPNetwork{}, TLS: tlsConfig})
	defer pool.Close()
	return RequestInit(ctx, pool, &pb.InitRequest{Settings: settings, Endpoints: endpoints, RequestId: rand.Uint64()})
}

// RequestInit is InitCluster through pool. It repeats request after a lost connection, because the first founder stores only one cluster.
func RequestInit(ctx context.Context, pool *transport.Pool, request *pb.InitRequest) (*pb.GetClusterResponse, error) {
	response := &pb.GetClusterResponse{}
	startTime := time.Now()
	var finalErr error
	err := retry.WaitUntil(ctx, func() error {
		var unreachableErrs []error
		for _, endpoint := range request.Endpoints {
			peer := pool.GetPeer(endpoint, transport.LaneRequest)
			finalErr = peer.Call(ctx, transport.MethodInit, request, response, 0)
			if kv.HasCode(finalErr, pb.Code_CODE_UNAVAILABLE) || kv.HasCode(finalErr, pb.Code_CODE_OUTCOME_UNKNOWN) {
				startTime = time.Now()
				return finalErr
			} else if !kv.HasCode(finalErr, pb.Code_CODE_NOT_SENT) {
				return nil
			}
			unreachableErrs = append(unreachableErrs, finalErr)
		}
		if finalErr = errors.Join(unreachableErrs...); time.Since(startTime) > listenTimeout {
			return nil
		}
		return finalErr
	})
	if err != nil {
		return nil, err
	}
	return response, finalErr
}

// FindNode returns the node of nodes whose id or address is name.
func FindNode(nodes []Node, name string) (Node, error) {
	var matches []Node
	for _, node := range nodes {
		if node.Address == name || strconv.FormatUint(uint64(node.NodeID), 10) == name {
			matches = append(matches, node)
		}
	}
	if len(matches) > 1 { // A replaced store shares its address with its successor.
		descriptions := convertSlice(matches, func(node Node) string { return fmt.Sprintf("%d (%s)", node.NodeID, node.State) })
		return Node{}, fmt.Errorf("%q is the address of the nodes %s: expected one of these ids", name, strings.Join(descriptions, ", "))
	}
	if len(matches) != 1 {
		return Node{}, fmt.Errorf("%q matches %d nodes: expected one id or address from `perkv status`", name, len(matches))
	}
	return matches[0], nil
}

// FindCurrentNode is FindNode, except that the address of a replaced node selects its successor.
func FindCurrentNode(nodes []Node, name string) (Node, error) {
	currentNodes := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.State == StateReplaced })
	if node, err := FindNode(currentNodes, name); err == nil {
		return node, nil
	}
	return FindNode(nodes, name)
}

// DeclareNodeLost lets restarted stores vote without an answer from the store nodeID, which must be down.
func (s *Session) DeclareNodeLost(ctx context.Context, nodeID kv.NodeID) error {
	return s.Meta.Call(ctx, transport.MethodDeclareNodeLost, &pb.DeclareNodeLostRequest{NodeId: nodeID}, &pb.Empty{})
}

// FindMember returns the meta member whose id or address is name. It needs no meta leader.
func (s *Session) FindMember(name string) (Node, error) {
	var members []Node
	for _, member := range s.Meta.GetCluster().Members {
		members = append(members, Node{NodeID: member.NodeId, Address: member.Address})
	}
	return FindNode(members, name)
}

// DeclareMemberLost ends the wait of each restarted meta member for the member nodeID. It fails if none accepts that.
func (s *Session) DeclareMemberLost(ctx context.Context, nodeID kv.NodeID) error {
	members := s.Meta.GetCluster().Members
	errs := make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			peer, request := s.Pool.GetPeer(member.Address, transport.LaneRequest), &pb.DeclareNodeLostRequest{NodeId: nodeID}
			errs[index] = peer.Call(ctx, transport.MethodDeclareMemberLost, request, &pb.Empty{}, memberCallTimeout)
		})
	}
	if calls.Wait(); slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("no meta member waits for node_id=%d: `perkv node remove` removes a member: %w", nodeID, errors.Join(errs...))
}

// RemoveNode starts to drain and remove a store, or removes a meta member.
func (s *Session) RemoveNode(ctx context.Context, nodeID kv.NodeID) error {
	return s.Meta.Call(ctx, transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: nodeID}, &pb.Empty{})
}

// WaitForRemoval returns once the status no longer lists nodeID. It calls onBlocked once with each problem of the status
// that says why the removal cannot finish.
func (s *Session) WaitForRemoval(ctx context.Context, nodeID kv.NodeID, onBlocked func(problem string)) error {
	isReported := map[string]bool{}
	return retry.WaitUntil(ctx, func() error {
		status, err := s.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, problem := range status.Problems {
			isBlocking := strings.Contains(problem, fmt.Sprintf(" %d cannot finish", nodeID)) ||
				strings.Contains(problem, fmt.Sprintf("declare-lost %d`", nodeID))
			if isBlocking && !isReported[problem] {
				isReported[problem] = true
				onBlocked(problem)
			}
		}
		for _, node := range status.ListNodes() {
			if node.NodeID == nodeID {
				return fmt.Errorf("node %d is %s with %d replicas", nodeID, node.State, node.ReplicaCount)
			}
		}
		return nil
	})
}
