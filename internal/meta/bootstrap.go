package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A cluster is created in three steps. The receiver of Init checks that every listed member is empty, and derives a
// Genesis from their addresses and registration tokens. The founder with the lowest address stores it, at most once,
// which decides any race. The other founders find their own token in it when they next probe their peers.

const (
	defaultReplicaCount       = 3
	defaultRangeSizeBytes     = 256 << 20
	defaultGCRetentionMs      = 10 * 60 * 1000
	defaultStoreRepairDelayMs = 60 * 1000
	// maxDurationMs keeps sums of durations from overflowing. It is about 35 years.
	maxDurationMs = 1 << 40

	probeTimeout  = time.Second
	probeInterval = 100 * time.Millisecond
	// founderTimeout is how long Init waits for a listed member to answer, and electionTimeout for a leader.
	founderTimeout  = 5 * time.Second
	electionTimeout = 30 * time.Second
)

type genesisRequest struct {
	genesis *pb.Genesis
	result  chan error
}

// probe is the answer of one meta member.
type probe struct {
	address string
	*pb.ProbeMemberResponse
	err error
}

// probeMembers asks each distinct address, other than this node's, in parallel.
func (s *Server) probeMembers(ctx context.Context, addresses []string) []probe {
	addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))),
		func(address string) bool { return address == s.config.AdvertiseAddress })
	request, probes := s.newProbeRequest(), make([]probe, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			response := &pb.ProbeMemberResponse{}
			err := s.callMember(ctx, address, methodProbeMember, request, response, probeTimeout)
			if err != nil {
				response = nil
			}
			probes[index] = probe{address, response, err}
		})
	}
	calls.Wait()
	return probes
}

func (s *Server) newProbeRequest() *pb.ProbeMemberRequest {
	request := &pb.ProbeMemberRequest{NodeId: s.directory.GetIdentity().NodeID, IsDiskStale: s.isDiskStale.Load(), Version: s.describeVersion()}
	if m := s.member.Load(); m != nil {
		request.NeedsLoggedState, request.Address = !m.isStarted.Load(), s.config.AdvertiseAddress
		request.VoterIds = m.machine.getState().Membership.GetVoters()
	}
	return request
}

func (s *Server) callMember(
	ctx context.Context, address string, method transport.Method, request, response transport.Message,
	timeout time.Duration,
) error {
	return s.pool.GetPeer(address, transport.LaneRequest).Call(ctx, method, request, response, timeout)
}

func (s *Server) answerProbe(
	ctx context.Context,
	request *pb.ProbeMemberRequest,
	response *pb.ProbeMemberResponse,
) error {
	response.FormerNodeIds = s.directory.GetIdentity().FormerNodeIDs
	response.Member, response.IsDiskStale = s.newRecord(), s.isDiskStale.Load()
	response.Version, response.CertificateFault = s.describeVersion(), s.config.DescribeCertificateFault()
	response.LacksJoinAddresses = s.joinsOnlyAliases.Load() ||
		!slices.ContainsFunc(s.config.JoinAddresses, func(address string) bool { return address != s.config.AdvertiseAddress })
	if s.wasInCluster.Load() {
		response.ClusterId = s.getExpectedClusterID()
	}
	if m := s.member.Load(); m != nil {
		current := m.machine.getState()
		response.Genesis, response.IsLeader = current.Genesis, m.leader.Load() != nil
		response.Cluster = &pb.GetClusterResponse{}
		m.describeCluster(response.Cluster)
		if m.getNewestState().GetNode(request.NodeId) == nil && isVoter(&pb.Membership{Voters: request.VoterIds}, m.nodeID) {
			m.diskCheck.newerPeerAddress.Store(new(strings.Clone(request.Address)))
		}
		if request.IsDiskStale {
			m.answerStaleMember(ctx, response)
		}
		if request.NeedsLoggedState {
			response.LoggedState = m.describeLoggedState()
		}
		response.Caller, response.CallerPositions = current.GetNode(request.NodeId), m.listKnownPositions(request.NodeId)
		m.rejectOldMember(request, response)
		response.Wait = m.describeWait()
		m.describeStartConfirmation(request, response)
		response.IsCallerExcluded = current.IsExcludedMember(request.NodeId)
		response.IsStarted, response.DiskFault = m.isStarted.Load(), m.getDiskFault()
		response.StateCapacity = m.capacities.getCapacity(m.nodeID)
		response.HealthReport, response.WallTimeMs = m.createHealthReport(), s.config.GetWallTime().UnixMilli()
		joinTime := s.joinTime.Load()
		response.HasJoinedRecently = joinTime != nil && time.Since(*joinTime) < metaclient.MaxRefreshDelay
	}
	return nil
}

