package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/objectstore"
)

const (
	dataSuffix     = ".data"
	cleanupTimeout = 10 * time.Second
)

var errUnfinishedSource = errors.New("the cluster holds an unfinished restore, or is a standby: finish it with `perkv restore` or `perkv promote`")

// span is the part of the key space that one worker copies.
type span struct {
	startKey, endKey []byte
	estimatedSize    int64
	files            []fileEntry
}

type backupJob struct {
	*Options
	snapshot *client.Snapshot
	manifest manifest
	counter  progressCounter
	builders sync.Pool
	history  historyGuard
	// prepareManifest runs after the last file is stored. Its failure discards the base.
	prepareManifest func(context.Context) error
}

// CreateBackup writes snapshot, which the caller keeps open to hold back GC, to the absent or empty options.Store.
// It only reads the cluster. After a failure it deletes the files that it wrote.
func CreateBackup(ctx context.Context, session *admin.Session, snapshot *client.Snapshot, options Options) (Summary, error) {
	options.startJob()
	if _, err := options.loadStatus(ctx, session); err != nil {
		return Summary{}, err
	}
	releaseStore, err := options.claimStore(ctx)
	if err != nil {
		return Summary{}, err
	}
	defer releaseStore()
	options.Store = lockedStore{options.Store}
	return options.copySnapshot(ctx, session, snapshot, "", func(context.Context) error { return nil })
}

// lockedStore changes objects only beside the lock object. Without it, the path leads to an empty mount point or to another backup.
type lockedStore struct{ objectstore.Store }

func (s lockedStore) checkLock(ctx context.Context) error {
	isPresent, err := s.HasObject(ctx, objectstore.LockName)
	if err == nil && !isPresent {
		return fmt.Errorf("%s has lost %s: check that its file system is mounted", s.GetLocation(), objectstore.LockName)
	}
	return err
}

func (s lockedStore) PutObject(ctx context.Context, name string, content []byte) error {
	if err := s.checkLock(ctx); err != nil {
		return err
	}
	return cmp.Or(s.Store.PutObject(ctx, name, content), s.checkLock(ctx))
}

func (s lockedStore) DeleteObject(ctx context.Context, name string) error {
	if err := s.checkLock(ctx); err != nil {
		return err
	}
	return s.Store.DeleteObject(ctx, name)
}

// claimStore requires the store to be empty, and excludes other backups until releaseStore is called. They would overwrite or
// delete each other's files.
func (o *Options) claimStore(ctx context.Context) (releaseStore func(), err error) {
	if err := o.Store.CreateRoot(); err != nil {
		return nil, err
	}
	err = o.retryStorage(ctx, func(ctx context.Context) (err error) {
		releaseStore, err = o.Store.AcquireLock(ctx)
		return err
	})
	if errors.Is(err, objectstore.ErrLocked) {
		return nil, fmt.Errorf("%s is in use by another backup: choose another directory, or empty it if that backup was killed (%w)",
			o.Store.GetLocation(), err)
	} else if err != nil {
		return nil, err
	}
	if err := o.checkEmptyStore(ctx); err != nil {
		releaseStore()
		return nil, err
	}
	return releaseStore, nil
}

func (o *Options) checkEmptyStore(ctx context.Context) error {
	switch rootName, err := o.findRootObject(ctx); {
	case err != nil:
		return err
	case rootName == descriptorName || rootName == endRecordName:
		return fmt.Errorf("%s holds a continuous backup: expected an empty or absent directory, or --follow to resume it", o.Store.GetLocation())
	case rootName != "":
		return o.newOccupiedError(rootName)
	}
	names, err := o.listDirectory(ctx, "", "")
	if names = slices.DeleteFunc(names, func(name string) bool { return name == objectstore.LockName }); len(names) > 0 {
		return o.newOccupiedError(names[0])
	}
	return err
}

func (o *Options) newOccupiedError(name string) error {
	return fmt.Errorf("%s holds %q: expected an empty or absent directory", o.Store.GetLocation(), strings.TrimSuffix(name, "/"))
}

// copySnapshot writes snapshot as a base in directory.
func (o *Options) copySnapshot(
	ctx context.Context, session *admin.Session, snapshot *client.Snapshot, directory string, prepareManifest func(context.Context) error,
) (Summary, error) {
	job := &backupJob{Options: o, snapshot: snapshot, prepareManifest: prepareManifest, manifest: manifest{
		FormatVersion: baseFormatVersion, ClusterID: getClusterID(session), Timestamp: uint64(snapshot.GetTimestamp()), directory: directory,
	}}
	job.builders.New = func() any { return &fileBuilder{} }
	if err := o.checkSource(ctx, snapshot); err != nil {
		return Summary{}, err
	}
	job.history = historyGuard{session: session, ts: job.manifest.Timestamp}
	if err := o.retryStep(ctx, job.history.checkHistory); err != nil {
		return Summary{}, err
	}
	spans, err := o.listSpans(ctx, session)
	if err != nil {
		return Summary{}, err
	}
	if err := job.copySpans(ctx, spans); err != nil {
		job.removeFiles(spans)
		return Summary{}, err
	}
	if err := job.finishBase(ctx); err != nil {
		if directory == "" { // A standby may already use the base of a continuous backup, whose next run deletes an unfinished one.
			job.removeFiles(spans)
		}
		return Summary{}, err
	}
	return job.manifest.summarizeFiles(), nil
}

