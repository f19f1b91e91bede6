package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	LastWrites lastWrites `json:"recent_writes,omitempty"` // At EndTS.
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

// probedHourCount is the number of consecutive empty hours after which probeLogEnd stops. It covers an outage of the default --hold-ttl.
const probedHourCount = 25

// probeLogEnd returns the end of the newest log object that any listing shows, or 0. Besides the listed hours, it lists those from
// startTS on by their predictable names, and uses no start key, which some servers apply wrongly.
func (c *catalog) probeLogEnd(ctx context.Context, startTS kv.Timestamp) (kv.Timestamp, error) {
	endTS, err := c.findLogEnd(ctx, 0)
	hourTime := kv.GetTime(max(startTS, endTS))
	for emptyCount := 0; emptyCount < probedHourCount && err == nil; hourTime = hourTime.Add(time.Hour) {
		var hourEndTS kv.Timestamp
		hourEndTS, err = c.findHourEnd(ctx, formatHour(kv.NewTimestamp(hourTime)))
		if emptyCount++; hourEndTS != 0 {
			endTS, emptyCount = hourEndTS, 0
		}
	}
	return endTS, err
}

// listRestoredChain is listWholeChain for a restore, which ends with the chain. Without an end record, the result of probeLogEnd takes
// its place. It returns ErrDamaged if there is none, because every continuous backup has log objects after its first second.
func (c *catalog) listRestoredChain(ctx context.Context, afterTS kv.Timestamp) (*logChain, error) {
	chain, err := c.listWholeChain(ctx, afterTS)
	if err != nil || chain.hasRecordedEnd || chain.hasGap() || !c.isContinuous() {
		return chain, err
	}
	endTS, err := c.probeLogEnd(ctx, chain.endTS)
	if err != nil {
		return nil, err
	} else if endTS == 0 || len(chain.entries) > 0 && endTS < chain.endTS {
		return nil, fmt.Errorf("%w: %s has no %s, and its listings show no log object or contradict each other", ErrDamaged,
			c.Store.GetLocation(), endRecordName)
	}
	if endTS > chain.endTS { // The backup may still run.
		chain = &logChain{endTS: afterTS, lastTS: endTS}
		err = c.completeChain(ctx, chain, 0)
	}
	return chain, err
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
