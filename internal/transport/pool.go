package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// PoolConfig configures a Pool.
type PoolConfig struct {
	Network Network     // Nil selects TCPNetwork.
	TLS     *tls.Config // Nil selects plaintext.
	Logger  *slog.Logger
	IsNode  bool // The process is a store or a meta member, for which servers reserve connections.
}

type peerKey struct {
	address string
	lane    Lane
}

type localServer struct {
	address string
	server  *Server
}

// Pool holds the outgoing connections of a process. It is safe for concurrent use.
type Pool struct {
	// Events records the slow calls and stalls of the process, for every layer that shares the pool. Close closes it.
	Events *event.Recorder

	config         PoolConfig
	ctx            context.Context // Ends at Close.
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	clusterID      atomic.Uint64
	hosts          hostTable
	sweeper        sweeper
	silenceReports silenceReports
	epochs         epochPolicyCell
	refusal        atomic.Pointer[pb.Error]
	local          atomic.Pointer[localServer]
	blockingCalls  blockingCallPool
	backlogSignal  atomic.Pointer[func() bool]

	congestionCount atomic.Int64
	writeBudget     *writeBudget

	mutex sync.Mutex                        // Serializes the replacement of peers.
	peers atomic.Pointer[map[peerKey]*Peer] // Copied on write.
}

// NewPool returns a Pool without connections.
func NewPool(config PoolConfig) *Pool {
	config.Network = cmp.Or[Network](config.Network, TCPNetwork{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	pool := &Pool{Events: event.NewRecorder(event.Config{}), config: config, writeBudget: newWriteBudget()}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.peers.Store(&map[peerKey]*Peer{})
	return pool
}

// SetClusterID sets the id that this process presents, also on existing connections. A server of another cluster
// answers CODE_WRONG_CLUSTER.
func (p *Pool) SetClusterID(clusterID uint64) {
	p.clusterID.Store(clusterID)
	for _, peer := range p.listPeers() {
		peer.announceClusterID()
	}
}

// SetRefusal makes every later message to another process fail with err, which has CODE_NOT_SENT. Nil ends the refusal.
func (p *Pool) SetRefusal(err *pb.Error) { p.refusal.Store(err) }

// SetLocalServer makes Call to address invoke server's Handle handlers on the caller's goroutine, without encoding.
// StartCall and Send reach server through a pipe.
func (p *Pool) SetLocalServer(address string, server *Server) {
	p.local.Store(&localServer{address, server})
}

// GetPeer returns the Peer for address and lane. It connects on first use and reconnects with backoff.
func (p *Pool) GetPeer(address string, lane Lane) *Peer {
	key := peerKey{address, lane}
	if peer := (*p.peers.Load())[key]; peer != nil {
		return peer
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peers := maps.Clone(*p.peers.Load())
	if peers[key] == nil {
		peers[key] = &Peer{pool: p, address: address, lane: lane, isClosed: p.ctx.Err() != nil}
		p.peers.Store(&peers)
	}
	return peers[key]
}

// ListAddresses returns each address that GetPeer has been called with, in ascending order.
func (p *Pool) ListAddresses() (addresses []string) {
	for key := range *p.peers.Load() {
		addresses = append(addresses, key.address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (p *Pool) listPeers() []*Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(*p.peers.Load()))
}

// Close fails all pending calls and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.cancel()
	for _, peer := range p.listPeers() {
		peer.close()
	}
	p.goroutines.Wait()
	p.Events.Close()
}
