package cli_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestDataCommandsReadWhatTheyWrote(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	s.requireOutput("", "scan", "", "")
	firstTS := s.runCommand("put", "a", "1")
	s.runCommand("put", "a", "2")
	s.runCommand("put", "b\xff\n", "x\ty\\")
	s.runCommand("put", "c", "")
	s.requireOutput("2", "get", "a")
	s.requireOutput("1", "get", "a", "--at", firstTS)
	s.requireOutput("x\ty\\", "get", `b\xff\x0a`, "--escaped")
	s.requireOutput("", "get", "c")
	s.requireOutput("a\t2\n"+`b\xff\x0a`+"\t"+`x\x09y\\`, "scan", "a", "c")
	s.requireOutput("c\t", "scan", "--reverse", "--limit", "1")
	s.requireOutput(`{"key":"a","value":"1","read_ts":"`+firstTS+`"}`, "scan", "--at", firstTS, "--json")
	s.requireFailure("future", "get", "a", "--at", "2200-01-01T00:00:00Z")

	heldTS := s.runCommand("snapshot", "hold", "audit", "--ttl", "1h")
	s.runCommand("delete", "a")
	s.waitForExit(s.startCommand("get", "a"), 1, "not found")
	s.requireOutput("2", "get", "a", "--at", heldTS)
	isAudit := func(hold admin.Hold) bool { return hold.Name == "audit" && fmt.Sprint(hold.Timestamp) == heldTS }
	if holds := s.getStatus().Holds; !slices.ContainsFunc(holds, isAudit) {
		t.Errorf("holds are %v: expected audit at %s", holds, heldTS)
	}
	s.requireFailure("--replace", "snapshot", "hold", "audit")
	s.requireOutput(heldTS, "snapshot", "hold", "audit", "--at", heldTS)
	futureTS := s.runCommand("snapshot", "hold", "midnight", "--at", time.Now().Add(time.Hour).Format(time.RFC3339))
	movedTS := s.runCommand("snapshot", "hold", "audit", "--replace")
	if listing := s.runCommand("snapshot", "list"); !regexp.MustCompile(`(?s)audit +` + movedTS + `.*midnight +` + futureTS).MatchString(listing) {
		t.Errorf("the listing is %q: expected audit at %s and midnight at %s", listing, movedTS, futureTS)
	}
	s.runCommand("snapshot", "release", "audit")
	s.waitForExit(s.startCommand("snapshot", "release", "audit"), 1, "no hold")
	if holds := s.getStatus().Holds; slices.ContainsFunc(holds, isAudit) {
		t.Errorf("holds are %v after the release", holds)
	}

	largeValue := strings.Repeat("v", 4<<20)
	s.runCommand("put", "large", "--value-file", writeFile(t, filepath.Join(t.TempDir(), "value"), []byte(largeValue)))
	if actual := s.runCommand("get", "large", "--no-newline"); actual != largeValue {
		t.Errorf("the value has %d bytes: expected %d", len(actual), len(largeValue))
	}
}

func TestAdministrationCommandsChangeRangesAndNodes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "4", "--meta-count", "1")
	listRanges := func() []admin.Range {
		return decodeJSON[map[string][]admin.Range](t, s.runCommand("range", "list", "--json"))["ranges"]
	}
	s.runCommand("put", "z", "1")
	original := listRanges()[0]
	var spareID uint32
	for _, store := range s.getStatus().Stores {
		if !slices.Contains(original.VoterNodeIDs, store.NodeID) {
			spareID = store.NodeID
		}
	}
	voter, spare := fmt.Sprint(original.VoterNodeIDs[0]), fmt.Sprint(spareID)
	s.requireFailure("has no replica", "range", "move", "z", "--from", spare, "--to", voter)
	s.requireFailure("already has a replica", "range", "move", "z", "--from", voter, "--to", voter)
	s.requireFailure("matches 0 nodes", "range", "transfer-leader", "z", "--to", "99")
	// With one range, the placement is balanced after any move and does not undo it.
	s.runCommand("range", "move", "z", "--from", voter, "--to", spare)
	s.runCommand("range", "transfer-leader", "", "--to", spare)
	if moved := listRanges()[0]; moved.LeaderNodeID != spareID || len(moved.VoterNodeIDs) != 3 ||
		slices.Contains(moved.VoterNodeIDs, original.VoterNodeIDs[0]) {
		t.Fatalf("range is %+v: expected leader %s and no replica on %s", moved, spare, voter)
	}

	s.runCommand("range", "split", "m")
	if ranges := listRanges(); len(ranges) != 2 || ranges[1].StartKey != "m" {
		t.Fatalf("ranges are %+v: expected a boundary at m", ranges)
	}
	s.runCommand("node", "remove", cluster.Nodes[1].Address, "--wait")
	waitUntil(t, "the removed store has exited", func() bool { return !isListening(cluster.Nodes[1].Address) })
	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	s.runCommand("cluster", "start", "--directory", cluster.Directory)
	if stores := s.getStatus().Stores; len(stores) != 3 {
		t.Fatalf("stores are %+v: expected 3", stores)
	}
	if output := s.runCommand("range", "check"); strings.Count(output, ": consistent") != 2 {
		t.Fatalf("range check printed %q: expected 2 consistent ranges", output)
	}
	s.requireOutput("1", "get", "z")
}
