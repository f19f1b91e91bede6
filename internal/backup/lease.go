package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

// A restore of a continuous backup keeps a lease in its root, so that expiry keeps the objects that it has yet to read. The name is
// lease-START-CLUSTER.json, with the first timestamp that the restore needs and its own cluster. The content is the time of the last renewal.
// A lease only prevents a failure: without one, the restore still finds out that an object is absent.
const (
	leasePrefix          = "lease-"
	leaseRenewalInterval = time.Minute
	minLeaseDuration     = 3 * leaseRenewalInterval
	leaseCallTimeout     = 5 * time.Second
)

// restoreLease is the lease of one run of a restore. Its zero value is no lease.
type restoreLease struct {
	name      string
	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

// acquireLease only reports a failure, because a restore needs no write access.
func (j *restoreJob) acquireLease(ctx context.Context, startTS kv.Timestamp) {
	name := fmt.Sprintf("%s%020d-%s.json", leasePrefix, startTS, getClusterID(j.session))
	writeLease := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, leaseCallTimeout)
		defer cancel()
		return j.Store.PutObject(ctx, name, encodeJSON(time.Now().UTC()))
	}
	if err := writeLease(ctx); err != nil {
		j.reportEvent("a running `perkv backup --follow` may expire objects before this restore has read them: %v", err)
	}
	j.lease.name = name
	ctx, j.lease.cancel = context.WithCancel(ctx)
	j.lease.goroutine.Go(func() {
		for retry.Sleep(ctx, leaseRenewalInterval) == nil {
			_ = writeLease(ctx) // The next renewal may succeed.
		}
	})
}

// stopLeaseRenewals leaves the lease in the backup, for the run that continues the restore.
func (j *restoreJob) stopLeaseRenewals() {
	if j.lease.cancel != nil {
		j.lease.cancel()
		j.lease.goroutine.Wait()
	}
}

// releaseOwnLease leaves the leases that other runs have for other timestamps.
func (j *restoreJob) releaseOwnLease(ctx context.Context) {
	if j.stopLeaseRenewals(); j.lease.name != "" {
		_ = j.Store.DeleteObject(ctx, j.lease.name) // It also lapses.
	}
}

// releaseLeases deletes the leases of every run of this restore. It ignores failures, because a lease also lapses.
func (j *restoreJob) releaseLeases(ctx context.Context) {
	j.stopLeaseRenewals()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseCallTimeout)
	defer cancel()
	names, _ := j.Store.ListDirectory(ctx, "", leasePrefix)
	for _, name := range names {
		if strings.HasPrefix(name, leasePrefix) && strings.HasSuffix(name, "-"+getClusterID(j.session)+".json") {
			_ = j.Store.DeleteObject(ctx, name)
		}
	}
}

// findLeasedStart returns the earliest timestamp that a restore needs, or math.MaxUint64. It deletes each lease whose time differs from
// the present by HoldTTL. A wrong clock can thereby make a restore fail, but deletes nothing within the retention.
func (u *uploader) findLeasedStart(ctx context.Context) (kv.Timestamp, error) {
	names, err := u.listDirectory(ctx, "", leasePrefix)
	if err != nil {
		return 0, err
	}
	leasedTS := kv.Timestamp(math.MaxUint64)
	for _, name := range names {
		start, _, _ := strings.Cut(strings.TrimPrefix(name, leasePrefix), "-")
		startTS, err := strconv.ParseUint(start, 10, 64)
		if err != nil || !strings.HasPrefix(name, leasePrefix) {
			continue
		}
		var renewalTime time.Time // It stays zero if the lease is unreadable, which then lapses.
		if err := u.readJSON(ctx, name, maxDescriptorSize, &renewalTime); isTransient(err) || errors.Is(err, context.Canceled) {
			return 0, err
		}
		if time.Since(renewalTime).Abs() < max(u.HoldTTL, minLeaseDuration) {
			leasedTS = min(leasedTS, startTS)
		} else {
			_ = u.Store.DeleteObject(ctx, name) // It stays lapsed.
		}
	}
	return leasedTS, nil
}
