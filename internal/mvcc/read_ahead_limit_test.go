package mvcc

import (
	"testing"
	"testing/synctest"
)

// The only ordinary slot is taken, as by a read-ahead that waits in the run queue of a cold store. Latched reads run none inline.
func TestFrequentMissesStartExtraReadAheadsUpToALimit(t *testing.T) {
	const accountCount = 10000
	for _, runningCount := range []int32{1, extraReadAheadFactor} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			keys := f.writeColdRows(accountCount, 2)
			f.engine.readAheads.maxRunningCount = 1
			f.engine.readAheads.runningCount.Store(runningCount)
			for index := range accountCount {
				_, _, err := f.GetLatestValue(keys[index*1237%accountCount])
				requireNoError(t, err)
				synctest.Wait()
			}
			missCount, isAtLimit := f.engine.cache.getStatistics().missCount, runningCount == extraReadAheadFactor
			if isAtLimit && missCount != accountCount || !isAtLimit && missCount > accountCount/5 {
				t.Errorf("running_count=%d miss_count=%d: expected %d at the limit, and otherwise at most %d",
					runningCount, missCount, accountCount, accountCount/5)
			}
		})
	}
}
