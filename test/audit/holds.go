package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	holdInterval     = 500 * time.Millisecond
	holdTTL          = 2 * resolveTimeout
	holdMargin       = 2 * ticksPerSecond // A batch id may be fetched before its call.
	longSnapshotTime = 20 * time.Second
)

func (a *Audit) getHoldName(purpose string) string { return string(a.keySpace) + purpose }

// updateHold keeps the records that undecided writes need, and lets GC collect everything older.
func (a *Audit) updateHold(minTS uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	a.heldTS.Store(max(a.heldTS.Load(), minTS))
	if a.database.CreateHold(ctx, a.getHoldName("outcomes"), client.Timestamp(minTS-holdMargin), holdTTL) != nil {
		a.incrementCount("hold_errors")
	}
}

// releaseHold lets GC continue after the run. If it fails, the hold ends with its TTL.
func (a *Audit) releaseHold() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	_ = a.database.DeleteHold(ctx, a.getHoldName("outcomes"))
}

// readLongSnapshot scans one snapshot repeatedly while it ages, so that only the client's own hold protects it.
func (a *Audit) readLongSnapshot(roundContext context.Context) {
	ctx, cancel := context.WithTimeout(roundContext, longSnapshotTime)
	defer cancel()
	native := a.frontEnds["native2"].(nativeFrontEnd)
	snapshot, err := native.database.OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	for ; ctx.Err() == nil; time.Sleep(holdInterval) {
		read := &readRecord{Interface: "long_snapshot", EndKey: keyCount, Timestamp: uint64(snapshot.GetTimestamp())}
		if err := a.recordRead(read, func() error { return native.readFrom(ctx, snapshot, read) }); errors.Is(
			err, client.ErrSnapshotTooOld) {
			a.incrementCount("long_snapshot.lost_holds") // Documented for a client that cannot reach meta.
			return
		}
	}
}

// readHeldSnapshot reads a timestamp that only a named hold has protected for longSnapshotTime.
func (a *Audit) readHeldSnapshot(roundContext context.Context) {
	name, read := a.getHoldName("report"), &readRecord{Interface: "named_hold", EndKey: keyCount, Timestamp: a.latestTS.Load()}
	if a.database.CreateHold(roundContext, name, client.Timestamp(read.Timestamp), holdTTL) == nil {
		_ = retry.Sleep(roundContext, longSnapshotTime)
		if err := a.retryRead(read); err != nil {
			a.recordFailure(fmt.Sprintf("read at the timestamp of hold %q: %v", name, err))
		}
	}
	a.deleteHold(name)
}

func (a *Audit) deleteHold(name string) {
	if err := retryCall(func(ctx context.Context) error { return a.database.DeleteHold(ctx, name) }); err != nil {
		a.recordFailure(fmt.Sprintf("delete hold %q: %v", name, err))
	}
}
