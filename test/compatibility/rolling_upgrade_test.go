package compatibility

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/version"
)

const (
	rangeChangeTimeout = 15 * time.Second
	// A store saves the meta members' log positions, as their witness, even before it registers.
	witnessFiles  = "meta-positions$"
	noFiles       = "^$"
	rejectionText = "start the newer binary on the (same )?data directory"
)

func TestRollingUpgradeUnderTheWalletMix(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, releases := range map[string][2]release{
		"a125263":              {firstUpgradableRelease, firstUpgradableRelease},
		"469ac2b4 unfinalized": {firstUpgradableRelease, previousRelease},
		"469ac2b4":             {previousRelease, previousRelease},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(t, startOldCluster(t, releases[0], releases[1], 4))
		})
	}
}

func runRollingUpgrade(t *testing.T, c *processCluster) {
	member, store, removedStore := c.nodes[0], c.nodes[3], c.nodes[6]
	lateMember, lateStore := c.createNode("meta"), c.createNode("store")
	stopLoad := c.startWalletLoad()
	startTime := time.Now()
	runStep := func(name string, step func()) {
		t.Logf("%s: %s", time.Since(startTime).Round(time.Second/10), name)
		step()
		c.waitUntilHealthy()
		c.checkAllRanges()
	}

	if c.initialVersion == version.Version1 {
		c.requireRejectedNewCommands()
	}
	runStep("remove a store under the old release", func() { c.removeStore(removedStore) })
	runStep("send snapshots from old nodes to new ones, which then lead and split beside old followers", func() {
		newStore := c.createNode("store")
		c.startProcess(newStore, c.newBinary)
		c.startProcess(c.createNode("meta"), c.newBinary)
		c.waitUntilHealthy()
		c.moveLeaderTo(newStore)
		c.waitUntil("split a range", func(ctx context.Context) error { return c.session.SplitRange(ctx, []byte{0}) })
		c.requireRejectedFinalization()
	})
	runStep("upgrade node by node", func() {
		for index, n := range c.listRunningNodes() {
			if n.binary == c.oldBinary {
				c.restartNode(n, []syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL}[index%3], c.newBinary)
			}
		}
		c.requireUpgradeState(admin.UpgradeReady)
	})
	runStep("return a store and the meta members to the old binary, and send snapshots from new nodes to old ones", func() {
		c.restartNode(store, syscall.SIGKILL, c.oldBinary)
		for _, n := range c.listRunningNodes() { // An old leader then follows a new one.
			if n.role == "meta" {
				c.restartNode(n, syscall.SIGTERM, c.oldBinary)
			}
		}
		c.requireRejectedFinalization()
		for _, n := range c.listRunningNodes() {
			if n.role == "meta" && n != member {
				c.restartNode(n, syscall.SIGTERM, c.newBinary)
			}
		}
		c.restartNode(member, syscall.SIGKILL, c.oldBinary) // Now a new member leads.
		c.startProcess(lateStore, c.oldBinary)
		c.startProcess(lateMember, c.oldBinary)
		c.waitUntilHealthy()
		c.moveLeaderTo(lateStore)
		c.requireRejectedFinalization()
	})
	runStep("upgrade them again, and keep images of their directories", func() {
		for _, n := range c.listRunningNodes() {
			if n.binary == c.oldBinary {
				c.stopProcess(n, syscall.SIGTERM)
				c.requireRejectedFinalization(n)
				if n == lateStore || n == lateMember {
					requireSuccess(t, os.CopyFS(n.dataDirectory+".image", os.DirFS(n.dataDirectory)))
				}
				c.startProcess(n, c.newBinary)
				c.waitUntilHealthy()
			}
		}
	})
	runStep("finalize while two nodes return to the old binary", func() { c.finalizeDuringRollback(c.nodes[1], c.nodes[4]) })
	runStep("start the old binary on converted, old and empty directories", func() {
		for _, n := range []*processNode{lateStore, lateMember} {
			c.stopProcess(n, syscall.SIGTERM)
			c.requireRejectedOldBinary(n, fmt.Sprint("has format version ", datadir.FormatVersion), noFiles)
			image := *n
			image.dataDirectory += ".image"
			// A meta member that finds its disk old retires its id, under every binary, before it asks to join again.
			c.requireRejectedOldBinary(&image, rejectionText, map[string]string{"meta": "^identity.json$", "store": witnessFiles}[n.role])
			c.startProcess(n, c.newBinary)
			c.waitUntilHealthy()
			c.requireRejectedOldBinary(c.createNode(n.role), rejectionText, "^(LOCK|identity.json)$")
		}
	})
	runStep("run both clients on the finalized cluster", stopLoad)
	c.requireUpgradeState(admin.UpgradeFinalized)
}

