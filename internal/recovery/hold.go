package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// HoldTTL is the time for which ApplyPlan keeps the window in doubt readable.
const HoldTTL = time.Hour

// holdWindow keeps the timestamps from holdTS on above the safe point, as far as they still are. The safe point stops while a range is
// unavailable. After an outage that has outlasted the GC retention, it would pass the window as soon as every key is served.
func (r *Ranges) holdWindow(ctx context.Context, plan *Plan, holdTS kv.Timestamp) error {
	if len(plan.Ranges) == 0 && plan.Unfinished == nil {
		return nil
	}
	for {
		status, err := r.fetchStatus(ctx)
		if err != nil {
			return err
		}
		requestTS, err := r.cluster.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		err = r.cluster.Meta.Call(ctx, transport.MethodSetHold, &pb.Hold{
			Name: fmt.Sprintf("recovery-%d", plan.Epoch), Timestamp: max(holdTS, status.ReadSafePoint),
			TtlMs: uint64(HoldTTL.Milliseconds()), RequestTs: requestTS,
		}, &pb.Empty{})
		switch {
		case kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD), kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT): // status or requestTS is outdated.
		case kv.HasCode(err, pb.Code_CODE_TOO_LARGE), kv.HasCode(err, pb.Code_CODE_DISK_FULL):
			return nil // A limit on holds must not prevent a recovery. AuditedAfterTS shows the effect.
		default:
			return err
		}
	}
}
