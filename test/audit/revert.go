package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
)

const (
	revertInterval = 3 * time.Second
	revertKeyCount = 64
	// revertStartDelay is about the time that the command needs to start.
	revertStartDelay = 40 * time.Millisecond
)

func (k keySpace) getRevertKey(index int) []byte { return fmt.Appendf(nil, "%srevert/%02d", k, index) }

// runRevert undoes a window of writes with `perkv revert`. Later writes precede the command or race with it, and all of them must stay.
func (w *worker) runRevert() {
	if w.mayBeUnfinalized.Load() {
		return
	}
	if err := w.auditRevert(); err != nil {
		w.recordFailure(fmt.Sprintf("revert: %v", err))
	}
}

func (w *worker) auditRevert() error {
	expected := map[string][]byte{}
	afterTS, firstErr := w.writeRevertKeys(revertKeyCount, expected)
	untilTS, windowErr := w.writeRevertKeys(revertKeyCount/2, map[string][]byte{})
	_, laterErr := w.writeRevertKeys(revertKeyCount/8, expected)
	if err := errors.Join(firstErr, windowErr, laterErr); err != nil {
		return err
	}
	var racer sync.WaitGroup
	racer.Go(func() {
		time.Sleep(time.Duration(w.random.Int64N(int64(revertStartDelay))))
		for index := 0; index < revertKeyCount/4 && laterErr == nil; index++ {
			_, laterErr = w.writeRevertKeys(1, expected)
		}
	})
	err := retryCall(func(ctx context.Context) error {
		_, err := w.runCommand(ctx, "revert", string(w.getRevertKey(0)), string(w.getRevertKey(revertKeyCount)),
			"--after", afterTS, "--until", untilTS, "--allow-partial", "--endpoints", w.endpointList)
		return err
	})
	if racer.Wait(); err != nil || laterErr != nil {
		return errors.Join(err, laterErr)
	}
	var keys [][]byte
	for index := range revertKeyCount {
		keys = append(keys, w.getRevertKey(index))
	}
	actual, err := retryGetValues(w.database, keys)
	if err != nil {
		return err
	}
	if w.incrementCount("reverts"); !maps.EqualFunc(actual, expected, bytes.Equal) {
		return fmt.Errorf("the rows are %q after the window (%s, %s]: expected %q", actual, afterTS, untilTS, expected)
	}
	return nil
}

// writeRevertKeys sets or deletes count random keys in one batch, and applies that to rows. No earlier attempt commits afterwards.
func (w *worker) writeRevertKeys(count int, rows map[string][]byte) (commitTS string, err error) {
	var operations []client.Operation
	for _, index := range w.random.Perm(revertKeyCount)[:count] {
		key := w.getRevertKey(index)
		rows[string(key)] = fmt.Appendf(nil, "%x", w.random.Uint32())
		next := client.SetValue(key, rows[string(key)])
		if w.random.IntN(4) == 0 {
			delete(rows, string(key))
			next = client.DeleteKey(key)
		}
		operations = append(operations, next)
	}
	var unknown *client.CommitUnknownError
	err = retryCall(func(ctx context.Context) error {
		if unknown != nil { // The batch is idempotent, so either outcome permits another attempt.
			if _, _, err := w.database.ResolveCommit(ctx, unknown.Token); err != nil {
				return err
			}
		}
		result, err := w.database.ExecuteBatch(ctx, operations...)
		unknown, _ = errors.AsType[*client.CommitUnknownError](err)
		commitTS = fmt.Sprint(uint64(result.CommitTS))
		return err
	})
	return commitTS, err
}
