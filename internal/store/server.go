// Package store hosts range replicas and serves their requests.
//
// The leader of a range evaluates a write under the latches of its keys, replicates the resulting effects, and
// answers after it has applied them. Hence these invariants, on which reads rely:
//
//  1. A serving leader has applied every write that was ever acknowledged in its range.
//  2. An answer that replicates nothing is sent only after a quorum has confirmed, later than the request's arrival,
//     that the replica still leads. A read may instead be marked as unconfirmed, for a caller that queries the quorum.
//  3. An answer is discarded if the replica's view (term, bounds, data) changed while it was computed.
//  4. No request is served between the proposal of a split and its application, or during an ingestion.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	joinRetryInterval = 100 * time.Millisecond
	ownProbeTimeout   = time.Second
	// removedMarkerFile marks a store that `node remove` drained under data format 1, when meta did not record that.
	removedMarkerFile = "removed"
)

// errRegistrationLost means that meta has replaced or removed a running store. Its next registration decides whether it
// resumes its id, joins under a new one or exits.
var errRegistrationLost = errors.New("the store is no longer registered")

// Server is one store process. It outlives the node id that it serves, which changes if the disk turns out to be old
// or corrupt.
type Server struct {
	config     node.Config
	directory  *datadir.Directory
	listener   *transport.Server
	current    atomic.Pointer[store] // Nil while the store is not serving.
	corruption error                 // The mvcc.ErrCorrupt that ended the last runNode, or nil.
	stopRecord *pb.StopRecord        // Of the last host that this process has started and closed, or nil.
	filesMutex syncutil.IOMutex      // Held while the engine or the log is open.
	fenceCalls fenceCallTracker

	processNonce uint64 // See pb.ProbeStoreResponse. It is not 0.
}

// NewServer locks the data directory and listens, or fails at once.
func NewServer(config node.Config) (*Server, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	directory, err := config.OpenDirectory("store")
	if err != nil {
		return nil, err
	}
	if err := config.CheckClusterID(directory.GetIdentity().ClusterID); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	server := &Server{config: config, directory: directory, filesMutex: syncutil.NewIOMutex(), processNonce: rand.Uint64() | 1}
	if err := server.openListener(); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return server, nil
}

func (s *Server) openListener() error {
	listener, err := transport.NewServer(transport.ServerConfig{
		Network: s.config.Network, Address: s.config.ListenAddress, TLS: s.config.ServerTLS, Logger: s.config.Logger,
		MemoryLimit: s.config.MemoryLimit, MaxConnectionCount: s.config.MaxConnectionCount,
	})
	if err == nil { // Run closes s.listener after a failure too.
		s.listener = listener
	}
	return err
}

// Run serves until ctx ends, then hands over leadership, releases everything and returns nil.
// It returns an error if the node cannot continue.
func (s *Server) Run(ctx context.Context) error {
	defer s.directory.Close()
	defer func() { s.listener.Close() }()
	for {
		err := node.RetryWithoutSpace(ctx, s.config.Logger, func() error {
			err := s.runNode(ctx)
			if fsutil.IsOutOfSpace(err) {
				return cmp.Or(s.openListener(), err)
			}
			return err
		})
		if ctx.Err() != nil {
			return nil
		}
		if s.corruption = nil; errors.Is(err, mvcc.ErrCorrupt) {
			s.corruption = err
		}
		if errors.Is(err, errRegistrationLost) || errors.Is(err, errResumed) || errors.Is(err, errDiscarding) ||
			errors.Is(err, multiraft.ErrLogDamaged) || s.corruption != nil {
			s.config.Logger.Warn("registering again", "cause", err)
			if err := s.openListener(); err != nil {
				return err
			}
			continue
		}
		if !errors.Is(err, multiraft.ErrStaleDisk) && !errors.Is(err, node.ErrIDRetired) {
			return err
		}
		s.config.Logger.Error("rejoining under a new node id", "node_id", s.directory.GetIdentity().NodeID, "cause", err)
		if err := node.RetryWithoutSpace(ctx, s.config.Logger, s.directory.RetireNodeID); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.openListener(); err != nil {
			return err
		}
	}
}

// CheckHealth returns nil if the node is serving, and otherwise the reason why it is not.
func (s *Server) CheckHealth() error {
	current := s.current.Load()
	if current == nil {
		return fmt.Errorf("store is not serving: it is stopping, recovering, or waiting for disk space or for meta at %v",
			s.config.JoinAddresses)
	}
	return current.checkHealth()
}

