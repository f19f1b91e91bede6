package meta

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// fakeRanges is the true state of all ranges, which the fake stores share. mutex guards the stores' fields too.
type fakeRanges struct {
	cluster     *testCluster
	mutex       sync.Mutex
	ranges      []*fakeRange
	stores      []*fakeStore
	firstRanges map[string]bool // The distinct first ranges that stores have received.
	// unsettledRangeID is a range whose locks are never settled.
	unsettledRangeID kv.RangeID
	// copyEndTime, if set, is the time until which every change of replicas reports a copy in progress.
	copyEndTime atomic.Pointer[time.Time]
}

type fakeRange struct {
	*pb.RangeReport // Replaced on every change.
	leader          kv.NodeID
}

type fakeStore struct {
	*fakeRanges
	host, address  string
	nodeID         kv.NodeID
	formerIDs      []kv.NodeID
	stopRunning    func() // Nil while the store is stopped.
	sequence       uint64
	metaPositions  map[kv.NodeID]*pb.LogPosition
	witnessedEntry *pb.EntryId
	reported       map[kv.RangeID]*pb.RangeReport
	response       *pb.StoreHeartbeatResponse
	lastError      error
}

func newFakeRanges(c *testCluster) *fakeRanges {
	return &fakeRanges{cluster: c, firstRanges: map[string]bool{}}
}

// addStores registers and starts a store in each of zones.
func (c *testCluster) addStores(zones ...string) (stores []*fakeStore) {
	for _, zone := range zones {
		stores = append(stores, c.addStore(fmt.Sprint("store", len(c.ranges.stores)), zone))
	}
	return stores
}

