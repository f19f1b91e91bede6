package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
)

// endRecordName is rewritten after each log object, before that object is reported as restorable. A backup that only cluster
// version 2 has written lacks it.
const endRecordName = "end.json"

// endRecord proves that the log reaches EndTS, whatever a listing shows. It is only a lower bound, because a write may fail or
// arrive late. It also holds the second copy of the descriptor.
type endRecord struct {
	descriptor
	EndTS kv.Timestamp `json:"end_ts,string"`
	history
}

// readEndRecord returns a zero record if the backup has none, and after a failure.
func (c *catalog) readEndRecord(ctx context.Context) (record endRecord, err error) {
	switch err := c.readJSON(ctx, endRecordName, maxDescriptorSize, &record); {
	case errors.Is(err, objectstore.ErrNotFound):
		return endRecord{}, nil
	case err != nil:
		return endRecord{}, err
	case record.ClusterID != c.ClusterID || c.isContinuous() && record.BackupID != c.BackupID:
		return endRecord{}, fmt.Errorf("%w: %s belongs to another backup", ErrDamaged, objectstore.FormatLocation(c.Store, endRecordName))
	}
	return record, nil
}

// listWholeChain returns the chain from afterTS to the end of the log. It has a gap unless it reaches the recorded end.
func (c *catalog) listWholeChain(ctx context.Context, afterTS kv.Timestamp) (*logChain, error) {
	record, err := c.readEndRecord(ctx) // The read precedes the listing, which must therefore show the object.
	if err != nil {
		return nil, err
	}
	chain := &logChain{endTS: afterTS, lastTS: max(afterTS, record.EndTS), hasRecordedEnd: record.EndTS != 0}
	if err := c.completeChain(ctx, chain, 0); err != nil || record.EndTS != 0 {
		return chain, err
	}
	// An unmounted file system has no end record and no log either.
	rootName := manifestName
	if c.isContinuous() {
		rootName = descriptorName
	}
	return chain, c.requireObject(ctx, rootName)
}
