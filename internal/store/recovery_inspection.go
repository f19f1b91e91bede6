package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// metaContactTimeout without a response to a heartbeat means that a store has no meta leader.
const metaContactTimeout = 2 * time.Second

// serveRecoveryRequests registers the requests that a store serves without meta. After the loss of a majority, a restarted store
// may be unable to register.
func (s *Server) serveRecoveryRequests(epochs *storeEpochs) {
	transport.HandleFunc(s.listener, transport.MethodInspectStore,
		func(_ context.Context, request *pb.InspectStoreRequest, response *pb.InspectStoreResponse) error {
			if s.describeStore(epochs, response); !request.IncludesReplicas {
				return nil
			}
			return s.inspectReplicas(response)
		})
	transport.HandleFunc(s.listener, transport.MethodSealStore,
		func(_ context.Context, request *pb.SealStoreRequest, response *pb.InspectStoreResponse) error {
			if nodeID := s.directory.GetIdentity().NodeID; request.NodeId != nodeID || request.MetaEpoch > transport.MaxEpoch {
				return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d meta_epoch=%d: expected node_id=%d and an epoch of at most %d",
					request.NodeId, request.MetaEpoch, nodeID, transport.MaxEpoch)
			}
			// The previous release would ignore the epoch, so it must reject the directory.
			if err := s.directory.RaiseClusterVersion(version.Pair{Active: version.Oldest, Required: version.Version2}); err != nil {
				return err
			}
			err := epochs.raiseMetaEpoch(request)
			s.describeStore(epochs, response)
			return err
		})
}

// describeStore fills the fields of response that need neither the engine nor the log.
func (s *Server) describeStore(epochs *storeEpochs, response *pb.InspectStoreResponse) {
	identity, current := s.directory.GetIdentity(), s.current.Load()
	response.ClusterId, response.FormerNodeIds = identity.ClusterID, identity.FormerNodeIDs
	response.Store = &pb.NodeRecord{
		NodeId: identity.NodeID, Address: s.config.AdvertiseAddress, HttpAddress: s.config.HTTPAddress, Zone: s.config.Zone,
		RegistrationToken: identity.RegistrationToken,
	}
	response.Epochs, response.WitnessRecord = epochs.getEpochs(), epochs.positions.current.Load()
	response.ClusterVersion = s.directory.GetClusterVersion().Encode()
	response.IsServing = current != nil
	response.HasMetaContact = current != nil && current.reporter.getMetaSilence() < metaContactTimeout
}

func (s *Server) inspectReplicas(response *pb.InspectStoreResponse) error {
	inspection := newReplicaInspection(response)
	var err error
	if current := s.current.Load(); current != nil {
		response.HasQuarantine = current.engine.HasQuarantine()
		err = current.host.VisitLogs(func(log multiraft.StoredLog) error {
			if r, isInitialized := log.StateMachine.(*replica); isInitialized {
				return inspection.addLog(log, r.getState(), r.columns)
			}
			return inspection.addLog(log, nil, nil)
		})
	} else if s.directory.GetIdentity().IsInitialized {
		err = s.inspectFiles(inspection)
	}
	if err != nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %s cannot list its replicas: %v", s.config.AdvertiseAddress, err)
	}
	inspection.listReplicas()
	return nil
}

// inspectFiles opens the engine and the log of a store that waits for meta.
func (s *Server) inspectFiles(inspection *replicaInspection) (err error) {
	select {
	case s.filesMutex <- struct{}{}:
		defer s.filesMutex.Unlock()
	default:
		s.fenceCalls.interruptStalledCall()
		return errors.New("it is starting, stopping or has corrupt files: see its /health and its log")
	}
	if err := s.directory.CheckSubdirectories("engine", "log"); err != nil {
		return err
	}
	clusterID := s.directory.GetIdentity().ClusterID
	database, ranges, err := mvcc.OpenEngine(mvcc.Config{ClusterID: clusterID, Config: engine.Config{
		FS: s.directory.GetFS(), Directory: s.directory.GetNodePath("engine"), Logger: s.config.Logger,
		MemoryLimit: admission.GetMemoryShares(s.config.MemoryLimit).Engine, MaxOpenTableCount: s.config.MaxOpenTableCount,
	}})
	if err != nil {
		return fmt.Errorf("%w: run `perkv node declare-lost` for the lost stores, so that it can start and repair its files", err)
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	inspection.response.HasQuarantine = database.HasQuarantine()
	rangesByID := map[kv.RangeID]*mvcc.Range{}
	for _, columns := range ranges {
		rangesByID[columns.GetLoadedState().Range.RangeId] = columns
	}
	config := wal.Config{FS: s.directory.GetFS(), Directory: s.directory.GetNodePath("log"), ClusterID: clusterID, Logger: s.config.Logger}
	config.SegmentSize, _ = getLogSizes(s.config, s.directory)
	if err := multiraft.VisitClosedLogs(config, func(log multiraft.StoredLog) error {
		columns := rangesByID[log.Summary.RangeId]
		if delete(rangesByID, log.Summary.RangeId); columns == nil {
			return inspection.addLog(log, nil, nil)
		}
		return inspection.addLog(log, columns.GetLoadedState(), columns)
	}); err != nil {
		return fmt.Errorf("%w: run `perkv node declare-lost` for the lost stores, so that it can start and salvage its log", err)
	}
	for rangeID, columns := range rangesByID { // A crash has preceded the first record of their logs.
		if err := inspection.addLog(multiraft.StoredLog{Summary: &pb.LogSummary{RangeId: rangeID}}, columns.GetLoadedState(), columns); err != nil {
			return err
		}
	}
	return nil
}

func (s *store) serveScanTransactions(ctx context.Context, request *pb.ScanTransactionsRequest, response *pb.ScanTransactionsResponse) error {
	if request.ResolvesLocks {
		return s.resolveFencedLocks(ctx, request.StartKey, response)
	}
	view, err := s.findLeader(ctx, request.StartKey)
	if err != nil {
		return err
	}
	if err := view.confirmLeadership(); err != nil {
		return err
	}
	response.Range = view.descriptor
	err = view.columns.ScanTransactions(ctx, request, response)
	if !view.isCurrent() || ctx.Err() != nil {
		return s.newInterruptedError()
	}
	return s.checkEngineError(err)
}
