// Package meta runs one member of the meta group: timestamp oracle, range directory, placement and safe points.
//
// A Server lives as long as the process, a member as long as one node id, and a leader as long as one term. Nothing
// that a leader caches survives its term.
//
// Invariants:
//  1. A cluster is created only by Init, and only among members that have never belonged to one.
//  2. A member takes part in Raft only after comparing its log with what peers and stores remember. If the log is
//     behind, the member joins again under a new id, unless the group needs the old one.
//  3. A timestamp request shares no lock with directory, placement or status work.
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Server is one meta node.
type Server struct {
	config    node.Config
	logger    *slog.Logger
	metrics   *metrics
	directory *datadir.Directory
	listener  *transport.Server
	pool      *transport.Pool

	member       atomic.Pointer[member]    // Nil while the node has no id.
	idleReason   atomic.Pointer[string]    // Why member is nil.
	wasInCluster atomic.Bool               // The node has had an id or has config.ClusterID, so it never founds a cluster.
	isDiskStale  atomic.Bool               // waitForStaleDiskOutcome is running.
	joinTime     atomic.Pointer[time.Time] // When this process joined an existing cluster, or nil.
	rebuild      groupRebuild

	joinsOnlyAliases atomic.Bool // At the last probes of findCluster, every address of the join list led to this node.
	lastInitAttempt  atomic.Pointer[initAttempt]
	// genesisRequests passes a new cluster to waitForCluster, which alone assigns the node's id.
	genesisRequests chan genesisRequest
	// formerPeerAddresses extends the join list after the node has retired an id. Only Run's goroutine uses it.
	formerPeerAddresses []string
	mayHaveForked       bool // The last member had an unverified start, so its log may be a second history. Only Run's goroutine uses it.
}

// NewServer locks the data directory and listens, or fails at once.
func NewServer(config node.Config) (*Server, error) {
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.ListenAddress)
	if config.GetWallTime == nil {
		config.GetWallTime = time.Now
	}
	s := &Server{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		genesisRequests: make(chan genesisRequest), rebuild: groupRebuild{requests: make(chan rebuildRequest)},
	}
	s.setIdleReason("the meta member is starting")
	var err error
	if s.directory, err = config.OpenDirectory("meta"); err != nil {
		return nil, err
	}
	if err := config.CheckClusterID(s.directory.GetIdentity().ClusterID); err != nil {
		return nil, errors.Join(err, s.directory.Close())
	}
	s.wasInCluster.Store(s.getExpectedClusterID() != 0)
	s.listener, err = transport.NewServer(transport.ServerConfig{
		Network: config.Network, Address: config.ListenAddress, TLS: config.ServerTLS, Logger: s.logger,
		MemoryLimit: config.MemoryLimit, MaxConnectionCount: config.MaxConnectionCount,
	})
	if err != nil {
		return nil, errors.Join(err, s.directory.Close())
	}
	s.pool = s.config.NewPool(s.logger)
	s.setClusterID(s.getExpectedClusterID())
	s.metrics = newMetrics(s)
	s.registerHandlers()
	s.listener.EnableForwarding(s.pool)
	return s, nil
}

// Run serves until ctx ends, then hands over leadership, releases everything and returns nil.
// It returns an error if the node cannot continue.
func (s *Server) Run(ctx context.Context) error {
	err := s.runAcrossRebuilds(ctx)
	s.setIdleReason("the meta member has stopped")
	s.listener.Close()
	s.pool.Close()
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, s.directory.Close())
}

// runMembers serves under one node id after another, until ctx ends or a member fails.
func (s *Server) runMembers(ctx context.Context) error {
	runMember := func() error { return s.runMemberDespiteDamage(ctx) }
	err := node.RetryWithoutSpace(ctx, s.logger, runMember)
	for (errors.Is(err, multiraft.ErrStaleDisk) || errors.Is(err, node.ErrIDRetired)) && ctx.Err() == nil {
		if err = s.retireOrResumeID(ctx, err); err == nil {
			err = node.RetryWithoutSpace(ctx, s.logger, runMember)
		}
	}
	return err
}

func (s *Server) retireOrResumeID(ctx context.Context, cause error) error {
	nodeID := s.directory.GetIdentity().NodeID
	if !errors.Is(cause, node.ErrIDRetired) {
		proof, err := s.waitForStaleDiskOutcome(ctx, cause)
		if err != nil {
			return err
		} else if proof != nil {
			s.logger.Warn("resuming on an old disk, because another member has every acknowledged entry", "node_id", nodeID,
				"is_log_replaced", proof.replacement != nil, "cause", cause)
			return node.RetryWithoutSpace(ctx, s.logger, func() error { return s.applyResumption(proof) })
		}
	}
	s.logger.Warn("joining again under a new id", "node_id", nodeID, "cause", cause)
	return node.RetryWithoutSpace(ctx, s.logger, s.directory.RetireNodeID)
}

// CheckHealth returns nil if the node is serving, and otherwise the reason why it is not.
func (s *Server) CheckHealth() error {
	m := s.member.Load()
	switch {
	case m == nil:
		return errors.New(*s.idleReason.Load())
	case !m.isStarted.Load():
		return errors.New("the meta member is comparing its disk with what its peers and the stores remember" +
			m.explainMissingLeader())
	case m.machine.getState().AppliedIndex == 0:
		return fmt.Errorf("meta member node_id=%d waits for its first snapshot from the leader", m.nodeID)
	case m.leaderNodeID.Load() == 0:
		return errors.New("the meta group has no leader: a majority of its members must be running and reachable (if their disks are lost for " +
			"good, run `perkv recover meta`)" +
			m.explainMissingLeader())
	case m.isDiskFull.Load():
		return errors.New("the disk of the meta member is full: free space")
	case m.host.IsStalled():
		return errors.New("a log sync or the event loop of the meta member has been blocked for seconds: check the disk")
	}
	if l := m.leader.Load(); l != nil {
		return l.checkCommits()
	}
	return nil
}

// setIdleReason logs reason if it is new, and makes it the result of CheckHealth while the node has no id.
func (s *Server) setIdleReason(reason string) {
	if previous := s.idleReason.Swap(&reason); previous != nil && *previous != reason {
		s.logger.Info(reason)
	}
}

// getExpectedClusterID returns the id of the only cluster that the node may join, or 0 if it may join any.
func (s *Server) getExpectedClusterID() uint64 {
	return cmp.Or(s.directory.GetIdentity().ClusterID, s.config.ClusterID)
}

func (s *Server) setClusterID(clusterID uint64) {
	s.listener.SetClusterID(clusterID)
	s.pool.SetClusterID(clusterID)
}

// newRecord describes this node.
func (s *Server) newRecord() *pb.NodeRecord {
	identity := s.directory.GetIdentity()
	return &pb.NodeRecord{
		NodeId: identity.NodeID, Address: s.config.AdvertiseAddress, HttpAddress: s.config.HTTPAddress,
		Zone: s.config.Zone, RegistrationToken: identity.RegistrationToken, IsMeta: true,
	}
}
