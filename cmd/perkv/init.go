package main

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admin"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// settingsFlags are the settings of a new cluster. The meta group supplies the defaults.
type settingsFlags struct {
	ReplicaCount     uint32        `placeholder:"COUNT" help:"Replicas of each range. Default: 3; locally, at most the stores."`
	RangeSize        byteSize      `placeholder:"SIZE" help:"Size at which a range splits. Default: 256MiB."`
	GCRetention      time.Duration `placeholder:"DURATION" help:"Time for which old versions stay readable. Default: 10m."`
	OutcomeRetention time.Duration `placeholder:"DURATION" help:"Time for which a commit token resolves. Default: 24h."`
	StoreRepairDelay time.Duration `placeholder:"DURATION" help:"Time after which a silent store's replicas are rebuilt."`
}

func (f *settingsFlags) buildSettings() (*pb.ClusterSettings, error) {
	for flagName, duration := range map[string]time.Duration{
		"--gc-retention": f.GCRetention, "--outcome-retention": f.OutcomeRetention, "--store-repair-delay": f.StoreRepairDelay,
	} {
		if duration != 0 && duration < time.Millisecond {
			return nil, fmt.Errorf("%s is %s: expected at least 1ms", flagName, duration)
		}
	}
	if f.RangeSize != 0 && f.RangeSize < 1<<10 {
		return nil, fmt.Errorf("--range-size is %d bytes: expected at least 1KiB: add a unit, as in 256MiB", f.RangeSize)
	}
	return &pb.ClusterSettings{
		ReplicaCount: f.ReplicaCount, RangeSizeBytes: uint64(f.RangeSize),
		GcRetentionMs: uint64(f.GCRetention.Milliseconds()), StoreRepairDelayMs: uint64(f.StoreRepairDelay.Milliseconds()),
		OutcomeRetentionMs: uint64(f.OutcomeRetention.Milliseconds()),
	}, nil
}

type initCommand struct {
	settingsFlags
	connectionFlags
	outputFlags
}

func (c *initCommand) Run(ctx context.Context) error {
	if c.ClusterID != 0 {
		return fmt.Errorf("--cluster-id or PERKV_CLUSTER_ID names the existing cluster %s: `perkv init` creates a cluster "+
			"with a new id, so unset it if that is intended", c.ClusterID.formatID())
	}
	settings, err := c.buildSettings()
	if err != nil {
		return err
	}
	tlsConfig, err := c.loadTLS()
	if err != nil {
		return err
	}
	ctx, cancel := c.limitTime(ctx)
	defer cancel()
	clusterID, err := admin.InitCluster(ctx, c.Endpoints, tlsConfig, settings)
	if err != nil {
		return fmt.Errorf("initialize the cluster at --endpoints: %w", err)
	}
	formattedID := admin.FormatClusterID(clusterID)
	return c.printLine(map[string]string{"cluster_id": formattedID}, "Created cluster %s.", formattedID)
}
