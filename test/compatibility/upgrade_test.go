package compatibility

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// upgrade is a cluster of the current version on the data directories of a fixture.
type upgrade struct {
	*scenario.Scenario
	*fixture
}

// runUpgrade starts each fixture downtime after its last commit, calls script, and compares the replicas.
func runUpgrade(t *testing.T, downtime time.Duration, script func(upgrade)) {
	runFixtures(t, func(t *testing.T, f *fixture) {
		startTime := f.Commits[len(f.Commits)-1].CommitTS.GetTime().Add(downtime)
		isExtracted := map[string]bool{}
		config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) {
			if isExtracted[n.Name] {
				return
			}
			isExtracted[n.Name] = true
			n.SetClockOffset(time.Until(startTime))
			if err := f.extractDirectory(n.Name, config.FS, config.DataDirectory); err != nil {
				t.Error(err)
			}
		}}
		testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
			defer cancel()
			u := upgrade{&scenario.Scenario{Cluster: cluster, T: t, Context: ctx, Client: cluster.MustNewClient(t)}, f}
			script(u)
			u.Require(u.CheckAllRanges(ctx))
			// A node that rejects its directory gets a new id and copies the data from the others.
			for _, n := range u.ListNodes() {
				if nodeID := u.FindNodeID(n); nodeID != f.NodeIDs[n.Name] {
					t.Errorf("%s has node_id=%d: expected %d", n.Name, nodeID, f.NodeIDs[n.Name])
				}
			}
		})
	})
}

// checkRows compares every row of snapshot, which it closes, with expected.
func checkRows(t *testing.T, snapshot *client.Snapshot, expected map[string]string) {
	t.Helper()
	defer snapshot.Close()
	rowCount := 0
	for row, err := range snapshot.ScanRange(t.Context(), nil, nil, client.ScanOptions{}) {
		requireSuccess(t, err)
		rowCount++
		if value, isExpected := expected[string(row.Key)]; !isExpected || value != string(row.Value) {
			t.Fatalf("key=%.80q read_ts=%d has value=%.64q: expected value=%.64q is_present=%t",
				row.Key, snapshot.GetTimestamp(), row.Value, value, isExpected)
		}
	}
	if rowCount != len(expected) {
		t.Fatalf("read_ts=%d has row_count=%d: expected %d", snapshot.GetTimestamp(), rowCount, len(expected))
	}
}

// finalizeUpgrade requires that opening the directories has not raised the cluster version, and that no removed node blocks it.
func (u upgrade) finalizeUpgrade() {
	u.T.Helper()
	status, err := (&admin.Session{Connection: u.Admin}).GetStatus(u.Context)
	u.Require(err)
	if status.Upgrade.ClusterVersion != u.ClusterVersion || len(status.ListNodes()) != len(u.NodeIDs) {
		u.T.Fatalf("upgrade=%+v nodes=%+v: expected cluster version %d and the nodes %v",
			status.Upgrade, status.ListNodes(), u.ClusterVersion, u.NodeIDs)
	}
	u.Require(u.FinalizeUpgrade(u.Context))
}

func (u upgrade) checkSnapshot(readTS client.Timestamp) {
	u.T.Helper()
	snapshot, err := u.Client.OpenSnapshotAt(u.Context, readTS)
	u.Require(err)
	checkRows(u.T, snapshot, u.computeRows(readTS))
}

// checkVersions reads a new snapshot and the snapshot of every commit.
func (u upgrade) checkVersions() {
	u.checkSnapshot(client.Timestamp(u.GetTimestamp()))
	for _, c := range u.Commits {
		u.checkSnapshot(c.CommitTS)
	}
}

func (u upgrade) checkTokens() {
	for _, expected := range u.Outcomes {
		commitTS, isCommitted, err := u.Client.ResolveCommit(u.Context, expected.Token)
		if err != nil || commitTS != expected.CommitTS || isCommitted != (expected.CommitTS != 0) {
			u.T.Fatalf("token of %s has commit_ts=%d is_committed=%t error=%v: expected commit_ts=%d",
				expected.Name, commitTS, isCommitted, err, expected.CommitTS)
		}
	}
}

func (u upgrade) readLockedKeys() {
	readTS := u.GetTimestamp()
	rows := u.computeRows(client.Timestamp(readTS))
	snapshot, err := u.Client.OpenSnapshotAt(u.Context, client.Timestamp(readTS))
	u.Require(err)
	defer snapshot.Close()
	values, err := snapshot.GetValues(u.Context, u.LockedKeys)
	u.Require(err)
	for _, key := range u.LockedKeys {
		value, isFound := values[string(key)]
		if expected, isExpected := rows[string(key)]; isFound != isExpected || string(value) != expected {
			u.T.Fatalf("key=%q has value=%.64q is_found=%t: expected %.64q, %t", key, value, isFound, expected, isExpected)
		}
	}
}

