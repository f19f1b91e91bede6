package batch

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A transaction costs several requests and goroutine wake-ups however few keys it has. A client with many small,
// uncontended batches in flight to one range therefore sends them to a shared home: a key of that range that has no
// value. They then commit in groups, as the batches of a hot key do. See journal/single-machine.md.
const (
	sharedHomeInfix = "\x00perkv-shared-home-"
	// sharedHomeCount is the number of shared homes in a range. Each runs one group at a time.
	sharedHomeCount = 2
	// minSharingCount is the number of batches in flight to a range from which a shared home is faster than their own homes, and
	// maxFastPathCount the number from which it is faster than the fast path.
	minSharingCount, maxFastPathCount = 16, 48
	// maxProgressInterval is the time without a finished batch after which the batches of a range count as blocked, not as load.
	maxProgressInterval = 250 * time.Millisecond
	// maxSharingRank is that of a key with one hot partner. A key with more needs its own home, where they all meet.
	maxSharingRank = 2
	// A hot key joins a shared home once its range has this many batches in flight for each of its own, and returns to its
	// own home below the second ratio. The gap keeps a key from using both homes, whose groups would take turns.
	joinSharingRatio, leaveSharingRatio = 16, 4
)

// IsSharedHomeKey reports whether key is a shared home.
func IsSharedHomeKey(key []byte) bool {
	return len(key) > 0 && bytes.HasSuffix(key[:len(key)-1], []byte(sharedHomeInfix))
}

type sharingKey struct{}

// WithSharedHomes makes a Sender that is created under the returned context share homes at any load, so that fault
// tests with few clients cover them.
func WithSharedHomes(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharingKey{}, true)
}

// inFlightCounts counts a client's batches that may share a home, by a hash of their range.
type inFlightCounts [1024]inFlightCounter

func (c *inFlightCounts) getCounter(rangeID kv.RangeID) *inFlightCounter {
	return &c[rangeID%kv.RangeID(len(c))]
}

type inFlightCounter struct {
	atomic.Int32
	progressTime atomic.Int64 // When a batch last got its result, or started on an idle range, in Unix nanoseconds.
}

func (c *inFlightCounter) startBatch() {
	if c.Add(1) == 1 {
		c.progressTime.Store(time.Now().UnixNano())
	}
}

func (c *inFlightCounter) finishBatch(hasResult bool) {
	if c.Add(-1); hasResult {
		c.progressTime.Store(time.Now().UnixNano())
	}
}

// isBusy reports whether shared homes are faster than the fast path. Batches also accumulate while they wait for a failed store that
// is not detected yet. At a home, the next one would lock the keys of a whole group meanwhile.
func (c *inFlightCounter) isBusy() bool {
	return c.Load() >= maxFastPathCount && time.Now().UnixNano()-c.progressTime.Load() < int64(maxProgressInterval)
}

// hotKeyLoad decides whether a client's batches for one hot key share a home. Most hot keys have only a few batches in
// flight, and groups of their own would cost about as much as single batches. See journal/hot-keys.md.
type hotKeyLoad struct {
	inFlightCount atomic.Int32
	isSharing     atomic.Bool
	home          homePreference
}

// startBatch counts a batch and reports whether it shares a home. rangeCount is the entry of inFlightCounts.
func (l *hotKeyLoad) startBatch(rangeCount int32) bool {
	keyCount := l.inFlightCount.Add(1)
	switch {
	case rangeCount >= joinSharingRatio*keyCount:
		l.isSharing.Store(true)
	case rangeCount < leaveSharingRatio*keyCount, rangeCount < minSharingCount/2:
		l.isSharing.Store(false)
	}
	return l.isSharing.Load()
}

func (l *hotKeyLoad) finishBatch() { l.inFlightCount.Add(-1) }

// selectSharedHome returns the shared home of descriptor's range that hash selects, or nil if operations are too large
// for one.
func selectSharedHome(descriptor *pb.RangeDescriptor, operations []*pb.BatchOperation, hash uint64) []byte {
	if !IsSmall(operations) {
		return nil
	}
	return buildSharedHomeKey(descriptor, byte(hash%sharedHomeCount))
}

// buildSharedHomeKey returns the shared home of descriptor's range with index, or nil if the range's bounds exclude that key.
func buildSharedHomeKey(descriptor *pb.RangeDescriptor, index byte) []byte {
	key := slices.Concat(descriptor.StartKey, []byte(sharedHomeInfix), []byte{'0' + index})
	if len(key) > kv.MaxKeySize || !kv.ContainsKey(descriptor, key) {
		return nil
	}
	return key
}
