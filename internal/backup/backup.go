package backup

import (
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
	return options.copySnapshot(ctx, session, snapshot, "")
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
	names, err := o.listDirectory(ctx, "", "")
	names = slices.DeleteFunc(names, func(name string) bool { return name == objectstore.LockName })
	if slices.Contains(names, descriptorName) {
		err = fmt.Errorf("%s holds a continuous backup: expected an empty or absent directory, or --follow to resume it", o.Store.GetLocation())
	} else if len(names) > 0 {
		err = o.newOccupiedError(names[0])
	}
	if err != nil {
		releaseStore()
		return nil, err
	}
	return releaseStore, nil
}

func (o *Options) newOccupiedError(name string) error {
	return fmt.Errorf("%s holds %q: expected an empty or absent directory", o.Store.GetLocation(), strings.TrimSuffix(name, "/"))
}

// copySnapshot writes snapshot as a base in directory.
func (o *Options) copySnapshot(ctx context.Context, session *admin.Session, snapshot *client.Snapshot, directory string) (Summary, error) {
	job := &backupJob{Options: o, snapshot: snapshot, manifest: manifest{
		FormatVersion: baseFormatVersion, ClusterID: getClusterID(session), Timestamp: uint64(snapshot.GetTimestamp()), directory: directory,
	}}
	job.builders.New = func() any { return &fileBuilder{} }
	if err := o.checkSource(ctx, snapshot); err != nil {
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
	return j.writeManifest(ctx, &j.manifest)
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
	names := []string{manifestName}
	for _, copied := range spans {
		for _, file := range copied.files {
			names = append(names, file.Name)
		}
	}
	for _, name := range names {
		_ = j.Store.DeleteObject(ctx, j.manifest.directory+name)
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
