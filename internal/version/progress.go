package version

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxNamedBlockerCount bounds the nodes that one message names.
const maxNamedBlockerCount = 20

// Progress is the state of an upgrade, derived from a cluster's status.
type Progress struct {
	Pair
	Target Version // The highest version that this build or any node supports.
	// Blockers names each node that prevents the next step, and the remedy. That step is the activation of Required if
	// Required > Active, and otherwise the finalization of Target.
	Blockers []string
}

// GetReportedVersion returns what node has reported, or nil if it is down or has sent no heartbeat since its start.
func GetReportedVersion(node *pb.NodeStatus) *pb.NodeVersion {
	// Every heartbeat has a CpuCount. Meta members have no statistics.
	if !node.IsLive || node.Statistics != nil && node.Statistics.CpuCount == 0 {
		return nil
	}
	return cmp.Or(node.Version, node.Statistics.GetVersion(), &pb.NodeVersion{MinSupported: uint32(Version1), MaxSupported: uint32(Version1)})
}

// NewProgress returns the progress of the cluster that status describes.
func NewProgress(status *pb.GetStatusResponse) Progress {
	p := Progress{Pair: DecodePair(status.ClusterVersion)}
	p.Target = max(Latest, p.Required)
	nodes := slices.Concat(status.MetaMembers, status.Stores)
	for _, node := range nodes {
		p.Target = max(p.Target, Decode(GetReportedVersion(node).GetMaxSupported()))
	}
	if p.Active == p.Target {
		return p
	}
	for index, node := range nodes {
		role := "store"
		if index < len(status.MetaMembers) {
			role = "meta member"
		}
		// Only a recovery, which needs the finalization, can remove such a store. With an old binary, it cannot register again.
		isUnremovable := node.IsDeclaredLost && !node.IsLive && status.UnavailableRangeCount > 0
		if cause := p.describeBlocker(node); cause != "" && !isUnremovable {
			p.Blockers = append(p.Blockers, fmt.Sprintf("%s %d at %s %s", role, node.NodeId, node.Address, cause))
		}
	}
	return p
}

// describeBlocker returns why node prevents the next step, or "".
func (p Progress) describeBlocker(node *pb.NodeStatus) string {
	nextVersion := p.Target
	if p.Required > p.Active {
		nextVersion = p.Required
	}
	switch reported := GetReportedVersion(node); {
	case node.State == "replaced": // Its process may still run with an old binary, in ranges that include it.
		return "was replaced: wait until `perkv status` no longer lists it"
	case !node.IsLive && node.State == "draining":
		return "is down and being removed: wait until `perkv status` no longer lists it, and follow the advice there"
	case !node.IsLive:
		return fmt.Sprintf("is down: start it with the new binary, or run `perkv node remove %d`", node.NodeId)
	case reported == nil:
		return "is starting: wait until it serves"
	case Decode(reported.MaxSupported) < nextVersion:
		return fmt.Sprintf("runs an old binary, without cluster version %d: restart it with the new binary", nextVersion)
	case DecodePair(reported.Stored).Required < p.Required && p.Required > p.Active:
		return fmt.Sprintf("has not yet recorded cluster version %d in its data directory: if this lasts, check its disk", p.Required)
	}
	return ""
}

// FormatBlockers returns the first blockers as one line.
func (p Progress) FormatBlockers() string {
	line := strings.Join(p.Blockers[:min(len(p.Blockers), maxNamedBlockerCount)], "; ")
	if omittedCount := len(p.Blockers) - maxNamedBlockerCount; omittedCount > 0 {
		line += fmt.Sprintf("; `perkv upgrade status` lists %d more", omittedCount)
	}
	return line
}

// NewBlockedError rejects the finalization of progress.Target.
func NewBlockedError(progress Progress) error {
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "cannot finalize cluster version %d, and nothing has changed: %s",
		progress.Target, progress.FormatBlockers())
}
