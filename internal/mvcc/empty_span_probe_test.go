package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// runProbeTest runs a queue in virtual time. waitForProbes returns once every queued probe has ended.
func runProbeTest(t *testing.T, run func(t *testing.T, q *queueFixture, waitForProbes func())) {
	for _, isReverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", isReverse), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := &queueFixture{fixture: newFixture(t), isReverse: isReverse}
				q.engine.emptySpanPolicy = defaultEmptySpanPolicy
				run(t, q, func() {
					time.Sleep(time.Minute) // Longer than any pause of a probe.
					synctest.Wait()
				})
			})
		})
	}
}

func TestFirstPollSkipsRowsThatALeaderHasDeleted(t *testing.T) {
	runProbeTest(t, func(t *testing.T, q *queueFixture, waitForProbes func()) {
		const chunkSize = 3000
		q.appendRows(4*chunkSize + 1)
		// The last chunk joins two runs. Each run is longer than a page of a probe.
		for _, chunk := range []int{2, 0, 3, 1} {
			q.writeRows(chunk*chunkSize, chunkSize, true)
			waitForProbes()
		}
		expectRecordCount(t, q.expectPoll(q.now, 4*chunkSize, 4*chunkSize+1), 1, 10)
		q.expectPoll(q.now-1, chunkSize, 2*chunkSize, 4*chunkSize)
		q.writeRows(chunkSize, 1, false)
		expectRecordCount(t, q.expectPoll(q.now, chunkSize, chunkSize+1, 4*chunkSize), 2, 10)
	})
}

func TestProbeStopsAtTheNearestRows(t *testing.T) {
	runProbeTest(t, func(t *testing.T, q *queueFixture, waitForProbes func()) {
		// The first run is too short to be sampled, and a row separates it from the second.
		q.writeRows(0, 500, true)
		q.writeRows(500, 1, false)
		q.writeRows(501, 1000, true)
		waitForProbes()
		expectRecordCount(t, q.expectPoll(q.now, 500, 501), 501, 510)
	})
}