func getClusterID(session *admin.Session) string {
	return admin.FormatClusterID(session.Meta.GetCluster().ClusterId)
}

// checkSource rejects a snapshot of a cluster that is being restored.
func (o *Options) checkSource(ctx context.Context, snapshot *client.Snapshot) error {
	return o.retryStep(ctx, func(ctx context.Context) error {
		_, hasMarker, err := snapshot.GetValue(ctx, []byte(MarkerKey))
		if hasMarker {
			return errUnfinishedSource
		}
		return err
	})
}

// listSpans partitions the key space at the start keys of the ranges. A stale directory only costs parallelism.
func (o *Options) listSpans(ctx context.Context, session *admin.Session) ([]span, error) {
	var ranges []admin.Range
	err := o.retryStep(ctx, func(ctx context.Context) (err error) {
		ranges, err = session.ListRanges(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	spans := []span{{estimatedSize: 1}}
	for _, listed := range ranges {
		startKey, err := admin.UnescapeBytes(listed.StartKey)
		if err != nil {
			return nil, err
		}
		if last := &spans[len(spans)-1]; string(startKey) > string(last.startKey) {
			last.endKey = startKey
			spans = append(spans, span{startKey: startKey, estimatedSize: 1})
		}
		spans[len(spans)-1].estimatedSize += int64(listed.SizeBytes)
	}
	return spans, nil
}

func (j *backupJob) copySpans(ctx context.Context, spans []span) error {
	j.counter.report, j.counter.phase = j.ReportProgress, PhaseBackup
	for _, listed := range spans {
		j.counter.totalWeight += listed.estimatedSize
	}
	err := runInParallel(ctx, j.Concurrency, len(spans), func(ctx context.Context, index int) error {
		return j.copySpan(ctx, index, &spans[index])
	})
	if err != nil {
		return err
	}
	for _, copied := range spans {
		j.manifest.Files = append(j.manifest.Files, copied.files...)
	}
	if err := j.prepareManifest(ctx); err != nil {
		return err
	}
	// This check is the last step that reads the cluster, so neither the files nor the log up to the snapshot span a recovery.
	return j.retryStep(ctx, j.history.checkHistory)
}

// finishBase writes the manifest, and confirms that every file is beside it.
func (j *backupJob) finishBase(ctx context.Context) error {
	if err := j.writeManifest(ctx, &j.manifest); err != nil {
		return err
	}
	return j.checkFiles(ctx, &j.manifest)
}

func (j *backupJob) copySpan(ctx context.Context, spanIndex int, source *span) error {
	ctx = client.WithPriority(ctx, client.PriorityLow)
	builder := j.builders.Get().(*fileBuilder)
	remainingSize := source.estimatedSize
	flushFile := func() error {
		name := fmt.Sprintf("%06d-%04d"+dataSuffix, spanIndex, len(source.files))
		entry, content := builder.finishFile(name, j.manifest.formatFileHeader())
		source.files = append(source.files, entry)
		reportedSize := min(entry.DataSize, remainingSize-1)
		remainingSize -= reportedSize
		j.counter.addProgress(reportedSize, entry.DataSize)
		return j.putObject(ctx, j.manifest.directory+name, content)
	}
	err := j.scanSpan(ctx, j.snapshot, source.startKey, source.endKey, func(row client.KeyValue) error {
		if builder.addRow(row); len(builder.block) >= targetBlockSize {
			return flushFile()
		}
		return nil
	})
	if err == nil && len(builder.block) > 0 {
		err = flushFile()
	}
	if err != nil {
		return err
	}
	j.builders.Put(builder)
	j.counter.addProgress(remainingSize, 0)
	return nil
}

// removeFiles ignores failures, because a directory without a manifest is refused in any case.
func (j *backupJob) removeFiles(spans []span) {
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	names := []string{manifestName, uptimeRecordName}
	for _, copied := range spans {
		for _, file := range copied.files {
			names = append(names, file.Name)
		}
	}
	for _, name := range names {
		_ = j.Store.DeleteObject(ctx, j.manifest.directory+name)
	}
	if j.manifest.directory != "" {
		j.deleteEmptyDirectory(ctx, j.manifest.directory)
	}
}

// IsBeforeCreation reports whether snapshot precedes creationTS and has no row. A row proves that creationTS, which is an
// estimate in a cluster of data directory format 1, is too late.
func IsBeforeCreation(ctx context.Context, snapshot *client.Snapshot, creationTS client.Timestamp) (bool, error) {
	if snapshot.GetTimestamp() >= creationTS {
		return false, nil
	}
	for _, err := range snapshot.ScanRange(ctx, nil, nil, client.ScanOptions{Limit: 1}) {
		return false, err
	}
	return true, nil
}