func resolveSettings(settings *pb.ClusterSettings) (*pb.ClusterSettings, error) {
	resolved := &pb.ClusterSettings{
		ReplicaCount:       cmp.Or(settings.GetReplicaCount(), defaultReplicaCount),
		RangeSizeBytes:     cmp.Or(settings.GetRangeSizeBytes(), defaultRangeSizeBytes),
		GcRetentionMs:      cmp.Or(settings.GetGcRetentionMs(), defaultGCRetentionMs),
		OutcomeRetentionMs: kv.GetOutcomeRetentionMs(settings),
		StoreRepairDelayMs: cmp.Or(settings.GetStoreRepairDelayMs(), defaultStoreRepairDelayMs),
	}
	if resolved.ReplicaCount > placement.MaxReplicaCount {
		return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "replica_count=%d: expected 1 to %d",
			resolved.ReplicaCount, placement.MaxReplicaCount)
	}
	if max(resolved.GcRetentionMs, resolved.OutcomeRetentionMs, resolved.StoreRepairDelayMs) > maxDurationMs {
		return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "gc_retention_ms=%d, outcome_retention_ms=%d, store_repair_delay_ms=%d: "+
			"expected at most %d each", resolved.GcRetentionMs, resolved.OutcomeRetentionMs, resolved.StoreRepairDelayMs, maxDurationMs)
	}
	return resolved, nil
}

func newInitializedError(address string) error {
	return kv.NewError(pb.Code_CODE_KEY_EXISTS,
		"the cluster is already initialized (meta member %s belongs to it): `perkv status` shows its state", address)
}

// initAttempt is the cluster that an InitRequest has tried to create.
type initAttempt struct {
	requestID uint64
	genesis   *pb.Genesis
}

// foundCluster returns nil if the first founder has stored the genesis of request.
func (s *Server) foundCluster(ctx context.Context, request *pb.InitRequest) error {
	settings, err := resolveSettings(request.Settings)
	if err != nil {
		return err
	}
	founders, answers, err := s.waitForFounders(ctx)
	if err != nil {
		return err
	}
	if err := s.checkEndpoints(ctx, request.Endpoints, founders); err != nil {
		return err
	}
	// The cluster id is a durable random number of the first founder, so a crash while storing it changes nothing.
	genesis := &pb.Genesis{ClusterId: founders[0].RegistrationToken, Settings: settings, Founders: founders}
	genesis.ClusterVersion = s.selectInitialVersion(request.MaxClusterVersion, answers)
	s.lastInitAttempt.Store(&initAttempt{request.RequestId, genesis})
	return s.createCluster(ctx, genesis)
}

func (s *Server) initCluster(ctx context.Context, request *pb.InitRequest, response *pb.GetClusterResponse) error {
	earlier := s.lastInitAttempt.Load()
	err := s.foundCluster(ctx, request)
	isRepetition := kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) && earlier != nil && earlier.requestID != 0 && earlier.requestID == request.RequestId
	if err != nil && !isRepetition {
		return err
	}
	for deadline := time.Now().Add(electionTimeout); time.Now().Before(deadline); {
		m := s.member.Load()
		if m != nil && isRepetition && !m.machine.getState().Genesis.EqualVT(earlier.genesis) {
			return err // A concurrent request has won.
		}
		if m != nil && s.CheckHealth() == nil && (m.leader.Load() != nil ||
			slices.ContainsFunc(s.probeMembers(ctx, m.listPeerAddresses()), probe.GetIsLeader)) {
			m.describeCluster(response)
			return nil
		}
		if err := retry.Sleep(ctx, probeInterval/5); err != nil {
			return s.convertError(err)
		}
	}
	return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the cluster was created, but elected no leader within %s: %v",
		electionTimeout, s.CheckHealth())
}

// checkEndpoints fails if one of endpoints is an empty member that would neither found the cluster of founders nor join it.
func (s *Server) checkEndpoints(ctx context.Context, endpoints []string, founders []*pb.NodeRecord) error {
	endpoints = slices.DeleteFunc(slices.Clone(endpoints), func(address string) bool {
		return slices.ContainsFunc(founders, func(founder *pb.NodeRecord) bool { return founder.Address == address })
	})
	for _, answer := range s.probeMembers(ctx, endpoints) {
		isFounder := func(founder *pb.NodeRecord) bool {
			return founder.RegistrationToken == answer.Member.GetRegistrationToken()
		}
		if answer.GetLacksJoinAddresses() && answer.ClusterId == 0 && !slices.ContainsFunc(founders, isFounder) {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "meta member %s of --endpoints has no --join that names another member, and that of %s "+
				"omits it, so it would not belong to the cluster: restart every member with --join and the addresses of all", answer.address, s.config.AdvertiseAddress)
		}
	}
	return nil
}

