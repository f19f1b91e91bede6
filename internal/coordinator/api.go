// Package coordinator runs reads and Percolator's two-phase commit across ranges. Clients, stores and front ends
// share it.
package coordinator

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Coordinator is safe for concurrent use.
type Coordinator struct{}

// NewCoordinator returns a Coordinator.
func NewCoordinator(router *routing.Router, meta *metaclient.Client) *Coordinator { panic("unimplemented") }

// Transaction is the input of two-phase commit. Commit may read it in the background after it returns.
type Transaction struct {
	StartTS          kv.Timestamp
	Mutations        []*pb.Mutation // Distinct keys. The first is the primary.
	BatchIDs         []kv.Timestamp
	ReservationOwner uint64
	AttemptCount     int           // Earlier aborted attempts. Each lengthens the lock TTL.
	PrewriteTimeout  time.Duration // If positive, the transaction aborts when its prewrites take longer.
}

// Commit prewrites every key, commits the primary and returns the commit timestamp; secondaries commit in the
// background. CODE_OUTCOME_UNKNOWN means that ctx ended before the outcome was learnt. Any other error means that the
// transaction never commits.
func (c *Coordinator) Commit(ctx context.Context, transaction *Transaction) (kv.Timestamp, error) {
	panic("unimplemented")
}

// ResolveCommit returns the commit timestamp of a transaction, or 0 once it can never commit.
// Below the safe point, a transaction without a commit record yields CODE_SNAPSHOT_TOO_OLD.
func (c *Coordinator) ResolveCommit(ctx context.Context, primaryKey []byte, startTS kv.Timestamp) (kv.Timestamp, error) {
	panic("unimplemented")
}

// Close gives background commits a short time to finish, then stops them.
func (c *Coordinator) Close() { panic("unimplemented") }

// CrashPoint is a step of Commit at which a fault test abandons the transaction.
type CrashPoint int

// The crash points, in the order of the protocol.
const (
	CrashAfterSecondaryPrewrite CrashPoint = iota + 1 // Only the keys outside the primary's request are locked.
	CrashAfterPrimaryPrewrite                         // Only the keys in the primary's request are locked.
	CrashAfterPrewrite
	CrashAfterPrimaryCommit
)

// WithCrashPoint makes a Commit under the returned context stop at point, as if its process had died: it sends nothing
// more for the transaction and returns CODE_OUTCOME_UNKNOWN.
func WithCrashPoint(ctx context.Context, point CrashPoint) context.Context { panic("unimplemented") }
