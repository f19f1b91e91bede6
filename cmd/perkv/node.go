package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/admin"
)

type nodeCommand struct {
	Remove      nodeRemoveCommand      `cmd:"" help:"Drain and remove a store, or remove a meta member."`
	Maintain    nodeMaintainCommand    `cmd:"" help:"Move the leaders off a node, and delay the repair of its replicas."`
	DeclareLost nodeDeclareLostCommand `cmd:"" help:"Let restarted nodes vote without a node whose disk is lost."`
}

type nodeRemoveCommand struct {
	Node string `arg:"" help:"Id or address of the node."`
	Wait bool   `help:"Return only when the node holds no replica and has left the cluster. --timeout does not limit it."`
	connectionFlags
	outputFlags
}

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(operationContext context.Context, session *admin.Session) error {
		status, err := session.GetStatus(operationContext)
		if err != nil {
			return err
		}
		node, err := admin.FindNode(status.ListNodes(), c.Node)
		if err != nil {
			return err
		}
		if err := session.RemoveNode(operationContext, node.NodeID); err != nil {
			return err
		}
		report := map[string]any{"node_id": node.NodeID, "address": node.Address, "is_removed": c.Wait}
		if problem := status.FindLostMajority(); problem != "" {
			fmt.Fprintf(os.Stderr, "A removal restores no range: %s.\n", problem)
		}
		printNewZoneProblems(operationContext, session, status.Problems)
		if !c.Wait {
			return c.printLine(report, "Removing node %d. It exits once it holds no replica.", node.NodeID)
		}
		printProblem := func(problem string) { fmt.Fprintf(os.Stderr, "Waiting: %s.\n", problem) }
		if err := session.WaitForRemoval(ctx, node.NodeID, printProblem); err != nil {
			return err
		}
		return c.printLine(report, "Removed node %d.", node.NodeID)
	})
}

// printNewZoneProblems prints each zone problem that formerProblems lacks. The removal has begun, so a failure only prints a message.
func printNewZoneProblems(ctx context.Context, session *admin.Session, formerProblems []string) {
	status, err := session.GetStatus(ctx)
	if err != nil {
		fmt.Fprintf(os.Stderr, "Check `perkv status` for zone problems: %v.\n", err)
		return
	}
	for _, problem := range status.Problems {
		if strings.Contains(problem, "would not survive the loss of") && !slices.Contains(formerProblems, problem) {
			fmt.Fprintf(os.Stderr, "After this removal, %s.\n", problem)
		}
	}
}
