package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
)

// These equal the defaults of the flags.
const (
	defaultFullInterval    = 24 * time.Hour
	defaultBackupRetention = 840 * time.Hour
	defaultBackupHoldTTL   = 24 * time.Hour
)

type backupCommand struct {
	Output       locationFlag  `required:"" placeholder:"URL" help:"Directory or s3://BUCKET/PREFIX: an empty one, or that of the backup to resume."`
	At           timestampFlag `placeholder:"TS" help:"Timestamp or time to back up. Default: now."`
	Follow       bool          `help:"Go on with every later change, until a signal. Run again, it resumes."`
	FullInterval time.Duration `default:"24h" help:"With --follow, the time between two base backups."`
	Retention    time.Duration `default:"840h" help:"With --follow, how far back a restore can go. Older objects are deleted."`
	HoldTTL      time.Duration `name:"hold-ttl" default:"24h" help:"With --follow, how long the cluster keeps its changes for a backup that makes no progress."`
	Unregister   bool          `env:"-" rejectenv:"" help:"Make the cluster forget a stopped continuous backup, and release its hold. The objects remain."`
	bulkFlags
}

func (c *backupCommand) Run(ctx context.Context) error {
	switch {
	case c.Follow && c.At.isSet:
		return errors.New("--follow starts now, and --at selects a single snapshot: expected one of them")
	case c.Unregister && (c.Follow || c.At.isSet):
		return errors.New("--unregister makes no backup: omit --follow and --at")
	case !c.Follow && (c.FullInterval != defaultFullInterval || c.Retention != defaultBackupRetention || c.HoldTTL != defaultBackupHoldTTL):
		return errors.New("--full-interval, --retention and --hold-ttl apply to a continuous backup: add --follow")
	case min(c.FullInterval, c.Retention, c.HoldTTL) < time.Second:
		return fmt.Errorf("--full-interval is %s, --retention %s and --hold-ttl %s: expected at least 1s each", c.FullInterval, c.Retention, c.HoldTTL)
	case c.Unregister:
		return c.unregisterBackup(ctx)
	}
	options, err := c.buildOptions(c.Output)
	if err != nil {
		return err
	}
	startTime := time.Now()
	return c.runRetryingSession(ctx, c.RetryTimeout, func(session *admin.Session) error {
		if c.Follow {
			return c.followCluster(ctx, session, options)
		}
		summary, err := c.copySnapshot(ctx, session, options)
		if err != nil {
			return describeBulkError(err, "no backup was made")
		}
		return c.printSummary("Backed up", summary, startTime)
	})
}

func (c *backupCommand) copySnapshot(ctx context.Context, session *admin.Session, options backup.Options) (backup.Summary, error) {
	openContext, cancel := context.WithTimeout(ctx, c.RetryTimeout)
	defer cancel()
	snapshot, err := c.At.openSnapshot(openContext, session.Client)
	if err != nil {
		return backup.Summary{}, err
	}
	defer snapshot.Close()
	if err := c.checkTimestamp(openContext, session, snapshot); err != nil {
		return backup.Summary{}, err
	}
	return backup.CreateBackup(ctx, session, snapshot, options)
}

// checkTimestamp refuses an --at before the cluster's creation. The safe point does so only after the first GC round.
func (c *backupCommand) checkTimestamp(ctx context.Context, session *admin.Session, snapshot *client.Snapshot) error {
	if !c.At.isSet {
		return nil
	}
	status, err := session.GetStatus(ctx)
	if err != nil {
		return err
	}
	if isEarlier, err := backup.IsBeforeCreation(ctx, snapshot, client.Timestamp(status.CreationTS)); err != nil || !isEarlier {
		return err
	}
	return fmt.Errorf("--at is %s, when the cluster had no row: expected a time after the cluster's creation, by %s",
		formatTimestamp(uint64(c.At.value)), formatTimestamp(status.CreationTS))
}

func (c *backupCommand) followCluster(ctx context.Context, session *admin.Session, options backup.Options) error {
	restorableTS, err := backup.RunContinuousBackup(ctx, session, backup.ContinuousOptions{
		Options: options, FullInterval: c.FullInterval, Retention: c.Retention, HoldTTL: c.HoldTTL,
	})
	if err != nil {
		return describeBulkError(err, "run the same command again to continue")
	}
	report := struct {
		Timestamp uint64 `json:"timestamp,string"`
	}{restorableTS}
	return c.printLine(report, "Stopped with every commit up to %s. Run the same command to resume, or add --unregister instead of "+
		"--follow to end the backup for good.", backup.FormatTimestamp(restorableTS))
}

func (c *backupCommand) unregisterBackup(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		if err := backup.UnregisterBackup(ctx, session, string(c.Output)); err != nil {
			return err
		}
		return c.printLine(map[string]any{"location": c.Output}, "The cluster no longer waits for the backup to %s.", c.Output)
	})
}

// printBackups prints the lines of `perkv status` about continuous backups and a standby.
func printBackups(writer io.Writer, status *admin.Status) {
	formatLag := func(seconds float64, failure string) string {
		if failure != "" {
			return fmt.Sprintf("lag %.1fs, failing: %s", seconds, admin.EscapeBytes([]byte(failure)))
		}
		return fmt.Sprintf("lag %.1fs", seconds)
	}
	for _, record := range status.Backups {
		state := "without a base yet"
		if record.RestorableTS != 0 {
			state = "restorable up to " + formatTimestamp(record.RestorableTS)
		}
		fmt.Fprintf(writer, "Backup:\t%s, %s, %s\n", admin.EscapeBytes([]byte(record.Location)), state, formatLag(record.LagSeconds, record.Failure))
	}
	switch restore := status.Restore; {
	case restore == nil:
	case restore.State == admin.RestoreStandby:
		fmt.Fprintf(writer, "Standby:\tread-only, of cluster %s at %s, %s\n", restore.SourceClusterID, formatTimestamp(restore.AppliedTS),
			formatLag(restore.LagSeconds, restore.Failure))
	case restore.State == admin.RestoreLoading:
		fmt.Fprintf(writer, "Restore:\tloading %s, and serving no request\n", admin.EscapeBytes([]byte(restore.Location)))
	default:
		fmt.Fprintf(writer, "Restored:\tfrom cluster %s at %s\n", restore.SourceClusterID, formatTimestamp(restore.AppliedTS))
	}
}
