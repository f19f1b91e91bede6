// Package fakecluster is a test double for the routing behaviour of a cluster. Its meta members and stores share one
// scripted state, so a test decides exactly who leads, what the directory knows and when an election ends.
// Stores serve only MethodGet, and answer each key with itself. Package testcluster runs the real servers.
package fakecluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// ClusterID is the initial State.ClusterID.
	ClusterID = 0x1234
	// RoundTripTime is the latency between any two hosts.
	RoundTripTime = 4 * time.Millisecond
	// NodeCount is the number of meta members, on hosts "meta1" and up, and of stores, on hosts "store1" and up.
	NodeCount = 4
)

// State is what the servers answer from.
type State struct {
	ClusterID   uint64
	MetaMembers []kv.NodeID
	MetaLeader  kv.NodeID        // 0 during an election.
	Ranges      []*pb.RangeRoute // The truth, in key order. Stores answer from it.
	Directory   []*pb.RangeRoute // What the meta leader knows, in key order.
	StoreError  error            // If not nil, the answer of every leader.

	LastTS                                    kv.Timestamp
	TimestampCount, LookupCount, AttemptCount int // Requests to the oracle, to the directory and to stores.
}

// Cluster must be used inside a synctest bubble.
type Cluster struct {
	Network *simnet.Network
	mutex   sync.Mutex
	state   State
}

// GetMetaAddress returns the address of a meta member.
func GetMetaAddress(nodeID kv.NodeID) string { return fmt.Sprintf("meta%d:1", nodeID) }

// NewRoute returns a route at version 1 and term 1, whose first replica leads.
func NewRoute(rangeID kv.RangeID, startKey, endKey string, nodeIDs ...kv.NodeID) *pb.RangeRoute {
	route := &pb.RangeRoute{LeaderNodeId: nodeIDs[0], Term: 1, Range: &pb.RangeDescriptor{
		RangeId: rangeID, StartKey: []byte(startKey), EndKey: []byte(endKey), Version: 1,
		Membership: kv.NewMembership(nodeIDs...),
	}}
	for _, nodeID := range nodeIDs {
		route.Nodes = append(route.Nodes, &pb.NodeAddress{NodeId: nodeID, Address: fmt.Sprintf("store%d:1", nodeID)})
	}
	return route
}

// Start serves ranges until t ends. Members 1 to 3 form the meta group, and member 1 leads.
func Start(t *testing.T, ranges ...*pb.RangeRoute) *Cluster {
	c := &Cluster{Network: simnet.New(1), state: State{
		ClusterID: ClusterID, MetaMembers: []kv.NodeID{1, 2, 3}, MetaLeader: 1, Ranges: ranges, Directory: ranges,
	}}
	c.Network.SetDefaultLink(simnet.Link{Latency: RoundTripTime / 2})
	for nodeID := kv.NodeID(1); nodeID <= NodeCount; nodeID++ {
		meta := c.startServer(t, fmt.Sprintf("meta%d", nodeID))
		handleMethod(c, meta, nodeID, transport.MethodGetCluster, (*State).getCluster)
		handleMethod(c, meta, nodeID, transport.MethodGetTimestamps, (*State).getTimestamps)
		handleMethod(c, meta, nodeID, transport.MethodLocateRanges, (*State).locateRanges)
		handleMethod(c, c.startServer(t, fmt.Sprintf("store%d", nodeID)), nodeID, transport.MethodGet, (*State).getValues)
	}
	return c
}

// NewPool returns a Pool on the host "client" that closes when t ends.
func (c *Cluster) NewPool(t *testing.T) *transport.Pool {
	pool := transport.NewPool(transport.PoolConfig{Network: c.Network.GetHost("client")})
	t.Cleanup(pool.Close)
	return pool
}

// UpdateState runs update under the servers' mutex. It must replace routes instead of modifying them.
func (c *Cluster) UpdateState(update func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.state)
}

