package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
)

// idleResolvedInterval is the time between two printed resolved timestamps while nothing changes.
const idleResolvedInterval = time.Second

// changeOutput is the JSON form of a change. The key and the values are escaped.
type changeOutput struct {
	Key           string           `json:"key"`
	Value         *string          `json:"value,omitempty"`
	PreviousValue *string          `json:"previous_value,omitempty"`
	IsDeleted     bool             `json:"is_deleted"`
	CommitTS      client.Timestamp `json:"commit_ts,string"`
}

// resolvedOutput is the JSON form of a resolved timestamp.
type resolvedOutput struct {
	ResolvedTS client.Timestamp `json:"resolved_ts,string"`
}

type watchCommand struct {
	Start         bytesArgument `arg:"" optional:"" help:"First key. Default: the start of the key space."`
	End           bytesArgument `arg:"" optional:"" help:"Exclusive bound. Empty or omitted means unbounded."`
	After         timestampFlag `placeholder:"TS" help:"Print the commits after this timestamp or time. Default: now."`
	Until         timestampFlag `placeholder:"TS" help:"Exit once this timestamp or time is resolved. Default: never."`
	PreviousValue bool          `help:"Also print the value that each change has replaced."`
	escapeFlags
	connectionFlags
	outputFlags
}

func (c *watchCommand) Run(ctx context.Context) error {
	if err := c.unescapeArguments(&c.Start, &c.End); err != nil {
		return err
	}
	if c.After.isSet && c.After.value == 0 || c.Until.isSet && c.Until.value == 0 {
		return errors.New("--after or --until is 0, which predates the cluster: omit --after to start now, and --until for no end")
	}
	return c.runRetryingSession(ctx, c.Timeout, func(session *admin.Session) error {
		if err := resolveRelativeTimes(ctx, session.Client, &c.After, &c.Until); err != nil {
			return err
		}
		err := c.printChanges(ctx, session.Client)
		switch {
		case err == nil || ctx.Err() == nil:
			return err
		case c.Until.isSet:
			return errors.New("interrupted before --until: to continue, pass the last resolved timestamp as --after")
		}
		return nil // A signal is the normal end of a feed without an end.
	})
}

// printChanges waits for a failed range as long as it takes, because a large backlog is silent too. It warns after --timeout.
func (c *watchCommand) printChanges(ctx context.Context, database *client.Client) error {
	monitor := feed.NewMonitor("")
	warning := time.AfterFunc(c.Timeout, func() {
		cause := "it is reading a large backlog, or a range is unavailable"
		if err := monitor.CheckProgress(); err != nil {
			cause = err.Error()
		}
		fmt.Fprintf(errorOutput, "perkv: no timestamp was resolved within --timeout (%s), and the feed goes on: %s (see `perkv status`)\n",
			c.Timeout, cause)
	})
	defer warning.Stop()
	output := bufio.NewWriterSize(standardOutput, 64<<10)
	options := client.WatchOptions{After: c.After.value, Until: c.Until.value, IncludePreviousValue: c.PreviousValue}
	var printTime time.Time
	for batch, err := range database.WatchChanges(feed.WithMonitor(ctx, monitor), c.Start.data, c.End.data, options) {
		if err != nil {
			return err
		}
		warning.Stop() // The reader of the output may be slow.
		if len(batch.Changes) > 0 || batch.ResolvedTS == options.Until || time.Since(printTime) >= idleResolvedInterval {
			if err := c.printBatch(output, batch); err != nil {
				return err
			}
			printTime = time.Now()
		}
		warning.Reset(c.Timeout)
	}
	return nil
}

// printBatch leaves the errors of its writes to Flush, which reports the first.
func (c *watchCommand) printBatch(output *bufio.Writer, batch client.ChangeBatch) error {
	encoder := json.NewEncoder(output)
	for _, change := range batch.Changes {
		escaped := changeOutput{
			admin.EscapeBytes(change.Key), escapeValue(change.Value), escapeValue(change.PreviousValue), change.IsDeleted, change.CommitTS,
		}
		switch {
		case c.JSON:
			_ = encoder.Encode(escaped)
			continue
		case escaped.PreviousValue != nil:
			fmt.Fprintf(output, "previous\t%d\t%s\t%s\n", change.CommitTS, escaped.Key, *escaped.PreviousValue)
		}
		if change.IsDeleted {
			fmt.Fprintf(output, "delete\t%d\t%s\n", change.CommitTS, escaped.Key)
		} else {
			fmt.Fprintf(output, "put\t%d\t%s\t%s\n", change.CommitTS, escaped.Key, *escaped.Value)
		}
	}
	if c.JSON {
		_ = encoder.Encode(resolvedOutput{batch.ResolvedTS})
	} else {
		fmt.Fprintf(output, "resolved\t%d\n", batch.ResolvedTS)
	}
	return output.Flush()
}

// escapeValue maps an absent value to nil.
func escapeValue(value []byte) *string {
	if value == nil {
		return nil
	}
	return new(admin.EscapeBytes(value))
}
