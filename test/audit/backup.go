package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
)

// auditBackups checks a single backup, or with isContinuous a continuous one and its standby.
func (a *Audit) auditBackups(roundContext context.Context, isContinuous bool) error {
	directory, err := os.MkdirTemp(a.config.OutputDirectory, "backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(roundContext), 2*resolveTimeout)
	defer cancel()
	if isContinuous {
		return a.auditStandby(ctx, roundContext, directory)
	}
	// A backup that fails during a fault is repeated; a restore is not.
	backupPath := filepath.Join(directory, "backup")
	var summary struct{ Timestamp json.Number }
	if err := retry.WaitUntil(ctx, func() error {
		err := a.runJSONCommand(ctx, &summary, "backup", "--output", backupPath, "--endpoints", a.endpointList)
		if err != nil {
			a.incrementCount("backup.read_errors")
		}
		return err
	}); err != nil {
		return err
	}
	backupTS, _ := summary.Timestamp.Int64()
	return a.restoreBackup(ctx, backupPath, filepath.Join(directory, "cluster"), "backup", uint64(backupTS))
}

// clusterCopy is a local cluster that receives a backup.
type clusterCopy struct {
	endpoint    string
	frontEnds   map[string]frontEnd
	stopCluster func() // Only its first call has an effect.
}

// startCopy starts an empty cluster in directory. Call stopCluster after an error too.
func (a *Audit) startCopy(ctx context.Context, directory string) (target *clusterCopy, err error) {
	closeFrontEnds := func() {}
	target = &clusterCopy{stopCluster: sync.OnceFunc(func() {
		closeFrontEnds()
		_, _ = a.runCommand(context.WithoutCancel(ctx), "cluster", "stop", "--directory", directory) // It fails if the start has.
	})}
	if _, err = a.runCommand(ctx, "cluster", "start", "--directory", directory, "--base-port", "0", "--tikv",
		"--meta-count", "1", "--store-count", "1", "--replica-count", "1", "--memory-limit", "1GiB"); err != nil {
		return target, err
	}
	started, err := localcluster.Load(directory)
	if err != nil {
		return target, err
	}
	target.endpoint = started.Endpoints[0]
	target.frontEnds, closeFrontEnds, err = a.connectFrontEnds(started.Endpoints, started.GatewayAddress, started.TiKVEndpoints[0])
	return target, err
}

// restoreBackup restores timestamp into a new cluster, and records that cluster's content as a read of interfaceName.
func (a *Audit) restoreBackup(ctx context.Context, backupPath, clusterPath, interfaceName string, timestamp uint64) error {
	target, err := a.startCopy(ctx, clusterPath)
	defer target.stopCluster()
	if err != nil {
		return err
	}
	if _, err = a.runCommand(ctx, "restore", "--input", backupPath, "--at", fmt.Sprint(timestamp), "--endpoints", target.endpoint); err != nil {
		return err
	}
	return a.readRestoredCluster(ctx, target, interfaceName, timestamp)
}

// readRestoredCluster records the content of target as a read at timestamp. That cluster has no earlier history, so each interface
// must refuse a read at timestamp.
func (a *Audit) readRestoredCluster(ctx context.Context, target *clusterCopy, interfaceName string, timestamp uint64) error {
	restored := readRecord{interval: interval{0, a.getTime()}, Interface: interfaceName, Timestamp: timestamp, EndKey: totalKeyCount}
	for _, name := range []string{"tikv", "gateway", "merged", "grpc", "native"} {
		if read := restored; target.frontEnds[name].readRows(ctx, &read) == nil {
			return fmt.Errorf("%s read %d rows at restored_ts=%d: expected an error", name, len(read.Rows), timestamp)
		}
	}
	current := &readRecord{EndKey: restored.EndKey}
	if err := target.frontEnds["native"].readRows(ctx, current); err != nil {
		return err
	} else if current.Timestamp <= timestamp {
		return fmt.Errorf("the restored cluster issued timestamp=%d: expected one above %d", current.Timestamp, timestamp)
	}
	restored.Rows = current.Rows
	appendRecord(&a.recorder, &a.history.Reads, &restored, interfaceName+".reads")
	return nil
}
