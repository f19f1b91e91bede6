package cli_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const recoveredWalletCount, recoveredBalance = 400, 1000000

// walletCluster is a cluster of three members and three stores under `perkv bench wallet`.
type walletCluster struct {
	*shell
	members, stores []*localcluster.Node
	database        *client.Client
	bench           *invocation
}

// startWalletCluster returns once every replica has transfers from over a second after the load of the wallets.
func startWalletCluster(t *testing.T) *walletCluster {
	testtier.RequireIntegration(t)
	t.Parallel()
	c := &walletCluster{shell: newShell(t)}
	cluster := c.startCluster()
	c.members, c.stores = cluster.Nodes[:3], cluster.Nodes[3:]
	var err error
	if c.database, err = client.NewClient(t.Context(), client.Config{Endpoints: cluster.Endpoints}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.database.Close() })
	c.runCommand(c.listBenchArguments("200ms")...)
	settledTS := client.NewTimestamp(time.Now().Add(1500 * time.Millisecond))
	c.bench = c.startCommand(c.listBenchArguments("1h")...)
	waitUntil(t, "the oracle has passed the load", func() bool { return c.getTimestamp() > settledTS })
	_, firstCount := c.sumWallets(c.getTimestamp())
	waitUntil(t, "every range has later transfers", func() bool {
		_, entryCount := c.sumWallets(c.getTimestamp())
		return entryCount > firstCount+300
	})
	c.runCommand("range", "check")
	return c
}

func (c *walletCluster) listBenchArguments(duration string) []string {
	return strings.Fields(fmt.Sprintf("bench wallet --quiet --skew uniform --rate 200 --range-count 4 --wallet-count %d --initial-balance %d "+
		"--duration %s", recoveredWalletCount, recoveredBalance, duration))
}

func (c *walletCluster) getTimestamp() client.Timestamp {
	snapshot, err := c.database.OpenSnapshot(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	defer snapshot.Close()
	return snapshot.GetTimestamp()
}

// sumWallets returns the sum of the balances and the number of ledger entries at ts.
func (c *walletCluster) sumWallets(ts client.Timestamp) (balanceSum int64, entryCount int) {
	snapshot, err := c.database.OpenSnapshotAt(c.t.Context(), ts)
	if err != nil {
		c.t.Fatal(err)
	}
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(c.t.Context(), []byte("w/"), []byte("w0"), client.ScanOptions{}) {
		if err != nil {
			c.t.Fatal(err)
		} else if bytes.HasSuffix(row.Key, []byte("/b")) {
			balanceSum += int64(binary.BigEndian.Uint64(row.Value))
		} else {
			entryCount++
		}
	}
	return balanceSum, entryCount
}

func (c *walletCluster) destroyDisks(nodes ...*localcluster.Node) {
	if err := localcluster.KillNodes(nodes...); err != nil {
		c.t.Fatal(err)
	}
	for _, node := range nodes {
		if err := os.RemoveAll(node.DataDirectory); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *walletCluster) waitUntilReplicated() {
	waitUntil(c.t, "every range has three replicas, and the lost nodes are removed", func() bool {
		status := c.getStatus()
		return status.UnderReplicatedRangeCount+status.UnavailableRangeCount == 0 && len(status.Stores) == 3 && len(status.MetaMembers) == 3
	})
	c.runCommand("range", "check")
}

func requireText(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			t.Fatalf("output lacks %q:\n%s", fragment, text)
		}
	}
}

func TestRecoverRebuildsTheRangesOfTwoDestroyedStores(t *testing.T) {
	c := startWalletCluster(t)
	lost, planPath := c.stores[1:], filepath.Join(t.TempDir(), "the plan.json")
	var lostIDs []string
	for _, store := range c.getStatus().Stores {
		if store.Address != c.stores[0].Address {
			lostIDs = append(lostIDs, fmt.Sprint(store.NodeID))
		}
	}
	planArguments := []string{"recover", "plan", "--lost-stores", strings.Join(lostIDs, " "), "--output", planPath}
	c.requireFailure("is not lost", planArguments...)
	c.destroyDisks(lost...)
	advice := fmt.Sprintf("`perkv recover plan --lost-stores %s --output FILE`", strings.Join(lostIDs, ","))
	waitUntil(t, "the status names the remedy", func() bool { return strings.Contains(c.runCommand("status"), advice) })
	waitUntil(t, "meta accepts the declaration", func() bool { return c.startCommand("node", "declare-lost", lostIDs[0]).Wait() == nil })
	requireText(t, c.runCommand("node", "declare-lost", lostIDs[0]), "restores no range", advice)
	c.requireFailure(advice, "node", "remove", lostIDs[1])

	requireText(t, c.runCommand(planArguments...), "Nothing has changed yet", "--input '"+planPath+"' --accept-data-loss")
	c.requireFailure("--accept-data-loss", "recover", "apply", "--input", planPath)
	applyArguments := []string{"recover", "apply", "--input", planPath, "--accept-data-loss"}
	requireText(t, c.runCommand(applyArguments...), "Every key is served", "Complete up to:", "In doubt:")
	report := decodeJSON[recovery.Report](t, c.runCommand(append(applyArguments, "--json")...))
	if balanceSum, entryCount := c.sumWallets(client.Timestamp(report.CompleteTS)); balanceSum != recoveredWalletCount*recoveredBalance ||
		entryCount == 0 || entryCount%2 != 0 || len(report.Ranges) < 4 || report.AuditedTransactionCount == 0 {
		t.Fatalf("balance_sum=%d entry_count=%d at the timestamp of the report %+v: expected whole transfers", balanceSum, entryCount, report)
	}
	_, recoveredCount := c.sumWallets(c.getTimestamp())
	c.requireUnpairedEntriesAreReported(report)
	for _, store := range lost {
		restartNode(t, store)
	}
	c.runCommand("put", "key", "value")
	c.waitUntilReplicated()
	c.requireOutput("value", "get", "key")
	if _, entryCount := c.sumWallets(c.getTimestamp()); entryCount < recoveredCount {
		t.Errorf("entry_count=%d: expected at least the %d after the recovery", entryCount, recoveredCount)
	}
	requireText(t, c.runCommand("incident", "list"), "ranges_recovered", fmt.Sprint(report.CompleteTS))
}

