package batch

import (
	"testing"
)

func TestHotKeyChangesHomeOnlyOutsideTheGap(t *testing.T) {
	var load hotKeyLoad
	for step, test := range []struct {
		keyCount, rangeCount int32
		expected             bool
	}{{1, 15, false}, {1, 16, true}, {1, 8, true}, {1, 7, false}, {11, 160, false}, {10, 160, true}, {40, 160, true}, {41, 160, false}} {
		load.inFlightCount.Store(test.keyCount - 1)
		if isSharing := load.startBatch(test.rangeCount); isSharing != test.expected {
			t.Errorf("step %d, %+v: is_sharing=%t", step, test, isSharing)
		}
	}
}
