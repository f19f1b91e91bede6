package meta

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Methods between meta members.
const (
	methodProbeMember   = transport.FirstMetaPeerMethod + iota // ProbeMemberRequest, ProbeMemberResponse.
	methodCreateCluster                                        // Genesis, Empty.
	methodJoinCluster                                          // NodeRegistration, JoinClusterResponse.
)

func (s *Server) registerHandlers() {
	transport.HandleFunc(s.listener, transport.MethodGetCluster, s.getCluster)
	transport.HandleFunc(s.listener, transport.MethodInit, s.initCluster)
	transport.HandleFunc(s.listener, methodProbeMember, s.answerProbe)
	transport.HandleFunc(s.listener, methodCreateCluster, s.serveCreateCluster)
	transport.Handle(s.listener, transport.MethodGetTimestamps,
		transport.Handler[pb.GetTimestampsRequest, pb.GetTimestampsResponse]{
			ServeInline: s.serveTimestamps,
		})
	transport.Handle(s.listener, transport.MethodAttestTerm,
		transport.Handler[pb.AttestTermRequest, pb.Empty]{ServeInline: s.attestTerm})
	transport.HandleFunc(s.listener, methodJoinCluster, requireConfirmedStart(s, (*leader).joinCluster))
	transport.HandleFunc(s.listener, transport.MethodAdvanceOracle, requireWitnesses(s, (*leader).advanceOracle))
	transport.HandleFunc(s.listener, transport.MethodLocateRanges, requireLeader(s, (*leader).locateRanges))
	transport.HandleFunc(s.listener, transport.MethodGetNodes, requireLeader(s, (*leader).getNodes))
	transport.HandleFunc(s.listener, transport.MethodRegisterStore,
		checkPositions(s, requireWitnesses(s, (*leader).registerStore)))
	transport.HandleFunc(s.listener, transport.MethodStoreHeartbeat,
		checkPositions(s, requireLeader(s, (*leader).receiveHeartbeat)))
	transport.HandleFunc(s.listener, transport.MethodAllocateRangeIDs, requireConfirmedStart(s, (*leader).allocateRangeIDs))
	transport.HandleFunc(s.listener, transport.MethodSetHold, requireConfirmedStart(s, (*leader).setHold))
	transport.HandleFunc(s.listener, transport.MethodDeleteHold, requireConfirmedStart(s, (*leader).deleteHold))
	transport.HandleFunc(s.listener, transport.MethodRemoveNode, requireLeader(s, (*leader).removeNode))
	transport.HandleFunc(s.listener, transport.MethodFinalizeUpgrade, requireConfirmedStart(s, (*leader).finalizeUpgrade))
	transport.HandleFunc(s.listener, transport.MethodUpdateFences, requireWitnesses(s, (*leader).updateFences))
	transport.HandleFunc(s.listener, transport.MethodDeclareNodeLost, requireLeader(s, (*leader).declareNodeLost))
	transport.HandleFunc(s.listener, transport.MethodDeclareMemberLost, s.declareMemberLost)
	transport.HandleFunc(s.listener, transport.MethodReportMetaPositions, s.receivePositionReport)
	transport.HandleFunc(s.listener, transport.MethodChangeSetting, requireConfirmedStart(s, (*leader).changeSetting))
	transport.HandleFunc(s.listener, transport.MethodMaintainNode, requireConfirmedStart(s, (*leader).maintainNode))
	transport.HandleFunc(s.listener, transport.MethodReportIncident, requireWitnesses(s, (*leader).receiveIncidentReport))
	transport.HandleFunc(s.listener, transport.MethodAcknowledgeIncidents, requireLeader(s, (*leader).acknowledgeIncidents))
	transport.HandleFunc(s.listener, transport.MethodScatterRanges, requireLeader(s, (*leader).scatterRanges))
	transport.HandleFunc(s.listener, transport.MethodGetStatus, requireLeader(s, (*leader).getStatus))
	transport.HandleFunc(s.listener, transport.MethodListRanges, requireLeader(s, (*leader).listRanges))
}

type serveFunc[Request, Response any] = func(context.Context, *Request, *Response) error

