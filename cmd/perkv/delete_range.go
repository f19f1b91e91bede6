package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/coordinator"
)

type deleteRangeCommand struct {
	Start     bytesArgument `arg:"" help:"First key, or the prefix with --prefix."`
	End       bytesArgument `arg:"" optional:"" help:"Exclusive bound."`
	Prefix    bool          `xor:"bound" env:"-" help:"Delete the keys that start with <start>."`
	Unbounded bool          `xor:"bound" env:"-" help:"Delete every key from <start> on."`
	escapeFlags
	connectionFlags
	outputFlags
}

// getBounds rejects an empty end or prefix, which an unset shell variable would produce.
func (c *deleteRangeCommand) getBounds() (start, end []byte, err error) {
	switch {
	case (c.Prefix || c.Unbounded) && c.End.isSet:
		return nil, nil, errors.New("<end> is set: expected none with --prefix or --unbounded")
	case c.Prefix && len(c.Start.data) == 0:
		return nil, nil, errors.New(`the prefix is empty: to delete every key, use "" --unbounded`)
	case c.Prefix:
		start, end = client.GetPrefixRange(c.Start.data)
		return start, end, nil
	case !c.Unbounded && len(c.End.data) == 0:
		return nil, nil, errors.New("<end> is empty: expected an exclusive bound, --prefix or --unbounded")
	}
	return c.Start.data, c.End.data, nil
}

func (c *deleteRangeCommand) Run(ctx context.Context) error {
	if err := c.unescapeArguments(&c.Start, &c.End); err != nil {
		return err
	}
	start, end, err := c.getBounds()
	if err != nil {
		return err
	}
	return c.runSession(ctx, func(session *admin.Session) error {
		// A span has no size limit, so --timeout applies to each transaction.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(c.Timeout, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		var output struct {
			DeletedCount int `json:"deleted_count"`
		}
		err := session.Client.DeleteRange(coordinator.WithDeletionObserver(ctx, func(keyCount int, _ []byte) {
			output.DeletedCount += keyCount
			timer.Reset(c.Timeout)
		}), start, end)
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		if err != nil && output.DeletedCount > 0 {
			return fmt.Errorf("at least %d keys are deleted, so run the command again for the rest: %w", output.DeletedCount, err)
		} else if err != nil {
			return err
		}
		return c.printLine(output, "%d", output.DeletedCount)
	})
}
