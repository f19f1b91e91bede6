package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MarkerKey has a value while a restore is unfinished. The value names the backup and the run that owns the restore.
const MarkerKey = "\x00perkv/unfinished-restore"

// ErrNotEmpty reports that the cluster holds data that is not from the backup.
var ErrNotEmpty = errors.New("cluster is not empty")

var errTakenOver = errors.New("another process has taken over this restore")

type restoreJob struct {
	Options
	session     *admin.Session
	manifest    *manifest
	marker      string
	isResumed   bool
	addProgress func(size int64)
}

// VerifyBackup reads and checks every file of the backup in options.Directory.
func VerifyBackup(ctx context.Context, options Options) (Summary, error) {
	m, err := readManifest(options.FS, options.Directory)
	if err != nil {
		return Summary{}, err
	}
	return m.summarizeFiles(), verifyFiles(ctx, m, options)
}

func verifyFiles(ctx context.Context, m *manifest, options Options) error {
	addProgress := options.newProgressCounter(PhaseVerify, m.summarizeFiles().DataSize)
	readers := sync.Pool{New: func() any { return &fileReader{Options: &options} }}
	concurrency := cmp.Or(options.Concurrency, min(runtime.GOMAXPROCS(0), maxDefaultWorkers))
	return runInParallel(ctx, concurrency, len(m.Files), func(_ context.Context, index int) error {
		reader := readers.Get().(*fileReader)
		defer readers.Put(reader)
		err := reader.readFile(m, m.Files[index])
		addProgress(m.Files[index].DataSize)
		return err
	})
}

// RestoreBackup verifies the backup in options.Directory and loads it into an empty cluster, or continues an
// interrupted restore of the same backup. It requires the admin role. The rows get new commit timestamps, all above
// the backup's, and the cluster then refuses snapshots from before the last of them.
func RestoreBackup(ctx context.Context, session *admin.Session, options Options) (Summary, error) {
	m, err := readManifest(options.FS, options.Directory)
	if err != nil {
		return Summary{}, err
	}
	job := &restoreJob{Options: options, session: session, manifest: m}
	job.marker = job.formatMarkerPrefix() + rand.Text()
	status, err := job.loadStatus(ctx, session)
	if err != nil {
		return Summary{}, err
	}
	// The first check spares the verification of a large backup. claimCluster repeats it.
	if err := job.runTransaction(ctx, job.checkCluster); err != nil {
		return Summary{}, err
	}
	if err := verifyFiles(ctx, m, job.Options); err != nil {
		return Summary{}, err
	}
	err = job.retryStep(ctx, func(ctx context.Context) error {
		request := &pb.AdvanceOracleRequest{MinimumTs: m.Timestamp}
		return session.Meta.Call(ctx, transport.MethodAdvanceOracle, request, &pb.Empty{})
	})
	if err != nil {
		return Summary{}, fmt.Errorf("advance the timestamp oracle: %w", err)
	}
	err = job.runTransaction(ctx, job.claimCluster)
	if err == nil {
		err = job.loadFiles(ctx, int64(status.Settings.RangeSizeBytes))
	}
	if err == nil {
		err = job.compareCluster(ctx)
	}
	if err == nil {
		err = job.finishRestore(ctx)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("the restore is unfinished: %w", err)
	}
	summary := m.summarizeFiles()
	summary.IsResumed = job.isResumed
	return summary, nil
}

func (j *restoreJob) formatMarkerPrefix() string {
	return fmt.Sprintf("cluster_id=%s timestamp=%d run=", j.manifest.ClusterID, j.manifest.Timestamp)
}

// runTransaction commits the idempotent step.
func (j *restoreJob) runTransaction(ctx context.Context, step func(context.Context, *client.Transaction) error) error {
	return j.retryStep(ctx, func(ctx context.Context) error {
		_, err := j.session.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
			return step(ctx, transaction)
		})
		return err
	})
}

// checkCluster requires a cluster that is empty or holds an unfinished restore of the same backup.
func (j *restoreJob) checkCluster(ctx context.Context, transaction *client.Transaction) error {
	marker, hasMarker, err := transaction.GetValue(ctx, []byte(MarkerKey))
	if err != nil {
		return err
	}
	if hasMarker {
		if !strings.HasPrefix(string(marker), j.formatMarkerPrefix()) {
			return fmt.Errorf("%w: it holds an unfinished restore of another backup, %.100q: "+
				"finish that one, or use a new cluster", ErrNotEmpty, marker)
		}
		j.isResumed = j.isResumed || string(marker) != j.marker
		return nil
	}
	for row, err := range transaction.ScanRange(ctx, nil, nil, client.ScanOptions{Limit: 1}) {
		return cmp.Or(err, fmt.Errorf("%w: it holds the key %.64q: restore into a new cluster", ErrNotEmpty, row.Key))
	}
	return nil
}

func (j *restoreJob) claimCluster(ctx context.Context, transaction *client.Transaction) error {
	if err := j.checkCluster(ctx, transaction); err != nil {
		return err
	}
	return transaction.SetValue([]byte(MarkerKey), []byte(j.marker))
}

// checkOwnership fences a run that another has replaced. The read needs no lock: if the marker changes after snapshot,
// a load at snapshot skips every key that is written later.
func (j *restoreJob) checkOwnership(ctx context.Context, snapshot *client.Snapshot) error {
	marker, _, err := snapshot.GetValue(ctx, []byte(MarkerKey))
	if err == nil && string(marker) != j.marker {
		return errTakenOver
	}
	return err
}

