package routing

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
)

// Store is the target of a request that concerns no single range.
type Store struct{ node *node }

// GetNodeID returns the id of the store.
func (s Store) GetNodeID() kv.NodeID { return s.node.id }

// ListStores returns the stores that hold the range's replicas.
func (r *Route) ListStores() []Store {
	stores := make([]Store, len(r.replicas))
	for index, replica := range r.replicas {
		stores[index] = Store{replica}
	}
	return stores
}

// CallStore makes one attempt on store.
func (r *Router) CallStore(
	ctx context.Context, store Store, method transport.Method, request, response transport.Message,
) error {
	peer, timeout, err := r.selectPeer(store.node, method, request)
	if err == nil {
		err = peer.CheckReachable()
	}
	if err != nil {
		return err
	}
	return peer.Call(ctx, method, request, response, timeout)
}

// NotifyStore is CallStore without the wait and without a result.
func (r *Router) NotifyStore(store Store, method transport.Method, request, response transport.Message) {
	if peer, timeout, err := r.selectPeer(store.node, method, request); err == nil {
		peer.StartCall(method, request, response, timeout, func(error) {})
	}
}

// GetTarget returns the presumed leader of the range, for a request that concerns many ranges of one store.
func (r *Route) GetTarget() Store { return Store{r.target.Load()} }

// RecordResult updates the cache from the result that store gave for route, and returns the error for the caller.
func (r *Router) RecordResult(route *Route, store Store, err error) error {
	return r.recordResult(route, store.node, err)
}
