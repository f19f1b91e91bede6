package backup

import (
	"context"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// rangeCallConcurrency is the number of ranges that replicate a command of a restore at once.
const rangeCallConcurrency = 64

// callEachRange calls call with a key of each range. call returns the end of that range.
func (o *Options) callEachRange(
	ctx context.Context, session *admin.Session, call func(ctx context.Context, key []byte) (endKey []byte, err error),
) error {
	spans, err := o.listSpans(ctx, session)
	if err != nil {
		return err
	}
	spans[0].startKey = []byte{0}
	return runInParallel(ctx, rangeCallConcurrency, len(spans), func(ctx context.Context, index int) error {
		for key := spans[index].startKey; len(key) > 0 && kv.IsBeforeEnd(key, spans[index].endKey); o.progress.recordProgress() {
			var endKey []byte
			if err := o.retryStep(ctx, func(ctx context.Context) (err error) {
				endKey, err = call(ctx, key)
				return err
			}); err != nil {
				return err
			}
			key = endKey
		}
		return nil
	})
}

// raiseSafePoint returns once meta and every range refuse the timestamps below safePoint.
func (o *Options) raiseSafePoint(ctx context.Context, session *admin.Session, safePoint kv.Timestamp) error {
	err := o.callMeta(ctx, session, transport.MethodAdvanceOracle, &pb.AdvanceOracleRequest{MinimumTs: safePoint, DiscardsHistory: true})
	if err == nil {
		err = o.callEachRange(ctx, session, func(ctx context.Context, key []byte) ([]byte, error) {
			response := &pb.RaiseSafePointResponse{}
			err := session.Router.CallKey(ctx, key, transport.MethodRaiseSafePoint, &pb.RaiseSafePointRequest{Key: key, SafePoint: safePoint}, response)
			return response.EndKey, err
		})
	}
	if err != nil {
		return fmt.Errorf("raise the GC safe point: %w", err)
	}
	return nil
}

func (o *Options) setRangeState(ctx context.Context, session *admin.Session, state *pb.RestoreState) error {
	return o.callEachRange(ctx, session, func(ctx context.Context, key []byte) ([]byte, error) {
		response := &pb.SetRestoreStateResponse{}
		err := session.Router.CallKey(ctx, key, transport.MethodSetRestoreState, &pb.SetRestoreStateRequest{Key: key, State: state}, response)
		return response.EndKey, err
	})
}

// openRanges discards the history before m.safePoint, and then admits the requests that the stage of m allows. It may be repeated
// by any process at any later time.
func (o *Options) openRanges(ctx context.Context, session *admin.Session, m *marker) error {
	if err := o.resolveLocks(ctx, session); err != nil {
		return err
	}
	if err := o.raiseSafePoint(ctx, session, m.safePoint); err != nil {
		return err
	}
	return o.setRangeState(ctx, session, m.getRangeState())
}

// resolveLocks returns once no committed transaction has a lock left, so that none depends on an outcome which is then discarded.
// The read of an empty interval does just that, in every range.
func (o *Options) resolveLocks(ctx context.Context, session *admin.Session) error {
	return o.readEmptyInterval(ctx, session, feed.Config{})
}

// readEmptyInterval returns once the leader of every range has served a feed with config at a new timestamp.
func (o *Options) readEmptyInterval(ctx context.Context, session *admin.Session, config feed.Config) error {
	changeFeed, err := feed.NewFeed(session.Router, session.Meta, config)
	if err != nil {
		return err
	}
	return o.retryStep(ctx, func(ctx context.Context) error {
		ts, err := session.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		return changeFeed.ReadInterval(ctx, ts, ts, func([]byte) error { return nil })
	})
}

// finishProtectedRestore completes the restore whose marker m is in stageFinishing. Any number of processes may do so.
func (o *Options) finishProtectedRestore(ctx context.Context, session *admin.Session, m *marker) error {
	if err := o.openRanges(ctx, session, m); err != nil {
		return err
	}
	report := &pb.RestoreRecord{State: m.getRangeState(), SourceClusterId: m.clusterID, RunTs: m.safePoint, AppliedTs: m.appliedTS}
	if err := o.callMeta(ctx, session, transport.MethodReportRestore, report); err != nil {
		return err
	}
	return o.runTransaction(ctx, session, func(_ context.Context, transaction *client.Transaction, current *marker) error {
		if current == nil || current.restoreTS != m.restoreTS {
			return nil
		}
		return transaction.DeleteKey([]byte(MarkerKey))
	})
}
