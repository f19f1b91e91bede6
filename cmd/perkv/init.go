package main

import (
	"context"
	"fmt"
	"os"

	"github.com/perkv/perkv/internal/admin"
	clusterversion "github.com/perkv/perkv/internal/version"
)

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
	created, err := admin.InitCluster(ctx, c.Endpoints, tlsConfig, settings)
	if err != nil {
		return fmt.Errorf("initialize the cluster at --endpoints: %w", err)
	}
	if active := clusterversion.DecodePair(created.ClusterVersion).Active; active < clusterversion.Latest {
		fmt.Fprintf(os.Stderr, "A meta member runs an old binary, so the cluster starts at version %d: see `perkv upgrade status`.\n", active)
	}
	formattedID := admin.FormatClusterID(created.ClusterId)
	return c.printLine(map[string]string{"cluster_id": formattedID}, "Created cluster %s.", formattedID)
}