// checkAllRanges runs `range check` until every voter has produced a checksum, and ends the test at once if two differ.
func (c *processCluster) checkAllRanges() {
	c.t.Helper()
	c.waitUntil("compare the replicas", func(ctx context.Context) error {
		output, err := c.runCommand(ctx, c.newBinary, "range", "check", "--json")
		for line := range strings.Lines(string(output)) {
			var check admin.RangeCheck
			requireSuccess(c.t, json.Unmarshal([]byte(line), &check))
			checksums := map[string]bool{}
			for _, replica := range check.Replicas {
				if replica.Failure == "" {
					checksums[replica.Checksum] = true
				}
			}
			if len(checksums) > 1 {
				c.t.Fatalf("the replicas differ: %s", line)
			}
		}
		return err
	})
}

func (c *processCluster) findNodeID(n *processNode) (nodeID kv.NodeID) {
	c.t.Helper()
	c.waitUntil("find a node id", func(ctx context.Context) error {
		status, err := c.session.GetStatus(ctx)
		if err != nil {
			return err
		}
		found, err := admin.FindNode(status.ListNodes(), n.address)
		nodeID = found.NodeID
		return err
	})
	return nodeID
}

func (c *processCluster) removeStore(n *processNode) {
	c.waitUntil("remove a store", func(ctx context.Context) error {
		_, err := c.runCommand(ctx, c.oldBinary, "node", "remove", n.address)
		return err
	})
	if exitCode, lastLine := c.waitForExit(n); exitCode != localcluster.ExitCodeRemoved {
		c.t.Fatalf("the removed store has exit_code=%d: %s", exitCode, lastLine)
	}
}

// moveLeaderTo gives n, which has started empty, a replica of the first wallets by a snapshot, and makes it the leader.
func (c *processCluster) moveLeaderTo(n *processNode) {
	c.t.Helper()
	nodeID, key := c.findNodeID(n), []byte{1}
	c.waitUntil("move a replica and its leadership", func(ctx context.Context) error {
		// Balancing or an election can cancel an accepted change, for which the attempt would wait until ctx ends.
		ctx, cancel := context.WithTimeout(ctx, rangeChangeTimeout)
		defer cancel()
		session, err := admin.OpenSession(ctx, strings.Split(c.endpoints, ","), nil) // Balancing outdates cached routes.
		if err != nil {
			return err
		}
		defer session.Close()
		route, err := session.Router.LocateKey(ctx, key)
		if err != nil {
			return err
		}
		if voters := route.Range.Membership.Voters; !slices.ContainsFunc(voters, func(id kv.ReplicaID) bool { return kv.GetNodeID(id) == nodeID }) {
			if err := session.MoveReplica(ctx, key, kv.GetNodeID(voters[0]), nodeID); err != nil {
				return err
			}
		}
		return session.TransferLeader(ctx, key, nodeID)
	})
}

// requireUpgradeState checks `upgrade status`: the state, each node's version and each directory's format.
func (c *processCluster) requireUpgradeState(expectedState string) {
	c.t.Helper()
	expectedVersion := c.initialVersion
	if expectedState == admin.UpgradeFinalized {
		expectedVersion = version.Latest
	}
	expectedFormat := int(expectedVersion) + 1
	c.waitUntil("check the upgrade status", func(ctx context.Context) error {
		output, err := c.runCommand(ctx, c.newBinary, "upgrade", "status", "--json")
		if err != nil {
			return err
		}
		var report struct {
			admin.Upgrade
			Nodes []admin.Node
		}
		requireSuccess(c.t, json.Unmarshal(output, &report))
		if report.ClusterVersion != expectedVersion {
			c.t.Fatalf("expected cluster_version=%d: %s", expectedVersion, output)
		}
		for _, n := range c.listRunningNodes() {
			if format := c.readFormatVersion(n); format != expectedFormat {
				c.t.Fatalf("%s has format_version=%d: expected %d", n.dataDirectory, format, expectedFormat)
			}
			expectedMaximum := map[string]version.Version{c.oldBinary: c.oldRelease.maxClusterVersion, c.newBinary: version.Latest}[n.binary]
			if listed, _ := admin.FindNode(report.Nodes, n.address); listed.MaxClusterVersion != expectedMaximum || listed.Version == "" {
				return fmt.Errorf("expected a build and max_cluster_version=%d for %s: %s", expectedMaximum, n.address, output)
			}
		}
		if report.State != expectedState {
			return fmt.Errorf("expected state=%s: %s", expectedState, output)
		}
		return nil
	})
}

// requireRejectedFinalization requires that `upgrade finalize` fails, names every old node and downNodes, and changes nothing.
func (c *processCluster) requireRejectedFinalization(downNodes ...*processNode) {
	c.t.Helper()
	expectedNodes := append(slices.DeleteFunc(c.listRunningNodes(), func(n *processNode) bool { return n.binary != c.oldBinary }), downNodes...)
	_, err := c.runCommand(c.t.Context(), c.newBinary, "upgrade", "finalize")
	for _, n := range expectedNodes {
		if err == nil || !strings.Contains(err.Error(), "nothing has changed") || !strings.Contains(err.Error(), n.address) {
			c.t.Fatalf("upgrade finalize has error=%v: expected a rejection that names %s", err, n.address)
		}
	}
	if len(downNodes) == 0 {
		c.requireUpgradeState(admin.UpgradeBlocked)
	}
}

