package client_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

// getHeldTimestamp returns the timestamp of the hold name, or 0.
func (f *fixture) getHeldTimestamp(name string) client.Timestamp {
	for _, hold := range f.getStatus().Holds {
		if hold.Name == name {
			return client.Timestamp(hold.Timestamp)
		}
	}
	return 0
}

func TestWatchHoldNeverPassesAnUnprocessedBatch(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		options := client.WatchOptions{After: f.fetchTimestamp(), HoldName: "fraud", HoldTTL: time.Minute}
		cursor := options.After
		for batch, err := range f.client.WatchChanges(f.ctx, nil, nil, options) {
			f.requireSuccess(err)
			if len(batch.Changes) > 0 {
				time.Sleep(3 * testRetention)
				break // The consumer fails in the middle of the batch.
			}
			if cursor == options.After {
				f.commitWrites("1", "a")
				f.commitWrites("2", "a")
				f.deleteKey("a")
			}
			cursor = batch.ResolvedTS
		}
		if heldTS := f.getHeldTimestamp("fraud"); heldTS != cursor {
			f.Fatalf("the hold is at %d: expected the cursor %d", heldTS, cursor)
		}

		f.waitUntilCollected(cursor - 1)
		time.Sleep(testRetention) // Every replica collects at exactly the cursor.
		options.After = cursor
		changes, err := f.readChanges("", "", options)
		f.requireSuccess(err)
		f.requireChanges(changes, "a=1 a=2 a-")
	})
}

func TestWatchResumesExactlyAtTheSafePoint(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		f.commitWrites("0", "a")
		cursor := f.commitWrites("1", "a")
		f.requireSuccess(f.client.CreateHold(f.ctx, "fraud", cursor, time.Hour))
		f.deleteKey("a")
		f.waitUntilCollected(cursor - 1)
		time.Sleep(testRetention)
		changes, err := f.readChanges("", "", client.WatchOptions{After: cursor, IncludePreviousValue: true})
		f.requireSuccess(err)
		f.requireChanges(changes, "a-<1")
		_, err = f.readChanges("", "", client.WatchOptions{After: cursor - 1})
		f.requireError(err, client.ErrSnapshotTooOld)
	})
}

func TestWatchHoldFollowsAnIdleSpanAndOutlivesItsConsumerByTheTTL(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		const ttl = 4 * testRetention
		options := client.WatchOptions{After: f.fetchTimestamp(), HoldName: "fraud", HoldTTL: ttl}
		w := f.startWatcher("", "", options)
		f.waitUntilCollected(client.NewTimestamp(time.Now().Add(ttl)))
		w.stopFeed()
		options.After = w.resolvedTS
		f.commitWrites("1", "a")
		f.deleteKey("a")

		time.Sleep(ttl - time.Second)
		changes, err := f.readChanges("", "", client.WatchOptions{After: options.After})
		f.requireSuccess(err)
		f.requireChanges(changes, "a=1 a-")
		f.waitUntilCollected(changes[1].CommitTS)
		_, err = f.readChanges("", "", options)
		f.requireError(err, client.ErrSnapshotTooOld)
	})
}

func TestStalledConsumerGetsErrSnapshotTooOldAndNoGap(t *testing.T) {
	for name, options := range map[string]client.WatchOptions{"unnamed": {}, "named": {HoldName: "fraud", HoldTTL: testRetention}} {
		t.Run(name, func(t *testing.T) {
			runWithShortRetention(t, func(f *fixture) {
				hasStalled := false
				for _, err := range f.client.WatchChanges(f.ctx, nil, nil, options) {
					if hasStalled {
						f.requireError(err, client.ErrSnapshotTooOld)
						continue
					}
					f.requireSuccess(err)
					f.commitWrites("1", "a")
					f.waitUntilCollected(f.deleteKey("a"))
					hasStalled = true
				}
			})
		})
	}
}
