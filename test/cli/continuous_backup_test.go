package cli_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/s3test"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func (s *shell) startSmallCluster() *localcluster.Cluster {
	s.t.Helper()
	return s.startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway")
}

// putKey returns the commit timestamp.
func (s *shell) putKey(key, value string) uint64 {
	s.t.Helper()
	ts, err := strconv.ParseUint(s.runCommand("put", key, value), 10, 64)
	requireSuccess(s.t, err)
	return ts
}

func (s *shell) waitForBackup(ts uint64) {
	s.t.Helper()
	waitUntil(s.t, "the backup has the commit", func() bool {
		backups := s.getStatus().Backups
		return len(backups) == 1 && backups[0].RestorableTS >= ts
	})
}

func (s *shell) waitForStandby(ts uint64) {
	s.t.Helper()
	waitUntil(s.t, "the standby has the commit", func() bool {
		restore := s.getStatus().Restore
		return restore != nil && restore.State == admin.RestoreStandby && restore.AppliedTS >= ts
	})
}

func (s *shell) requireRowsOf(source *shell, ts uint64) {
	s.t.Helper()
	if actual, expected := s.runCommand("scan", "", ""), source.runCommand("scan", "", "", "--at", strconv.FormatUint(ts, 10)); actual != expected {
		s.t.Fatalf("the cluster has the rows %.200q: expected those of the source at %d, %.200q", actual, ts, expected)
	}
}

func killCommand(t *testing.T, started *invocation) {
	t.Helper()
	requireSuccess(t, started.Process.Kill())
	_ = started.Wait()
}

func writeKeyFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "key")
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestEncryptedContinuousBackupResumesAndRestoresATypedTime(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, target, directory := newShell(t), newShell(t), filepath.Join(t.TempDir(), "backup")
	keyFlag := "--encryption-key-file=" + writeKeyFile(t, strings.Repeat("0f", 32)+"\n")
	source.startSmallCluster()
	firstTS := source.putKey("confidential/a", "1")
	uploader := source.startCommand("backup", "--output", directory, "--follow", keyFlag)
	source.waitForBackup(firstTS)
	killCommand(t, uploader)
	middleTime := client.Timestamp(source.putKey("confidential/b", "2")).GetTime().Add(time.Millisecond)
	source.runCommand("delete", "confidential/a")
	source.requireFailure("is encrypted: pass its key", "backup", "--output", directory, "--follow")
	uploader = source.startCommand("backup", "--output", directory, "--follow", keyFlag)
	source.waitForBackup(source.putKey("confidential/c", "3"))
	if status := source.runCommand("status"); !strings.Contains(status, directory+", restorable up to") {
		t.Errorf("the status is %q: expected a line for the backup", status)
	}
	lastTS := source.putKey("confidential/d", "4")
	requireSuccess(t, uploader.Process.Signal(syscall.SIGTERM))
	source.waitForExit(uploader, 0, "resuming the backup")
	source.runCommand("backup", "--output", directory+"/", "--unregister")
	requireSuccess(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("confidential")) || bytes.Contains(content, []byte("cluster_id")) {
			t.Errorf("%s is not encrypted", path)
		}
		return err
	}))

	listing := decodeJSON[backup.Listing](t, target.runCommand("restore", "--input", directory, "--list", "--json", keyFlag))
	if len(listing.Windows) != 1 || listing.Windows[0].LastTS < lastTS {
		t.Fatalf("listing=%+v: expected one window up to at least %d", listing, lastTS)
	}
	printedTimes := regexp.MustCompile(`\((\S+Z)\)`).FindAllStringSubmatch(target.runCommand("restore", "--input", directory, "--list", keyFlag), 2)
	for _, printed := range printedTimes {
		target.runCommand("restore", "--input", directory, "--verify-only", "--at", printed[1], keyFlag)
	}
	target.startSmallCluster()
	target.requireFailure("another key", "restore", "--input", directory, "--encryption-key-file", writeKeyFile(t, strings.Repeat("1", 64)))
	target.requireFailure("does not cover that time", "restore", "--input", directory, "--at", "1 hour ago", keyFlag)
	target.runCommand("restore", "--input", directory, "--at", middleTime.In(time.FixedZone("", 3600)).Format("2006-01-02 15:04:05.000 -0700"), keyFlag)
	target.requireRowsOf(source, uint64(client.NewTimestamp(middleTime)))
}

