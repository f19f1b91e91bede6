package client

import (
	"context"
	cryptorand "crypto/rand"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	holdBlockSlotCount = 32
	// A shard removes its empty blocks when their number has doubled, and from this number.
	minPrunedBlockCount = 8

	// The holder inspects the open snapshots holdChecksPerRetention times in each GC retention period.
	holdChecksPerRetention = 8
	minimumHoldInterval    = 10 * time.Millisecond
	maximumHoldInterval    = transport.MaxClientHoldTTL / holdTTLFactor
	holdTTLFactor          = 6 // TTL of the client's hold, in intervals.
	minimumHoldTTL         = 5 * time.Second
	holdReleaseTimeout     = time.Second
	// retentionPollInterval bounds the delay before the holder adapts to a changed GC retention.
	retentionPollInterval = time.Second
)

// CreateHold keeps ts readable for ttl, even if this process exits. ts may be a future time, such as the next midnight; ttl then
// starts at ts. Calling it again with the same name replaces the hold. A ts below the GC safe point yields ErrSnapshotTooOld, and one
// over 366 days ahead of the oracle ErrFutureTimestamp.
func (c *Client) CreateHold(ctx context.Context, name string, ts Timestamp, ttl time.Duration) error {
	if err := c.checkOpen(); err != nil {
		return err
	}
	if name == "" || strings.HasPrefix(name, transport.ClientHoldPrefix) {
		return newError(ErrInvalidArgument, "hold name %q: expected a non-empty name without the reserved prefix %q",
			name, transport.ClientHoldPrefix)
	}
	if ttl < time.Millisecond {
		return newError(ErrInvalidArgument, "hold ttl=%v: expected at least 1ms", ttl)
	}
	currentTS, err := c.connection.Meta.GetTimestamp(ctx)
	if err != nil {
		return convertError(err)
	}
	if ts.GetTime().Sub(kv.GetTime(currentTS)) > kv.MaxHoldLead {
		return newError(ErrFutureTimestamp, "timestamp %d (%s) is over 366 days ahead of the oracle: expected Unix milliseconds << 18",
			ts, ts.GetTime().UTC().Format(time.RFC3339))
	}
	if err := c.validatePastTimestamp(ctx, min(ts, Timestamp(currentTS))); err != nil {
		return convertError(err)
	}
	lead := kv.GetHoldLead(kv.Timestamp(ts), currentTS)
	hold := &pb.Hold{Name: name, Timestamp: kv.Timestamp(ts), IsFeedCursor: feed.IsCursorHold(ctx), UnorderedCall: metaclient.GetUnorderedCall(ctx)}
	_, err = setHold(ctx, c.connection.Meta, hold, lead+min(ttl, math.MaxInt64-lead))
	return convertError(err)
}

// DeleteHold removes the hold name. Removing an absent hold succeeds. If it is the hold of a client's open snapshots, GC no longer waits
// for that client's reads at earlier timestamps, which fail with ErrSnapshotTooOld once GC has passed them.
func (c *Client) DeleteHold(ctx context.Context, name string) error {
	if err := c.checkOpen(); err != nil {
		return err
	}
	return convertError(deleteHold(ctx, c.connection.Meta, holdID{name: name}))
}

// holdID identifies a hold. Only the hold of a client's open snapshots has an ownerSecret.
type holdID struct{ name, ownerSecret string }

// setHold returns the lowest timestamp that a hold of that name may protect.
func setHold(ctx context.Context, meta *metaclient.Client, hold *pb.Hold, ttl time.Duration) (floorTS kv.Timestamp, err error) {
	hold.TtlMs = uint64(ttl.Milliseconds())
	response := new(pb.SetHoldResponse)
	if err := sendHoldRequest(ctx, meta, transport.MethodSetHold, hold, response, &hold.RequestTs); err != nil {
		return 0, err
	}
	return response.FloorTs, nil
}

