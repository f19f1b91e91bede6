package meta

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A finalization has two replicated steps.
//
//  1. FinalizeUpgrade finds that every node runs and supports the new version, and raises the required version. From that
//     entry on, meta rejects every older binary, and each node records the version in its data directory's format.
//  2. Once every node has recorded it, any leader raises the active version, and the nodes start to use its features.
//
// A node that returns to the old binary between the check and step 1 has not recorded the version. It therefore blocks step 2,
// and is rejected with its files still in the old format, until it runs the new binary or is removed.

const (
	upgradeInterval = 250 * time.Millisecond
	// versionReportTimeout is how long FinalizeUpgrade waits for the first heartbeat of a store that has just started.
	versionReportTimeout = 2 * time.Second
)

func (s *Server) describeVersion() *pb.NodeVersion { return s.config.DescribeVersion(s.directory) }

// getClusterVersion returns the highest version that the applied state or the data directory records.
func (m *member) getClusterVersion() version.Pair {
	return m.machine.getState().GetVersion().Merge(m.server.directory.GetClusterVersion())
}

// recordClusterVersion copies the version of the applied state and of peers to the data directory. A member on an old disk thus
// learns of a finalization before it starts Raft.
func (m *member) recordClusterVersion(peers []probe) error {
	known := m.getClusterVersion()
	for _, peer := range peers {
		if peer.GetClusterId() == m.machine.getState().Genesis.ClusterId {
			known = known.Merge(version.DecodePair(peer.Version.GetStored())).Merge(version.DecodePair(peer.Cluster.GetClusterVersion()))
		}
	}
	err := m.server.directory.RaiseClusterVersion(known)
	if fsutil.IsOutOfSpace(err) && m.isStarted.Load() { // The member keeps voting, and the next call repeats the write.
		return nil
	}
	return err
}

// checkNodeVersion rejects the node at address unless its binary supports the cluster version. Every release prints an error
// with CODE_INVALID_ARGUMENT and exits.
func (m *member) checkNodeVersion(address string, reported *pb.NodeVersion) error {
	current := m.getClusterVersion()
	if current.IsSupportedBy(reported) {
		return nil
	}
	if maxSupported := version.Decode(reported.GetMaxSupported()); maxSupported < current.Required {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the cluster has finalized cluster version %d, and the binary at %s "+
			"supports at most version %d: start the newer binary on the same data directory", current.Required, address, maxSupported)
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the cluster has cluster version %d, and the binary at %s needs at least "+
		"version %d: run the previous release on every node and `perkv upgrade finalize` first", current.Active, address, reported.MinSupported)
}

// rejectOldMember makes the sender of request exit if it runs a release without negotiation on a disk from before the
// finalization. That release ignores the errors of probes, but exits and prints Caller.Address if it is not its own.
func (m *member) rejectOldMember(request *pb.ProbeMemberRequest, response *pb.ProbeMemberResponse) {
	if required := m.getClusterVersion().Required; request.Version == nil && request.NodeId != 0 && required > version.Version1 {
		response.Caller = &pb.NodeRecord{NodeId: request.NodeId, Address: fmt.Sprintf("cluster version %d (this binary is too old: "+
			"start the newer binary on the same data directory, and ignore the advice that follows)", required)}
	}
}

// finalizeUpgrade performs step 1, or nothing if it is done.
func (l *leader) finalizeUpgrade(ctx context.Context, _ *pb.Empty, response *pb.ClusterVersion) error {
	status, err := l.waitForVersionReports(ctx)
	if err != nil {
		return err
	}
	progress := version.NewProgress(status)
	if progress.Active == progress.Required && progress.Required < progress.Target {
		if len(progress.Blockers) > 0 {
			return version.NewBlockedError(progress)
		}
		progress.Required = progress.Target
		if err := l.raiseClusterVersion(ctx, progress.Pair); err != nil {
			return err
		}
	}
	response.Active, response.Required = uint32(progress.Active), uint32(progress.Required)
	return nil
}

// waitForVersionReports returns a status in which a store that has just stopped is not live, and one that has just started has
// had versionReportTimeout to report.
func (l *leader) waitForVersionReports(ctx context.Context) (*pb.GetStatusResponse, error) {
	isStarting := func(store *pb.NodeStatus) bool { return store.IsLive && version.GetReportedVersion(store) == nil }
	for deadline := time.Now().Add(versionReportTimeout); ; {
		status := &pb.GetStatusResponse{}
		if err := l.getStatus(ctx, nil, status); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(status.Stores, isStarting) || time.Now().After(deadline) {
			unresponsive := l.listSilentStores(ctx, l.listStores(l.getState()))
			for _, store := range status.Stores {
				store.IsLive = store.IsLive &&
					!slices.ContainsFunc(unresponsive, func(record *pb.NodeRecord) bool { return record.NodeId == store.NodeId })
			}
			return status, nil
		}
		if err := retry.Sleep(ctx, probeInterval); err != nil {
			return nil, err
		}
	}
}

// runUpgrade performs step 2. It returns once the latest version that this member supports is active.
func (l *leader) runUpgrade(ctx context.Context) {
	for l.getState().GetVersion().Active < l.server.config.GetMaxClusterVersion() {
		if err := l.advanceUpgrade(ctx); err != nil && ctx.Err() == nil {
			l.server.logger.Info("the finalization is incomplete", "error", err)
		}
		if retry.Sleep(ctx, upgradeInterval) != nil {
			return
		}
	}
}

func (l *leader) advanceUpgrade(ctx context.Context) error {
	current, known := l.getState(), l.getClusterVersion()
	for store := range current.ListStores() {
		known = known.Merge(version.DecodePair(l.stores.getActivity(store.NodeId).statistics.GetVersion().GetStored()))
	}
	if known != current.GetVersion() { // The group has restarted on disks from before a finalization.
		return l.raiseClusterVersion(ctx, known)
	}
	if known.Active == known.Required {
		return nil
	}
	// The status lists every node that registered before step 1. registerNode rejects an old binary that registers after it.
	status := &pb.GetStatusResponse{}
	if err := l.getStatus(ctx, nil, status); err != nil {
		return err
	}
	if progress := version.NewProgress(status); len(progress.Blockers) == 0 {
		return l.raiseClusterVersion(ctx, version.NewPair(progress.Required))
	}
	return nil
}

func (l *leader) raiseClusterVersion(ctx context.Context, raised version.Pair) error {
	l.server.logger.Info("raising the cluster version", "active", raised.Active, "required", raised.Required)
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RaiseClusterVersion{RaiseClusterVersion: raised.Encode()}})
}

// selectInitialVersion returns the version of a new cluster: the highest that every founder supports, but at most
// requested unless that is 0.
func (s *Server) selectInitialVersion(requested uint32, founders []probe) uint32 {
	selected := s.config.GetMaxClusterVersion()
	for _, founder := range founders {
		selected = min(selected, version.Decode(founder.GetVersion().GetMaxSupported()))
	}
	if requested != 0 {
		selected = min(selected, version.Version(requested))
	}
	if selected == version.Version1 {
		return 0 // Version1 does not know the field.
	}
	return uint32(selected)
}
