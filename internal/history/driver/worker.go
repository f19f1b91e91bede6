package driver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

// One call in lowPriorityCallInterval has low priority, so that other writers preempt some transactions.
const lowPriorityCallInterval = 7

// worker runs one operation at a time.
type worker struct {
	*Driver
	id           uint64
	random       *rand.Rand
	valueCount   int
	isRetained   bool // The result of KeepsOutcomes at the start of the current operation.
	isBlind      bool // Its transactions read nothing.
	lastCommitTS client.Timestamp
	lastValues   map[history.Key][]byte // From this worker's batches, so that some comparisons succeed.
	callCount    int
}

func (w *worker) runOperations(ctx context.Context) error {
	for ctx.Err() == nil {
		var err error
		w.isRetained = w.config.KeepsOutcomes != nil && w.config.KeepsOutcomes()
		unknown, isDue := w.takeUnknownOutcome(true)
		if !isDue {
			unknown, isDue = w.lateResolutions.takeToken(true)
		}
		switch choice := w.random.IntN(100); {
		case isDue:
			_ = w.callWithTimeout(func(ctx context.Context) error { return w.resolveOutcome(ctx, unknown) })
		case w.config.LoadRate > 0 && w.random.Float64() < w.config.LoadRate:
			err = w.runLoad()
		case w.config.SequenceRate > 0 && w.random.Float64() < w.config.SequenceRate:
			w.runSequencedCall()
		case choice < 30:
			w.readSnapshot(w.openSnapshot, w.drawRead)
		case choice < 40:
			w.readSnapshot(w.openPastSnapshot, w.drawRead)
		case w.random.Float64() < w.config.BatchRate:
			w.runBatch()
		case choice < 60:
			err = w.runRetriedTransaction()
		default:
			err = w.runTransaction(w.drawTransactionKeys(), w.config.CrashRate)
		}
		if err != nil {
			return err
		}
		time.Sleep(w.drawDuration(2 * w.config.MeanThinkTime))
	}
	return nil
}

func (w *worker) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *worker) callWithTimeout(call func(context.Context) error) error {
	timeout := w.config.CallTimeout
	if w.random.Float64() < w.config.ShortTimeoutRate {
		timeout = w.drawDuration(w.config.MaxShortTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if w.callCount++; w.callCount%lowPriorityCallInterval == 0 {
		ctx = client.WithPriority(ctx, client.PriorityLow)
	}
	return call(ctx)
}

func (w *worker) drawKeyIndex() int {
	if w.random.IntN(2) == 0 {
		return w.random.IntN(w.config.HotKeyCount) * w.config.KeyCount / w.config.HotKeyCount
	}
	return w.random.IntN(w.config.KeyCount)
}

// drawKeys returns 1 to maxCount distinct keys.
func (w *worker) drawKeys(maxCount int) []history.Key {
	var keys []history.Key
	for range 1 + w.random.IntN(maxCount) {
		if key := history.Key(w.GetKey(w.drawKeyIndex())); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// isCounter selects about half of the keys to hold int64 values.
func isCounter(key history.Key) bool { return crc32.ChecksumIEEE([]byte(key))%2 == 0 }

// drawValue returns a value that no other write uses, rarely an empty one, or a small number for batches to add to.
func (w *worker) drawValue(key history.Key) []byte {
	if w.config.BatchRate > 0 && isCounter(key) && w.random.IntN(20) > 0 {
		return binary.BigEndian.AppendUint64(nil, w.random.Uint64N(100))
	}
	if w.random.IntN(100) == 0 {
		return []byte{}
	}
	return w.extendValue(w.newUniqueValue())
}

func (w *worker) newUniqueValue() []byte {
	w.valueCount++
	return fmt.Appendf(nil, "value-%d-%d-%d", w.config.Seed, w.id, w.valueCount)
}

// extendValue appends random letters to value, at the rate LongValueRate.
func (w *worker) extendValue(value []byte) []byte {
	if w.random.Float64() < w.config.LongValueRate {
		for range w.random.IntN(w.config.MaxValueSize) - len(value) {
			value = append(value, 'a'+byte(w.random.IntN(26)))
		}
	}
	return value
}

// drawRead returns the description of a get, multi-get or scan.
func (w *worker) drawRead() history.Record {
	switch w.random.IntN(5) {
	case 0, 1:
		return history.Record{Keys: w.drawKeys(1)}
	case 2, 3:
		return history.Record{Keys: w.drawKeys(8)}
	}
	startIndex := w.drawKeyIndex()
	endIndex := min(startIndex+1+w.random.IntN(64), w.config.KeyCount)
	return history.Record{Scan: &history.Scan{
		StartKey:  history.Key(w.GetKey(startIndex)),
		EndKey:    history.Key(w.GetKey(endIndex)),
		Limit:     max(w.random.IntN(24)-12, 0),
		IsReverse: w.random.IntN(3) == 0,
	}}
}

// openPastSnapshot reads at a commit of this worker, just below it, or at a recent wall clock time.
func (w *worker) openPastSnapshot(ctx context.Context) (*client.Snapshot, error) {
	ts := client.NewTimestamp(time.Now().Add(-w.drawDuration(w.config.MaxSnapshotAge)))
	if w.lastCommitTS > 0 && w.random.IntN(2) == 0 {
		ts = w.lastCommitTS - client.Timestamp(w.random.IntN(2))
	}
	return w.client.OpenSnapshotAt(ctx, ts)
}

// snapshotOpener is openSnapshot or openPastSnapshot.
type snapshotOpener func(context.Context) (*client.Snapshot, error)

func (w *worker) openWithTimeout(openSnapshot snapshotOpener) (snapshot *client.Snapshot, err error) {
	err = w.callWithTimeout(func(ctx context.Context) (err error) {
		snapshot, err = openSnapshot(ctx)
		return err
	})
	return snapshot, err
}

func (w *worker) readSnapshot(openSnapshot snapshotOpener, drawRead func() history.Record) {
	snapshot, err := w.openWithTimeout(openSnapshot)
	if err != nil {
		return
	}
	defer snapshot.Close()
	for range 1 + w.random.IntN(2) {
		if w.callWithTimeout(func(ctx context.Context) error { return w.readKeys(ctx, snapshot, drawRead()) }) != nil {
			return
		}
		w.sleepRarely()
	}
}

// sleepRarely keeps a few snapshots and transactions open while others commit and garbage is collected.
func (w *worker) sleepRarely() {
	if w.random.IntN(200) == 0 {
		time.Sleep(w.drawDuration(w.config.MaxSnapshotAge))
	}
}

// recordOutcome completes and appends outcome from the results of Commit or ExecuteBatch.
func (w *worker) recordOutcome(outcome history.Record, commitTS client.Timestamp, err error) {
	outcome.Kind = history.KindOutcome
	if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
		outcome.Status, outcome.Error = history.StatusUnknown, err.Error()
		w.queueResolution(outcome.ID, unknown.Token)
	} else if err != nil {
		outcome.Status, outcome.Error = history.StatusAborted, err.Error()
	} else {
		outcome.Status, outcome.Timestamp, w.lastCommitTS = history.StatusCommitted, uint64(commitTS), commitTS
	}
	w.recorder.Append(outcome)
}

// queueResolution delays ResolveCommit, so that readers, writers and the sweep meet the orphaned locks first.
func (w *worker) queueResolution(id string, token client.CommitToken) {
	dueTime := time.Now().Add(w.drawDuration(w.config.MaxResolutionWait))
	w.addUnknownOutcome(unknownOutcome{id: id, token: token, dueTime: dueTime, isRetained: w.isRetained})
}
