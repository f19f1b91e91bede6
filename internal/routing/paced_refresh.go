package routing

import "github.com/perkv/perkv/internal/retry"

// The loss of a zone or an overload fails calls on thousands of routes in every process. Their replicas name the new leaders, so a look-up
// rarely helps. Unpaced, those look-ups send hundreds of megabytes over the oracle's link just when the backlog needs its timestamps. See
// journal/failover-at-scale.md.

// schedulePacedRefresh queues a look-up for route that is dropped if a call or another look-up finds its leader first.
func (r *Router) schedulePacedRefresh(route *Route) {
	if route.awaitsPacedRefresh.Swap(true) {
		return
	}
	select {
	case r.pacedRefreshQueue <- route:
	default:
		route.awaitsPacedRefresh.Store(false) // The next failure schedules it again.
	}
}

// runPacedRefreshes starts at most one look-up in each refreshInterval, in the order of the failures.
func (r *Router) runPacedRefreshes() {
	for {
		select {
		case <-r.lifetime.Done():
			return
		case route := <-r.pacedRefreshQueue:
			if route.awaitsPacedRefresh.Swap(false) && r.GetCachedRoute(route.Range.StartKey) == route {
				r.scheduleRefresh(route)
				_ = retry.Sleep(r.lifetime, refreshInterval) // The next iteration reports the end of r.lifetime.
			}
		}
	}
}
