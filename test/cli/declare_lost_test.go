package cli_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestDeclareLostEndsEveryWaitAfterAPowerLoss(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--no-gateway")
	s.runCommand("put", "key", "value")
	s.runCommand("range", "check")
	s.requireFailure("expected exactly one", "node", "declare-lost")
	s.requireFailure("expected exactly one", "node", "declare-lost", "4", "--all-awaited")
	s.requireFailure("no node waits", "node", "declare-lost", "--all-awaited")
	s.requireFailure("no store has a zone", "node", "declare-lost", "--zone", "east")

	// The members fail first, so no store can record a fence. One member and one store stay down.
	members, stores := cluster.Nodes[:3], cluster.Nodes[3:]
	requireSuccess(t, localcluster.KillNodes(members...))
	requireSuccess(t, localcluster.KillNodes(stores...))
	for _, node := range slices.Concat(members[1:], stores[1:]) {
		restartNode(t, node)
	}
	waitUntil(t, "the range serves", func() bool {
		_ = s.startCommand("node", "declare-lost", "--all-awaited", "--timeout", "2s").Wait()
		return s.startCommand("get", "key", "--timeout", "1s").Wait() == nil
	})
	s.requireOutput("value", "get", "key")
}

func TestDeclareLostSelectsTheDownStoresOfAZone(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--no-gateway")
	var stores []*invocation
	for _, zone := range []string{"east", "east", "west"} {
		stores = append(stores, s.startCommand("store", "--data-directory", t.TempDir(), "--listen", findFreeAddress(t),
			"--join", cluster.Endpoints[0], "--zone", zone, "--memory-limit", "256MiB"))
	}
	listStoreIDs := func(zone, state string) (nodeIDs []uint32) {
		for _, store := range s.getStatus().Stores {
			if store.Zone == zone && store.State == state {
				nodeIDs = append(nodeIDs, store.NodeID)
			}
		}
		return nodeIDs
	}
	waitUntil(t, "the stores are up", func() bool {
		return len(listStoreIDs("east", admin.StateUp)) == 2 && len(listStoreIDs("west", admin.StateUp)) == 1
	})
	s.requireFailure("expected one of east, west", "node", "declare-lost", "--zone", "north")
	s.requireFailure("is down: stop its stores", "node", "declare-lost", "--zone", "East")

	eastIDs := listStoreIDs("east", admin.StateUp)
	for _, store := range stores[:2] {
		sendSignal(t, store.Process.Pid, syscall.SIGKILL)
	}
	waitUntil(t, "meta accepts the declaration for both stores", func() bool {
		return len(listStoreIDs("east", admin.StateDown)) == 2 && s.startCommand("node", "declare-lost", "--zone", "east").Wait() == nil
	})
	requireText(t, s.runCommand("node", "declare-lost", "--zone", "east"), fmt.Sprintf("Declared the nodes %v lost", eastIDs))
}
