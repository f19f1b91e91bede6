package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/gateway"
)

// maxResolutionDelay exceeds the time until GC has collected a commit record, at a retention of some seconds.
const maxResolutionDelay = 40 * time.Second

func isSnapshotTooOld(err error) bool {
	return errors.Is(err, client.ErrSnapshotTooOld) || findErrorDetail(err).GetReason() == pb.Reason_REASON_SNAPSHOT_TOO_OLD
}

// recordWrite sends write, resolves an unknown outcome, and records it unless it was aborted.
func (w *worker) recordWrite(write *writeRecord, send commitFunc) {
	ctx, cancel := w.newCallContext()
	defer cancel()
	write.Invoke = w.getTime()
	err := send(ctx, write)
	if unknown, isUnknown := errors.AsType[*unknownOutcome](err); isUnknown {
		if err = w.resolveWrite(write, unknown); unknown.hasToken && w.random.IntN(4) == 0 {
			w.startLateResolution(write.Interface, unknown.resolveOutcome)(write.CommitTS)
		}
	}
	write.Return = w.getTime()
	for index := range write.Operations {
		write.Operations[index].content = nil
	}
	switch {
	case write.StartTS == 0 && errors.Is(err, client.ErrConflict) && write.Interface != "native.queued":
		w.recordFailure(fmt.Sprintf("a batch failed with a conflict: %v", err))
	case errors.Is(err, client.ErrOverloaded):
		w.incrementCount(write.Interface + ".refusals")
	case err != nil:
		w.incrementCount(write.Interface + ".aborts")
	case write.Results != nil && len(write.Results) != len(write.Operations),
		write.Failure != nil && write.Failure.Index >= len(write.Operations):
		w.recordFailure(fmt.Sprintf("the reply does not match the operations of %+v", *write))
	case write.Failure == nil:
		appendRecord(&w.recorder, &w.history.Writes, write, write.Interface+".commits")
	case write.Failure.Index < 0:
		w.recordFailure(fmt.Sprintf("a batch failed at its own marker key or at a posting, so it was applied before: %+v", *write))
	default:
		appendRecord(&w.recorder, &w.history.Writes, write, write.Interface+".failed_conditions")
	}
}

// resolveWrite asks for the outcome twice, and returns an error if the write was aborted.
func (w *worker) resolveWrite(write *writeRecord, unknown *unknownOutcome) error {
	w.incrementCount(write.Interface + ".unknown_outcomes")
	var outcomes [2]uint64
	for index := range outcomes {
		if err := retryCall(func(ctx context.Context) (err error) {
			outcomes[index], err = unknown.resolveOutcome(ctx)
			return err
		}); err != nil {
			w.recordFailure(fmt.Sprintf("the outcome of %+v stayed unknown: %v", *write, err))
			return err
		}
	}
	if write.CommitTS = outcomes[0]; outcomes[0] != outcomes[1] {
		w.recordFailure(fmt.Sprintf("one write resolved to the commit timestamps %d: %+v", outcomes, *write))
	}
	if write.CommitTS == 0 {
		return errors.New("the write was rolled back")
	}
	return nil
}

// startLateResolution asks for the outcome of a write once more: during its commit, or up to maxResolutionDelay later,
// when no hold keeps its records. That call may fail, but an answer must equal the argument of setOutcome, and the
// token must not expire: the outcome retention has to exceed the run.
func (w *worker) startLateResolution(name string, resolveOutcome resolveFunc) (setOutcome func(commitTS uint64)) {
	delay := time.Duration(w.random.Int64N(int64(maxResolutionDelay >> (w.random.IntN(2) * 12))))
	outcome, mayExpire := make(chan uint64, 1), w.mayBeUnfinalized.Load()
	w.resolutions.Go(func() {
		if retry.Sleep(w.lifetime, delay) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(w.lifetime, callTimeout)
		defer cancel()
		commitTS, err := resolveOutcome(ctx)
		if isSnapshotTooOld(err) && !mayExpire {
			w.recordFailure(fmt.Sprintf("the token of a write of %s expired after %v: %v", name, delay, err))
		} else if err != nil {
			w.incrementCount("late_resolutions.errors")
		} else if expected := <-outcome; commitTS != expected {
			w.recordFailure(fmt.Sprintf("a write of %s resolved to commit_ts=%d after %v: expected %d",
				name, commitTS, delay, expected))
		} else {
			w.incrementCount("late_resolutions.answers")
		}
	})
	return func(commitTS uint64) { outcome <- commitTS }
}
