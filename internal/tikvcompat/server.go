// Package tikvcompat lets unmodified TiKV clients run optimistic transactions on a cluster. See docs/tikv.md.
//
// One gRPC port serves the placement driver (PD), etcd and store services. Clients see one region on one store, and
// package coordinator regroups their keys by range. The front end keeps no state about any transaction.
//
// Invariants:
//  1. Every timestamp in a request is checked against the oracle before a store uses it.
//  2. A commit is answered only if its outcome is known. Otherwise the call or its stream fails, because a transport
//     error is the only failure that clients treat as an unknown outcome.
//  3. No response names a lock. Stores resolve locks from their primaries, and never on the word of a TiKV client.
//  4. The front end reaches the cluster with its own certificate, so it checks the caller's role itself.
//  5. A request that its client has abandoned changes no row that was written afterwards.
//  6. A DeleteRange succeeds only if no row remains that was written before its request arrived.
package tikvcompat

import (
	"cmp"
	"context"
	"crypto/tls"
	"hash/maphash"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/grpcreply"
	"github.com/perkv/perkv/internal/security"
)

const (
	defaultRequestTimeout = 10 * time.Second
	silenceTimeout        = 10 * time.Second // After which a connection that answers no ping is closed.
	maxMessageSize        = 256 << 20        // Of a request, and of the rows of one response.
	maxReadSize           = 384 << 20        // Of the rows of all responses. Encoding takes as much again.
	maxHealthRequestSize  = 16 << 10         // Only the health service uses RecvMsg of grpc-go.
	maxStreamCount        = 1024             // Concurrent calls on one connection.
	windowSize            = 4 << 20          // A fixed flow-control window saves gRPC's bandwidth probes.
)

// Config configures a front end.
type Config struct {
	Cluster        *connection.Connection // The caller closes it after Serve returns.
	TLS            *tls.Config            // Requires client certificates. Nil selects plaintext, which grants every role.
	Logger         *slog.Logger
	RequestTimeout time.Duration // Limit on the retries of one request. 0 selects 10 s.
}

// Serve serves on listener until ctx ends. Calls in flight then fail with a transport error.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.RequestTimeout = cmp.Or(config.RequestTimeout, defaultRequestTimeout)
	store := &storeService{
		Config: config, epochRefusals: epochRefusalTable{seed: maphash.MakeSeed()}, inspectionSlot: semaphore.NewWeighted(1),
		readBudget: admission.MemoryBudget{Limit: maxReadSize}, unaryBudget: admission.MemoryBudget{Limit: maxUnarySize},
		streamBudget: newStreamBudget(),
	}
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(grpcreply.Codec{CodecV2: messageCodec{}, Budget: &store.readBudget}),
		grpc.WaitForHandlers(true),
		grpc.RPCDecompressor(grpc.NewGZIPDecompressor()), //nolint:staticcheck // Its replacement also affects the gateway.
		grpc.MaxRecvMsgSize(maxHealthRequestSize), grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.InitialWindowSize(windowSize), grpc.InitialConnWindowSize(windowSize),
		// A paused client would keep the memory of its responses.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: silenceTimeout / 2, Timeout: silenceTimeout / 2}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	listener = grpcreply.Listener{Listener: listener}
	if config.TLS != nil {
		var tlsConfig *tls.Config
		listener, tlsConfig = security.WatchListener(listener, config.TLS, func(err error) {
			config.Logger.Warn("closing a connection", "error", err)
		})
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	server := grpc.NewServer(options...)
	store.registerServices(server)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())

	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// getCallerRole returns the role of the caller's certificate. A plaintext caller has every permission.
func (c *Config) getCallerRole(ctx context.Context) security.Role {
	if c.TLS == nil {
		return security.RoleNode
	}
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			return security.GetRole(info.State)
		}
	}
	return security.RoleNone
}
