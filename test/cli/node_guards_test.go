package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestStoreInMaintenanceIsNoTargetUntilItsEnd(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--meta-count", "1", "--no-gateway")
	stores := s.getStatus().Stores
	target, other := fmt.Sprint(stores[0].NodeID), fmt.Sprint(stores[1].NodeID)
	waitUntil(t, "the maintenance begins", func() bool { return s.startCommand("node", "maintain", target).Wait() == nil })
	s.requireFailure("is in maintenance", "range", "transfer-leader", "a", "--to", target)
	waitUntil(t, "the move is rejected", func() bool { // A busy machine can make the target count as down, which is rejected first.
		move := s.startCommand("range", "move", "a", "--from", other, "--to", target)
		return move.Wait() != nil && strings.Contains(move.stderr.String(), "is in maintenance")
	})
	s.requireOutput("Node "+other+" was not in maintenance.", "node", "maintain", other, "--end")
	s.requireOutput("Ended the maintenance of node "+target+".", "node", "maintain", target, "--end")
}

func TestRemovalOfTheLastStoreOfAZonePrintsTheZoneProblem(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	metaAddress := findFreeAddress(t)
	s.setVariable("PERKV_ENDPOINTS", metaAddress)
	s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", metaAddress, "--memory-limit", "256MiB")
	waitUntil(t, "the meta member listens", func() bool { return isListening(metaAddress) })
	s.runCommand("init", "--timeout", "1m")
	zones := []string{"east", "east", "west", "north"}
	for _, zone := range zones {
		s.startCommand("store", "--data-directory", t.TempDir(), "--listen", findFreeAddress(t),
			"--join", metaAddress, "--zone", zone, "--memory-limit", "256MiB")
	}
	var status admin.Status
	waitUntil(t, "the stores serve", func() bool {
		status = s.getStatus()
		return len(status.Stores) == len(zones) && len(status.Problems) == 0
	})
	store := status.Stores[slices.IndexFunc(status.Stores, func(store admin.Node) bool { return store.Zone == "north" })]
	var removal *invocation
	waitUntil(t, "the removal begins", func() bool { // It is rejected while a busy machine makes another store count as down.
		removal = s.startCommand("node", "remove", store.Address)
		return removal.Wait() == nil
	})
	requireText(t, removal.stderr.String(), `After this removal, ranges would not survive the loss of a zone`)
}
