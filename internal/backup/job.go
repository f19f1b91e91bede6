package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	defaultRetryTimeout = 2 * time.Minute
	workersPerStore     = 4
	maxDefaultWorkers   = 32
	progressSize        = 4 << 10 // The bytes of scanned rows for which the clock is read once.
	warningInterval     = 10 * time.Second

	// timeLayout is RFC 3339 with the precision of a timestamp.
	timeLayout = "2006-01-02T15:04:05.000Z07:00"
)

// Options configures a backup, a verification or a restore.
type Options struct {
	Store        objectstore.Store
	Concurrency  int           // Ranges in progress at once. 0 selects 4 for each store, and at most 32.
	RetryTimeout time.Duration // How long the job may make no progress. 0 selects 2 minutes.
	// ChangesTarget lets a restore continue an unfinished one that has another time, or that differs in whether it follows.
	ChangesTarget bool
	// The callbacks may be nil, and are called from many goroutines. ReportEvent receives a line for the operator.
	ReportProgress func(Progress)
	ReportEvent    func(line string)

	// startJob sets these.
	progress *progressClock
	warnings *rate.Sometimes
}

// Summary describes a backup, or the part of it that a restore has used.
type Summary struct {
	ClusterID string `json:"cluster_id"` // Of the cluster that was backed up.
	Timestamp uint64 `json:"timestamp,string"`
	// The next four fields describe the base.
	FileCount   int   `json:"file_count"`
	RowCount    int64 `json:"row_count"`
	DataSize    int64 `json:"data_bytes"` // Of the keys and values.
	FileSize    int64 `json:"file_bytes"`
	ChangeCount int64 `json:"change_count,omitempty"` // The changes after the base that this run has read from the log.
	IsResumed   bool  `json:"is_resumed,omitempty"`   // The restore continued an interrupted one.
}

// takeoverError ends a process that a later one has replaced.
type takeoverError string

func (e takeoverError) Error() string { return string(e) }

// IsTakeover reports whether err has ended a backup or a restore because another process continues it.
func IsTakeover(err error) bool {
	_, isTakeover := errors.AsType[takeoverError](err)
	return isTakeover
}

func (o *Options) startJob() {
	o.progress, o.warnings = &progressClock{startTime: time.Now()}, &rate.Sometimes{First: 1, Interval: warningInterval}
}

func (o *Options) reportEvent(format string, arguments ...any) {
	if o.ReportEvent != nil {
		o.ReportEvent(fmt.Sprintf(format, arguments...))
	}
}

// reportRetry reports a failure that the job outlasts, unless it has just reported one.
func (o *Options) reportRetry(err error) {
	o.warnings.Do(func() { o.reportEvent("retrying after a failure: %v", err) })
}

// loadStatus returns the status of the cluster, and sets the default of Concurrency from it.
func (o *Options) loadStatus(ctx context.Context, session *admin.Session) (status admin.Status, err error) {
	err = o.retryStep(ctx, func(ctx context.Context) error {
		loaded, err := session.GetConfirmedStatus(ctx)
		if err == nil {
			status = *loaded
		}
		return err
	})
	o.Concurrency = cmp.Or(o.Concurrency, min(workersPerStore*max(len(status.Stores), 1), maxDefaultWorkers))
	return status, err
}

func (o *Options) callMeta(ctx context.Context, session *admin.Session, method transport.Method, request transport.Message) error {
	return o.retryStep(ctx, func(ctx context.Context) error { return session.Meta.Call(ctx, method, request, &pb.Empty{}) })
}

func (o *Options) fetchTimestamp(ctx context.Context, session *admin.Session) (ts kv.Timestamp, err error) {
	err = o.retryStep(ctx, func(ctx context.Context) (err error) {
		ts, err = session.Meta.GetTimestamp(ctx)
		return err
	})
	return ts, err
}

// FormatTimestamp returns ts with its time, for a message.
func FormatTimestamp(ts kv.Timestamp) string {
	return fmt.Sprintf("%d (%s)", ts, kv.GetTime(ts).UTC().Format(timeLayout))
}

// runInParallel calls run for each index below count, and stops at the first failure.
func runInParallel(ctx context.Context, concurrency, count int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// retryStep repeats the idempotent step until it succeeds or fails permanently, or the job has made no progress for
// RetryTimeout.
func (o *Options) retryStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := o.progress.newContext(ctx, cmp.Or(o.RetryTimeout, defaultRetryTimeout))
	defer cancel()
	backoff := retry.Backoff{Initial: 10 * time.Millisecond, Maximum: time.Second}
	for {
		if err := step(ctx); !isTransient(err) || backoff.Wait(ctx) != nil {
			return err
		}
	}
}

func isTransient(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) ||
		errors.Is(err, client.ErrCommitUnknown) || errors.Is(err, objectstore.ErrUnavailable) || kv.HasCode(err, pb.Code_CODE_OVERLOADED)
}

// scanSpan visits the rows of [startKey, endKey) once each. Rows count as progress.
func (o *Options) scanSpan(
	ctx context.Context, snapshot *client.Snapshot, startKey, endKey []byte, visit func(client.KeyValue) error,
) error {
	for {
		var lastKey []byte
		var visitErr error
		unrecordedSize := progressSize
		err := o.retryStep(ctx, func(ctx context.Context) error {
			for row, err := range snapshot.ScanRange(ctx, startKey, endKey, client.ScanOptions{}) {
				if err != nil && lastKey != nil {
					return errInterruptedScan
				} else if err != nil {
					return err
				}
				if unrecordedSize += len(row.Key) + len(row.Value); unrecordedSize >= progressSize {
					unrecordedSize = 0
					o.progress.recordProgress()
				}
				if lastKey, visitErr = row.Key, visit(row); visitErr != nil {
					break
				}
			}
			return nil
		})
		if !errors.Is(err, errInterruptedScan) {
			return cmp.Or(visitErr, err)
		}
		startKey = kv.GetNextKey(lastKey)
	}
}

// errInterruptedScan ends a step that failed after some progress, so that the next one gets a new timeout.
var errInterruptedScan = errors.New("scan interrupted")
