package backup

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

const (
	defaultRetryTimeout = 2 * time.Minute
	workersPerStore     = 4
	maxDefaultWorkers   = 32
	progressSize        = 4 << 10 // The bytes of scanned rows for which the clock is read once.
)

// The phases that Options.ReportProgress receives.
const (
	PhaseBackup  = "back up"
	PhaseVerify  = "verify"
	PhaseRestore = "restore"
	PhaseCompare = "compare"
)

// Options configures a backup, a verification or a restore.
type Options struct {
	FS           vfs.FS
	Directory    string
	Concurrency  int           // Ranges in progress at once. 0 selects 4 for each store, and at most 32.
	RetryTimeout time.Duration // How long the job may make no progress. 0 selects 2 minutes.
	// ReportProgress, if not nil, is called from many goroutines. The sizes of PhaseBackup are estimates.
	ReportProgress func(phase string, completedSize, totalSize int64)

	progress *progressClock // Set by loadStatus.
}

// Summary describes a backup.
type Summary struct {
	ClusterID string `json:"cluster_id"` // Of the cluster that was backed up.
	Timestamp uint64 `json:"timestamp,string"`
	FileCount int    `json:"file_count"`
	RowCount  int64  `json:"row_count"`
	DataSize  int64  `json:"data_bytes"` // Of the keys and values.
	FileSize  int64  `json:"file_bytes"`
	IsResumed bool   `json:"is_resumed,omitempty"` // The restore continued an interrupted one.
}

// newProgressCounter returns a function that adds completed bytes to phase.
func (o *Options) newProgressCounter(phase string, totalSize int64) func(size int64) {
	var completedSize atomic.Int64
	return func(size int64) {
		if o.ReportProgress != nil {
			o.ReportProgress(phase, completedSize.Add(size), totalSize)
		}
	}
}

// loadStatus returns the status of the cluster, and sets the default of Concurrency from it.
func (o *Options) loadStatus(ctx context.Context, session *admin.Session) (status admin.Status, err error) {
	o.progress = &progressClock{startTime: time.Now()}
	err = o.retryStep(ctx, func(ctx context.Context) error {
		loaded, err := session.GetStatus(ctx)
		if err == nil {
			status = *loaded
		}
		return err
	})
	o.Concurrency = cmp.Or(o.Concurrency, min(workersPerStore*max(len(status.Stores), 1), maxDefaultWorkers))
	return status, err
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
		errors.Is(err, client.ErrCommitUnknown)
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
