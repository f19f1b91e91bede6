package routing

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/transport"
)

func TestExpiredRequestRefreshesItsRouteAndALongOneChangesTheTarget(t *testing.T) {
	for duration, expectsChange := range map[time.Duration]bool{requestTimeout / 4: false, requestTimeout: true} {
		runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
			f.readKeys(1, time.Minute)
			route := f.router.GetCachedRoute([]byte(formatKey(0)))
			wait := f.router.startWait(route.target.Load(), transport.MethodGet, nil)
			f.UpdateState(func(state *fakecluster.State) { state.Directory = newRanges(1, 2, 3, 1, 2) })
			time.Sleep(duration)
			f.router.recordExpiry(route, wait, transport.ErrRequestExpired.CloneVT())
			if hasChanged := route.target.Load() != wait.target; hasChanged != expectsChange {
				f.t.Errorf("duration=%s has_changed_target=%t: expected %t", duration, hasChanged, expectsChange)
			}
			time.Sleep(time.Second)
			if nodeID := f.router.GetCachedRoute([]byte(formatKey(0))).target.Load().id; nodeID != 3 {
				f.t.Errorf("duration=%s target_node_id=%d: expected the directory's leader 3", duration, nodeID)
			}
		})
	}
}