func (c *testCluster) addStore(host, zone string, formerIDs ...kv.NodeID) *fakeStore {
	s := &fakeStore{
		fakeRanges: c.ranges, host: host, address: host + ":1", formerIDs: formerIDs,
		metaPositions: map[kv.NodeID]*pb.LogPosition{}, reported: map[kv.RangeID]*pb.RangeReport{},
	}
	response, token := &pb.RegisterStoreResponse{}, uint64(len(c.ranges.stores)+1)
	c.requireSuccess(c.callLeader(transport.MethodRegisterStore, &pb.RegisterStoreRequest{
		Address: s.address, Zone: zone, RegistrationToken: token,
	}, response))
	s.nodeID = response.NodeId
	network, addresses := c.network.GetHost(host), c.listAddresses()
	server, err := transport.NewServer(transport.ServerConfig{Network: network, Address: s.address})
	c.requireSuccess(err)
	pool := transport.NewPool(transport.PoolConfig{Network: network})
	server.SetClusterID(c.clusterID)
	pool.SetClusterID(c.clusterID)
	transport.HandleFunc(server, transport.MethodProbeStore, func(_ context.Context, _ *pb.Empty, record *pb.NodeRecord) error {
		record.Address, record.RegistrationToken = s.address, token
		return nil
	})
	transport.Handle(server, transport.MethodChangeReplicas,
		transport.Handler[pb.ChangeReplicasRequest, pb.Empty]{Serve: s.changeReplicas})
	transport.Handle(server, transport.MethodTransferLeader,
		transport.Handler[pb.TransferLeaderRequest, pb.Empty]{Serve: s.transferLeader})
	transport.Handle(server, transport.MethodGetMetaPositions, transport.Handler[pb.MetaPositionsRequest, pb.LogPositions]{
		Serve: func(_ context.Context, request *pb.MetaPositionsRequest, response *pb.LogPositions) error {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.witnessedEntry = slices.MaxFunc([]*pb.EntryId{s.witnessedEntry, request.WitnessedEntry.CloneVT()}, kv.CompareEntries)
			response.Positions, response.WitnessedEntry = slices.Collect(maps.Values(s.metaPositions)), s.witnessedEntry
			return nil
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var heartbeats sync.WaitGroup
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stores, s.stopRunning = append(s.stores, s), func() { cancel(); pool.Close(); heartbeats.Wait(); server.Close() }
	heartbeats.Go(func() {
		for retry.Sleep(ctx, 100*time.Millisecond) == nil {
			s.sendHeartbeat(pool, addresses)
		}
	})
	return s
}

// stopStore stops the store. Its ranges elect other leaders.
func (s *fakeStore) stopStore() {
	s.mutex.Lock()
	stopRunning := s.stopRunning
	s.stopRunning = nil
	for _, r := range s.ranges {
		if r.leader == s.nodeID {
			s.electOther(r)
		}
	}
	s.mutex.Unlock()
	if stopRunning != nil {
		stopRunning()
	}
}

func (f *fakeRanges) stopStores() {
	for _, store := range f.stores {
		store.stopStore()
	}
}

func (f *fakeRanges) electOther(r *fakeRange) {
	for _, store := range f.stores {
		if store.stopRunning != nil && store.nodeID != r.leader &&
			kv.FindReplica(r.Range.Membership, store.nodeID) != 0 {
			r.setLeader(store.nodeID)
			return
		}
	}
}

func (f *fakeRanges) isRunning(nodeID kv.NodeID) bool {
	return slices.ContainsFunc(f.stores, func(s *fakeStore) bool { return s.nodeID == nodeID && s.stopRunning != nil })
}

func (r *fakeRange) setLeader(nodeID kv.NodeID) {
	r.leader, r.RangeReport = nodeID, &pb.RangeReport{Range: r.Range, Term: r.Term + 1, Load: r.Load}
}

// splitRange divides the only range into rangeCount ranges.
func (f *fakeRanges) splitRange(rangeCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	parent := f.ranges[0]
	f.ranges = nil
	var startKey []byte
	for index := range rangeCount {
		descriptor := &pb.RangeDescriptor{
			RangeId:    uint64(index + 1),
			StartKey:   startKey,
			Version:    2,
			Membership: parent.Range.Membership,
		}
		if index+1 < rangeCount {
			descriptor.EndKey = fmt.Appendf(nil, "%06d", index+1)
		}
		startKey = descriptor.EndKey
		f.ranges = append(f.ranges, &fakeRange{&pb.RangeReport{Range: descriptor, Term: parent.Term}, parent.leader})
	}
}

func (s *fakeStore) sendHeartbeat(pool *transport.Pool, addresses []string) {
	s.mutex.Lock()
	s.sequence++
	request := &pb.StoreHeartbeatRequest{
		NodeId:        s.nodeID,
		Address:       s.address,
		Position:      &pb.LogPosition{NodeId: s.nodeID, Incarnation: 1, Sequence: s.sequence},
		Statistics:    &pb.StoreStatistics{},
		DirectoryTerm: s.response.GetDirectoryTerm(),
		FormerNodeIds: s.formerIDs,
		SettledTs:     s.response.GetReadSafePoint(),
		MetaPositions: slices.Collect(maps.Values(s.metaPositions)),
	}
	for _, r := range s.ranges {
		if slices.Contains(directory.ListNodes(r.Range.Membership.Voters), s.nodeID) {
			request.Statistics.ReplicaCount++
		}
		if r.leader != s.nodeID {
			continue
		}
		request.Statistics.LeaderCount++
		request.ServingRangeIds = append(request.ServingRangeIds, r.Range.RangeId)
		hasReplica := func(nodeID kv.NodeID) bool { return kv.FindReplica(r.Range.Membership, nodeID) != 0 }
		if check := s.response.GetRemovalCheck(); check != nil && !slices.ContainsFunc(check.NodeIds, hasReplica) {
			request.RemovalCheckId = check.Id
			request.VacatedSpans = append(request.VacatedSpans, &pb.KeySpan{StartKey: r.Range.StartKey, EndKey: r.Range.EndKey})
		}
		if s.reported[r.Range.RangeId] != r.RangeReport {
			request.Ranges = append(request.Ranges, r.RangeReport)
		}
		if request.SettledTs > s.response.GetGcSafePoint() && r.Range.RangeId != s.unsettledRangeID {
			request.SettledSpans = append(
				request.SettledSpans,
				&pb.KeySpan{StartKey: r.Range.StartKey, EndKey: r.Range.EndKey},
			)
		}
	}
	s.mutex.Unlock()

	response := &pb.StoreHeartbeatResponse{}
	_, err := callAnyMember(pool, addresses, transport.MethodStoreHeartbeat, request, response)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastError = err; err != nil {
		return
	}
	for _, report := range request.Ranges {
		s.reported[report.Range.RangeId] = report
	}
	if response.DirectoryTerm != request.DirectoryTerm {
		clear(s.reported)
	}
	for _, position := range response.MetaPositions {
		if state.IsPositionAhead(position, s.metaPositions[position.NodeId]) {
			s.metaPositions[position.NodeId] = position
		}
	}
	if s.response = response; response.FirstRange != nil {
		s.firstRanges[response.FirstRange.String()] = true
		if len(s.ranges) == 0 {
			s.ranges = []*fakeRange{{&pb.RangeReport{Range: response.FirstRange, Term: 6}, s.nodeID}}
		}
	}
}

// getResult returns the store's last successful heartbeat response, and the result of its last heartbeat.
func (s *fakeStore) getResult() (*pb.StoreHeartbeatResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.response, s.lastError
}

// updateLedRange calls update with the range of key if the store leads it.
func (s *fakeStore) updateLedRange(key []byte, update func(*fakeRange) error) error {
	time.Sleep(10 * time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(s.ranges, string(key), func(r *fakeRange, key string) int {
		return cmp.Compare(string(r.Range.StartKey), key)
	})
	if s.ranges[index].leader != s.nodeID {
		return kv.NewError(pb.Code_CODE_NOT_LEADER, "not the leader")
	}
	return update(s.ranges[index])
}

func (s *fakeStore) changeReplicas(_ context.Context, request *pb.ChangeReplicasRequest, _ *pb.Empty) error {
	if endTime := s.copyEndTime.Load(); endTime != nil && time.Now().Before(*endTime) {
		return kv.NewError(pb.Code_CODE_OVERLOADED, "the copy continues")
	}
	return s.updateLedRange(request.Key, func(r *fakeRange) error {
		voters := directory.ListNodes(r.Range.Membership.Voters)
		if request.RemoveNodeId == s.nodeID && len(voters) > 1 {
			s.electOther(r)
			return kv.NewError(pb.Code_CODE_NOT_LEADER, "leadership was transferred")
		}
		voters = slices.DeleteFunc(
			append(voters, request.AddNodeId),
			func(id kv.NodeID) bool { return id == 0 || id == request.RemoveNodeId },
		)
		slices.Sort(voters)
		membership := kv.NewMembership(slices.Compact(voters)...)
		membership.Version = r.Range.Membership.Version + 1
		r.RangeReport = &pb.RangeReport{Term: r.Term, Load: r.Load, Range: &pb.RangeDescriptor{
			RangeId:    r.Range.RangeId,
			StartKey:   r.Range.StartKey,
			EndKey:     r.Range.EndKey,
			Version:    r.Range.Version,
			Membership: membership,
		}}
		return nil
	})
}

func (s *fakeStore) transferLeader(_ context.Context, request *pb.TransferLeaderRequest, _ *pb.Empty) error {
	return s.updateLedRange(request.Key, func(r *fakeRange) error {
		if kv.FindReplica(r.Range.Membership, request.NodeId) == 0 || !s.isRunning(request.NodeId) {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "not a running voter")
		}
		r.setLeader(request.NodeId)
		return nil
	})
}

// startServing initializes the cluster with a store in each of zones, and waits for its first range.
func (c *testCluster) startServing(settings *pb.ClusterSettings, zones ...string) []*fakeStore {
	c.Helper()
	c.initializeCluster(settings)
	stores := c.addStores(zones...)
	c.waitForStatus("the first range is reported", 5*time.Second, (*pb.GetStatusResponse).GetIsDirectoryComplete)
	return stores
}
