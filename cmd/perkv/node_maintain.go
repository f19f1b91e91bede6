package main

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admin"
	clusterversion "github.com/perkv/perkv/internal/version"
)

type nodeMaintainCommand struct {
	Node string        `arg:"" help:"Id or address of the node."`
	TTL  time.Duration `default:"30m" help:"Time after which the maintenance ends by itself. 0 is the same as --end."`
	End  bool          `env:"PERKV_MAINTAIN_END" help:"End the maintenance now."`
	connectionFlags
	outputFlags
}

func (c *nodeMaintainCommand) Run(ctx context.Context) error {
	if c.End {
		c.TTL = 0
	}
	if c.TTL != 0 && c.TTL < time.Second {
		return fmt.Errorf("--ttl is %s: expected at least 1s", c.TTL)
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.RequireFeature(ctx, clusterversion.LiveAdministration, "maintenance")
		if err != nil {
			return err
		}
		node, err := admin.FindCurrentNode(status.ListNodes(), c.Node)
		if err != nil {
			return err
		}
		if err := session.MaintainNode(ctx, node.NodeID, c.TTL); err != nil {
			return err
		}
		report := map[string]any{"node_id": node.NodeID, "address": node.Address, "maintenance_ttl_ms": c.TTL.Milliseconds()}
		if c.TTL == 0 && node.MaintenanceTTLMS > 0 {
			return c.printLine(report, "Ended the maintenance of node %d.", node.NodeID)
		}
		if c.TTL == 0 {
			return c.printLine(report, "Node %d was not in maintenance.", node.NodeID)
		}
		return c.printLine(report, "Node %d leads nothing and may stop. Its maintenance ends in %s, or with "+
			"`perkv node maintain %[1]d --end`.", node.NodeID, c.TTL)
	})
}
