package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
)

type nodeDeclareLostCommand struct {
	Node       string `arg:"" optional:"" help:"Id or address of the node. Writes that only its disk still holds are lost."`
	Zone       string `env:"-" help:"Declare every down store of this zone lost."`
	AllAwaited bool   `env:"-" help:"Declare every down store and meta member lost for which another node waits."`
	connectionFlags
	outputFlags
}

func (c *nodeDeclareLostCommand) Run(ctx context.Context) error {
	selectors := []bool{c.Node != "", c.Zone != "", c.AllAwaited}
	if count := len(slices.DeleteFunc(selectors, func(isSet bool) bool { return !isSet })); count != 1 {
		return fmt.Errorf("%d of NODE, --zone and --all-awaited are given: expected exactly one", count)
	}
	if c.Node != "" {
		return c.runOperation(ctx, c.declareNodeLost)
	}
	return c.runOperation(ctx, c.declareNodesLost)
}

func (c *nodeDeclareLostCommand) declareNodeLost(ctx context.Context, session *admin.Session) error {
	declareLost := session.DeclareMemberLost
	node, err := session.FindMember(c.Node)
	lostMajority := ""
	if err != nil {
		status, err := session.GetStatus(ctx)
		if err != nil {
			return err
		}
		if node, err = admin.FindNode(status.ListNodes(), c.Node); err != nil {
			return err
		}
		declareLost, lostMajority = session.DeclareNodeLost, status.FindLostMajority()
	}
	if err := declareLost(ctx, node.NodeID); err != nil {
		return err
	}
	return c.printResult(map[string]any{"node_id": node.NodeID, "address": node.Address}, lostMajority,
		fmt.Sprintf("Declared node %d lost. The other nodes no longer wait for it.", node.NodeID))
}

// declareNodesLost serves --zone and --all-awaited. The members come first, because the stores need a meta leader.
func (c *nodeDeclareLostCommand) declareNodesLost(ctx context.Context, session *admin.Session) error {
	var declaredIDs []kv.NodeID
	if c.AllAwaited {
		declaredIDs = session.DeclareAwaitedMembersLost(ctx)
	}
	addProgress := func(err error) error {
		if len(declaredIDs) == 0 {
			return err
		}
		return fmt.Errorf("declared the nodes %v lost, and then failed (the command can be repeated): %w", declaredIDs, err)
	}
	status, err := session.GetStatus(ctx)
	if err != nil {
		return addProgress(fmt.Errorf("query the meta leader for the down stores: %w", err))
	}
	stores, err := c.selectStores(status.Stores)
	if err != nil && len(declaredIDs) == 0 {
		return err
	}
	for _, store := range stores {
		switch err := session.DeclareNodeLost(ctx, store.NodeID); {
		case err == nil:
			declaredIDs = append(declaredIDs, store.NodeID)
		case len(declaredIDs) > 0 && hasReturned(ctx, session, store.NodeID):
			fmt.Fprintf(errorOutput, "Store %d has returned meanwhile, and is not declared lost.\n", store.NodeID)
		default:
			return addProgress(err)
		}
	}
	return c.printResult(map[string]any{"node_ids": declaredIDs}, status.FindLostMajority(),
		fmt.Sprintf("Declared the nodes %v lost. The other nodes no longer wait for them.", declaredIDs))
}

// hasReturned reports whether the store nodeID sends heartbeats, so that the flags no longer select it.
func hasReturned(ctx context.Context, session *admin.Session, nodeID kv.NodeID) bool {
	status, err := session.GetStatus(ctx)
	return err == nil && slices.ContainsFunc(status.Stores, func(store admin.Node) bool { return store.NodeID == nodeID && store.IsLive })
}

// selectStores returns the down stores that the flags select, or an error that says why there is none.
func (c *nodeDeclareLostCommand) selectStores(stores []admin.Node) (selected []admin.Node, err error) {
	spellings, selectedZone := map[string]string{}, kv.NormalizeZone(c.Zone)
	for _, store := range stores {
		zone := kv.NormalizeZone(store.Zone)
		if zone != "" {
			spellings[zone] = store.Zone
		}
		isDown := !store.IsLive && store.State != admin.StateUnreachable && store.State != admin.StateWaiting
		if isDown && (c.AllAwaited && store.IsAwaited || !c.AllAwaited && zone != "" && zone == selectedZone) {
			selected = append(selected, store)
		}
	}
	switch {
	case len(selected) > 0:
		return selected, nil
	case c.AllAwaited:
		return nil, errors.New("no node waits for one that is down, so none was declared lost: see `perkv status`")
	case len(spellings) == 0:
		return nil, fmt.Errorf("--zone is %q, but no store has a zone: name one node, or use --all-awaited", c.Zone)
	case spellings[selectedZone] == "":
		return nil, fmt.Errorf("--zone is %q: expected one of %s", c.Zone, strings.Join(slices.Sorted(maps.Values(spellings)), ", "))
	}
	return nil, fmt.Errorf("no store of the zone %q is down: stop its stores, and wait until `perkv status` lists them as down", c.Zone)
}

func (c *nodeDeclareLostCommand) printResult(report map[string]any, lostMajority, message string) error {
	if report["lost_majority_problem"] = lostMajority; lostMajority != "" {
		message += fmt.Sprintf("\nThat restores no range without a majority: %s.", lostMajority)
	}
	return c.printLine(report, "%s", message)
}
