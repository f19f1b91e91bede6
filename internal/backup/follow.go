package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// finalFlushTimeout bounds the upload of the last commits, after the context has ended.
const finalFlushTimeout = 5 * time.Second

// ContinuousOptions configures a continuous backup. Each duration is positive.
type ContinuousOptions struct {
	Options
	FullInterval time.Duration // Between two bases.
	Retention    time.Duration // For which a timestamp stays restorable.
	HoldTTL      time.Duration // For which the cluster keeps its changes while the log makes no progress.
}

// uploader runs a continuous backup. The store holds its only durable state, and meta only its reports.
type uploader struct {
	ContinuousOptions
	session     *admin.Session
	descriptor  descriptor
	runTS       kv.Timestamp
	guard       *guardedStore // It is also Store, once the backup has started.
	auditSignal chan struct{} // The log has skipped an interval, or lost an object.
	// resumedBaseTS is that of the newest base at the start. Cluster version 2 could finish a base before the log had reached it.
	resumedBaseTS kv.Timestamp

	lastAttemptTS kv.Timestamp // Of the last base that runBases has begun. A later one belongs to a process that has taken over.

	mutex      sync.Mutex
	cursorTS   kv.Timestamp // The log is stored from logStartTS to it.
	logStartTS kv.Timestamp
	writtenTS  kv.Timestamp // The end of the last log object whose write has begun.
	history    history
	lastWrites lastWrites // At cursorTS.
	// comparisonTS is that of the last ruleOutLoss that has succeeded. It does not cover a base that was unfinished then.
	comparisonTS kv.Timestamp
	// baseTS is that of a base from which the log had no gap at the last audit, or 0. chainEndTS was restorable then.
	baseTS, chainEndTS kv.Timestamp
	logErr, baseErr    error // The last results.
}

// RunContinuousBackup creates or resumes the continuous backup in options.Store, and returns its newest restorable timestamp. Once
// started, it outlasts every failure. It ends when another process takes over, or with ctx, after it has stored the commits up to then.
func RunContinuousBackup(ctx context.Context, session *admin.Session, options ContinuousOptions) (kv.Timestamp, error) {
	u := &uploader{ContinuousOptions: options, session: session, auditSignal: make(chan struct{}, 1)}
	u.startJob()
	if err := u.startBackup(ctx); err != nil {
		return 0, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return u.runReports(groupContext) })
	group.Go(func() error { return u.runLog(groupContext) })
	group.Go(func() error { return u.runBases(groupContext) })
	if err := group.Wait(); ctx.Err() == nil {
		return 0, err
	}
	return u.stopBackup(context.WithoutCancel(ctx))
}

func (u *uploader) startBackup(ctx context.Context) error {
	if _, err := u.loadStatus(ctx, u.session); err != nil {
		return err
	}
	if !version.DecodePair(u.session.Meta.GetCluster().ClusterVersion).Active.Includes(version.ContinuousBackup) {
		return errors.New("a continuous backup needs a finalized upgrade: run `perkv upgrade finalize`, or omit --follow")
	}
	if current, err := u.loadMarker(ctx, u.session); err != nil || current != nil {
		return cmp.Or(err, errUnfinishedSource)
	}
	status, err := u.fetchStatus(ctx, u.session)
	if err != nil {
		return err
	}
	c, err := u.openOwnCatalog(ctx, status)
	if err != nil {
		return err
	}
	u.descriptor, u.guard = c.descriptor, &guardedStore{Store: u.Store, descriptor: c.descriptor, auditSignal: u.auditSignal, checkCopy: u.checkCopy}
	u.Store = u.guard
	base, err := c.findOptionalBase(ctx, 0)
	if err != nil {
		return err
	}
	if base != nil {
		u.resumedBaseTS = base.Timestamp
		u.guard.witnessName.Store(new(base.directory + manifestName))
	}
	// The location may be an empty mount point with a stray end record, or have received the descriptor of a concurrent first run.
	if err := u.retryStorage(ctx, u.guard.checkDescriptor); err != nil {
		return err
	}
	// The restorable timestamp can be that of a base, which a log of cluster version 2 has not reached.
	if restorableTS := findBackupRecord(status, c.BackupID).GetRestorableTs(); restorableTS > u.resumedBaseTS {
		if err := u.checkCopy(ctx, restorableTS); err != nil {
			return err
		}
	}
	record, err := c.readEndRecord(ctx)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	u.history = record.history
	u.cursorTS, err = c.findCursor(ctx, max(record.EndTS, record.HistoryStartTS, findBackupRecord(status, c.BackupID).GetCursorTs()))
	if err != nil {
		return err
	}
	if u.lastWrites, err = c.loadLastWrites(ctx, record, u.cursorTS); err != nil {
		return err
	}
	if u.cursorTS != 0 {
		u.reportEvent("resuming the backup in %s after %s", u.Store.GetLocation(), FormatTimestamp(u.cursorTS))
	}
	u.runTS, err = u.fetchTimestamp(ctx, u.session)
	if err != nil {
		return err
	}
	if u.cursorTS > u.runTS {
		return fmt.Errorf("%s ends at %s, which the cluster has not reached: choose an empty location", u.Store.GetLocation(), FormatTimestamp(u.cursorTS))
	}
	u.cursorTS = cmp.Or(u.cursorTS, u.runTS)
	return u.retryStep(ctx, func(ctx context.Context) error {
		if err := u.sendReport(ctx, 0); !errors.Is(err, errHistoryChanged) { // runLog then leaves a gap.
			return err
		}
		return nil
	})
}

