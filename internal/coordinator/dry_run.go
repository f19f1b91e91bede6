package coordinator

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxDryRunsPerRange bounds the retries that any number of waiting batches send to a range.
const maxDryRunsPerRange = 128

// WaitForAdmission sends a dry run of mutations to each of their ranges that may refuse them, and takes no lock. It returns
// a *retry.Error or a *routing.OutageError if ctx or its outage timeout ends before every range has answered, and otherwise
// CODE_DISK_FULL or nil. The real prewrite reports any other failure.
func (c *Coordinator) WaitForAdmission(ctx context.Context, mutations []*pb.Mutation) (spaceError error) {
	for remaining := sortMutations(mutations); len(remaining) > 0; {
		route := c.router.GetCachedRoute(remaining[0].Key)
		if route == nil || !route.MayRefusePrewrite() {
			remaining = remaining[1:]
			continue
		}
		count, _ := measureRequest(remaining, route.Range.EndKey, describeMutation)
		err := c.dryRunRanges.runWithSlot(ctx, route.Range.RangeId, maxDryRunsPerRange, func() error {
			if !route.MayRefusePrewrite() {
				return nil
			}
			return c.sendPrewrites(ctx, &prewriteState{Prewrite: Prewrite{isDryRun: true}}, remaining[:count])
		})
		_, isExpired := errors.AsType[*retry.Error](err)
		if _, isOutage := errors.AsType[*routing.OutageError](err); isExpired || isOutage {
			return err
		}
		if remaining = remaining[count:]; kv.HasCode(err, pb.Code_CODE_DISK_FULL) {
			spaceError = err
		}
	}
	return spaceError
}