// overwriteLockedKeys writes each locked key in a batch that requires its expected value.
func (u upgrade) overwriteLockedKeys() {
	rows := u.computeRows(client.Timestamp(u.GetTimestamp()))
	var operations []client.Operation
	var writes []client.KeyValue
	for _, key := range u.LockedKeys {
		var expected []byte
		if value, isPresent := rows[string(key)]; isPresent {
			expected = []byte(value)
		}
		operations = append(operations, client.CompareValue(key, expected), client.SetValue(key, []byte("upgraded")))
		writes = append(writes, client.KeyValue{Key: key, Value: []byte("upgraded")})
	}
	result, err := u.Client.ExecuteBatch(u.Context, operations...)
	u.Require(err)
	u.Commits = append(u.Commits, commit{result.CommitTS, writes})
}

// Each subtest lets another code path be the first to meet the locks.
func TestReleasedDataDirectoriesKeepRowsAndOutcomes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, resolveLocks := range map[string]func(upgrade){
		"scan":   upgrade.checkVersions,
		"get":    upgrade.readLockedKeys,
		"tokens": upgrade.checkTokens,
		"write":  upgrade.overwriteLockedKeys,
		"sweep":  func(u upgrade) { u.WaitForLockCount(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUpgrade(t, time.Minute, func(u upgrade) {
				resolveLocks(u)
				u.checkTokens()
				u.checkVersions()
				u.finalizeUpgrade()
				u.overwriteLockedKeys()
				u.WaitForLockCount(0)
				u.RestartNodes(u.ListNodes()...)
				u.Require(u.WaitUntilHealthy(u.Context))
				u.checkTokens()
				u.checkVersions()
			})
		})
	}
}

// The GC retention counts the cluster's uptime, so the downtime expires nothing.
func TestReleasedVersionsAreCollectedAfterTheRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runUpgrade(t, 20*365*24*time.Hour, func(u upgrade) {
		u.finalizeUpgrade()
		u.checkTokens()
		u.checkVersions()
		time.Sleep(11 * time.Minute)
		u.checkSnapshot(u.HoldTS)
		u.Require(u.Client.DeleteHold(u.Context, "audit"))
		time.Sleep(4 * time.Minute)
		_, err := u.Client.OpenSnapshotAt(u.Context, u.Commits[len(u.Commits)-1].CommitTS)
		if !errors.Is(err, client.ErrSnapshotTooOld) {
			u.T.Fatalf("snapshot of the last commit has error=%v: expected ErrSnapshotTooOld", err)
		}
		u.checkSnapshot(client.Timestamp(u.GetTimestamp()))
	})
}

func TestReleasedBackupRestoresEveryRow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runFixtures(t, func(t *testing.T, f *fixture) {
		disk := vfs.NewMem()
		options := backup.Options{Store: objectstore.NewDirectory(disk, "/backup")}
		requireSuccess(t, f.extractDirectory("backup", disk, "/backup"))
		config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, _ *node.Config) {
			n.SetClockOffset(time.Until(f.BackupTS.GetTime().Add(time.Hour)))
		}}
		testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
			session := &admin.Session{Connection: cluster.Admin, Client: cluster.MustNewClient(t)}
			_, err := backup.RestoreBackup(t.Context(), session, backup.RestoreOptions{Options: options})
			requireSuccess(t, err)
			snapshot, err := session.Client.OpenSnapshot(t.Context())
			requireSuccess(t, err)
			checkRows(t, snapshot, f.computeRows(f.BackupTS))
		})
	})
}

func TestReleasedClusterHasACreationTimeBeforeItsFirstGCRound(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runUpgrade(t, time.Hour, func(u upgrade) {
		status, err := (&admin.Session{Connection: u.Admin}).GetStatus(u.Context)
		u.Require(err)
		creationTime, firstCommitTime := client.Timestamp(status.CreationTS).GetTime(), u.Commits[0].CommitTS.GetTime()
		const maxEstimateError = 13 * time.Second // The oldest timestamp in the meta state of 68fe341.zip is 12.2 s too late.
		// The generator adds and removes each of those nodes before its first commit.
		expectedTime := firstCommitTime.Add(-time.Duration(len(u.RemovedNodeIDs)) * 12 * time.Second)
		if creationTime.Sub(expectedTime).Abs() > maxEstimateError {
			u.T.Errorf("creation_time=%s: expected a time within %s of %s", creationTime, maxEstimateError, expectedTime)
		}
		expectedByTS := map[client.Timestamp]bool{client.NewTimestamp(firstCommitTime.AddDate(-1, 0, 0)): true}
		for _, c := range u.Commits {
			expectedByTS[c.CommitTS] = false
		}
		for readTS, expected := range expectedByTS {
			snapshot, err := u.Client.OpenSnapshotAt(u.Context, readTS)
			u.Require(err)
			isRefused, err := backup.IsBeforeCreation(u.Context, snapshot, client.Timestamp(status.CreationTS))
			if snapshot.Close(); err != nil || isRefused != expected {
				u.T.Errorf("a backup at %s has is_refused=%t, error=%v: expected %t", readTS.GetTime(), isRefused, err, expected)
			}
		}
	})
}
