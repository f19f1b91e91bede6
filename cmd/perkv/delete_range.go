package main

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/coordinator"
)

type deleteRangeCommand struct {
	spanArguments
	connectionFlags
	outputFlags
}

func (c *deleteRangeCommand) Run(ctx context.Context) error {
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
