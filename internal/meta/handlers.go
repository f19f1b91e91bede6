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
	transport.HandleFunc(s.listener, methodJoinCluster, requireLeader(s, (*leader).joinCluster))
	transport.HandleFunc(s.listener, transport.MethodAdvanceOracle, requireLeader(s, (*leader).advanceOracle))
	transport.HandleFunc(s.listener, transport.MethodLocateRanges, requireUnwitnessedLeader(s, (*leader).locateRanges))
	transport.HandleFunc(s.listener, transport.MethodGetNodes, requireUnwitnessedLeader(s, (*leader).getNodes))
	transport.HandleFunc(s.listener, transport.MethodRegisterStore,
		checkPositions(s, requireLeader(s, (*leader).registerStore)))
	transport.HandleFunc(s.listener, transport.MethodStoreHeartbeat,
		checkPositions(s, requireUnwitnessedLeader(s, (*leader).receiveHeartbeat)))
	transport.HandleFunc(s.listener, transport.MethodAllocateRangeIDs, requireLeader(s, (*leader).allocateRangeIDs))
	transport.HandleFunc(s.listener, transport.MethodSetHold, requireLeader(s, (*leader).setHold))
	transport.HandleFunc(s.listener, transport.MethodDeleteHold, requireLeader(s, (*leader).deleteHold))
	transport.HandleFunc(s.listener, transport.MethodRemoveNode, requireLeader(s, (*leader).removeNode))
	transport.HandleFunc(s.listener, transport.MethodFinalizeUpgrade, requireLeader(s, (*leader).finalizeUpgrade))
	transport.HandleFunc(s.listener, transport.MethodUpdateFences, requireLeader(s, (*leader).updateFences))
	transport.HandleFunc(s.listener, transport.MethodDeclareNodeLost, requireUnwitnessedLeader(s, (*leader).declareNodeLost))
	transport.HandleFunc(s.listener, transport.MethodRecordRecovery, requireUnwitnessedLeader(s, (*leader).recordRecovery))
	transport.HandleFunc(s.listener, transport.MethodInspectMember, s.inspectMember)
	transport.HandleFunc(s.listener, transport.MethodRebuildMeta, s.requestRebuild)
	transport.HandleFunc(s.listener, transport.MethodDeclareMemberLost, s.declareMemberLost)
	transport.HandleFunc(s.listener, transport.MethodReportMetaPositions, s.receivePositionReport)
	transport.HandleFunc(s.listener, transport.MethodChangeSetting, requireLeader(s, (*leader).changeSetting))
	transport.HandleFunc(s.listener, transport.MethodMaintainNode, requireLeader(s, (*leader).maintainNode))
	transport.HandleFunc(s.listener, transport.MethodReportIncident, requireLeader(s, (*leader).receiveIncidentReport))
	transport.HandleFunc(s.listener, transport.MethodAcknowledgeIncidents, requireLeader(s, (*leader).acknowledgeIncidents))
	transport.HandleFunc(s.listener, transport.MethodReportBackup, requireLeader(s, (*leader).receiveBackupReport))
	transport.HandleFunc(s.listener, transport.MethodReportRestore, requireLeader(s, (*leader).receiveRestoreReport))
	transport.HandleFunc(s.listener, transport.MethodRecordLineage, requireLeader(s, (*leader).recordLineage))
	transport.HandleFunc(s.listener, transport.MethodScatterRanges, requireUnwitnessedLeader(s, (*leader).scatterRanges))
	transport.HandleFunc(s.listener, transport.MethodGetHistory, requireHistory(s, (*eventHistory).getHistory))
	transport.HandleFunc(s.listener, transport.MethodPullHistory, requireHistory(s, (*eventHistory).servePull))
	transport.HandleFunc(s.listener, transport.MethodGetStatus, requireUnwitnessedLeader(s, (*leader).getStatus))
	transport.HandleFunc(s.listener, transport.MethodListRanges, requireUnwitnessedLeader(s, (*leader).listRanges))
}

type serveFunc[Request, Response any] = func(context.Context, *Request, *Response) error

// requireLeader runs serve on a leader whose start is confirmed, and replies once every entry that serve has written or read is
// witnessed. It answers CODE_NOT_LEADER on a follower.
func requireLeader[Request, Response any](
	s *Server, serve func(*leader, context.Context, *Request, *Response) error,
) serveFunc[Request, Response] {
	return requireUnwitnessedLeader(s, func(l *leader, ctx context.Context, request *Request, response *Response) error {
		if err := l.checkStartConfirmation(); err != nil {
			return err
		}
		if err := serve(l, ctx, request, response); err != nil {
			return err
		}
		return l.waitForWitnesses(ctx)
	})
}

// requireUnwitnessedLeader is requireLeader for a request that must be served without the witnesses. Its response must be only a
// hint or a report. Of these requests only declareNodeLost changes the state, because it ends the wait for a witness. Stores
// learn of that change from updateFences, which is witnessed. recordRecovery ends that wait too, and then waits itself.
func requireUnwitnessedLeader[Request, Response any](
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
		m.history.receiveClientReport(request.EventReport)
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
	response.ClusterVersion, response.SlowNodeIds = m.getClusterVersion().Encode(), m.memberHealth.listSlowNodes()
	response.Epochs, response.Lineage = current.GetEpochs(), current.Lineage
	current = m.getNewestState() // A member that waits after its restart applies nothing.
	response.LeaderAddress = m.resolveAddress(m.leaderNodeID.Load())
	for range current.ListStores() {
		response.StoreCount++
	}
	for record := range current.ListMembers() {
		if !current.IsExcludedMember(record.NodeId) {
			response.Members = append(response.Members, &pb.NodeAddress{NodeId: record.NodeId, Address: record.Address})
		}
	}
}
