package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
)

// span is the part of the key space that one worker copies.
type span struct {
	startKey, endKey []byte
	estimatedSize    int64
	files            []fileEntry
}

type backupJob struct {
	Options
	snapshot    *client.Snapshot
	manifest    manifest
	addProgress func(size int64)
	builders    sync.Pool
}

// CreateBackup writes snapshot, which the caller keeps open to hold back GC, to the absent or empty options.Directory.
// It only reads the cluster. After a failure it deletes the files that it wrote.
func CreateBackup(
	ctx context.Context, session *admin.Session, snapshot *client.Snapshot, options Options,
) (Summary, error) {
	job := &backupJob{Options: options, snapshot: snapshot}
	job.builders.New = func() any { return &fileBuilder{} }
	status, err := job.loadStatus(ctx, session)
	if err != nil {
		return Summary{}, err
	}
	job.manifest = manifest{
		FormatVersion: FormatVersion, ClusterID: status.ClusterID, Timestamp: uint64(snapshot.GetTimestamp()),
	}
	var spans []span
	err = job.retryStep(ctx, func(ctx context.Context) (err error) {
		spans, err = listSpans(ctx, session)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	releaseDirectory, err := claimDirectory(job.FS, job.Directory)
	if err != nil {
		return Summary{}, err
	}
	defer releaseDirectory()
	if err := job.copySpans(ctx, spans); err != nil {
		job.removeFiles(spans)
		return Summary{}, err
	}
	return job.manifest.summarizeFiles(), nil
}

// listSpans partitions the key space at the start keys of the ranges. A stale directory only costs parallelism.
func listSpans(ctx context.Context, session *admin.Session) ([]span, error) {
	ranges, err := session.ListRanges(ctx)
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
	var totalSize int64
	for _, listed := range spans {
		totalSize += listed.estimatedSize
	}
	j.addProgress = j.newProgressCounter(PhaseBackup, totalSize)
	err := runInParallel(ctx, j.Concurrency, len(spans), func(ctx context.Context, index int) error {
		return j.copySpan(ctx, index, &spans[index])
	})
	if err != nil {
		return err
	}
	for _, copied := range spans {
		j.manifest.Files = append(j.manifest.Files, copied.files...)
	}
	return writeManifest(j.FS, j.Directory, &j.manifest)
}

func (j *backupJob) copySpan(ctx context.Context, spanIndex int, source *span) error {
	ctx = client.WithPriority(ctx, client.PriorityLow)
	builder := j.builders.Get().(*fileBuilder)
	remainingSize := source.estimatedSize
	flushFile := func() error {
		name := fmt.Sprintf("%06d-%04d.data", spanIndex, len(source.files))
		entry, content := builder.finishFile(name, j.manifest.formatFileHeader())
		source.files = append(source.files, entry)
		reportedSize := min(entry.DataSize, remainingSize-1)
		remainingSize -= reportedSize
		j.addProgress(reportedSize)
		return writeFile(j.FS, j.FS.PathJoin(j.Directory, name), content)
	}
	err := j.scanSpan(ctx, j.snapshot, source.startKey, source.endKey, func(row client.KeyValue) error {
		if string(row.Key) == MarkerKey {
			return errors.New("the cluster holds an unfinished restore: finish it with `perkv restore`")
		}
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
	j.addProgress(remainingSize)
	return nil
}

// removeFiles ignores failures, because a directory without a manifest is refused in any case.
func (j *backupJob) removeFiles(spans []span) {
	names := []string{manifestName, manifestName + ".tmp"}
	for _, copied := range spans {
		for _, file := range copied.files {
			names = append(names, file.Name)
		}
	}
	for _, name := range names {
		_ = j.FS.Remove(j.FS.PathJoin(j.Directory, name))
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
