package backup

import (
	"cmp"
	"context"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
)

// auditBackup finds out from the store what is restorable, and so notices objects that another program has deleted. It fills each
// gap after the newest base for which the cluster still has the changes.
func (u *uploader) auditBackup(ctx context.Context) (*catalog, error) {
	for filledTS := kv.Timestamp(0); ; {
		cursorTS := u.getCursor()
		c, base, chain, err := u.listNewestChain(ctx, cursorTS)
		if err != nil {
			return nil, err
		}
		hasGap := base != nil && chain.endTS < cursorTS
		u.updateState(func() {
			if u.baseTS, u.chainEndTS = 0, chain.endTS; base != nil && !hasGap {
				u.baseTS = base.Timestamp
			}
			if u.baseTS != 0 && u.logStartTS <= cursorTS { // The chain covers each interval that the log has skipped since the base.
				u.logStartTS = 0
			}
		})
		if !hasGap || chain.endTS < filledTS {
			return c, nil
		}
		filledTS = min(cmp.Or(chain.gapEndTS, cursorTS), cursorTS)
		if err := u.fillGap(ctx, chain.endTS, filledTS); isHistoryLost(err) {
			return c, nil
		} else if err != nil {
			return nil, err
		}
		u.reportEvent("filled a gap in the log from %s to %s", FormatTimestamp(chain.endTS), FormatTimestamp(filledTS))
	}
}

// listNewestChain returns the newest usable base, or nil, and the chain from it to untilTS.
func (u *uploader) listNewestChain(ctx context.Context, untilTS kv.Timestamp) (c *catalog, base *manifest, chain *logChain, err error) {
	if err := u.retryStorage(ctx, u.guard.checkDescriptor); err != nil {
		return nil, nil, nil, err
	}
	c, err = u.openCatalog(ctx)
	if err == nil {
		base, err = c.findOptionalBase(ctx, 0)
	}
	if chain = (&logChain{}); err == nil && base != nil {
		chain, err = c.listChain(ctx, base.Timestamp, untilTS)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	return c, base, chain, u.retryStorage(ctx, u.guard.checkDescriptor)
}

// fillGap stores the changes in (afterTS, untilTS], unless a recovery has made them differ from the stored ones on either side.
func (u *uploader) fillGap(ctx context.Context, afterTS, untilTS kv.Timestamp) error {
	options := u.Options
	options.startJob()
	return options.retryStep(ctx, func(ctx context.Context) error {
		snapshot, err := u.session.Client.OpenSnapshotAt(ctx, client.Timestamp(afterTS)) // It holds back GC.
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return u.copyChanges(ctx, logSegment{afterTS: afterTS, untilTS: untilTS, storedTS: untilTS,
			recordObject: func(_ context.Context, entry logEntry, _ lastWrites) error {
				afterTS = entry.untilTS
				options.progress.recordProgress()
				return nil
			},
		})
	})
}
