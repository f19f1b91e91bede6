package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/workload"
)

const (
	maxBulkConcurrency = 1024
	bulkHeapSize       = 1 << 30 // Page faults on its buffers otherwise take most of the time of a short job.
)

// bulkFlags is embedded in backup and restore.
type bulkFlags struct {
	Concurrency  int           `placeholder:"COUNT" help:"Ranges in progress at once. Default: 4 for each store, up to 32."`
	RetryTimeout time.Duration `default:"2m" help:"Time without progress after which the command fails."`
	connectionFlags
	outputFlags
}

// runJob calls run and prints its summary after verb.
func (f *bulkFlags) runJob(directory, verb string, run func(backup.Options) (backup.Summary, error)) error {
	if f.Concurrency < 0 || f.Concurrency > maxBulkConcurrency {
		return fmt.Errorf("--concurrency is %d: expected 0 (automatic) to %d", f.Concurrency, maxBulkConcurrency)
	}
	if f.RetryTimeout <= 0 {
		return fmt.Errorf("--retry-timeout is %s: expected a positive duration", f.RetryTimeout)
	}
	process.AdviseHugePages(bulkHeapSize)
	progress, startTime := newProgressPrinter(), time.Now()
	summary, err := run(backup.Options{
		FS: backup.NewDiskFS(), Directory: directory, Concurrency: f.Concurrency, RetryTimeout: f.RetryTimeout,
		ReportProgress: func(phase string, completedSize, totalSize int64) {
			totalMB := totalSize/1e6 + 1
			completedMB := int64(float64(completedSize) / float64(max(totalSize, 1)) * float64(totalMB))
			progress.printPhase(workload.Phase(phase+" (MB)"), completedMB, totalMB)
		},
	})
	if err != nil {
		return err
	}
	seconds := time.Since(startTime).Seconds()
	report := struct {
		backup.Summary
		Seconds     float64 `json:"seconds"`
		MBPerSecond float64 `json:"mb_per_second"`
	}{summary, seconds, float64(summary.DataSize) / 1e6 / seconds}
	return f.printLine(report, "%s %d rows at timestamp %d: %s in %d files of %s, in %.1f s (%.0f MB/s).",
		verb, summary.RowCount, summary.Timestamp, humanize.Bytes(uint64(summary.DataSize)), summary.FileCount,
		humanize.Bytes(uint64(summary.FileSize)), seconds, report.MBPerSecond)
}

type backupCommand struct {
	Output string        `required:"" type:"path" placeholder:"DIR" help:"Absent or empty directory for the backup."`
	At     timestampFlag `placeholder:"TS" help:"Timestamp or RFC 3339 time to back up. Default: now."`
	bulkFlags
}

func (c *backupCommand) Run(ctx context.Context) error {
	return c.runJob(c.Output, "Backed up", func(options backup.Options) (summary backup.Summary, err error) {
		err = c.runRetryingSession(ctx, c.RetryTimeout, func(session *admin.Session) error {
			openContext, cancel := context.WithTimeout(ctx, c.RetryTimeout)
			defer cancel()
			snapshot, err := c.At.openSnapshot(openContext, session.Client)
			if err != nil {
				return describeBulkError(err, "no backup was made")
			}
			defer snapshot.Close()
			if err := c.checkTimestamp(openContext, session, snapshot); err != nil {
				return describeBulkError(err, "no backup was made")
			}
			summary, err = backup.CreateBackup(ctx, session, snapshot, options)
			return describeBulkError(err, "no backup was made")
		})
		return summary, err
	})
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

type restoreCommand struct {
	Input      string `required:"" type:"path" placeholder:"DIR" help:"Output of 'perkv backup'."`
	VerifyOnly bool   `help:"Check every file of the backup, without connecting to a cluster."`
	bulkFlags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if c.VerifyOnly {
		return c.runJob(c.Input, "Verified", func(options backup.Options) (backup.Summary, error) {
			return backup.VerifyBackup(ctx, options)
		})
	}
	return c.runJob(c.Input, "Restored", func(options backup.Options) (summary backup.Summary, err error) {
		err = c.runRetryingSession(ctx, c.RetryTimeout, func(session *admin.Session) error {
			summary, err = backup.RestoreBackup(ctx, session, options)
			return describeBulkError(err, "run the same command again to continue")
		})
		return summary, err
	})
}

// describeBulkError adds remedy to an interruption or a timeout. It does not wrap such an error, because runSession
// would then name --timeout, which does not apply.
func describeBulkError(err error, remedy string) error {
	switch {
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("interrupted (%v): %s", err, remedy)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("no progress within --retry-timeout (%v): check `perkv status`: %s", err, remedy)
	}
	return err
}