func deleteHold(ctx context.Context, meta *metaclient.Client, id holdID) error {
	request := &pb.DeleteHoldRequest{Name: id.name, OwnerSecret: id.ownerSecret, UnorderedCall: metaclient.GetUnorderedCall(ctx)}
	return sendHoldRequest(ctx, meta, transport.MethodDeleteHold, request, &pb.Empty{}, &request.RequestTs)
}

// sendHoldRequest sends request with a new timestamp in its field requestTS. Meta orders the changes of a hold by that
// timestamp, so an attempt that the network delays cannot undo a later call.
func sendHoldRequest(
	ctx context.Context, meta *metaclient.Client, method transport.Method, request, response transport.Message,
	requestTS *kv.Timestamp,
) (err error) {
	for {
		if *requestTS, err = meta.GetTimestamp(ctx); err != nil {
			return err
		}
		if err = meta.Call(ctx, method, request, response); !kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT) {
			return err
		}
	}
}

// holdEntry is an open snapshot or transaction, in one shard.
type holdEntry struct {
	ts         kv.Timestamp
	slot       *atomic.Pointer[holdEntry] // It refers to the entry until that is released or aged, and is never reused.
	isReleased atomic.Bool

	// These fields belong to the shard's mutex.
	isAged   bool // The entry has moved from its slot to the shard's aged entries.
	isInPast bool // The entry was opened at an earlier timestamp.
	isTooOld bool // The safe point has passed ts, so the entry must not keep the hold from protecting others.
	isEnded  bool // ts is below the floor of the hold. Reads succeed until the safe point passes it.
}

// holdBlock has the slots of consecutive entries. An entry is usually released on another processor than the one that added it, so
// a release takes no mutex and writes only its own slot.
type holdBlock [holdBlockSlotCount]atomic.Pointer[holdEntry]

func (b *holdBlock) isEmpty() bool {
	for index := range b {
		if b[index].Load() != nil {
			return false
		}
	}
	return true
}

type holderShard struct {
	mutex          sync.Mutex
	blocks         []*holdBlock                // They hold the entries that were opened in the current interval.
	freeSlots      []atomic.Pointer[holdEntry] // The unused end of the last block.
	keptBlockCount int                         // The length of blocks after the last removal of empty ones.
	// aged holds the older entries weakly, so that one that is never closed stops holding back GC once it is unreachable.
	aged []weak.Pointer[holdEntry]
	_    syncutil.CacheLinePadding
}

// takeSlot requires the mutex.
func (s *holderShard) takeSlot() *atomic.Pointer[holdEntry] {
	if len(s.freeSlots) == 0 {
		if len(s.blocks) >= max(2*s.keptBlockCount, minPrunedBlockCount) {
			s.blocks = slices.DeleteFunc(s.blocks, (*holdBlock).isEmpty)
			s.keptBlockCount = len(s.blocks)
		}
		block := new(holdBlock)
		s.blocks, s.freeSlots = append(s.blocks, block), block[:]
	}
	slot := &s.freeSlots[0]
	s.freeSlots = s.freeSlots[1:]
	return slot
}

// visitRecentEntries visits the entries in blocks. It requires the mutex.
func (s *holderShard) visitRecentEntries(visit func(*holdEntry)) {
	for _, block := range s.blocks {
		for index := range block {
			if entry := block[index].Load(); entry != nil {
				visit(entry)
			}
		}
	}
}

