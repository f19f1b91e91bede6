package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/engine"
)

func TestChainOfOverlappingFlushesCausesNoBacklog(t *testing.T) {
	// Without an interval the backlog exists first, as in a directory of 68fe341.
	for _, flushInterval := range []time.Duration{0, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			for index := range engine.BacklogSublevelCount + 10 {
				for _, keyIndex := range []int{2 * index, 2*index + 3} {
					requireNoError(t, f.engine.writeRecord(fmt.Sprintf("a%04d\x00", keyIndex), []byte("value")))
				}
				requireNoError(t, f.engine.db.Flush())
				if time.Sleep(flushInterval); flushInterval > 0 && f.engine.IsBacklogged() {
					t.Fatalf("the engine is backlogged after flush %d: expected a compaction", index)
				}
			}
			if time.Sleep(3 * time.Second); f.engine.IsBacklogged() {
				t.Error("the idle engine is backlogged: expected a compaction")
			}
		})
	}
}