// GetState returns a copy of the state.
func (c *Cluster) GetState() (state State) {
	c.UpdateState(func(current *State) { state = *current })
	return state
}

func (c *Cluster) startServer(t *testing.T, host string) *transport.Server {
	server, err := transport.NewServer(transport.ServerConfig{Network: c.Network.GetHost(host), Address: host + ":1"})
	if err != nil {
		t.Fatal(err)
	}
	server.SetClusterID(ClusterID)
	t.Cleanup(server.Close)
	return server
}

func handleMethod[Request, Response any, RequestPointer transport.MessagePointer[Request],
	ResponsePointer transport.MessagePointer[Response]](
	c *Cluster, server *transport.Server, nodeID kv.NodeID, method transport.Method,
	serve func(*State, kv.NodeID, *Request, *Response) error,
) {
	transport.HandleFunc[Request, Response, RequestPointer, ResponsePointer](server, method,
		func(_ context.Context, request *Request, response *Response) (err error) {
			c.UpdateState(func(state *State) { err = serve(state, nodeID, request, response) })
			return err
		})
}

func (s *State) getLeaderAddress() string {
	if s.MetaLeader == 0 {
		return ""
	}
	return GetMetaAddress(s.MetaLeader)
}

func (s *State) checkMetaLeader(nodeID kv.NodeID) error {
	if nodeID == s.MetaLeader {
		return nil
	}
	return &pb.Error{Code: pb.Code_CODE_NOT_LEADER, Message: "not the meta leader", LeaderAddress: s.getLeaderAddress()}
}

func (s *State) getCluster(_ kv.NodeID, _ *pb.Empty, response *pb.GetClusterResponse) error {
	response.ClusterId, response.LeaderAddress = s.ClusterID, s.getLeaderAddress()
	for _, nodeID := range s.MetaMembers {
		response.Members = append(response.Members, &pb.NodeAddress{NodeId: nodeID, Address: GetMetaAddress(nodeID)})
	}
	return nil
}

func (s *State) getTimestamps(
	nodeID kv.NodeID, request *pb.GetTimestampsRequest, response *pb.GetTimestampsResponse,
) error {
	s.TimestampCount++
	s.LastTS += kv.Timestamp(request.Count)
	response.LastTs = s.LastTS
	return s.checkMetaLeader(nodeID)
}

func findRange(routes []*pb.RangeRoute, key []byte) int {
	return slices.IndexFunc(routes, func(route *pb.RangeRoute) bool { return kv.ContainsKey(route.Range, key) })
}

func (s *State) locateRanges(
	nodeID kv.NodeID, request *pb.LocateRangesRequest, response *pb.LocateRangesResponse,
) error {
	s.LookupCount++
	index := findRange(s.Directory, request.Key)
	if index < 0 {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the range of key %q is not reported yet", request.Key)
	}
	response.Routes = s.Directory[index:min(index+int(request.Limit), len(s.Directory))]
	return s.checkMetaLeader(nodeID)
}

func (s *State) getValues(nodeID kv.NodeID, request *pb.GetRequest, response *pb.GetResponse) error {
	s.AttemptCount++
	index := findRange(s.Ranges, request.Keys[0])
	route := s.Ranges[index]
	switch {
	case kv.FindReplica(route.Range.Membership, nodeID) == 0:
		return kv.NewError(pb.Code_CODE_RANGE_MISMATCH, "store %d has no replica for the key", nodeID)
	case !kv.ContainsKey(route.Range, request.Keys[len(request.Keys)-1]):
		return &pb.Error{Code: pb.Code_CODE_RANGE_MISMATCH, Message: "the keys lie in several ranges",
			Routes: s.Ranges[index : index+1]}
	case route.LeaderNodeId != nodeID:
		return &pb.Error{Code: pb.Code_CODE_NOT_LEADER, Message: "not the range leader", Routes: s.Ranges[index : index+1]}
	}
	response.Values, response.Found = request.Keys, slices.Repeat([]bool{true}, len(request.Keys))
	return s.StoreError
}