// requireRejectedNewCommands requires that each command that cluster version 1 lacks names the finalization as its remedy.
func (c *processCluster) requireRejectedNewCommands() {
	c.t.Helper()
	for _, command := range []string{"settings set gc-retention 1h", "node maintain " + c.nodes[0].address, "incident acknowledge 1"} {
		if _, err := c.runCommand(c.t.Context(), c.newBinary, strings.Fields(command)...); !strings.Contains(fmt.Sprint(err), "upgrade finalize") {
			c.t.Fatalf("%s has error=%v: expected the advice to finalize the upgrade", command, err)
		}
	}
}

// finalizeDuringRollback makes nodes fail in the conversion of their directories, and return with the old binary.
func (c *processCluster) finalizeDuringRollback(nodes ...*processNode) {
	getTemporaryPath := func(n *processNode) string { return filepath.Join(n.dataDirectory, "identity.json.tmp") }
	for _, n := range nodes {
		requireSuccess(c.t, os.MkdirAll(filepath.Join(getTemporaryPath(n), "obstacle"), 0o755))
	}
	result := make(chan error, 1)
	go func() { // A node that a busy machine delays counts as down, and the operator repeats the command.
		result <- retry.WaitUntil(c.t.Context(), func() error {
			_, err := c.runCommand(c.t.Context(), c.newBinary, "upgrade", "finalize")
			return err
		})
	}()
	for _, n := range nodes {
		if _, lastLine := c.waitForExit(n); !strings.Contains(lastLine, "identity.json") {
			c.t.Fatalf("%s %s printed %q: expected the failed write of identity.json", n.role, n.address, lastLine)
		}
		requireSuccess(c.t, os.RemoveAll(getTemporaryPath(n)))
	}
	for _, n := range nodes {
		// The old member also rejects the first step of the finalization, if its log has that entry as committed. If its
		// first probes time out, it runs Raft in the old formats until it applies that entry.
		c.requireRejectedOldBinary(n, rejectionText+"|upgrade this member", map[string]string{"meta": "^node-", "store": witnessFiles}[n.role])
	}
	c.waitUntil("check the upgrade status", func(ctx context.Context) error {
		status, err := c.session.GetStatus(ctx)
		if err == nil && (status.Upgrade.State != admin.UpgradeFinalizing || len(status.Upgrade.Blockers) != len(nodes)) {
			err = fmt.Errorf("upgrade=%+v: expected a finalization that waits for %d nodes", status.Upgrade, len(nodes))
		}
		return err
	})
	for _, n := range nodes {
		c.startProcess(n, c.newBinary)
	}
	c.waitUntilHealthy()
	requireSuccess(c.t, <-result)
	c.requireUpgradeState(admin.UpgradeFinalized)
}

// requireRejectedOldBinary requires that the old binary exits with an error that matches errorPattern, and that it modifies only
// those files in the directory of n whose paths match mutablePattern.
func (c *processCluster) requireRejectedOldBinary(n *processNode, errorPattern, mutablePattern string) {
	c.t.Helper()
	previousHashes := hashFiles(c.t, n.dataDirectory)
	c.startProcess(n, c.oldBinary)
	exitCode, lastLine := c.waitForExit(n)
	if c.t.Log(lastLine); exitCode == 0 || !regexp.MustCompile(errorPattern).MatchString(lastLine) {
		c.t.Fatalf("the old binary on %s has exit_code=%d: expected an error that matches %q", n.dataDirectory, exitCode, errorPattern)
	}
	hashes := hashFiles(c.t, n.dataDirectory)
	for _, path := range slices.Concat(slices.Collect(maps.Keys(hashes)), slices.Collect(maps.Keys(previousHashes))) {
		if hashes[path] != previousHashes[path] && !regexp.MustCompile(mutablePattern).MatchString(path) {
			c.t.Fatalf("the old binary has changed %s in %s", path, n.dataDirectory)
		}
	}
}

// hashFiles returns the hash of each file below directory, which may be absent. It omits the ballast, which holds no data.
func hashFiles(t *testing.T, directory string) map[string]string {
	hashes := map[string]string{}
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(path, "ballast") {
			return err
		}
		content, err := fs.ReadFile(os.DirFS(directory), path)
		hashes[path] = fmt.Sprintf("%.8x", sha256.Sum256(content))
		return err
	})
	if !errors.Is(err, fs.ErrNotExist) {
		requireSuccess(t, err)
	}
	return hashes
}
