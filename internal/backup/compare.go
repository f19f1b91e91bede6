package backup

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
)

func newDifferenceError(key []byte) error {
	return fmt.Errorf("%w: the data at or before key %.64q differs from the backup: restore into a new cluster",
		ErrNotEmpty, key)
}

// openOwnedSnapshot returns a new snapshot in which this run owns the restore.
func (j *restoreJob) openOwnedSnapshot(ctx context.Context) (snapshot *client.Snapshot, err error) {
	err = j.retryStep(ctx, func(ctx context.Context) (err error) {
		if snapshot, err = j.session.Client.OpenSnapshot(ctx); err != nil {
			return err
		}
		if err = j.checkOwnership(ctx, snapshot); err != nil {
			snapshot.Close()
		}
		return err
	})
	return snapshot, err
}

// compareCluster requires one snapshot of the cluster to equal the backup. LoadRows silently skips a key that another
// program has written.
func (j *restoreJob) compareCluster(ctx context.Context) error {
	snapshot, err := j.openOwnedSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return j.compareSnapshot(ctx, snapshot, j.manifest, j.Concurrency)
}

// compareSnapshot returns ErrNotEmpty unless snapshot has exactly the rows of m.
func (o *Options) compareSnapshot(ctx context.Context, snapshot *client.Snapshot, m *manifest, concurrency int) error {
	files := m.Files
	if len(files) == 0 {
		_, err := o.listMissingRows(ctx, snapshot, m, 0, nil)
		return err
	}
	addProgress := o.newProgressCounter(PhaseCompare, m.summarizeFiles().DataSize)
	readers := sync.Pool{New: func() any { return &fileReader{Options: o} }}
	return runInParallel(ctx, concurrency, len(files), func(ctx context.Context, index int) error {
		reader := readers.Get().(*fileReader)
		defer readers.Put(reader)
		if err := reader.readFile(ctx, m, files[index]); err != nil {
			return err
		}
		missingRows, err := o.listMissingRows(ctx, snapshot, m, index, reader.listRows())
		if err != nil {
			return err
		}
		if len(missingRows) > 0 {
			return newDifferenceError(missingRows[0].Key)
		}
		addProgress(files[index].DataSize)
		return nil
	})
}

// listMissingRows returns those of rows, the content of the file at index, that snapshot lacks. A file is loaded in
// order, so anything but a prefix of rows, up to the next file, was written by another program.
func (o *Options) listMissingRows(
	ctx context.Context, snapshot *client.Snapshot, m *manifest, index int, rows []client.KeyValue,
) ([]client.KeyValue, error) {
	var startKey, endKey []byte
	if index > 0 {
		startKey = rows[0].Key
	}
	if index+1 < len(m.Files) {
		endKey = m.Files[index+1].FirstKey
	}
	err := o.scanSpan(ctx, snapshot, startKey, endKey, func(row client.KeyValue) error {
		if kv.IsRestoreMarker(row.Key) {
			return nil
		}
		if len(rows) == 0 || !bytes.Equal(row.Key, rows[0].Key) || !bytes.Equal(row.Value, rows[0].Value) {
			return newDifferenceError(row.Key)
		}
		rows = rows[1:]
		return nil
	})
	return rows, err
}
