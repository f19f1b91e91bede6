package backup

import (
	"context"
	"sync"

	"github.com/perkv/perkv/client"
)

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
	err := reader.readFile(ctx, j.manifest, j.manifest.Files[index])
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
	return j.listMissingRows(ctx, snapshot, j.manifest, index, rows)
}
