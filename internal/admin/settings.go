package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maintenancePollInterval = 100 * time.Millisecond

// Settings are the public JSON form of a cluster's settings.
type Settings struct {
	ReplicaCount       uint32 `json:"replica_count"`
	RangeSizeBytes     uint64 `json:"range_size_bytes"`
	GCRetentionMS      uint64 `json:"gc_retention_ms"`
	OutcomeRetentionMS uint64 `json:"outcome_retention_ms"`
	StoreRepairDelayMS uint64 `json:"store_repair_delay_ms"`
}

// ConvertSettings returns the public form of settings.
func ConvertSettings(settings *pb.ClusterSettings) Settings {
	return Settings{
		ReplicaCount: settings.GetReplicaCount(), RangeSizeBytes: settings.GetRangeSizeBytes(),
		GCRetentionMS: settings.GetGcRetentionMs(), StoreRepairDelayMS: settings.GetStoreRepairDelayMs(),
		OutcomeRetentionMS: kv.GetOutcomeRetentionMs(settings),
	}
}

// ChangeSetting applies the only field of change that is not 0, and returns the resulting settings.
func (s *Session) ChangeSetting(ctx context.Context, change *pb.ClusterSettings) (Settings, error) {
	requestTS, err := s.Meta.GetTimestamp(ctx)
	if err != nil {
		return Settings{}, err
	}
	request, settings := &pb.ChangeSettingRequest{Change: change, RequestTs: requestTS}, &pb.ClusterSettings{}
	if err := s.Meta.Call(ctx, transport.MethodChangeSetting, request, settings); err != nil {
		return Settings{}, err
	}
	return ConvertSettings(settings), nil
}

// MaintainNode starts or renews the maintenance of nodeID, and returns once the node may stop. A ttl of 0 ends it.
func (s *Session) MaintainNode(ctx context.Context, nodeID kv.NodeID, ttl time.Duration) error {
	requestTS, err := s.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	request := &pb.MaintainNodeRequest{NodeId: nodeID, TtlMs: uint64(ttl.Milliseconds()), RequestTs: requestTS}
	for pendingStep := ""; ; {
		response := &pb.MaintainNodeResponse{}
		err := s.Meta.Call(ctx, transport.MethodMaintainNode, request, response)
		if err == nil && response.PendingStep != "" {
			pendingStep, err = response.PendingStep, retry.Sleep(ctx, maintenancePollInterval)
			if err == nil {
				continue
			}
		}
		if err != nil && ctx.Err() != nil && pendingStep != "" {
			return fmt.Errorf("node %d is in maintenance, but should not stop yet, because %s: repeat the command, or run "+
				"`perkv node maintain %[1]d --end`: %[3]w", nodeID, pendingStep, err)
		}
		return err
	}
}
