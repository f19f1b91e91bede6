package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// metaSurvey holds the responses of the running members and stores.
type metaSurvey struct {
	state.Remains
	metaEpoch       uint32                    // Of the new group.
	leader          *pb.InspectMemberResponse // Not nil if the new group exists already.
	memberEndpoints map[*pb.InspectMemberResponse]string
	storeAddresses  map[kv.NodeID]string
	absentEndpoints []string
}

func inspectMember(ctx context.Context, pool *transport.Pool, endpoint string) (*pb.InspectMemberResponse, error) {
	response := &pb.InspectMemberResponse{}
	return response, pool.GetPeer(endpoint, transport.LaneBulk).Call(ctx, transport.MethodInspectMember, &pb.Empty{}, response, probeTimeout)
}

func getMetaEpoch(member *pb.InspectMemberResponse) uint32 {
	return member.GetState().GetGenesis().GetMetaEpoch()
}

// surveyNodes fails if the meta group has a leader, unless an earlier recovery has founded it.
func (m *Meta) surveyNodes(ctx context.Context) (survey *metaSurvey, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, metaSurveyTimeout, errors.New("nothing was changed"))
	defer cancel()
	err = retryTransient(ctx, func() error {
		survey = &metaSurvey{memberEndpoints: map[*pb.InspectMemberResponse]string{}, storeAddresses: map[kv.NodeID]string{}}
		survey.ClusterID = m.options.ClusterID
		if err := m.surveyMembers(ctx, survey); err != nil {
			return err
		}
		err := m.surveyStores(ctx, survey)
		// An interrupted recovery may have sealed stores against a group that has a leader again.
		if survey.leader != nil && getMetaEpoch(survey.leader) == survey.GetMetaEpoch() {
			return nil
		}
		survey.leader = nil
		return err
	})
	if err != nil {
		return nil, err
	}
	if survey.leader == nil {
		if survey.metaEpoch = survey.GetMetaEpoch() + 1; survey.metaEpoch > transport.MaxEpoch {
			return nil, fmt.Errorf("meta was recovered %d times, which is the limit", transport.MaxEpoch)
		}
		return survey, nil
	}
	if survey.metaEpoch = getMetaEpoch(survey.leader); survey.metaEpoch == 0 {
		return nil, fmt.Errorf("the meta group has a majority, and its leader is at %s, so it needs no recovery: see `perkv status`; if "+
			"`perkv init` has created that cluster by mistake, restart its members on empty directories", survey.leader.Member.Address)
	}
	return survey, nil
}

// addCluster fails if clusterID, that of the node at address, differs from the other nodes'.
func (s *metaSurvey) addCluster(address string, clusterID uint64) error {
	if s.ClusterID = cmp.Or(s.ClusterID, clusterID); clusterID != 0 && clusterID != s.ClusterID {
		return fmt.Errorf("the node at %s belongs to the cluster %016x, not to %016x: correct --endpoints, --stores or --cluster-id",
			address, clusterID, s.ClusterID)
	}
	return nil
}

func (m *Meta) surveyMembers(ctx context.Context, survey *metaSurvey) error {
	responses, errs := make([]*pb.InspectMemberResponse, len(m.options.Endpoints)), make([]error, len(m.options.Endpoints))
	_ = callEach(m.options.Endpoints, func(index int, endpoint string) error {
		responses[index], errs[index] = inspectMember(ctx, m.pool, endpoint)
		return nil
	})
	for index, response := range responses {
		endpoint := m.options.Endpoints[index]
		switch {
		case kv.HasCode(errs[index], pb.Code_CODE_PERMISSION_DENIED):
			return errs[index]
		case errs[index] != nil:
			survey.absentEndpoints = append(survey.absentEndpoints, endpoint)
		case !slices.ContainsFunc(survey.Members, func(other *pb.InspectMemberResponse) bool { return other.Member.EqualVT(response.Member) }):
			if err := survey.addCluster(endpoint, response.ClusterId); err != nil {
				return err
			}
			survey.Members, survey.memberEndpoints[response] = append(survey.Members, response), endpoint
			if response.IsLeader && getMetaEpoch(response) >= getMetaEpoch(survey.leader) {
				survey.leader = response
			}
		}
	}
	if len(survey.Members) == 0 {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no meta member responds (%v): start `perkv meta` at the addresses of --endpoints, on the "+
			"surviving data directories and on empty ones, and do not run `perkv init`", errs[0])
	}
	return nil
}

// surveyStores needs a response from each store that the operator has named, but not from those that only a member knows.
func (m *Meta) surveyStores(ctx context.Context, survey *metaSurvey) error {
	addresses := slices.Clone(m.options.StoreAddresses)
	for _, member := range survey.Members {
		for store := range (state.State{MetaState: cmp.Or(member.State, &pb.MetaState{})}).ListStores() {
			if store.Address != "" {
				addresses = append(addresses, store.Address)
			}
		}
	}
	if len(addresses) == 0 {
		return errors.New("no meta member has a state that lists the stores: pass the address of every running store in --stores")
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	responses := make([]*pb.InspectStoreResponse, len(addresses))
	if err := callEach(addresses, func(index int, address string) error {
		response, err := inspectStore(ctx, m.pool, address, false)
		switch isNamed := slices.Contains(m.options.StoreAddresses, address); {
		case err == nil && (isNamed || response.ClusterId == survey.ClusterID):
			responses[index] = response
		case isNamed:
			return fmt.Errorf("the store at %s does not respond: start it, or remove it from --stores: %w", address, err)
		}
		return nil
	}); err != nil {
		return err
	}
	for index, response := range responses {
		if err := survey.addStore(addresses[index], response); err != nil {
			return err
		}
	}
	if len(survey.Stores) == 0 {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no store with data responds: start the stores with their data directories, and pass "+
			"their addresses in --stores")
	}
	if survey.leader != nil && slices.ContainsFunc(survey.Stores, func(store *pb.InspectStoreResponse) bool {
		return store.HasMetaContact && store.Epochs.GetMetaEpoch() > getMetaEpoch(survey.leader)
	}) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the stores use a recovered meta group that --endpoints does not list: correct --endpoints")
	}
	slices.SortFunc(survey.Stores, func(a, b *pb.InspectStoreResponse) int { return cmp.Compare(a.Store.NodeId, b.Store.NodeId) })
	return nil
}

// addStore ignores a response that is nil, is from an empty directory, or repeats another.
func (s *metaSurvey) addStore(address string, response *pb.InspectStoreResponse) error {
	nodeID := response.GetStore().GetNodeId()
	if nodeID == 0 {
		return nil
	}
	if err := s.addCluster(address, response.ClusterId); err != nil {
		return err
	}
	if response.HasMetaContact && s.leader == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d at %s has a meta leader that --endpoints does not list, so meta needs no "+
			"recovery: correct --endpoints", nodeID, address)
	}
	index := slices.IndexFunc(s.Stores, func(other *pb.InspectStoreResponse) bool { return other.Store.NodeId == nodeID })
	if index < 0 {
		s.Stores, s.storeAddresses[nodeID] = append(s.Stores, response), address
	} else if other := s.Stores[index].Store; other.Address != response.Store.Address {
		return fmt.Errorf("the stores at %s and %s run on copies of one data directory: stop the older copy", other.Address, response.Store.Address)
	}
	return nil
}
