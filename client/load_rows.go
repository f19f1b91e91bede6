package client

import (
	"context"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
)

// LoadOptions configures LoadRows.
type LoadOptions struct {
	// Snapshot is the open snapshot in which a key must have no value. Nil selects a new one.
	Snapshot *Snapshot
	// FillCache puts small rows in the stores' caches, as a transaction does, which speeds up their first reads. It is
	// off by default because it about quadruples the stores' CPU time for such rows. Turn it on if most rows are read soon
	// after the load. See journal/bulk-load.md.
	FillCache bool
}

// LoadRows inserts rows, whose keys are strictly ascending, many times faster than transactions do. It never
// overwrites: it skips a row whose key has a value in options.Snapshot, or was written or deleted later.
//
// The rows commit in parts of a few MiB, in key order, each at its own timestamp. Every other request to a range waits
// while a part commits, so LoadRows suits spans that serve no traffic yet. For a large load, call SplitRanges first, and
// then LoadRows from one goroutine for each of several ranges, with some MiB of rows in each call.
//
// After an error, a prefix of rows is loaded, and one more part may still commit. The call may be repeated.
func (c *Client) LoadRows(ctx context.Context, rows []KeyValue, options LoadOptions) error {
	if err := c.checkOpen(); err != nil || len(rows) == 0 {
		return err
	}
	var previousKey []byte
	for _, row := range rows {
		if err := kv.ValidateRow(previousKey, row.Key, row.Value); err != nil {
			return convertError(err)
		}
		previousKey = row.Key
	}
	ctx = c.priority.applyTo(ctx)
	snapshot := options.Snapshot
	if snapshot == nil {
		var err error
		if snapshot, err = c.OpenSnapshot(ctx); err != nil {
			return err
		}
		defer snapshot.Close()
	} else if err := snapshot.checkOpen(); err != nil {
		return err
	} else if err := c.checkClusterID("LoadOptions.Snapshot", snapshot.client.getClusterID()); err != nil {
		return err
	}
	return convertError(c.connection.Coordinator.LoadRows(ctx, coordinator.RowLoad{
		RowCount: len(rows), GetRow: func(index int) (key, value []byte) { return rows[index].Key, rows[index].Value },
		ReadTS: kv.Timestamp(snapshot.GetTimestamp()), FillsCache: options.FillCache,
	}))
}
