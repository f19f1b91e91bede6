package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The values of Node.State.
const (
	StateUp          = "up"
	StateDown        = "down"
	StateWaiting     = "waiting" // The store runs, but sends no heartbeats: it is starting, cannot register, or is cut off from meta.
	StateUnreachable = "unreachable"
	StateDraining    = "draining"
	StateReplaced    = "replaced"
)

// Status is the public JSON form of a cluster's status. Keys are escaped with EscapeBytes.
type Status struct {
	ClusterID                 string       `json:"cluster_id"`
	OracleLeaderAddress       string       `json:"oracle_leader_address"`
	StoreEpoch                uint32       `json:"store_epoch"`                    // The number of recoveries of ranges.
	MetaEpoch                 uint32       `json:"meta_epoch"`                     // It rises with each recovery of meta.
	PromotionEpoch            uint32       `json:"promotion_epoch"`                // The number of promotions that have led to this cluster, or to its source.
	SuccessorClusterID        string       `json:"successor_cluster_id,omitempty"` // Of the promoted standby that has fenced this cluster.
	RangeCount                uint32       `json:"range_count"`
	UnderReplicatedRangeCount uint32       `json:"under_replicated_range_count"`
	GrowingRangeCount         uint32       `json:"growing_range_count"`   // They have fewer voters than the replica count.
	ShrinkingRangeCount       uint32       `json:"shrinking_range_count"` // They have more.
	EffectiveGCRetentionMS    uint64       `json:"effective_gc_retention_ms"`
	UnavailableRangeCount     uint32       `json:"unavailable_range_count"`
	IsDirectoryComplete       bool         `json:"is_directory_complete"`
	LockCount                 uint64       `json:"lock_count"`
	ReadSafePoint             kv.Timestamp `json:"read_safe_point,string"`
	GCSafePoint               kv.Timestamp `json:"gc_safe_point,string"`
	OutcomeSafePoint          kv.Timestamp `json:"outcome_safe_point,string"`
	CreationTS                kv.Timestamp `json:"-"` // It can be too late in a cluster that was created with data directory format 1.
	Settings                  Settings     `json:"settings"`
	Upgrade                   Upgrade      `json:"upgrade"`
	MetaMembers               []Node       `json:"meta_members"`
	Stores                    []Node       `json:"stores"`
	Holds                     []Hold       `json:"holds"`
	Backups                   []Backup     `json:"backups"`
	Restore                   *Restore     `json:"restore,omitempty"` // Of a standby, or of the last restore of a continuous backup.
	Incidents                 []Incident   `json:"incidents"`
	HottestRanges             []Range      `json:"hottest_ranges"`
	HottestKeys               []HotKey     `json:"hottest_keys"`
	Problems                  []string     `json:"problems"`
	Warnings                  []string     `json:"warnings"`
}

// Node is a store or a meta member. The statistics of a meta member are zero.
type Node struct {
	NodeID           kv.NodeID `json:"node_id"`
	Address          string    `json:"address"`
	HTTPAddress      string    `json:"http_address"`
	Zone             string    `json:"zone"`
	State            string    `json:"state"`
	IsLive           bool      `json:"is_live"`            // The node runs and is reachable, also while it is draining.
	IsWitness        bool      `json:"is_witness"`         // The store saves meta's log positions.
	IsFenced         bool      `json:"is_fenced"`          // A recovery has given up the store. Its state is "replaced".
	IsAwaited        bool      `json:"is_awaited"`         // Restarted stores or meta wait for the store.
	MaintenanceTTLMS uint64    `json:"maintenance_ttl_ms"` // The remaining time of its maintenance, or 0.
	Health           string    `json:"health"`             // "healthy", "slow" or "recovering", or empty unless the node runs.
	SlowCause        string    `json:"slow_cause"`         // "network", "cpu", "disk" or "clients", or empty.
	ExcessLatencyMS  float64   `json:"excess_latency_ms"`  // The delay that a slow node adds, or a recovering one last added.
	LeaderCount      uint32    `json:"leader_count"`
	ReplicaCount     uint32    `json:"replica_count"`
	LockCount        uint64    `json:"lock_count"`
	UsedBytes        uint64    `json:"used_bytes"`
	AvailableBytes   uint64    `json:"available_bytes"`
	ReadsPerSecond   float64   `json:"reads_per_second"`
	CommitsPerSecond float64   `json:"commits_per_second"`
	ReadP99MS        float64   `json:"read_p99_ms"`
	CommitP99MS      float64   `json:"commit_p99_ms"`
	NodeVersion
}

// Hold keeps a timestamp readable.
type Hold struct {
	Name           string       `json:"name"`
	Timestamp      kv.Timestamp `json:"timestamp,string"`
	RemainingTTLMS uint64       `json:"remaining_ttl_ms"`
}

// HotKey is a key with a high write rate.
type HotKey struct {
	Key             string  `json:"key"`
	WritesPerSecond float64 `json:"writes_per_second"`
}

// GetStatus asks the meta leader for the status.
func (s *Session) GetStatus(ctx context.Context) (*Status, error) {
	response, err := s.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	return ConvertStatus(response), nil
}

