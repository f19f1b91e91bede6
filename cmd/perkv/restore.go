package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
)

type restoreCommand struct {
	Input        locationFlag  `required:"" placeholder:"URL" help:"Output of 'perkv backup': a directory or s3://BUCKET/PREFIX."`
	At           timestampFlag `placeholder:"TS" help:"Timestamp or time to restore. Default: the newest one in the backup."`
	List         bool          `help:"Print the times that the backup can restore, without connecting to a cluster."`
	VerifyOnly   bool          `help:"Check every object that the restore would use, without connecting to a cluster."`
	Follow       bool          `help:"Make the cluster a read-only standby, and apply each later change until 'perkv promote'."`
	ChangeTarget bool          `env:"-" help:"Continue an unfinished restore to another time, or with or without --follow."`
	bulkFlags
}

func (c *restoreCommand) Run(ctx context.Context) error {
	switch {
	case c.List && (c.At.isSet || c.VerifyOnly || c.Follow):
		return errors.New("--list prints every time that the backup covers: omit --at, --verify-only and --follow")
	case c.Follow && (c.At.isSet || c.VerifyOnly):
		return errors.New("--follow applies every change to a cluster: omit --at and --verify-only")
	case c.ChangeTarget && (c.List || c.VerifyOnly):
		return errors.New("--change-target applies to an unfinished restore: omit --list and --verify-only")
	case c.At.isSet && c.At.value == 0:
		return errors.New("--at is 0, which no backup covers: omit it for the newest time, or see --list")
	}
	options, err := c.buildOptions(c.Input)
	if err != nil {
		return err
	}
	options.ChangesTarget = c.ChangeTarget
	if err := c.checkRelativeTime(ctx, options); err != nil {
		return err
	}
	startTime, restoreOptions := time.Now(), backup.RestoreOptions{Options: options, TargetTS: kv.Timestamp(c.At.value)}
	switch {
	case c.List:
		return c.listBackup(ctx, options)
	case c.VerifyOnly:
		summary, err := backup.VerifyBackup(ctx, restoreOptions)
		if err != nil {
			return err
		}
		return c.printSummary("Verified", summary, startTime)
	}
	return c.runRetryingSession(ctx, c.RetryTimeout, func(session *admin.Session) error {
		if c.Follow {
			return c.followBackup(ctx, session, options)
		}
		summary, err := backup.RestoreBackup(ctx, session, restoreOptions)
		if err != nil {
			return describeBulkError(err, c.formatRemedy())
		}
		if summary.IsResumed && summary.FileCount == 0 && !c.JSON { // An earlier run has loaded the base, so summary has no rows.
			return c.printLine(summary, "Restored up to %s, continuing an earlier run, in %.1f s.", backup.FormatTimestamp(summary.Timestamp),
				time.Since(startTime).Seconds())
		}
		return c.printSummary("Restored", summary, startTime)
	})
}

// checkRelativeTime rejects a relative --at if the backup's timestamps are ahead of the local clock.
func (c *restoreCommand) checkRelativeTime(ctx context.Context, options backup.Options) error {
	if c.At.relativeText == "" {
		return nil
	}
	listing, err := backup.ListBackup(ctx, options)
	if err != nil || len(listing.Windows) == 0 {
		return err
	}
	return c.At.checkOracleLead(client.Timestamp(listing.Windows[len(listing.Windows)-1].LastTS))
}

// formatRemedy names the resolved time, because a repetition would resolve a relative --at to a later one.
func (c *restoreCommand) formatRemedy() string {
	if !c.At.isSet {
		return "run the same command again to continue"
	}
	return fmt.Sprintf("to continue, run it again with --at %d", c.At.value)
}

func (c *restoreCommand) listBackup(ctx context.Context, options backup.Options) error {
	listing, err := backup.ListBackup(ctx, options)
	if err != nil {
		return err
	}
	return c.printReport(listing, func(writer io.Writer) {
		fmt.Fprintf(writer, "Cluster %s\n\n", listing.ClusterID)
		if len(listing.Windows) == 0 {
			fmt.Fprintln(writer, "Nothing is restorable until `perkv backup --follow` has finished a base.")
			return
		}
		fmt.Fprintln(writer, "RESTORABLE FROM\tUNTIL")
		for _, window := range listing.Windows {
			fmt.Fprintf(writer, "%s\t%s\n", backup.FormatWindowStart(window), backup.FormatTimestamp(window.LastTS))
		}
		fmt.Fprintln(writer, "\nBASE\tROWS\tSIZE")
		for _, base := range listing.Bases {
			fmt.Fprintf(writer, "%s\t%d\t%s\n", backup.FormatTimestamp(base.Timestamp), base.RowCount, humanize.Bytes(uint64(base.DataSize)))
		}
	})
}

