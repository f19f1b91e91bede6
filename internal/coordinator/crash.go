package coordinator

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// CrashPoint is a step of Commit at which a fault test abandons the transaction.
type CrashPoint int

// The crash points, in the order of the protocol.
const (
	CrashAfterSecondaryPrewrite CrashPoint = iota + 1 // Only the keys outside the primary's range are locked.
	CrashAfterPrimaryPrewrite                         // Only the keys in the primary's range are locked.
	CrashAfterPrewrite
	CrashAfterPrimaryCommit
)

// CrashAfterReservation stops a batch that has reserved its keys and locked none. It does not apply to Commit.
const CrashAfterReservation = CrashAfterPrimaryCommit + 1

type crashPointKey struct{}

// WithCrashPoint makes a Commit or a batch under the returned context stop at point, as if its process had died: it
// sends nothing more for the transaction and returns CODE_OUTCOME_UNKNOWN.
func WithCrashPoint(ctx context.Context, point CrashPoint) context.Context {
	return context.WithValue(ctx, crashPointKey{}, point)
}

// GetCrashPoint returns the point of WithCrashPoint, or 0.
func GetCrashPoint(ctx context.Context) CrashPoint {
	point, _ := ctx.Value(crashPointKey{}).(CrashPoint)
	return point
}

func newCrashError(point CrashPoint) error {
	return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the coordinator stopped at injected crash point %d", point)
}
