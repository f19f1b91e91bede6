package mvcc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
)

// A wait for Pebble's commit mutex would stop virtual time, and the test would time out.
func TestHungFlushStallsWritesOutsidePebble(t *testing.T) {
	for _, isFailing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const writerCount, writeCount = 4, 500
			f, resumed := newHookedFixture(t), make(chan struct{})
			f.setHook(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate && engine.IsTableFile(operation.Path) {
					<-resumed
				}
				return nil
			})
			f.write(10, newPut("key", "value")) // The flush of an empty memtable would create no file.
			var writers, flushers sync.WaitGroup
			var failureCount atomic.Int32
			for writer := range writerCount {
				writers.Go(func() {
					for index := range writeCount {
						err := f.engine.writeRecord(fmt.Sprintf("a%d/%d\x00", writer, index), make([]byte, 8<<10))
						if errors.Is(err, ErrCorrupt) {
							failureCount.Add(1)
							return
						} else if err != nil {
							t.Errorf("write failed: %v", err)
						}
					}
				})
			}
			for range 4 * engine.MaxMemTableCount {
				flushers.Go(func() {
					if err := f.engine.Flush(); (err != nil) != isFailing {
						t.Errorf("Flush returned %v with is_failing=%v", err, isFailing)
					}
				})
			}
			time.Sleep(time.Minute)
			size, maxSize := int64(f.engine.db.Metrics().MemTable.Size), (engine.MaxMemTableCount+2)*f.engine.config.GetMemTableSize()
			if !f.engine.IsBacklogged() || size > maxSize {
				t.Errorf("is_backlogged=%v memtable_size=%d: expected true and at most %d", f.engine.IsBacklogged(), size, maxSize)
			}
			expectedFailureCount := int32(0)
			if isFailing {
				expectedFailureCount = writerCount
				f.engine.db.ReportFailure(ErrCorrupt)
				writers.Wait()
				flushers.Wait()
			}
			close(resumed)
			writers.Wait()
			flushers.Wait()
			if failureCount.Load() != expectedFailureCount {
				t.Errorf("%d writers failed: expected %d", failureCount.Load(), expectedFailureCount)
			}
		})
	}
}