// waitForFounders repeats listFounders for up to founderTimeout while a probe fails. Probes also fail when this node joins the
// cluster of a concurrent Init, because it then closes its connections. The next attempt reports that cluster.
func (s *Server) waitForFounders(ctx context.Context) ([]*pb.NodeRecord, []probe, error) {
	for deadline := time.Now().Add(founderTimeout); ; {
		founders, answers, err := s.listFounders(ctx)
		if !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) || !time.Now().Before(deadline) || retry.Sleep(ctx, probeInterval) != nil {
			return founders, answers, err
		}
	}
}

// listFounders returns this node and the members of its join list, by address, and their probes, if all of them are empty.
func (s *Server) listFounders(ctx context.Context) ([]*pb.NodeRecord, []probe, error) {
	if s.config.ClusterID != 0 && s.directory.GetIdentity().ClusterID == 0 {
		return nil, nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "meta member %s waits for the existing cluster_id=%016x: start that "+
			"cluster's other members; only for a new cluster, whose id `perkv init` selects, restart it without --cluster-id",
			s.config.AdvertiseAddress, s.config.ClusterID)
	}
	if s.wasInCluster.Load() {
		return nil, nil, newInitializedError(s.config.AdvertiseAddress)
	}
	founders := []*pb.NodeRecord{s.newRecord()}
	var unavailable error
	answers := s.probeMembers(ctx, s.config.JoinAddresses)
	for _, answer := range answers {
		switch {
		case answer.GetClusterId() != 0:
			return nil, nil, newInitializedError(answer.address)
		case answer.GetMember() == nil:
			unavailable = kv.NewError(pb.Code_CODE_UNAVAILABLE,
				"meta member %s does not answer (%v): start every member of --join before `perkv init`",
				answer.address, answer.err)
		default:
			founders = append(founders, answer.Member)
		}
	}
	slices.SortFunc(founders, func(a, b *pb.NodeRecord) int { return strings.Compare(a.Address, b.Address) })
	founders = slices.CompactFunc(founders, func(a, b *pb.NodeRecord) bool {
		return a.Address == b.Address && a.RegistrationToken == b.RegistrationToken
	})
	for index, founder := range founders {
		founder.NodeId = kv.NodeID(index + 1)
		for _, other := range founders[:index] {
			if other.Address == founder.Address || other.RegistrationToken == founder.RegistrationToken {
				return nil, nil, kv.NewError(
					pb.Code_CODE_INVALID_ARGUMENT,
					"meta members %s and %s have the same --advertise "+
						"address or copies of one data directory: give each its own",
					other.Address,
					founder.Address,
				)
			}
		}
	}
	return founders, answers, unavailable
}

// serveCreateCluster first checks this node's own join list. The caller may have listed its address by mistake, while
// it waits for the members of an existing cluster.
func (s *Server) serveCreateCluster(ctx context.Context, genesis *pb.Genesis, _ *pb.Empty) error {
	if _, _, err := s.waitForFounders(ctx); err != nil {
		return err
	}
	if len(genesis.Founders) == 0 || genesis.Settings == nil ||
		genesis.Founders[0].RegistrationToken != s.directory.GetIdentity().RegistrationToken {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE,
			"meta member %s is not the first founder of the new cluster: retry `perkv init`", s.config.AdvertiseAddress)
	}
	return s.createCluster(ctx, genesis)
}

// createCluster stores genesis on its first founder, which may be another node.
func (s *Server) createCluster(ctx context.Context, genesis *pb.Genesis) error {
	request := genesisRequest{genesis, make(chan error, 1)}
	for !s.wasInCluster.Load() {
		select {
		case s.genesisRequests <- request:
			return <-request.result
		case <-ctx.Done():
			return s.convertError(ctx.Err())
		case <-time.After(probeInterval):
		}
	}
	return newInitializedError(s.config.AdvertiseAddress)
}

// waitForCluster returns the node's first state, once it has founded or joined a cluster and stored its id.
func (s *Server) waitForCluster(ctx context.Context) (state.State, error) {
	// An id without a state file was never used: the process ended while storing it.
	s.wasInCluster.Store(len(s.directory.GetIdentity().FormerNodeIDs) > 0 || s.config.ClusterID != 0)
	for {
		nodeID, initial, err := s.findCluster(ctx)
		if err != nil {
			return state.State{}, err
		}
		if nodeID != 0 {
			return initial, s.assignNodeID(nodeID, initial)
		}
		if request := s.waitForOwnGenesis(ctx); request != nil {
			initial := state.NewInitialState(request.genesis, multiraft.InitialIndex, multiraft.InitialTerm)
			err := s.assignNodeID(request.genesis.Founders[0].NodeId, initial)
			request.result <- err
			return initial, err
		}
		if err := ctx.Err(); err != nil {
			return state.State{}, err
		}
	}
}

