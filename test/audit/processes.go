package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/retry"
)

const meanServiceLifetime = 15 * time.Second

// startService runs a gateway or a TiKV front end until ctx ends, and returns its address. It kills and restarts the
// process at random times, which abandons that coordinator's locks and loses its replies.
func (a *Audit) startService(ctx context.Context, role string, random *rand.Rand) (string, error) {
	ports, err := localcluster.ReservePorts(1)
	if err != nil {
		return "", err
	}
	address := localcluster.FormatAddress(ports.BasePort)
	a.tasks.Go(func() {
		defer ports.Release()
		for ctx.Err() == nil {
			lifetime := time.Duration((0.5 + random.Float64()) * float64(meanServiceLifetime))
			processContext, cancel := context.WithTimeout(ctx, lifetime)
			_, err := a.runCommand(processContext, role, "--listen", address, "--endpoints", a.endpointList)
			if processContext.Err() != nil {
				a.incrementCount("faults." + role + "_kills")
			} else if message := fmt.Sprint(err); strings.Contains(message, "\ngoroutine ") {
				a.recordFailure(message)
			} else {
				time.Sleep(100 * time.Millisecond) // The cluster is unreachable, or the port is in use.
			}
			cancel()
		}
	})
	return address, nil
}

func (a *Audit) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var log bytes.Buffer
	command := exec.CommandContext(ctx, a.config.Executable, arguments...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("perkv %s: %w\n%s", arguments[0], err, log.Bytes()[max(log.Len()-1<<16, 0):])
	}
	return output, nil
}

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
	defer a.runCommand(context.WithoutCancel(ctx), "cluster", "stop", "--directory", clusterPath) //nolint:errcheck
	if _, err = a.runCommand(ctx, "cluster", "start", "--directory", clusterPath, "--base-port", "0", "--no-gateway",
		"--meta-count", "1", "--store-count", "1", "--replica-count", "1", "--memory-limit", "1GiB"); err != nil {
		return err
	}
	restored, err := localcluster.Load(clusterPath)
	if err != nil {
		return err
	}
	if _, err = a.runCommand(ctx, "restore", "--input", backupPath, "--endpoints", restored.Endpoints[0]); err != nil {
		return err
	}
	database, err := connectClient(restored.Endpoints, false)
	if err != nil {
		return err
	}
	defer database.Close()
	read := &readRecord{Interface: "backup", EndKey: totalKeyCount}
	if err := (nativeFrontEnd{keySpace: a.keySpace, database: database}).readRows(ctx, read); err != nil {
		return err
	}
	read.Timestamp = uint64(backupTS)
	appendRecord(&a.recorder, &a.history.Reads, read, "backup.reads")
	return nil
}
