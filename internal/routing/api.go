// Package routing sends requests to range leaders. It caches routes, follows redirects and retries with backoff.
package routing

import (
	"context"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Router is safe for concurrent use.
type Router struct{}

// NewRouter returns a Router with an empty cache.
func NewRouter(pool *transport.Pool, meta *metaclient.Client) *Router { panic("unimplemented") }

// Route is a cached range.
type Route struct {
	Range *pb.RangeDescriptor
}

// LocateKey returns the route of the range that holds key, from the cache if possible.
func (r *Router) LocateKey(ctx context.Context, key []byte) (*Route, error) { panic("unimplemented") }

// UpdateRoute caches route unless a newer one is known.
func (r *Router) UpdateRoute(route *pb.RangeRoute) { panic("unimplemented") }

// CallRoute makes one attempt on the presumed leader of route, and updates the cache from the result.
func (r *Router) CallRoute(ctx context.Context, route *Route, method transport.Method, request, response transport.Message) error {
	panic("unimplemented")
}

// CallKey sends an idempotent request about the single key to its leader. It retries routing errors, overload and
// failovers until ctx ends.
func (r *Router) CallKey(ctx context.Context, key []byte, method transport.Method, request, response transport.Message) error {
	panic("unimplemented")
}

// Close waits for the router's goroutines.
func (r *Router) Close() { panic("unimplemented") }