// requireUnpairedEntriesAreReported checks that report names each transfer that has only one of its two ledger entries.
func (c *walletCluster) requireUnpairedEntriesAreReported(report recovery.Report) {
	snapshot, err := c.database.OpenSnapshot(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	defer snapshot.Close()
	keysByTransferID := map[string][]string{}
	for row, err := range snapshot.ScanRange(c.t.Context(), []byte("w/"), []byte("w0"), client.ScanOptions{}) {
		if err != nil {
			c.t.Fatal(err)
		} else if _, transferID, isEntry := strings.Cut(string(row.Key), "/l/"); isEntry {
			keysByTransferID[transferID] = append(keysByTransferID[transferID], string(row.Key))
		}
	}
	isReported := map[string]bool{}
	for _, transaction := range slices.Concat(report.IncompleteTransactions, report.UnverifiedTransactions) {
		for _, key := range transaction.CommittedKeys {
			isReported[string(key)] = true
		}
		if transaction.CommittedKeyCount > len(transaction.CommittedKeys) { // A large group of batches names only some of its keys.
			return
		}
	}
	for _, keys := range keysByTransferID {
		if len(keys) == 1 && !isReported[keys[0]] {
			c.t.Errorf("the ledger entry %q has no counterpart, and the report %+v does not name it", keys[0], report)
		}
	}
}

func TestRecoverRebuildsMetaFromASurvivingMember(t *testing.T) {
	c := startWalletCluster(t)
	c.runCommand("snapshot", "hold", "report")
	c.requireFailure("needs no recovery", "recover", "meta", "--accept-data-loss")
	c.waitForReplicatedHold()
	c.destroyDisks(c.members[:2]...)
	c.waitForExit(c.startCommand("status", "--timeout", "5s"), 2, c.members[0].Address+" does not respond", c.members[2].Address+" runs",
		"`perkv recover meta`")
	c.recoverMeta(c.members[:2])
	if holds := c.getStatus().Holds; !slices.ContainsFunc(holds, func(hold admin.Hold) bool { return hold.Name == "report" }) {
		t.Errorf("holds=%+v: expected the hold of the surviving member", holds)
	}
}

// waitForReplicatedHold waits until the last member has applied a later change than the hold.
func (c *walletCluster) waitForReplicatedHold() {
	c.runCommand("settings", "set", "store-repair-delay", "77s")
	waitUntil(c.t, "the last member has the setting", func() bool {
		session, err := admin.OpenSession(c.t.Context(), []string{c.members[2].Address}, nil)
		if err != nil {
			return false
		}
		defer session.Close()
		return session.Meta.GetCluster().Settings.GetStoreRepairDelayMs() == 77_000
	})
}

func TestRecoverRebuildsMetaFromTheStores(t *testing.T) {
	c := startWalletCluster(t)
	c.destroyDisks(c.members...)
	c.waitForExit(c.startCommand("status"), 2, "`perkv recover meta`")
	c.recoverMeta(c.members, "--stores", c.stores[0].Address+","+c.stores[1].Address+","+c.stores[2].Address)
}

// recoverMeta starts the lost members on empty directories, follows the documented steps, and verifies every ledger.
func (c *walletCluster) recoverMeta(lost []*localcluster.Node, arguments ...string) {
	for _, member := range lost {
		restartNode(c.t, member)
		waitUntil(c.t, "the empty member listens", func() bool { return isListening(member.Address) })
	}
	arguments = append([]string{"recover", "meta"}, arguments...)
	requireText(c.t, c.waitForExit(c.startCommand(arguments...), 1, "nothing has changed"), "proven by the witnesses")
	requireText(c.t, c.runCommand(append(arguments, "--accept-data-loss")...), "Meta serves again")
	c.waitUntilReplicated()
	sendSignal(c.t, c.bench.Process.Pid, syscall.SIGKILL)
	c.runCommand(c.listBenchArguments("500ms")...)
	if balanceSum, _ := c.sumWallets(c.getTimestamp()); balanceSum != recoveredWalletCount*recoveredBalance {
		c.t.Errorf("balance_sum=%d: expected %d", balanceSum, recoveredWalletCount*recoveredBalance)
	}
	requireText(c.t, c.runCommand("incident", "list"), "meta_recovered")
}
