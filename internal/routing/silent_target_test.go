package routing

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/fakecluster"
)

func TestRouteToASilentStoreHasFailedBeforeItsFirstAttempt(t *testing.T) {
	runWithRouter(t, newRanges(2, 1, 1, 2, 3), func(f *fixture) {
		requireFailure := func(step string, expected bool) {
			if hasFailed := f.router.GetCachedRoute([]byte(formatKey(1))).HasFailed(); hasFailed != expected {
				f.t.Errorf("has_failed=%t %s: expected %t", hasFailed, step, expected)
			}
		}
		f.readKeys(2, time.Minute)
		requireFailure("before the partition", false)
		f.Network.IsolateHost("store1")
		f.UpdateState(func(state *fakecluster.State) { state.Ranges = newRanges(2, 2, 3, 1, 2) })
		f.readKeys(1, time.Minute)
		requireFailure("after a call for another range of its store", true)
		f.readKeys(2, time.Minute)
		requireFailure("after a redirect", false)
	})
}
