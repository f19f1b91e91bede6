package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/eventlog"
)

// sinceFlag is a positive duration, or the time since a value of a timestampFlag.
type sinceFlag time.Duration

// Decode implements kong.MapperValue.
func (f *sinceFlag) Decode(ctx *kong.DecodeContext) error {
	text, err := popName(ctx, "duration")
	if err != nil {
		return err
	}
	duration, err := parseDuration(text)
	if err != nil {
		currentTime := time.Now()
		if ts, timeErr := parseTimestamp(text, currentTime); timeErr == nil {
			duration = currentTime.Sub(ts.GetTime()).Round(time.Millisecond)
		}
	}
	if *f = sinceFlag(duration); duration <= 0 {
		return fmt.Errorf("got %q: expected a positive duration such as 1h, or a past time with its zone such as 2030-01-31T14:30:00Z", text)
	}
	return nil
}

type eventsCommand struct {
	Since sinceFlag `default:"1h" help:"How far to look back: a duration or a time. The servers keep 24h."`
	connectionFlags
	outputFlags
}

func (c *eventsCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		duration := min(time.Duration(c.Since), eventlog.Retention)
		history, err := session.GetHistory(ctx, duration)
		if err != nil {
			return err
		}
		return c.printReport(history, func(writer io.Writer) { printHistory(writer, history, duration) })
	})
}

func printHistory(writer io.Writer, history *admin.History, duration time.Duration) {
	if len(history.Events) == 0 {
		fmt.Fprintf(writer, "No event in the last %s.\n", duration)
	} else {
		fmt.Fprintln(writer, "TIME\tKIND\tNODE\tADDRESS\tCOUNT\tLONGEST\tDETAIL")
	}
	for _, e := range history.Events {
		nodeID, address, summary := "-", "-", e.Summary
		if e.Address != "" {
			nodeID, address = fmt.Sprint(e.NodeID), e.Address
		}
		if e.EndTime.Sub(e.Time) > event.MaxGap {
			summary += " (until " + e.EndTime.Format(time.RFC3339) + ")"
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", e.Time.Format("2006-01-02T15:04:05.000Z07:00"), e.Kind, nodeID, address, e.Count,
			event.GetDuration(int64(e.DurationMS*1000)), summary)
	}
	if history.OmittedEventCount > 0 {
		fmt.Fprintf(writer, "%d less important events are omitted: lower --since.\n", history.OmittedEventCount)
	}
	if len(history.Clients) > 0 {
		fmt.Fprintln(writer, "\nCLIENT\tREADS\tWRITES\tBULK CALLS\tERRORS\tREAD P99\tWRITE P99")
	}
	for _, load := range history.Clients {
		fmt.Fprintf(writer, "%s\t%d\t%d\t%d\t%d\t%.1f ms\t%.1f ms\n", load.Name, load.ReadCount, load.WriteCount, load.BulkCount,
			load.ErrorCount, load.ReadP99MS, load.WriteP99MS)
	}
}
