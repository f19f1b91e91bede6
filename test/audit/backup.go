package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
)

// auditBackup takes a backup, restores it into a new local cluster, and records that cluster's content as a read at
// the backup's timestamp. A backup that fails during a fault is repeated; a restore is not.
func (a *Audit) auditBackup(roundContext context.Context) error {
	directory, err := os.MkdirTemp(a.config.OutputDirectory, "backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	backupPath, clusterPath := filepath.Join(directory, "backup"), filepath.Join(directory, "cluster")
	ctx, cancel := context.WithTimeout(context.WithoutCancel(roundContext), resolveTimeout)
	defer cancel()
	var output []byte
	invokeTime := a.getTime()
	if err := retry.WaitUntil(ctx, func() (err error) {
		output, err = a.runCommand(ctx, "backup", "--output", backupPath, "--endpoints", a.endpointList, "--json")
		if err != nil {
			a.incrementCount("backup.read_errors")
		}
		return err
	}); err != nil {
		return err
	}
	var summary struct{ Timestamp json.Number }
	if err := json.Unmarshal(output, &summary); err != nil {
		return err
	}
	backupTS, _ := summary.Timestamp.Int64()
	backup := readRecord{interval: interval{invokeTime, a.getTime()}, Timestamp: uint64(backupTS), EndKey: totalKeyCount}
	defer a.runCommand(context.WithoutCancel(ctx), "cluster", "stop", "--directory", clusterPath) //nolint:errcheck
	if _, err = a.runCommand(ctx, "cluster", "start", "--directory", clusterPath, "--base-port", "0", "--tikv",
		"--meta-count", "1", "--store-count", "1", "--replica-count", "1", "--memory-limit", "1GiB"); err != nil {
		return err
	}
	restored, err := localcluster.Load(clusterPath)
	if err != nil {
		return err
	}
	frontEnds, closeFrontEnds, err := a.connectFrontEnds(restored.Endpoints, restored.GatewayAddress, restored.TiKVEndpoints[0])
	defer closeFrontEnds()
	if err != nil {
		return err
	}
	if _, err = a.runCommand(ctx, "restore", "--input", backupPath, "--endpoints", restored.Endpoints[0]); err != nil {
		return err
	}
	return a.readRestoredCluster(ctx, frontEnds, backup)
}

// readRestoredCluster records the content of a restored cluster as the result of backup. That cluster has no earlier
// history, so each interface must refuse a read at the backup's timestamp.
func (a *Audit) readRestoredCluster(ctx context.Context, frontEnds map[string]frontEnd, backup readRecord) error {
	for _, name := range []string{"tikv", "gateway", "merged", "grpc", "native"} {
		if read := backup; frontEnds[name].readRows(ctx, &read) == nil {
			return fmt.Errorf("%s read %d rows at backup_ts=%d: expected an error", name, len(read.Rows), backup.Timestamp)
		}
	}
	current := &readRecord{EndKey: backup.EndKey}
	if err := frontEnds["native"].readRows(ctx, current); err != nil {
		return err
	} else if current.Timestamp <= backup.Timestamp {
		return fmt.Errorf("the restored cluster issued timestamp=%d: expected one above %d", current.Timestamp, backup.Timestamp)
	}
	backup.Interface, backup.Rows = "backup", current.Rows
	appendRecord(&a.recorder, &a.history.Reads, &backup, "backup.reads")
	return nil
}
