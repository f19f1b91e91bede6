package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/retry"
)

const spaceRetryInterval = time.Second

// RetryWithoutSpace calls run until it returns another result than a lack of disk space, or ctx ends. run must recover
// from its files, as after a restart.
func RetryWithoutSpace(ctx context.Context, logger *slog.Logger, run func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := run()
		if !fsutil.IsOutOfSpace(err) {
			return err
		}
		if attemptCount%60 == 0 {
			logger.Error("the disk is full: the node serves nothing until some space is freed", "error", err)
		}
		if retry.Sleep(ctx, spaceRetryInterval) != nil {
			return ctx.Err()
		}
	}
}
