package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
)

const (
	// The backup is audited auditsPerInterval times in the shorter of FullInterval and Retention, within these bounds.
	auditsPerInterval                  = 8
	minAuditInterval, maxAuditInterval = 500 * time.Millisecond, 5 * time.Minute
	maxBaseFailureDelay                = time.Minute
)

var errForeignBackup = errors.New("another backup has replaced this one")

// runBases takes each base when it is due, and expires old objects. It ends with ctx, or with errForeignBackup.
func (u *uploader) runBases(ctx context.Context) error {
	auditInterval := min(max(min(u.FullInterval, u.Retention)/auditsPerInterval, minAuditInterval), maxAuditInterval)
	for failureDelay := time.Duration(0); ; {
		err := u.maintainBases(ctx)
		if ctx.Err() != nil || errors.Is(err, errForeignBackup) {
			return err
		}
		delay := auditInterval
		if u.updateState(func() { u.baseErr = err }); err == nil {
			failureDelay = 0
		} else {
			u.reportRetry(err)
			failureDelay = min(max(2*failureDelay, minAuditInterval), maxBaseFailureDelay)
			delay = failureDelay
		}
		select {
		case <-time.After(delay):
		case <-u.gapSignal:
		case <-ctx.Done():
			return nil
		}
	}
}

func (u *uploader) maintainBases(ctx context.Context) error {
	c, err := u.auditBackup(ctx)
	if err != nil {
		return err
	}
	var isDue bool
	u.updateState(func() { isDue = u.baseTS == 0 || kv.GetTime(u.cursorTS).Sub(kv.GetTime(u.baseTS)) >= u.FullInterval })
	if isDue {
		if err := c.deleteUnfinishedBases(ctx, max(u.runTS, u.lastAttemptTS+1)); err != nil {
			return err
		}
		if err := u.takeBase(ctx); err != nil {
			return fmt.Errorf("take a base backup: %w", err)
		}
		c, err = u.auditBackup(ctx)
		if err != nil {
			return err
		}
	}
	// The promoted cluster may have no backup yet, and the commits that it lacks have yet to be reconciled.
	if err := c.checkPromotion(ctx); err != nil {
		return fmt.Errorf("nothing expires: %w", err)
	}
	if cutoffTime := kv.GetTime(u.getCursor()).Add(-u.Retention); cutoffTime.UnixMilli() > 0 {
		return c.expireObjects(ctx, kv.NewTimestamp(cutoffTime))
	}
	return nil
}

// auditBackup finds out from the store what is restorable, and so notices objects that another program has deleted.
func (u *uploader) auditBackup(ctx context.Context) (*catalog, error) {
	cursorTS := u.getCursor()
	names, err := u.listDirectory(ctx, "", "")
	if err == nil && !slices.Contains(names, descriptorName) {
		err = u.writeDescriptor(ctx)
	}
	if err != nil {
		return nil, err
	}
	c, err := u.openCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if c.BackupID != u.descriptor.BackupID || c.ClusterID != u.descriptor.ClusterID {
		return nil, fmt.Errorf("%w in %s, from cluster %s: choose an empty location", errForeignBackup, u.Store.GetLocation(), c.ClusterID)
	}
	base, err := c.findOptionalBase(ctx, 0)
	if err != nil {
		return nil, err
	}
	var baseTS, chainEndTS kv.Timestamp
	if base != nil {
		chain, err := c.listChain(ctx, base.Timestamp, cursorTS)
		if err != nil {
			return nil, err
		}
		if chainEndTS = chain.endTS; chainEndTS >= cursorTS {
			baseTS = base.Timestamp
		}
	}
	u.updateState(func() { u.baseTS, u.chainEndTS = baseTS, chainEndTS })
	return c, nil
}

func (u *uploader) takeBase(ctx context.Context) error {
	// A failure of the base also closes its snapshot, which must not hold back GC during a long outage of the store.
	options := u.Options
	options.startJob()
	var snapshot *client.Snapshot
	if err := options.retryStep(ctx, func(ctx context.Context) (err error) {
		snapshot, err = u.session.Client.OpenSnapshot(ctx)
		return err
	}); err != nil {
		return err
	}
	defer snapshot.Close()
	u.lastAttemptTS = kv.Timestamp(snapshot.GetTimestamp())
	summary, err := options.copySnapshot(ctx, u.session, snapshot, formatBaseDirectory(u.lastAttemptTS, u.descriptor.ClusterID))
	if err == nil {
		u.reportEvent("stored a base with %d rows (%s) at %s", summary.RowCount, humanize.Bytes(uint64(summary.DataSize)), FormatTimestamp(summary.Timestamp))
	}
	return err
}
