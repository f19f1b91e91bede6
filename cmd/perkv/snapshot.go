package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta"
)

type snapshotCommand struct {
	Hold    snapshotHoldCommand    `cmd:"" help:"Keep a timestamp readable, and print it."`
	List    snapshotListCommand    `cmd:"" help:"List the holds, oldest first."`
	Release snapshotReleaseCommand `cmd:"" help:"Delete a hold."`
}

// holdName refuses bytes that are not UTF-8. Their replacement would make two names select one hold.
type holdName string

func (n *holdName) Decode(ctx *kong.DecodeContext) error {
	text, err := popText(ctx, "name")
	if err == nil && !utf8.ValidString(text) {
		return fmt.Errorf("the name is %.64q: expected UTF-8", text)
	}
	*n = holdName(text)
	return err
}

type snapshotHoldCommand struct {
	Name    holdName      `arg:"" help:"Name of the hold."`
	At      timestampFlag `placeholder:"TS" help:"Timestamp or time to hold, also a future one. Default: now."`
	TTL     time.Duration `default:"24h" help:"Time after which the hold expires. For a future --at, it starts then."`
	Replace bool          `env:"-" help:"Move an existing hold of that name, whose snapshot may then be lost."`
	connectionFlags
	outputFlags
}

func (c *snapshotHoldCommand) Run(ctx context.Context) error {
	if c.TTL < time.Millisecond {
		return fmt.Errorf("--ttl is %s: expected at least 1ms", c.TTL)
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		currentTS, err := session.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		ts := client.Timestamp(currentTS)
		if c.At.isSet {
			if err := c.At.adjustToOracle(ts); err != nil {
				return err
			}
			ts = c.At.value
		}
		existing, _, err := findHold(ctx, session, c.Name)
		if err != nil {
			return err
		}
		if existing != nil && existing.Timestamp != uint64(ts) && !c.Replace {
			return fmt.Errorf("the hold %q exists at %s: choose another name, renew it with --at %d, or move it with --replace",
				c.Name, formatTimestamp(existing.Timestamp), existing.Timestamp)
		}
		if err := session.Client.CreateHold(ctx, string(c.Name), ts, c.TTL); err != nil {
			return err
		}
		lead := kv.GetHoldLead(kv.Timestamp(ts), currentTS)
		hold := admin.Hold{Name: string(c.Name), Timestamp: uint64(ts), RemainingTTLMS: uint64(lead.Milliseconds() + c.TTL.Milliseconds())}
		return c.printLine(hold, "%d", ts)
	})
}

// findHold returns nil if the status lists no hold of that name. isComplete reports whether it lists every hold.
func findHold(ctx context.Context, session *admin.Session, name holdName) (hold *admin.Hold, isComplete bool, err error) {
	status, err := session.GetConfirmedStatus(ctx)
	if err != nil {
		return nil, false, err
	}
	if index := slices.IndexFunc(status.Holds, func(hold admin.Hold) bool { return hold.Name == string(name) }); index >= 0 {
		hold = &status.Holds[index]
	}
	return hold, len(status.Holds) < meta.MaxStatusHoldCount, nil
}

type snapshotListCommand struct {
	connectionFlags
	outputFlags
}

func (c *snapshotListCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetConfirmedStatus(ctx)
		if err != nil {
			return err
		}
		if len(status.Holds) == meta.MaxStatusHoldCount {
			fmt.Fprintf(errorOutput, "perkv: only the oldest %d holds are listed\n", meta.MaxStatusHoldCount)
		}
		if !c.JSON {
			return c.printReport(nil, func(writer io.Writer) { printHolds(writer, status.Holds) })
		}
		for _, hold := range status.Holds {
			if err := c.printReport(hold, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

func printHolds(writer io.Writer, holds []admin.Hold) {
	fmt.Fprintln(writer, "HOLD\tTIMESTAMP\tEXPIRES IN")
	for _, hold := range holds {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", admin.EscapeBytes([]byte(hold.Name)), formatTimestamp(hold.Timestamp),
			formatMilliseconds(hold.RemainingTTLMS))
	}
}

type snapshotReleaseCommand struct {
	Name holdName `arg:"" help:"Name of the hold."`
	connectionFlags
}

func (c *snapshotReleaseCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		hold, isComplete, err := findHold(ctx, session, c.Name)
		if err != nil {
			return err
		}
		if hold == nil && isComplete {
			return negativeAnswerError{fmt.Errorf("there is no hold %q: it has expired, or has another name in `perkv snapshot list`", c.Name)}
		}
		return session.Client.DeleteHold(ctx, string(c.Name))
	})
}