// runNode serves one node id and closes the listener.
func (s *Server) runNode(ctx context.Context) error {
	defer s.listener.Close()
	positions, err := loadMetaPositions(s.directory)
	if err != nil {
		return err
	}
	pool := s.config.NewPool(s.config.Logger)
	defer pool.Close()
	epochs, err := loadEpochs(s.directory, s.listener, pool, positions)
	if err != nil {
		return err
	}
	s.serveRecoveryRequests(epochs)

	// A restarting meta member asks before any leader can register this store.
	s.listener.SetClusterID(s.directory.GetIdentity().ClusterID)
	transport.Handle(s.listener, transport.MethodGetMetaPositions,
		transport.Handler[pb.MetaPositionsRequest, pb.LogPositions]{Serve: positions.servePositions})
	transport.HandleFunc(s.listener, transport.MethodProbeStore, s.answerProbe)
	s.listener.EnableForwarding(pool)
	meta, err := s.connectToMeta(ctx, pool, epochs)
	if err != nil {
		return err
	}
	defer meta.Close()
	meta.ServeLeaderHints(s.listener)
	meta.SetCallerCount(int(meta.GetCluster().StoreCount))
	epochs.setMetaClient(meta)
	stopReports := positions.startReports(ctx, pool, meta, s.config.JoinAddresses)
	registration, err := s.registerStore(ctx, meta, positions, s.probeOwnAddress(ctx, pool))
	stopReports()
	if err != nil {
		return err
	}
	if err := epochs.adoptEpochs(registration.Epochs); err != nil {
		return err
	}
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	positions.isRegistered.Store(true)
	s.listener.SetClusterID(meta.GetCluster().ClusterId)
	pool.SetLocalServer(s.config.AdvertiseAddress, s.listener)

	current := newStore(s.config, s.directory, s.listener, pool, meta, registration.Settings, positions)
	current.stopRecord, current.epochs, current.fenceCalls = s.stopRecord, epochs, &s.fenceCalls
	defer func() {
		current.closeComponents()
		if current.host != nil {
			s.stopRecord = cmp.Or(current.host.GetStopRecord(), s.stopRecord)
		}
	}()
	if s.corruption != nil {
		err = current.repairEngine(ctx, s.corruption, registration)
	}
	if err == nil {
		s.corruption, err = nil, current.startComponents(ctx, registration.RecordedPosition)
	}
	if errors.Is(err, multiraft.ErrLogLost) {
		current.tasks.Go(current.declareLogLost)
		return current.awaitRetirement(ctx, err)
	} else if errors.Is(err, multiraft.ErrRolledBack) {
		return current.resumeOldDisk(ctx, err)
	} else if err != nil {
		return err
	}
	s.current.Store(current)
	defer s.current.Store(nil)
	select {
	case <-current.ctx.Done():
		err := context.Cause(current.ctx)
		if kv.HasCode(err, pb.Code_CODE_NODE_REMOVED) {
			err = fmt.Errorf("%w: %v", errRegistrationLost, err)
		}
		return err
	case <-current.discards.isProven:
		current.resignLeadership()
		return errDiscarding
	case <-ctx.Done():
		s.current.Store(nil)
		current.resignLeadership()
		return nil
	}
}

func (s *Server) answerProbe(_ context.Context, _ *pb.Empty, response *pb.ProbeStoreResponse) error {
	response.ProcessNonce = s.processNonce
	response.Address, response.RegistrationToken = s.config.AdvertiseAddress, s.directory.GetIdentity().RegistrationToken
	return nil
}

// probeOwnAddress reports whether the advertised address leads to this process. On a cloned machine, it leads to the original.
func (s *Server) probeOwnAddress(ctx context.Context, pool *transport.Pool) bool {
	peer, holder := pool.GetPeer(s.config.AdvertiseAddress, transport.LaneBulk), &pb.ProbeStoreResponse{}
	defer peer.ReleaseConnection() // Later calls to this address stay inside the process.
	err := peer.Call(ctx, transport.MethodProbeStore, &pb.Empty{}, holder, ownProbeTimeout)
	if err == nil && holder.ProcessNonce == s.processNonce {
		return true
	}
	s.config.Logger.Info("the store does not reach itself at its --advertise address, so it can restart only once meta reaches it there",
		"address", s.config.AdvertiseAddress, "error", err)
	return false
}