// waitForOwnGenesis returns a request whose first founder is this node, or nil after probeInterval or at the end of ctx. It sends other
// requests to their first founders itself, because joining the cluster before the response would close the call's connection.
func (s *Server) waitForOwnGenesis(ctx context.Context) *genesisRequest {
	for timeout := time.After(probeInterval); ; {
		select {
		case request := <-s.genesisRequests:
			first := request.genesis.Founders[0]
			if first.RegistrationToken == s.directory.GetIdentity().RegistrationToken {
				return &request
			}
			request.result <- s.callMember(ctx, first.Address, methodCreateCluster, request.genesis, &pb.Empty{}, electionTimeout)
		case <-ctx.Done():
			return nil
		case <-timeout:
			return nil
		}
	}
}

// findCluster returns the id and the first state that the node's peers give it, or 0. It fails if the leader refuses
// the node.
func (s *Server) findCluster(ctx context.Context) (kv.NodeID, state.State, error) {
	registration := &pb.NodeRegistration{Node: s.newRecord(), Version: s.describeVersion()}
	registration.Node.NodeId = 0
	probes := s.probeMembers(ctx, slices.Concat(s.config.JoinAddresses, s.formerPeerAddresses))
	s.joinsOnlyAliases.Store(!slices.ContainsFunc(probes, func(answer probe) bool {
		return answer.GetMember().GetRegistrationToken() != registration.Node.RegistrationToken
	}))
	reason := metaclient.NotInitializedMessage
	if s.config.ClusterID != 0 {
		reason = describeFailedProbes(s.config.ClusterID, probes)
	}
	if formerIDs := s.directory.GetIdentity().FormerNodeIDs; len(formerIDs) > 0 {
		registration.ReplacedNodeId = formerIDs[len(formerIDs)-1]
		reason = fmt.Sprintf(
			"meta member node_id=%d was replaced, or its disk is old or corrupt, and no other member answers: start a "+
				"majority of the members, or restore this member's newest data directory",
			registration.ReplacedNodeId,
		)
	}
	answers := slices.DeleteFunc(slices.Clone(probes), func(answer probe) bool { return answer.GetGenesis() == nil })
	tally := metaclient.ClusterTally{}
	for _, answer := range answers {
		tally[answer.Genesis.ClusterId]++
	}
	for _, answer := range answers {
		if answer.Genesis.ClusterId != tally.SelectCluster(0) {
			reason = "the members of --join belong to different clusters: correct --join or their data directories, or set --cluster-id"
			continue
		}
		initial := state.NewInitialState(answer.Genesis, multiraft.InitialIndex, multiraft.InitialTerm)
		if founder := initial.FindNode(registration.Node.RegistrationToken); founder != nil {
			return founder.NodeId, initial, nil
		}
		err := errors.New("the meta group has no leader")
		if answer.Cluster.GetLeaderAddress() != "" {
			var response *pb.JoinClusterResponse
			response, err = s.registerWithLeader(ctx, answer, probes, registration)
			switch {
			case err == nil && response.WasDrained:
				return 0, state.State{}, newRemovedError(registration.ReplacedNodeId)
			case err == nil:
				s.joinTime.Store(new(time.Now()))
				return response.NodeId, state.State{MetaState: &pb.MetaState{Genesis: response.Genesis}}, nil
			case kv.HasCode(err, pb.Code_CODE_NODE_REMOVED): // An earlier process registered the token, and was replaced.
				return 0, state.State{}, fmt.Errorf("%w: %v", node.ErrIDRetired, err)
			case kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT):
				return 0, state.State{}, err
			}
		}
		reason = fmt.Sprintf("waiting to join the cluster of %s: %v", answer.address, err)
	}
	s.setIdleReason(reason)
	return 0, state.State{}, nil
}

func (s *Server) assignNodeID(nodeID kv.NodeID, initial state.State) error {
	if err := s.directory.SetNodeID(initial.Genesis.ClusterId, nodeID); err != nil {
		return err
	}
	if err := writeStateFile(s.directory, initial); err != nil {
		return err
	}
	s.setClusterID(initial.Genesis.ClusterId)
	s.wasInCluster.Store(true)
	s.setIdleReason("the meta member is starting")
	s.logger.Info("joined the cluster", "cluster_id", initial.Genesis.ClusterId, "node_id", nodeID)
	return nil
}