func TestStandbyFollowsABackupInS3ThroughOutagesAndIsPromoted(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	bucket, source, standby := s3test.CreateBucket(t), newShell(t), newShell(t)
	for _, s := range []*shell{source, standby} {
		s.setVariable("AWS_ACCESS_KEY_ID", s3test.AccessKey)
		s.setVariable("AWS_SECRET_ACCESS_KEY", s3test.SecretKey)
		s.setVariable("AWS_ENDPOINT_URL", bucket.Endpoint)
		s.startSmallCluster()
	}
	location, benchArguments := "s3://"+bucket.Name+"/continuous", strings.Fields("bench wallet --wallet-count 2000 --rate 100 --duration")
	source.runCommand(append(benchArguments, "100ms")...)
	source.runCommand("backup", "--output", "s3://"+bucket.Name+"/single")
	source.requireFailure("expected an empty or absent", "backup", "--output", "s3://"+bucket.Name+"/single")
	standby.runCommand("restore", "--input", "s3://"+bucket.Name+"/single", "--verify-only")
	load := source.startCommand(append(benchArguments, "100s", "--coordinator-crash-rate", "0.05")...)
	source.startCommand("backup", "--output", location, "--follow")
	source.waitForBackup(source.putKey("step", "base"))
	applier := standby.startCommand("restore", "--input", location, "--follow")
	standby.waitForStandby(source.putKey("step", "standby"))
	standby.requireFailure("read-only standby", "put", "step", "foreign")

	for _, fault := range []s3test.Fault{s3test.ResetRequests, s3test.LoseResponses, s3test.SlowDown} {
		bucket.SetFault(fault)
		faultCount := bucket.GetFaultCount()
		waitUntil(t, "the status shows the outage", func() bool {
			return bucket.GetFaultCount() > faultCount+5 && source.getStatus().Backups[0].Failure != ""
		})
		outageTS := source.putKey("step", "outage")
		if restorableTS := source.getStatus().Backups[0].RestorableTS; restorableTS >= outageTS {
			t.Fatalf("restorable_ts=%d during an outage: expected less than %d", restorableTS, outageTS)
		}
	}
	killCommand(t, applier)
	applier = standby.startCommand("restore", "--input", location, "--follow")
	bucket.SetFault(s3test.NoFault)
	standby.waitForStandby(source.putKey("step", "resumed"))

	storedTS := source.putKey("step", "stored")
	source.waitForBackup(storedTS)
	promotion := decodeJSON[backup.Promotion](t, standby.runCommand("promote", "--json"))
	killCommand(t, load)
	standby.waitForExit(applier, 0)
	standby.requireRowsOf(source, promotion.Timestamp)
	if repeated := decodeJSON[backup.Promotion](t, standby.runCommand("promote", "--json")); repeated != promotion {
		t.Errorf("the second promotion is %+v: expected %+v", repeated, promotion)
	}
	standby.runCommand(append(benchArguments, "500ms")...) // It checks the sum of the balances.
	standby.requireFailure("another cluster", "put", "step", "stale", "--cluster-id", promotion.SourceClusterID)
}

func TestClusterStartRestartsAStandby(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	source, standby, location := newShell(t), newShell(t), t.TempDir()
	source.startSmallCluster()
	directory := standby.startSmallCluster().Directory
	source.startCommand("backup", "--output", location, "--follow")
	standby.startCommand("restore", "--input", location, "--follow")
	standby.waitForStandby(source.putKey("step", "before"))
	standby.runCommand("cluster", "stop", "--directory", directory)
	standby.runCommand("cluster", "start", "--directory", directory)
	lastTS := source.putKey("step", "after")
	standby.waitForStandby(lastTS)
	standby.requireRowsOf(source, lastTS)
	standby.runCommand("promote")
	standby.waitForExit(standby.startCommand("promote"), 0, "already writable")
}

func TestBackupFlagsThatContradictEachOtherAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	for arguments, fragment := range map[string]string{
		"backup --output DIR --retention 7d":                           "add --follow",
		"backup --output DIR --follow --full-interval 0s":              "at least 1s",
		"backup --output DIR --follow --at 5":                          "expected one of them",
		"backup --output DIR --encryption-key-file DIR/absent":         "--encryption-key-file",
		"backup --output s3://127.0.0.1:9/bucket":                      "--s3-endpoint",
		"backup --output s3://bucket --s3-endpoint http://127.0.0.1:9": "AWS_ACCESS_KEY_ID",
		"restore --input DIR --follow --at 5":                          "omit --at",
		"restore --input DIR --list":                                   "manifest.json is not found",
		"restore --input DIR/absent --list":                            "absent is not found",
		"restore --input DIR --verify-only --at 2030-01-31T10:00":      "time zone",
	} {
		s.requireFailure(fragment, strings.Fields(strings.ReplaceAll(arguments, "DIR", directory))...)
	}
}
