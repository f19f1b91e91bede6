package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The values of Upgrade.State.
const (
	UpgradeFinalized  = "finalized"  // No node supports a version above the active one.
	UpgradeBlocked    = "blocked"    // Some nodes are old or down.
	UpgradeReady      = "ready"      // Every node supports the target version.
	UpgradeFinalizing = "finalizing" // Old binaries are rejected, and some nodes have yet to record that.
)

const (
	memberVersionTimeout = time.Second
	finalizePollInterval = 100 * time.Millisecond
)

// Upgrade is the public JSON form of the cluster version.
type Upgrade struct {
	ClusterVersion      version.Version `json:"cluster_version"`
	TargetVersion       version.Version `json:"target_version"`
	State               string          `json:"state"`
	IsFinalized         bool            `json:"is_finalized"`
	Summary             string          `json:"summary"`  // The state and the next action, as a sentence.
	Blockers            []string        `json:"blockers"` // Each names a node and the remedy.
	InactiveSafetyFixes []string        `json:"inactive_safety_fixes"`
}

// NodeVersion is what a node has reported. Every field is zero for a node that is down or starting.
type NodeVersion struct {
	Version           string          `json:"version"` // The build.
	MinClusterVersion version.Version `json:"min_cluster_version"`
	MaxClusterVersion version.Version `json:"max_cluster_version"`
	ClusterVersion    version.Version `json:"cluster_version"` // The version whose features the node uses.
}

func convertNodeVersion(node *pb.NodeStatus) NodeVersion {
	reported := version.GetReportedVersion(node)
	if reported == nil {
		return NodeVersion{}
	}
	converted := NodeVersion{
		Version: reported.Build, MinClusterVersion: version.Decode(reported.MinSupported),
		MaxClusterVersion: version.Decode(reported.MaxSupported), ClusterVersion: version.DecodePair(reported.Stored).Active,
	}
	if converted.MaxClusterVersion == version.Version1 {
		converted.Version = "old" // A release without negotiation reports no build.
	}
	return converted
}

func convertUpgrade(response *pb.GetStatusResponse) Upgrade {
	progress := version.NewProgress(response)
	upgrade := Upgrade{
		ClusterVersion: progress.Active, TargetVersion: progress.Target, Blockers: append([]string{}, progress.Blockers...),
		InactiveSafetyFixes: append([]string{}, version.ListInactiveSafetyFixes(progress.Active)...),
	}
	switch {
	case progress.Active == progress.Target:
		upgrade.State, upgrade.IsFinalized, upgrade.Summary = UpgradeFinalized, true, "finalized"
	case progress.Active < progress.Required:
		upgrade.State = UpgradeFinalizing
		upgrade.Summary = fmt.Sprintf("finalizing version %d, which becomes active once every node has recorded it", progress.Required)
	case len(progress.Blockers) > 0:
		upgrade.State = UpgradeBlocked
		upgrade.Summary = fmt.Sprintf("not finalized: once every node runs a binary with version %d, run `perkv upgrade finalize`", progress.Target)
	default:
		upgrade.State = UpgradeReady
		upgrade.Summary = fmt.Sprintf("not finalized: every node supports version %d, so run `perkv upgrade finalize`, "+
			"after which no node can return to the old binary", progress.Target)
	}
	return upgrade
}

// addMemberVersions queries the live meta members for their versions if the leader's release does not collect them.
func (s *Session) addMemberVersions(ctx context.Context, status *pb.GetStatusResponse) {
	if status.ClusterVersion != nil {
		return
	}
	var calls sync.WaitGroup
	for _, member := range status.MetaMembers {
		if !member.IsLive {
			continue
		}
		calls.Go(func() {
			cluster := &pb.GetClusterResponse{}
			peer := s.Pool.GetPeer(member.Address, transport.LaneRequest)
			if peer.Call(ctx, transport.MethodGetCluster, metaclient.NewClusterRequest(), cluster, memberVersionTimeout) == nil {
				member.Version = cluster.MemberVersion
			}
		})
	}
	calls.Wait()
}

// RequireFeature returns the cluster's status, or an error that names operation unless feature is active. A meta leader of the
// previous release responds to an unknown method with a transient error, so the caller would otherwise retry until its timeout.
func (s *Session) RequireFeature(ctx context.Context, feature version.Feature, operation string) (*Status, error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if active := status.Upgrade.ClusterVersion; !active.Includes(feature) {
		return nil, fmt.Errorf("%s needs a finalized upgrade, but the cluster has cluster version %d: upgrade every node, and then run "+
			"`perkv upgrade finalize`", operation, active)
	}
	return status, nil
}

// FinalizeUpgrade activates the latest cluster version, and returns the status once every live node uses it. It fails, and
// changes nothing, if a node is old or down. It is idempotent. If ctx ends first, meta completes the finalization by itself.
func (s *Session) FinalizeUpgrade(ctx context.Context) (*Status, error) {
	response, err := s.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	if response.ClusterVersion == nil { // The leader's release does not know the method.
		return nil, version.NewBlockedError(version.NewProgress(response))
	}
	accepted := &pb.ClusterVersion{}
	err = s.Meta.Call(ctx, transport.MethodFinalizeUpgrade, &pb.Empty{}, accepted)
	if kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) || kv.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the finalization may have begun, so return no node to the old binary until `perkv upgrade status` "+
			"shows that it has not: %w", err)
	}
	return s.waitForClusterVersion(ctx, version.DecodePair(accepted).Required)
}

func (s *Session) waitForClusterVersion(ctx context.Context, expected version.Version) (*Status, error) {
	cause := "some nodes have not activated it yet"
	for {
		response, err := s.fetchStatus(ctx)
		if err == nil {
			status := ConvertStatus(response)
			isBehind := func(node Node) bool { return node.IsLive && node.ClusterVersion < expected }
			if status.Upgrade.ClusterVersion >= expected && !slices.ContainsFunc(status.ListNodes(), isBehind) {
				return status, nil
			}
			if progress := version.NewProgress(response); len(progress.Blockers) > 0 {
				cause = progress.FormatBlockers()
			}
			err = retry.Sleep(ctx, finalizePollInterval)
		}
		if err != nil {
			return nil, fmt.Errorf("the finalization of cluster version %d has begun and cannot be undone, and meta completes it "+
				"by itself (see `perkv upgrade status`), but %s: %w", expected, cause, err)
		}
	}
}
