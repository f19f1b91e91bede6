package main

import (
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/perkv/perkv/internal/admin"
)

type snapshotCommand struct {
	Hold    snapshotHoldCommand    `cmd:"" help:"Keep a timestamp readable, and print it."`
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
	Name holdName      `arg:"" help:"Name of the hold. An existing hold of that name is replaced."`
	At   timestampFlag `placeholder:"TS" help:"Timestamp or time to hold. Default: now."`
	TTL  time.Duration `default:"24h" help:"Time after which the hold expires."`
	connectionFlags
	outputFlags
}

func (c *snapshotHoldCommand) Run(ctx context.Context) error {
	if c.TTL < time.Millisecond {
		return fmt.Errorf("--ttl is %s: expected at least 1ms", c.TTL)
	}
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		snapshot, err := c.At.openSnapshot(ctx, session.Client)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		ts := snapshot.GetTimestamp()
		if err := session.Client.CreateHold(ctx, string(c.Name), ts, c.TTL); err != nil {
			return err
		}
		hold := admin.Hold{Name: string(c.Name), Timestamp: uint64(ts), RemainingTTLMS: uint64(c.TTL.Milliseconds())}
		return c.printLine(hold, "%d", ts)
	})
}

type snapshotReleaseCommand struct {
	Name holdName `arg:"" help:"Name of the hold."`
	connectionFlags
}

func (c *snapshotReleaseCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		return session.Client.DeleteHold(ctx, string(c.Name))
	})
}