// GetConfirmedStatus is GetStatus for a caller that relies on the holds, the settings or other replicated values. It waits, until ctx
// ends, for a leader that has ruled out old disks.
func (s *Session) GetConfirmedStatus(ctx context.Context) (*Status, error) {
	response, err := s.FetchConfirmedStatus(ctx)
	if err != nil {
		return nil, err
	}
	s.addMemberVersions(ctx, response)
	return ConvertStatus(response), nil
}

// FetchConfirmedStatus is GetConfirmedStatus without the conversion.
func (s *Session) FetchConfirmedStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	var response *pb.GetStatusResponse
	var callErr error
	err := retry.WaitUntil(ctx, func() error {
		response = &pb.GetStatusResponse{}
		if callErr = s.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, response); callErr != nil && ctx.Err() != nil {
			return callErr // WaitUntil prefers an earlier failure.
		} else if callErr == nil && response.IsUnconfirmed {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the stores have not confirmed that the disks of the restarted meta members are "+
				"current: `perkv status` has the details")
		}
		return nil
	})
	return response, cmp.Or(err, callErr)
}

func (s *Session) fetchStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	response := &pb.GetStatusResponse{}
	if err := s.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, response); err != nil {
		return nil, err
	}
	s.addMemberVersions(ctx, response)
	return response, nil
}

// ConvertStatus returns the public form of response.
func ConvertStatus(response *pb.GetStatusResponse) *Status {
	var successorID string
	if clusterID := response.Lineage.GetSuccessorClusterId(); clusterID != 0 {
		successorID = FormatClusterID(clusterID)
	}
	return &Status{
		PromotionEpoch: response.Lineage.GetPromotionEpoch(), SuccessorClusterID: successorID,
		ClusterID: FormatClusterID(response.ClusterId), OracleLeaderAddress: response.OracleLeaderAddress,
		StoreEpoch: response.Epochs.GetStoreEpoch(), MetaEpoch: response.Epochs.GetMetaEpoch(),
		RangeCount: response.RangeCount, UnderReplicatedRangeCount: response.UnderReplicatedRangeCount,
		UnavailableRangeCount: response.UnavailableRangeCount, IsDirectoryComplete: response.IsDirectoryComplete,
		LockCount: response.LockCount, ReadSafePoint: response.ReadSafePoint, GCSafePoint: response.GcSafePoint,
		CreationTS: response.CreationTs, Upgrade: convertUpgrade(response),
		OutcomeSafePoint:  response.OutcomeSafePoint,
		Settings:          ConvertSettings(response.Settings),
		GrowingRangeCount: response.GrowingRangeCount, ShrinkingRangeCount: response.ShrinkingRangeCount,
		EffectiveGCRetentionMS: max(response.EffectiveGcRetentionMs, response.Settings.GetGcRetentionMs()),
		MetaMembers:            convertSlice(response.MetaMembers, convertNode), Stores: convertSlice(response.Stores, convertNode),
		Holds: convertSlice(response.Holds, func(hold *pb.Hold) Hold {
			return Hold{Name: hold.Name, Timestamp: hold.Timestamp, RemainingTTLMS: hold.TtlMs}
		}),
		Backups: convertSlice(response.Backups, convertBackup), Restore: convertRestore(response.Restore),
		Incidents:     convertSlice(response.Incidents, convertIncident),
		HottestRanges: convertSlice(response.HottestRanges, convertRange),
		HottestKeys: convertSlice(response.HottestKeys, func(key *pb.HotKey) HotKey {
			return HotKey{Key: EscapeBytes(key.Key), WritesPerSecond: key.WritesPerSecond}
		}),
		Problems: append([]string{}, response.Problems...), Warnings: append([]string{}, response.Warnings...),
	}
}

// FormatClusterID returns the text form of a cluster id.
func FormatClusterID(clusterID uint64) string { return fmt.Sprintf("%016x", clusterID) }

// ListNodes returns the meta members and the stores.
func (s *Status) ListNodes() []Node { return slices.Concat(s.MetaMembers, s.Stores) }

func convertNode(node *pb.NodeStatus) Node {
	statistics := node.Statistics
	return Node{
		NodeID: node.NodeId, Address: node.Address, HTTPAddress: node.HttpAddress, Zone: node.Zone, State: node.State,
		LeaderCount: statistics.GetLeaderCount(), ReplicaCount: statistics.GetReplicaCount(),
		MaintenanceTTLMS: node.MaintenanceTtlMs, IsWitness: node.IsWitness, IsFenced: node.IsFenced, IsAwaited: node.IsAwaited,
		Health: node.Health.GetState(), SlowCause: node.Health.GetCause(), ExcessLatencyMS: node.Health.GetExcessLatencyMs(),
		IsLive: node.IsLive, LockCount: statistics.GetLockCount(),
		UsedBytes: statistics.GetUsedBytes(), AvailableBytes: statistics.GetAvailableBytes(),
		ReadsPerSecond: statistics.GetReadsPerSecond(), CommitsPerSecond: statistics.GetCommitsPerSecond(),
		ReadP99MS: statistics.GetReadP99Ms(), CommitP99MS: statistics.GetCommitP99Ms(),
		NodeVersion: convertNodeVersion(node),
	}
}

// convertSlice never returns nil, so an empty list is [] in JSON.
func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// FindLostMajority returns the problem that says that ranges have lost their majority, or "".
func (s *Status) FindLostMajority() string {
	for _, problem := range s.Problems {
		if strings.Contains(problem, "`perkv recover plan ") {
			return problem
		}
	}
	return ""
}