// requireLeader runs serve on the leader and answers CODE_NOT_LEADER elsewhere.
func requireLeader[Request, Response any](
	s *Server, serve func(*leader, context.Context, *Request, *Response) error,
) serveFunc[Request, Response] {
	return func(ctx context.Context, request *Request, response *Response) error {
		l := s.getLeader()
		if l == nil {
			return s.convertError(multiraft.ErrNotLeader)
		}
		return s.convertError(serve(l, ctx, request, response))
	}
}

// checkPositions compares the local log with the meta positions of a store's request before it runs serve. Every
// member does so, because a member with an old disk has to find out before it is elected.
func checkPositions[Request, Response any, RequestPointer interface {
	*Request
	GetNodeId() kv.NodeID
	GetMetaPositions() []*pb.LogPosition
}](s *Server, serve serveFunc[Request, Response],
) serveFunc[Request, Response] {
	return func(ctx context.Context, request *Request, response *Response) error {
		if m := s.member.Load(); m != nil {
			sender := RequestPointer(request)
			_, isRegistered := any(request).(*pb.StoreHeartbeatRequest)
			answer := &pb.LogPositions{Positions: sender.GetMetaPositions(), IsRegistered: isRegistered}
			if err := m.receiveStorePositions(sender.GetNodeId(), answer); err != nil {
				return s.convertError(multiraft.ErrNotLeader)
			}
		}
		return serve(ctx, request, response)
	}
}

// getLeader returns the leader of the current term if this node is serving as one.
func (s *Server) getLeader() *leader {
	if m := s.member.Load(); m != nil {
		return m.leader.Load()
	}
	return nil
}

// convertError gives the errors of package multiraft their codes.
func (s *Server) convertError(err error) error {
	switch {
	case errors.Is(err, multiraft.ErrNotLeader):
		notLeader := kv.NewError(pb.Code_CODE_NOT_LEADER, "meta member %s is not the leader", s.config.AdvertiseAddress)
		if m := s.member.Load(); m != nil {
			notLeader.LeaderAddress = m.resolveAddress(m.leaderNodeID.Load())
			notLeader.Message += m.explainMissingLeader()
		}
		return notLeader
	case errors.Is(err, multiraft.ErrOutcomeUnknown), errors.Is(err, context.Canceled):
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "meta member %s: %v", s.config.AdvertiseAddress, err)
	case errors.Is(err, multiraft.ErrOverloaded):
		return kv.NewError(pb.Code_CODE_OVERLOADED, "meta member %s: %v", s.config.AdvertiseAddress, err)
	}
	return err
}

func (s *Server) getCluster(_ context.Context, request *pb.GetClusterRequest, response *pb.GetClusterResponse) error {
	if l := s.getLeader(); l != nil && !request.FollowsSettings {
		l.retentionFloor.extendExpiry(l.clock.readUptimeMs(), staticClientTimeout)
	}
	if m := s.member.Load(); m != nil && m.machine.getState().AppliedIndex > 0 {
		m.describeCluster(response)
		response.MemberVersion = s.describeVersion()
		for _, record := range m.machine.getState().Nodes {
			if record.IsMeta && state.IsRetired(record) {
				response.FormerMemberAddresses = append(response.FormerMemberAddresses, record.Address)
			}
		}
	} else if s.wasInCluster.Load() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "meta member %s: %v", s.config.AdvertiseAddress, s.CheckHealth())
	}
	return nil
}

func (m *member) describeCluster(response *pb.GetClusterResponse) {
	current := m.machine.getState()
	response.ClusterId, response.Settings = current.Genesis.ClusterId, current.GetSettings()
	response.ClusterVersion = m.getClusterVersion().Encode()
	current = m.getNewestState() // A member that waits after its restart applies nothing.
	response.LeaderAddress = m.resolveAddress(m.leaderNodeID.Load())
	for record := range current.ListMembers() {
		if !current.IsExcludedMember(record.NodeId) {
			response.Members = append(response.Members, &pb.NodeAddress{NodeId: record.NodeId, Address: record.Address})
		}
	}
}