// snapshotHolder holds back GC for the open snapshots and transactions of a client, through one hold. Opening and
// closing touch one shard, read no clock and send nothing: only an entry that outlives an interval causes a request.
type snapshotHolder struct {
	meta *metaclient.Client
	id   holdID
	// isReadOnly makes meta apply the floors of the readonly role, whatever the role of the client.
	isReadOnly bool
	shards     [syncutil.ShardCount]holderShard
	tokens     tokenHolds

	// updateSlot serializes the requests about the hold, and guards the fields below it.
	updateSlot chan struct{}
	mayExist   bool
	heldTS     kv.Timestamp
	safePoint  kv.Timestamp // From the latest rejection of the hold.
	validUntil time.Time    // Until then, the hold at heldTS has at least half of its TTL left.

	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

func newSnapshotHolder(meta *metaclient.Client, clientName string, isReadOnly bool) *snapshotHolder {
	ownerSecret := cryptorand.Text()
	name := transport.GetClientHoldName(ownerSecret)
	if clientName != "" && version.DecodePair(meta.GetCluster().ClusterVersion).Active.Includes(version.NamedClientHold) {
		name += transport.ClientNameSeparator + clientName
	}
	h := &snapshotHolder{
		meta: meta, id: holdID{name, ownerSecret}, isReadOnly: isReadOnly,
		updateSlot: make(chan struct{}, 1),
	}
	ctx, cancel := context.WithCancel(context.Background())
	h.cancel = cancel
	h.goroutine.Go(func() { h.runUpdateLoop(ctx) })
	return h
}

func (h *snapshotHolder) addEntry(entry *holdEntry, ts kv.Timestamp) {
	shard := &h.shards[syncutil.GetShardIndex()]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	entry.ts, entry.slot = ts, shard.takeSlot()
	entry.slot.Store(entry)
}

func (h *snapshotHolder) getRetention() time.Duration {
	return time.Duration(h.meta.GetCluster().GetSettings().GetGcRetentionMs()) * time.Millisecond
}

// getInterval returns the time between two updates of the hold under the current GC retention.
func (h *snapshotHolder) getInterval() time.Duration {
	if retention := h.getRetention(); retention > 0 {
		return min(max(retention/holdChecksPerRetention, minimumHoldInterval), maximumHoldInterval)
	}
	return maximumHoldInterval
}

// releaseHold ends the entry. Further calls have no effect.
func (e *holdEntry) releaseHold() {
	e.isReleased.Store(true) // visitEntries removes an aged entry.
	e.slot.Store(nil)
}

func (h *snapshotHolder) visitEntries(visit func(*holdEntry)) {
	for i := range h.shards {
		shard := &h.shards[i]
		shard.mutex.Lock()
		shard.visitRecentEntries(visit)
		shard.aged = slices.DeleteFunc(shard.aged, func(pointer weak.Pointer[holdEntry]) bool {
			entry := pointer.Value()
			if entry == nil || entry.isReleased.Load() {
				return true
			}
			visit(entry)
			return false
		})
		shard.mutex.Unlock()
	}
}

// ageEntries ends an interval.
func (h *snapshotHolder) ageEntries() {
	for i := range h.shards {
		shard := &h.shards[i]
		shard.mutex.Lock()
		shard.visitRecentEntries(func(entry *holdEntry) {
			entry.isAged, shard.aged = true, append(shard.aged, weak.Make(entry))
			entry.slot.Store(nil)
		})
		shard.blocks, shard.freeSlots, shard.keptBlockCount = nil, nil, 0
		shard.mutex.Unlock()
	}
}

// addPastEntry is addEntry for a timestamp that GC may be about to pass. It returns once the hold protects ts, or meta has no space for it.
func (h *snapshotHolder) addPastEntry(ctx context.Context, entry *holdEntry, ts kv.Timestamp) error {
	entry.isInPast = true
	h.addEntry(entry, ts)
	err := h.updateHold(ctx, entry)
	if kv.HasCode(err, pb.Code_CODE_DISK_FULL) { // The update loop tries again. Meanwhile the stores reject a read that GC has passed.
		return nil
	}
	if err != nil {
		entry.releaseHold()
	}
	return err
}

// runUpdateLoop updates the hold after each interval. It does so at once if the interval changes, because the open entries
// may exceed a lower retention, and the TTL of the hold may not cover a longer interval.
func (h *snapshotHolder) runUpdateLoop(ctx context.Context) {
	interval := h.getInterval()
	dueTime := time.Now().Add(interval)
	for retry.Sleep(ctx, min(time.Until(dueTime), retentionPollInterval)) == nil {
		previousInterval := interval
		if interval = h.getInterval(); interval == previousInterval && time.Now().Before(dueTime) {
			continue
		}
		if interval < previousInterval {
			h.ageEntries()
		}
		dueTime = time.Now().Add(interval)
		h.tokens.releaseExpiredHolds()
		updateContext, cancel := context.WithTimeout(ctx, minimumHoldTTL) // The timeout lets addPastEntry take its turn.
		if h.updateHold(updateContext, nil) != nil {
			dueTime = time.Now().Add(min(interval, retentionPollInterval))
		}
		cancel()
		h.ageEntries()
	}
}

// findOldestTimestamp returns the timestamp to hold. isNeeded is false while every entry is recent.
func (h *snapshotHolder) findOldestTimestamp() (oldestTS kv.Timestamp, isNeeded bool) {
	oldestTS = ^kv.Timestamp(0)
	h.visitEntries(func(entry *holdEntry) {
		if !entry.isTooOld && !entry.isEnded {
			oldestTS, isNeeded = min(oldestTS, entry.ts), isNeeded || entry.isAged || entry.isInPast
		}
	})
	return oldestTS, isNeeded
}

// updateHold moves the hold to the oldest entry, or deletes it. If added is not nil, it reports whether the hold
// protects that entry, and sends nothing if it already does.
func (h *snapshotHolder) updateHold(ctx context.Context, added *holdEntry) error {
	select {
	case h.updateSlot <- struct{}{}:
		defer func() { <-h.updateSlot }()
	case <-ctx.Done():
		return retry.NewError(ctx, "wait for the previous update of the client's hold", nil)
	}
	for {
		if added != nil && h.heldTS <= added.ts && time.Now().Before(h.validUntil) {
			return nil
		}
		// isTooOld and isEnded change only under updateSlot.
		if added != nil && added.isTooOld {
			return kv.NewTooOldError(added.ts, h.safePoint)
		}
		if added != nil && added.isEnded {
			return nil
		}
		oldestTS, isNeeded := h.findOldestTimestamp()
		if !isNeeded {
			return h.removeHold(ctx)
		}
		ttl, sendTime := max(holdTTLFactor*h.getInterval(), minimumHoldTTL), time.Now()
		h.mayExist, h.validUntil = true, time.Time{}
		hold := &pb.Hold{Name: h.id.name, OwnerSecret: h.id.ownerSecret, Timestamp: oldestTS, IsCallerReadOnly: h.isReadOnly}
		floorTS, err := setHold(ctx, h.meta, hold, ttl)
		if err == nil && added == nil && oldestTS < floorTS { // The hold moves to the next entry, or is deleted.
			h.visitEntries(func(entry *holdEntry) { entry.isEnded = entry.isEnded || oldestTS <= entry.ts && entry.ts < floorTS })
			continue
		}
		if err == nil {
			h.heldTS, h.validUntil = oldestTS, sendTime.Add(ttl/2)
			return nil
		}
		if !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
			return err
		}
		h.safePoint = max(kv.ConvertError(err).Timestamp, oldestTS+1)
		h.visitEntries(func(entry *holdEntry) { entry.isTooOld = entry.isTooOld || entry.ts < h.safePoint })
	}
}

// removeHold requires updateSlot.
func (h *snapshotHolder) removeHold(ctx context.Context) error {
	if !h.mayExist {
		return nil
	}
	h.validUntil = time.Time{}
	err := deleteHold(ctx, h.meta, h.id)
	h.mayExist = err != nil
	return err
}

// stopUpdates ends the update loop and tries to delete the hold, which otherwise expires.
func (h *snapshotHolder) stopUpdates() {
	h.cancel()
	h.goroutine.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), holdReleaseTimeout)
	defer cancel()
	select {
	case h.updateSlot <- struct{}{}:
		_ = h.removeHold(ctx)
		<-h.updateSlot
	case <-ctx.Done():
	}
}
