// Package connection bundles the client-side layers that reach one cluster. It also lets packages of this module
// inject a network or a bundle into client.NewClient, through the context, so that the public API exposes neither.
package connection

import (
	"context"
	"crypto/tls"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
)

// Connection is safe for concurrent use.
type Connection struct {
	Pool        *transport.Pool
	Meta        *metaclient.Client
	Router      *routing.Router
	Coordinator *coordinator.Coordinator
}

// Open connects to the cluster whose meta members include one of endpoints. A nil network selects TCP, and a nil
// tlsConfig selects plaintext. It fails as metaclient.Connect does, or with CODE_WRONG_CLUSTER if a promotion has replaced the cluster.
func Open(
	ctx context.Context, network transport.Network, tlsConfig *tls.Config, endpoints []string,
) (*Connection, error) {
	return OpenCluster(ctx, network, tlsConfig, endpoints, 0)
}

// OpenCluster is Open for the cluster with clusterID. If that is 0, the endpoints select the cluster.
func OpenCluster(
	ctx context.Context, network transport.Network, tlsConfig *tls.Config, endpoints []string, clusterID uint64,
) (*Connection, error) {
	poolConfig := transport.PoolConfig{Network: network, TLS: tlsConfig}
	pool := transport.NewPool(poolConfig)
	meta, err := metaclient.Connect(ctx, pool, endpoints, clusterID)
	if err != nil {
		pool.Close()
		return nil, err
	}
	if err := meta.StartClusterCheck(metaclient.ClusterCheckConfig{
		ProbePool: poolConfig, HasFixedClusterID: clusterID != 0, AcceptsFencedCluster: ctx.Value(fencedAccessKey{}) != nil,
	}); err != nil {
		meta.Close()
		pool.Close()
		return nil, err
	}
	if network == nil { // An injected network belongs to a simulation.
		pool.Events.StartPauseDetection()
	}
	router := routing.NewRouter(pool, meta)
	return &Connection{Pool: pool, Meta: meta, Router: router, Coordinator: coordinator.NewCoordinator(router, meta)}, nil
}

// Close gives background commits a short time to finish, fails pending calls and waits for every goroutine.
func (c *Connection) Close() {
	c.Coordinator.Close()
	c.Router.Close()
	c.Meta.SendFinalReport()
	c.Meta.Close()
	c.Pool.Close()
}

type (
	networkKey      struct{}
	connectionKey   struct{}
	fencedAccessKey struct{}
	observerKey     struct{}
)

// WithFencedClusterAccess lets a Connection that is opened under the returned context use a cluster that a promotion has fenced.
func WithFencedClusterAccess(ctx context.Context) context.Context {
	return context.WithValue(ctx, fencedAccessKey{}, true)
}

// WithNetwork makes client.NewClient under the returned context dial through network.
func WithNetwork(ctx context.Context, network transport.Network) context.Context {
	return context.WithValue(ctx, networkKey{}, network)
}

// WithConnection makes client.NewClient under the returned context use shared and ignore its Config.
// The caller closes shared after the client.
func WithConnection(ctx context.Context, shared *Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, shared)
}

// WithObserver makes client.NewClient under the returned context pass the Connection that it uses to observe.
func WithObserver(ctx context.Context, observe func(*Connection)) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

// GetOrOpen returns the Connection of WithConnection, or opens one on the network of WithNetwork.
// isOwned reports whether the caller must close it.
func GetOrOpen(
	ctx context.Context, tlsConfig *tls.Config, endpoints []string, clusterID uint64,
) (c *Connection, isOwned bool, err error) {
	c, isShared := ctx.Value(connectionKey{}).(*Connection)
	if !isShared {
		network, _ := ctx.Value(networkKey{}).(transport.Network)
		c, err = OpenCluster(ctx, network, tlsConfig, endpoints, clusterID)
	}
	if observe, isObserved := ctx.Value(observerKey{}).(func(*Connection)); isObserved && err == nil {
		observe(c)
	}
	return c, !isShared, err
}
