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

type crashPointKey struct{}

// WithCrashPoint makes a Commit under the returned context stop at point, as if its process had died: it sends nothing
// more for the transaction and returns CODE_OUTCOME_UNKNOWN.
func WithCrashPoint(ctx context.Context, point CrashPoint) context.Context {
	return context.WithValue(ctx, crashPointKey{}, point)
}

// getCrashPoint returns the point of WithCrashPoint, or 0.
func getCrashPoint(ctx context.Context) CrashPoint {
	point, _ := ctx.Value(crashPointKey{}).(CrashPoint)
	return point
}

func newCrashError(point CrashPoint) error {
	return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "the coordinator stopped at injected crash point %d", point)
}
