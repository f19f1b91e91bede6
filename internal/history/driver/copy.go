package driver

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

// ReadCopy scans every key in copied, a restored cluster, and records the result as a read of the driver's own cluster at ts.
func (d *Driver) ReadCopy(ctx context.Context, copied *client.Client, ts client.Timestamp) error {
	snapshot, err := copied.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	scan := history.Scan{StartKey: history.Key(d.GetKey(0)), EndKey: history.Key(d.GetKey(d.config.KeyCount))}
	record := history.Record{Kind: history.KindRead, Timestamp: uint64(ts), Scan: &scan}
	if err := fetchRows(ctx, snapshot, &record); err != nil {
		return fmt.Errorf("scan the copy of timestamp %d: %w", ts, err)
	}
	record.InvokeTime = d.recorder.GetTime() // The bounds on the latency of reads do not apply to another cluster.
	d.recorder.Append(record)
	return d.recorder.GetError()
}