// findBackupRecord returns the record with backupID in status, or nil.
func findBackupRecord(status *pb.GetStatusResponse, backupID string) *pb.BackupRecord {
	for _, record := range status.Backups {
		if record.BackupId == backupID {
			return record
		}
	}
	return nil
}

// findCursor returns the latest timestamp that the log is known to have reached, or 0 for a new backup. A listing alone could
// name one before recordedTS, whose changes GC has deleted. The audit finds the objects that are really absent.
func (c *catalog) findCursor(ctx context.Context, recordedTS kv.Timestamp) (kv.Timestamp, error) {
	cursorTS, err := c.findLogEnd(ctx, recordedTS)
	if cursorTS == 0 && len(c.bases) > 0 {
		cursorTS = c.bases[len(c.bases)-1].timestamp
	}
	return cursorTS, err
}

// stopBackup stores the commits up to the present.
func (u *uploader) stopBackup(ctx context.Context) (kv.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, finalFlushTimeout)
	defer cancel()
	stopTS, err := u.session.Meta.GetTimestamp(ctx)
	if err == nil {
		err = u.extendLog(ctx, stopTS)
	}
	if err == nil {
		_, err = u.auditBackup(ctx)
	}
	if err == nil {
		_ = u.sendReport(ctx, 0) // The store alone decides what is restorable.
	}
	restorableTS := u.buildRecord().RestorableTs
	switch {
	case restorableTS == 0 && err == nil:
		return 0, errors.New("stopped before the first base was finished, so nothing can be restored: run the same command again")
	case restorableTS == 0:
		return 0, fmt.Errorf("stopped without a base that is known to be usable (%v): run the same command again", err)
	case restorableTS < stopTS || err != nil:
		return 0, fmt.Errorf("stopped with the commits up to %s, and without proof of the later ones (%v): run the same command again",
			FormatTimestamp(restorableTS), cmp.Or(err, errors.New("the log has a gap, and no base follows it")))
	}
	return restorableTS, nil
}

func (u *uploader) updateState(update func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	update()
}

func (u *uploader) buildRecord() *pb.BackupRecord {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	record := &pb.BackupRecord{
		BackupId: u.descriptor.BackupID, Location: u.formatLocation(), RunTs: u.runTS, CursorTs: u.cursorTS,
		RestorableTs: u.chainEndTS, Failure: formatFailure(cmp.Or(u.logErr, u.baseErr)), IsMaintenanceFailing: u.baseErr != nil,
	}
	if u.baseTS != 0 && u.baseTS >= u.logStartTS {
		record.RestorableTs = max(u.chainEndTS, u.cursorTS)
	}
	return record
}

// skipLog continues the log after startTS, which makes a new base due.
func (u *uploader) skipLog(startTS kv.Timestamp) {
	restorableTS := u.buildRecord().RestorableTs
	u.updateState(func() { u.chainEndTS, u.logStartTS, u.cursorTS, u.lastWrites = restorableTS, startTS, startTS, nil })
	syncutil.SendSignal(u.auditSignal)
}

// runReports moves the hold and updates the status. It ends with ctx, or when another process has taken over.
func (u *uploader) runReports(ctx context.Context) error {
	for retry.Sleep(ctx, reportInterval) == nil {
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		err := u.sendReport(callContext, 0)
		cancel()
		if IsTakeover(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			u.reportRetry(err)
		}
	}
	return nil
}

// UnregisterBackup makes the cluster forget its continuous backup to location, and releases its hold. The objects remain.
func UnregisterBackup(ctx context.Context, session *admin.Session, location string) error {
	runTS, err := session.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	request := &pb.ReportBackupRequest{Record: &pb.BackupRecord{Location: strings.ToValidUTF8(location, "?"), RunTs: runTS}, IsRemoval: true}
	return session.Meta.Call(ctx, transport.MethodReportBackup, request, &pb.Empty{})
}
