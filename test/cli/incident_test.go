package cli_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestDeclaringAnAwaitedStoreLostIsAnIncidentUntilItIsAcknowledged(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "3")
	s.runCommand("put", "key", "value")
	s.runCommand("range", "check") // Every store has applied the write.
	s.requireOutput("No incident is recorded.", "incident", "list")
	s.requireFailure("no incident has id=1", "incident", "acknowledge", "1")

	// Meta is paused meanwhile, so no store can record a fence against another.
	member, stores := cluster.Nodes[0], cluster.Nodes[1:]
	sendSignal(t, member.PID, syscall.SIGSTOP)
	for _, store := range stores {
		sendSignal(t, store.PID, syscall.SIGKILL)
	}
	sendSignal(t, member.PID, syscall.SIGCONT)
	for _, store := range stores[1:] {
		restartNode(t, store)
	}
	waitUntil(t, "meta accepts that the absent store is lost", func() bool {
		return s.startCommand("node", "declare-lost", stores[0].Address).Wait() == nil
	})
	s.requireOutput("value", "get", "key")

	waitUntil(t, "both stores have reported", func() bool { return len(s.getStatus().Incidents) == 2 })
	for _, incident := range decodeJSON[[]admin.Incident](t, s.runCommand("incident", "list", "--json")) {
		if incident.Kind != "peer_lost" || len(incident.Ranges) != 1 || len(incident.Ranges[0].StoreIDs) != 3 || incident.Ranges[0].FirstIndex == 0 {
			t.Errorf("incident=%+v: expected the kind peer_lost, and one range with three stores and an index", incident)
		}
		if command := fmt.Sprintf("`perkv incident acknowledge %d`", incident.ID); !strings.Contains(s.runCommand("status"), command) {
			t.Errorf("the status lacks %s", command)
		}
	}
	s.runCommand("incident", "acknowledge", "1", "2")
	if problems := s.getStatus().Problems; slices.ContainsFunc(problems, func(problem string) bool { return strings.Contains(problem, "incident") }) {
		t.Errorf("problems=%q: expected no incident", problems)
	}
	if listing := s.runCommand("incident", "list"); strings.Count(listing, "(peer_lost, acknowledged)") != 2 {
		t.Errorf("listing=%q: expected two acknowledged incidents", listing)
	}
}

// restartNode runs the command of node, whose process was killed, until the test ends.
func restartNode(t *testing.T, node *localcluster.Node) {
	waitUntil(t, "the killed process has closed its port", func() bool { return !isListening(node.Address) })
	process := exec.Command(node.Command[0], node.Command[1:]...)
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
}