func (c *restoreCommand) followBackup(ctx context.Context, session *admin.Session, options backup.Options) error {
	isPromoted, err := backup.FollowBackup(ctx, session, options)
	if err != nil {
		return describeBulkError(err, "run the same command again to continue")
	}
	report := map[string]any{"is_promoted": isPromoted}
	if isPromoted {
		return c.printLine(report, "Stopped, because `perkv promote` has taken over.")
	}
	return c.printLine(report, "Stopped. The cluster stays a read-only standby: run the same command to resume, or `perkv promote`.")
}

type promoteCommand struct {
	NoWait               bool          `env:"-" help:"Promote at once, without the commits that 'perkv restore --follow' has yet to apply, or that a recovery has lost."`
	SourceEndpoints      commaList     `env:"-" rejectenv:"" help:"Addresses of the old primary's meta members. Makes that cluster read-only for ever, and then promotes with all of its commits."`
	SourceCertsDirectory string        `type:"path" placeholder:"DIR" help:"Certificates for --source-endpoints. Default: --certs-directory."`
	RetryTimeout         time.Duration `default:"2m" help:"Time without progress after which the command fails."`
	connectionFlags
	outputFlags
}

func (c *promoteCommand) Run(ctx context.Context) error {
	if c.RetryTimeout <= 0 {
		return fmt.Errorf("--retry-timeout is %s: expected a positive duration", c.RetryTimeout)
	}
	if err := validateAddresses("--source-endpoints", c.SourceEndpoints...); err != nil {
		return err
	}
	return c.runRetryingSession(ctx, c.Timeout, func(session *admin.Session) (err error) {
		printer := &bulkProgressPrinter{progressPrinter: newProgressPrinter()}
		options := backup.PromotionOptions{
			Options: backup.Options{RetryTimeout: c.RetryTimeout, ReportEvent: printer.printLine}, WaitsForApplier: !c.NoWait,
		}
		if len(c.SourceEndpoints) > 0 {
			if options.Source, err = c.openSource(ctx); err != nil {
				return fmt.Errorf("connect to --source-endpoints, or else isolate that cluster and omit the flag: %w", err)
			}
			defer options.Source.Close()
		}
		promotion, err := backup.PromoteStandby(ctx, session, options)
		if err != nil {
			return describeBulkError(err, "run the same command again to continue")
		}
		sourceState := "Keep that cluster stopped or isolated: it would accept commits that this one lacks. " +
			"Once it is reachable, fence it by running this command with --source-endpoints."
		if promotion.HasEveryCommit {
			sourceState = "That cluster is fenced, and no commit is lost."
		} else if promotion.IsSourceFenced {
			sourceState = "That cluster is fenced."
		}
		endText := "the timestamp that its first promotion has printed"
		if promotion.Timestamp != 0 {
			endText = backup.FormatTimestamp(promotion.Timestamp)
		}
		return c.printLine(promotion, "Promoted to epoch %d with the commits of cluster %s up to %s.\n%s\n"+
			"Give the applications --cluster-id %s, and start a backup to an empty location.", promotion.Epoch, promotion.SourceClusterID,
			endText, sourceState, admin.FormatClusterID(session.Meta.GetCluster().ClusterId))
	})
}

func (c *promoteCommand) openSource(ctx context.Context) (*admin.Session, error) {
	flags := connectionFlags{Endpoints: c.SourceEndpoints, CertsDirectory: cmp.Or(c.SourceCertsDirectory, c.CertsDirectory), Timeout: c.Timeout}
	tlsConfig, err := flags.loadTLS()
	if err != nil {
		return nil, err
	}
	return flags.openSession(ctx, tlsConfig, c.Timeout)
}
