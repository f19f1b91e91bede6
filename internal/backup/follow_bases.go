package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

const (
	// The backup is audited auditsPerInterval times in the shorter of FullInterval and Retention, within these bounds.
	auditsPerInterval                  = 8
	minAuditInterval, maxAuditInterval = 500 * time.Millisecond, 5 * time.Minute
	maxBaseFailureDelay                = time.Minute
	cursorPollInterval                 = 50 * time.Millisecond
)

// runBases takes each base when it is due, and expires old objects. It ends with ctx, or with errForeignBackup.
func (u *uploader) runBases(ctx context.Context) error {
	auditInterval := min(max(min(u.FullInterval, u.Retention)/auditsPerInterval, minAuditInterval), maxAuditInterval)
	for failureDelay := time.Duration(0); ; {
		baseErr, deletionErr := u.maintainBases(ctx)
		if ctx.Err() != nil || errors.Is(baseErr, errForeignBackup) {
			return baseErr
		}
		err, delay := cmp.Or(baseErr, deletionErr), auditInterval
		if u.updateState(func() { u.baseErr = err }); err != nil {
			u.reportRetry(err)
		}
		if baseErr == nil {
			failureDelay = 0
		} else {
			failureDelay = min(max(2*failureDelay, minAuditInterval), maxBaseFailureDelay)
			delay = failureDelay
		}
		select {
		case <-time.After(delay):
		case <-u.auditSignal:
		case <-ctx.Done():
			return nil
		}
	}
}

// maintainBases deletes first, because a base may need the space. A failed deletion does not prevent the base.
func (u *uploader) maintainBases(ctx context.Context) (baseErr, deletionErr error) {
	c, err := u.auditBackup(ctx)
	if err != nil {
		return err, nil
	}
	deletionErr = u.expireBackup(ctx, c)
	if isDue, err := u.isBaseDue(ctx); !isDue {
		return err, deletionErr
	}
	deletionErr = cmp.Or(deletionErr, c.deleteUnfinishedBases(ctx, max(u.runTS, u.lastAttemptTS+1)))
	if err := u.takeBase(ctx); err != nil {
		return fmt.Errorf("take a base backup: %w", err), deletionErr
	}
	_, err = u.auditBackup(ctx)
	return err, deletionErr
}

// takeBase finishes a base only once the stored log has reached it. A recovery that gives up commits of the base then also
// gives up commits of the log, which causes a gap.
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
	uptimeMs, err := u.fetchUptimeMs(ctx)
	if err != nil {
		return err
	}
	directory := formatBaseDirectory(u.lastAttemptTS, u.descriptor.ClusterID)
	summary, err := options.copySnapshot(ctx, u.session, snapshot, directory, func(ctx context.Context) error {
		if err := options.putObject(ctx, directory+uptimeRecordName, encodeJSON(uptimeRecord{uptimeMs})); err != nil {
			return err
		}
		if err := u.updateLineage(ctx, &options); err != nil {
			return err
		}
		if err := u.waitForLog(ctx, &options, u.lastAttemptTS); err != nil {
			return err
		}
		return options.retryStep(ctx, func(ctx context.Context) error { return u.checkBaseHistory(ctx, u.lastAttemptTS) })
	})
	if err == nil {
		u.reportEvent("stored a base with %d rows (%s) at %s", summary.RowCount, humanize.Bytes(uint64(summary.DataSize)), FormatTimestamp(summary.Timestamp))
	}
	return err
}

// checkBaseHistory is checkSameHistory for the unfinished base at ts, which may have read a lost commit that the log lacks.
func (u *uploader) checkBaseHistory(ctx context.Context, ts kv.Timestamp) error {
	err := u.checkSameHistory(ctx, ts)
	u.updateState(func() {
		if err == nil && ts < u.comparisonTS {
			err = fmt.Errorf("%w, before %s", errHistoryChanged, FormatTimestamp(u.comparisonTS))
		}
	})
	return err
}

// updateLineage rewrites the descriptor if the cluster has been promoted since the backup began. A new base follows each promotion.
func (u *uploader) updateLineage(ctx context.Context, job *Options) error {
	status, err := job.fetchStatus(ctx, u.session)
	if err != nil || status.Lineage.GetPromotionEpoch() <= u.descriptor.PromotionEpoch {
		return err
	}
	updated := u.descriptor
	updated.PromotionEpoch, updated.ReplacedClusterIDs = status.Lineage.PromotionEpoch, status.Lineage.ReplacedClusterIds
	return job.putObject(ctx, descriptorName, encodeJSON(updated))
}

// waitForLog returns once the cursor has reached ts. The cursor's advance counts as progress of job.
func (u *uploader) waitForLog(ctx context.Context, job *Options, ts kv.Timestamp) error {
	return job.retryStep(ctx, func(ctx context.Context) error {
		for cursorTS := u.getCursor(); cursorTS < ts; {
			if err := retry.Sleep(ctx, cursorPollInterval); err != nil {
				return fmt.Errorf("the log has only reached %s: %w", FormatTimestamp(cursorTS), err)
			}
			if currentTS := u.getCursor(); currentTS > cursorTS {
				cursorTS = currentTS
				job.progress.recordProgress()
			}
		}
		return nil
	})
}