// connectToMeta waits for an initialized cluster.
func (s *Server) connectToMeta(ctx context.Context, pool *transport.Pool, epochs *storeEpochs) (*metaclient.Client, error) {
	clusterID, memberAddresses := cmp.Or(s.directory.GetIdentity().ClusterID, s.config.ClusterID), loadMetaAddresses(s.directory)
	for attemptCount := 0; ; attemptCount++ {
		savedAddresses := slices.Concat(memberAddresses, epochs.listMetaAddresses())
		meta, err := s.connectToJoinAddresses(ctx, pool, clusterID, savedAddresses)
		if kv.HasCode(err, pb.Code_CODE_WRONG_CLUSTER) && s.config.ClusterID == 0 { // Otherwise the directory is right.
			return nil, fmt.Errorf("data directory %q belongs to another cluster than the members of --join, and may hold the only copy "+
				"of its data, so keep it: correct --join; if that cluster's meta is lost, start empty members without `perkv init`, "+
				"and run `perkv recover meta`: %w", s.config.DataDirectory, err)
		}
		if err == nil {
			return meta, nil
		}
		if meta, err := metaclient.Connect(ctx, pool, savedAddresses, clusterID); err == nil {
			return meta, nil
		}
		if attemptCount%100 == 0 {
			s.config.Logger.Info("waiting for meta", "cause", err)
		}
		if retry.Sleep(ctx, joinRetryInterval) != nil {
			return nil, ctx.Err()
		}
	}
}

// connectToJoinAddresses makes one attempt. clusterID is 0 for an empty directory without config.ClusterID.
func (s *Server) connectToJoinAddresses(
	ctx context.Context, pool *transport.Pool, clusterID uint64, savedAddresses []string,
) (meta *metaclient.Client, err error) {
	if clusterID == 0 {
		if clusterID, err = metaclient.SelectClusterToJoin(ctx, pool, s.config.JoinAddresses); err != nil {
			return nil, err
		}
	}
	return metaclient.Connect(ctx, pool, s.config.JoinAddresses, clusterID, savedAddresses...)
}

// registerStore announces the store to meta and records the node id that meta allocates to an empty directory.
func (s *Server) registerStore(ctx context.Context, meta *metaclient.Client, positions *metaPositions, isOwnAddress bool) (
	*pb.RegisterStoreResponse, error,
) {
	identity := s.directory.GetIdentity()
	request := &pb.RegisterStoreRequest{
		NodeId: identity.NodeID, Address: s.config.AdvertiseAddress, HttpAddress: s.config.HTTPAddress,
		Zone: s.config.Zone, RegistrationToken: identity.RegistrationToken, MetaPositions: positions.listPositions(),
		Version: s.config.DescribeVersion(s.directory), ProcessNonce: s.processNonce, HasFailedOwnProbe: !isOwnAddress,
	}
	if formerCount := len(identity.FormerNodeIDs); identity.NodeID == 0 && formerCount > 0 {
		request.ReplacedNodeId = identity.FormerNodeIDs[formerCount-1]
	}
	response := new(pb.RegisterStoreResponse)
	err := meta.Call(ctx, transport.MethodRegisterStore, request, response)
	if kv.HasCode(err, pb.Code_CODE_NODE_REMOVED) {
		if _, markerError := s.directory.ReadFile(removedMarkerFile); markerError != nil {
			err = fmt.Errorf("%w: another store has replaced it", node.ErrIDRetired)
		}
	} else if err == nil && response.IsFenced {
		err = kv.NewError(pb.Code_CODE_NODE_REMOVED, "`perkv recover apply` has given up this store: its data directory may hold the only "+
			"copy of the commits that were lost, so keep it until they are reconciled, and add the machine with another, empty one")
	} else if err == nil && response.WasDrained {
		err = kv.NewError(pb.Code_CODE_NODE_REMOVED,
			"the store was removed from the cluster: keep its data directory while `perkv status` lists it, "+
				"and use an empty one to add it again")
	}
	if err != nil {
		return nil, fmt.Errorf("register node_id=%d: %w", identity.NodeID, err)
	}
	if identity.NodeID == 0 {
		if err := s.directory.SetNodeID(meta.GetCluster().ClusterId, response.NodeId); err != nil {
			return nil, err
		}
	}
	// A store on an empty or old disk thus learns of a finalization before it opens its log.
	return response, s.directory.RaiseClusterVersion(version.DecodePair(response.ClusterVersion))
}
