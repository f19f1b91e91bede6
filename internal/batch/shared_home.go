package batch

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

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
	// minSharingCount is the number of batches in flight to a range from which groups save more than their wait costs.
	minSharingCount = 16
	// A larger batch gains little, and would delay the rest of its group.
	maxSharedOperationCount = 16
	maxSharedSize           = 4 << 10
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

// inFlightCounts counts a client's uncontended batches by a hash of their range.
type inFlightCounts [1024]atomic.Int32

func (c *inFlightCounts) getCounter(rangeID kv.RangeID) *atomic.Int32 {
	return &c[rangeID%kv.RangeID(len(c))]
}

// selectSharedHome returns a shared home of descriptor's range for operations, or nil if they are too large for one.
func selectSharedHome(descriptor *pb.RangeDescriptor, operations []*pb.BatchOperation) []byte {
	if len(operations) > maxSharedOperationCount {
		return nil
	}
	size := 0
	for _, operation := range operations {
		size += len(operation.Key) + len(operation.Value)
	}
	key := slices.Concat(descriptor.StartKey, []byte(sharedHomeInfix), []byte{'0' + rand.N[byte](sharedHomeCount)})
	if size > maxSharedSize || len(key) > kv.MaxKeySize || !kv.ContainsKey(descriptor, key) {
		return nil
	}
	return key
}
