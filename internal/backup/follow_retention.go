package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// uptimeRecordName is the object of a base that holds its uptimeRecord. A base that cluster version 2 took, and an adopted single
// backup, lack it.
const uptimeRecordName = "created.json"

// uptimeRecord holds the uptime of meta at the start of a base. Uptime depends on no wall clock.
type uptimeRecord struct {
	UptimeMs uint64 `json:"uptime_ms"`
}

// fetchUptimeMs returns the uptime of meta, or 0 if the leader does not report it.
func (u *uploader) fetchUptimeMs(ctx context.Context) (uint64, error) {
	status, err := u.fetchStatus(ctx, u.session)
	return findBackupRecord(status, u.descriptor.BackupID).GetUptimeMs(), err
}

// measureBaseAge returns the uptime from the start of the base at baseTS to uptimeMs. It is unknown without an uptime record, and
// after a recovery of meta has reset the uptime.
func (u *uploader) measureBaseAge(ctx context.Context, baseTS kv.Timestamp, uptimeMs uint64) (age time.Duration, isKnown bool, err error) {
	var record uptimeRecord
	err = u.readJSON(ctx, formatBaseDirectory(baseTS, u.descriptor.ClusterID)+uptimeRecordName, maxDescriptorSize, &record)
	if errors.Is(err, ErrDamaged) || err == nil && (record.UptimeMs == 0 || record.UptimeMs > uptimeMs) {
		return 0, false, nil
	}
	return time.Duration(uptimeMs-record.UptimeMs) * time.Millisecond, err == nil, err
}

// isBaseDue also consults the uptime, because an oracle that is ahead of its clock advances at half speed.
func (u *uploader) isBaseDue(ctx context.Context) (bool, error) {
	var baseTS, cursorTS kv.Timestamp
	if u.updateState(func() { baseTS, cursorTS = u.baseTS, u.cursorTS }); baseTS == 0 || kv.GetTime(cursorTS).Sub(kv.GetTime(baseTS)) >= u.FullInterval {
		return true, nil
	}
	uptimeMs, err := u.fetchUptimeMs(ctx)
	if err != nil {
		return false, err
	}
	age, isKnown, err := u.measureBaseAge(ctx, baseTS, uptimeMs)
	return isKnown && age >= u.FullInterval, err
}

// expireBackup deletes what is older than Retention by the oracle, by the clock of this process, and by the uptime where that is
// known. No single clock that jumps, or that was late when a base began, therefore deletes anything.
func (u *uploader) expireBackup(ctx context.Context, c *catalog) error {
	// The promoted cluster may have no backup yet, and the commits that it lacks have yet to be reconciled.
	if err := c.checkPromotion(ctx); err != nil {
		return fmt.Errorf("nothing expires: %w", err)
	}
	var currentTS kv.Timestamp
	var logErr error
	if u.updateState(func() { currentTS, logErr = u.cursorTS, u.logErr }); logErr != nil {
		// The cursor stands still on a full volume, which only an expiry can free.
		var err error
		if currentTS, err = u.fetchTimestamp(ctx, u.session); err != nil {
			return err
		}
	}
	cutoffMs := min(kv.GetTime(currentTS).UnixMilli(), time.Now().UnixMilli()) - u.Retention.Milliseconds()
	if cutoffMs <= 0 {
		return nil
	}
	uptimeMs, err := u.fetchUptimeMs(ctx)
	if err != nil {
		return err
	}
	leasedTS, err := u.findLeasedStart(ctx)
	if err != nil {
		return err
	}
	for _, entry := range c.bases {
		if entry.timestamp > min(kv.NewTimestamp(time.UnixMilli(cutoffMs)), leasedTS) {
			continue
		}
		base, err := c.loadBase(ctx, entry)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		if age, isKnown, err := u.measureBaseAge(ctx, entry.timestamp, uptimeMs); err != nil {
			return err
		} else if !isKnown || age >= u.Retention {
			return c.expireObjects(ctx, base)
		}
	}
	return nil
}
