package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
)

type upgradeCommand struct {
	Status   upgradeStatusCommand   `cmd:"" help:"Show the cluster version, each node's version and the next step."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Activate the new features. No node can return to the old binary afterwards."`
}

// upgradeReport is the JSON output of both commands.
type upgradeReport struct {
	admin.Upgrade
	Nodes []upgradeNode `json:"nodes"`
}

type upgradeNode struct {
	NodeID  kv.NodeID `json:"node_id"`
	Role    string    `json:"role"`
	Address string    `json:"address"`
	State   string    `json:"state"`
	admin.NodeVersion
}

func newUpgradeReport(status *admin.Status) upgradeReport {
	report := upgradeReport{Upgrade: status.Upgrade}
	for index, node := range status.ListNodes() {
		role := "store"
		if index < len(status.MetaMembers) {
			role = "meta"
		}
		report.Nodes = append(report.Nodes, upgradeNode{node.NodeID, role, node.Address, node.State, node.NodeVersion})
	}
	return report
}

type upgradeStatusCommand struct {
	connectionFlags
	outputFlags
}

func (c *upgradeStatusCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("query the meta leader, which needs a majority of the meta members: %w", err)
		}
		report := newUpgradeReport(status)
		return c.printReport(report, func(writer io.Writer) {
			printClusterVersion(writer, report.Upgrade)
			fmt.Fprintln(writer, "\nNODE\tROLE\tADDRESS\tSTATE\tVERSION\tSUPPORTS")
			for _, node := range report.Nodes {
				fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%s\n", node.NodeID, node.Role, node.Address, node.State,
					cmp.Or(node.Version, "-"), formatSupportedVersions(node.NodeVersion))
			}
			printSection(writer, "Before the upgrade can be finalized:", report.Blockers)
			printInactiveSafetyFixes(writer, report.Upgrade)
		})
	})
}

type upgradeFinalizeCommand struct {
	connectionFlags
	outputFlags
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.FinalizeUpgrade(ctx)
		if err != nil {
			return err
		}
		return c.printLine(newUpgradeReport(status), "Cluster version %d is finalized.", status.Upgrade.ClusterVersion)
	})
}

func formatSupportedVersions(node admin.NodeVersion) string {
	switch node.MaxClusterVersion {
	case 0:
		return "-"
	case node.MinClusterVersion:
		return fmt.Sprint(node.MaxClusterVersion)
	}
	return fmt.Sprintf("%d to %d", node.MinClusterVersion, node.MaxClusterVersion)
}

func printClusterVersion(writer io.Writer, upgrade admin.Upgrade) {
	fmt.Fprintf(writer, "Cluster version:\t%d, %s\n", upgrade.ClusterVersion, upgrade.Summary)
}

func printInactiveSafetyFixes(writer io.Writer, upgrade admin.Upgrade) {
	printSection(writer, "Safety fixes that take effect at finalization:", upgrade.InactiveSafetyFixes)
}

// printSection prints nothing if lines is empty.
func printSection(writer io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintln(writer, "\n"+heading)
	}
	for _, line := range lines {
		fmt.Fprintln(writer, "  "+line)
	}
}
