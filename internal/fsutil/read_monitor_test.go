package fsutil

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type delayedFile struct{ vfs.File }

// ReadAt takes offset nanoseconds.
func (delayedFile) ReadAt(_ []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(offset))
	return 0, nil
}

func TestReadDelayCoversAHungReadBesideCompletedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &ReadMonitor{}
		file := &monitoredFile{delayedFile{}, monitor}
		go func() { _, _ = file.ReadAt(nil, int64(2500*time.Millisecond)) }()
		synctest.Wait()
		for _, expected := range []time.Duration{0, time.Second, 2 * time.Second, 0} {
			_, _ = file.ReadAt(nil, 0)
			if delay := monitor.GetReadDelay(); delay != expected {
				t.Errorf("read_delay=%v: expected %v", delay, expected)
			}
			time.Sleep(time.Second)
		}
	})
}
