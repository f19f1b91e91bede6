package store

import (
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const routeRefreshInterval = 2 * time.Second

// refreshRoutes keeps a route for every key in the cache, so that a look-up finds its primary while meta has no
// majority. It loads missing pages of the directory at once, and reloads one cached page in each routeRefreshInterval.
func (s *store) refreshRoutes() {
	var key []byte
	for s.ctx.Err() == nil {
		routes, err := s.router.ListRoutes(s.getCallContext(), key)
		if err == nil {
			key = routes[len(routes)-1].GetRange().GetEndKey()
		}
		if err != nil || len(key) == 0 || s.router.GetCachedRoute(key) != nil {
			_ = retry.Sleep(s.ctx, routeRefreshInterval) // The loop condition reports the end of s.ctx.
		}
	}
}