// finishRestore discards the earlier history, in which rows are missing. It leaves that to a run that has taken over,
// whose snapshots it would invalidate. Without a marker another run has finished, and the history since then belongs to
// the applications.
func (j *restoreJob) finishRestore(ctx context.Context) error {
	var safePoint client.Timestamp
	var hasMarker bool
	if err := j.runTransaction(ctx, func(ctx context.Context, transaction *client.Transaction) (err error) {
		safePoint = transaction.GetTimestamp()
		hasMarker, err = j.findOwnMarker(ctx, transaction)
		return err
	}); err != nil || !hasMarker {
		return err
	}
	if err := j.raiseSafePoint(ctx, uint64(safePoint)); err != nil {
		return fmt.Errorf("raise the GC safe point: %w", err)
	}
	return j.runTransaction(ctx, func(ctx context.Context, transaction *client.Transaction) error {
		if hasMarker, err := j.findOwnMarker(ctx, transaction); err != nil || !hasMarker {
			return err
		}
		return transaction.DeleteKey([]byte(MarkerKey))
	})
}

// findOwnMarker fails if the marker belongs to another run.
func (j *restoreJob) findOwnMarker(ctx context.Context, transaction *client.Transaction) (hasMarker bool, err error) {
	marker, hasMarker, err := transaction.GetValue(ctx, []byte(MarkerKey))
	if hasMarker && string(marker) != j.marker {
		return false, errTakenOver
	}
	return hasMarker, err
}

// raiseSafePoint returns once meta and every range refuse the timestamps below safePoint.
func (j *restoreJob) raiseSafePoint(ctx context.Context, safePoint uint64) error {
	err := j.retryStep(ctx, func(ctx context.Context) error {
		request := &pb.AdvanceOracleRequest{MinimumTs: safePoint, DiscardsHistory: true}
		return j.session.Meta.Call(ctx, transport.MethodAdvanceOracle, request, &pb.Empty{})
	})
	for key := []byte{0}; err == nil && len(key) > 0; {
		request, response := &pb.RaiseSafePointRequest{Key: key, SafePoint: safePoint}, &pb.RaiseSafePointResponse{}
		err = j.retryStep(ctx, func(ctx context.Context) error {
			return j.session.Router.CallKey(ctx, key, transport.MethodRaiseSafePoint, request, response)
		})
		key = response.EndKey
	}
	return err
}

// loadFiles gives each group of consecutive files its own range and worker.
func (j *restoreJob) loadFiles(ctx context.Context, rangeSize int64) error {
	files, totalSize := j.manifest.Files, j.manifest.summarizeFiles().DataSize
	maxGroupSize := min(totalSize/int64(j.Concurrency), rangeSize/2)
	var firstIndexes []int
	var splitKeys [][]byte
	var groupSize int64
	for index, file := range files {
		if groupSize += file.DataSize; index == 0 {
			firstIndexes = append(firstIndexes, index)
		} else if groupSize > maxGroupSize {
			firstIndexes, splitKeys, groupSize = append(firstIndexes, index), append(splitKeys, file.FirstKey), file.DataSize
		}
	}
	if err := j.splitRanges(ctx, splitKeys); err != nil {
		return err
	}
	j.addProgress = j.newProgressCounter(PhaseRestore, totalSize)
	firstIndexes = append(firstIndexes, len(files))
	readers := sync.Pool{New: func() any { return &fileReader{Options: &j.Options} }}
	return runInParallel(ctx, j.Concurrency, len(firstIndexes)-1, func(ctx context.Context, groupIndex int) error {
		reader := readers.Get().(*fileReader)
		defer readers.Put(reader)
		for index := firstIndexes[groupIndex]; index < firstIndexes[groupIndex+1]; index++ {
			if err := j.loadFile(ctx, reader, index); err != nil {
				return err
			}
		}
		return nil
	})
}

// splitRanges tolerates a scatter that cannot finish, such as one to a store that is down, because it only costs speed.
func (j *restoreJob) splitRanges(ctx context.Context, keys [][]byte) error {
	err := j.retryStep(ctx, func(ctx context.Context) error { return j.session.Client.SplitRanges(ctx, keys) })
	if isTransient(err) {
		return ctx.Err()
	}
	return err
}

func (j *restoreJob) loadFile(ctx context.Context, reader *fileReader, index int) error {
	err := reader.readFile(j.manifest, j.manifest.Files[index])
	if err != nil {
		return err
	}
	rows := reader.listRows()
	if j.isResumed {
		rows, err = j.skipLoadedRows(ctx, index, rows)
	}
	for err == nil && len(rows) > 0 {
		part := rows[:countPartRows(rows)]
		err = j.retryStep(ctx, func(ctx context.Context) error {
			snapshot, err := j.session.Client.OpenSnapshot(ctx)
			if err != nil {
				return err
			}
			defer snapshot.Close()
			if err := j.checkOwnership(ctx, snapshot); err != nil {
				return err
			}
			return j.session.Client.LoadRows(ctx, part, client.LoadOptions{Snapshot: snapshot})
		})
		if rows = rows[len(part):]; err == nil {
			j.progress.recordProgress()
		}
	}
	if err == nil {
		j.addProgress(j.manifest.Files[index].DataSize)
	}
	return err
}

// countPartRows returns the length of the prefix of the non-empty rows that one step loads. It is about one request.
func countPartRows(rows []client.KeyValue) int {
	const partSize = 4 << 20
	size := 0
	for index, row := range rows {
		if size += len(row.Key) + len(row.Value); size >= partSize {
			return index + 1
		}
	}
	return len(rows)
}

// skipLoadedRows returns the rows of the file at index that an earlier run has not loaded.
func (j *restoreJob) skipLoadedRows(ctx context.Context, index int, rows []client.KeyValue) ([]client.KeyValue, error) {
	snapshot, err := j.openOwnedSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return j.listMissingRows(ctx, snapshot, index, rows)
}
