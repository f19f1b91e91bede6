package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/retry"
)

const acceptRetryInterval = 50 * time.Millisecond

// ServerConfig configures a Server.
type ServerConfig struct {
	Network Network // Nil selects TCPNetwork.
	Address string
	TLS     *tls.Config // Nil selects plaintext, which grants every caller every role.
	Logger  *slog.Logger
	// MemoryLimit is that of the process, in bytes. It sizes the budgets of pending requests. 0 selects a default.
	MemoryLimit int64
	// MaxConnectionCount, if not 0, lowers the number of connections at which clients are refused.
	MaxConnectionCount int
}

// Server dispatches incoming frames. Handlers may be registered or replaced at any time; a method without one
// answers CODE_UNAVAILABLE, and its one-way messages are discarded.
type Server struct {
	config          ServerConfig
	listener        net.Listener
	clusterID       atomic.Uint64
	epochs          epochPolicyCell
	handlers        [math.MaxUint8 + 1]atomic.Pointer[methodHandler]
	receivers       [math.MaxUint8 + 1]atomic.Pointer[func([]byte) error]
	observers       [math.MaxUint8 + 1]atomic.Pointer[func([]byte)]
	workers         workerPool
	load            admission.Load
	clientTraffic   clientTraffic
	writeBudget     *writeBudget
	maxPendingCount int
	connections     *connectionLimit
	memory          serverMemory
	warnings        *rate.Limiter

	ctx        context.Context // Ends at Close.
	cancel     context.CancelFunc
	closeMutex sync.RWMutex // Orders addGoroutine before the wait in Close.
	goroutines sync.WaitGroup
}

// NewServer listens on config.Address and starts serving.
func NewServer(config ServerConfig) (*Server, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	listener, err := cmp.Or[Network](config.Network, TCPNetwork{}).Listen(config.Address)
	if err != nil {
		return nil, fmt.Errorf("listen on address %q: %w", config.Address, err)
	}
	server := &Server{config: config, listener: listener, warnings: rate.NewLimiter(1, 10), writeBudget: newWriteBudget()}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	budget := computeHandlerBudget(cmp.Or(config.MemoryLimit, defaultMemoryLimit))
	server.memory.initialize(admission.GetMemoryShares(cmp.Or(config.MemoryLimit, defaultMemoryLimit)))
	server.connections = newConnectionLimit(min(cmp.Or(config.MaxConnectionCount, maxConnections), maxConnections))
	server.workers.initialize(server.ctx, &server.goroutines, budget)
	server.maxPendingCount = budget.handlerCount / 2
	server.goroutines.Go(server.acceptConnections)
	return server, nil
}

// GetAddress returns the listener's address, which holds the chosen port if the configured port was 0.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// SetClusterID makes the server refuse callers that present another non-zero cluster id, also on existing connections.
func (s *Server) SetClusterID(clusterID uint64) { s.clusterID.Store(clusterID) }

// HandleMessage registers receive for the one-way messages of method. It runs on the connection's reader goroutine,
// in the order of sending, owns payload, and must not block. An error closes the connection.
func (s *Server) HandleMessage(method Method, receive func(payload []byte) error) {
	s.receivers[method].Store(&receive)
}

// ObservePartialMessages registers observe for the received prefix of a message of method, after each read that leaves
// the message incomplete. It runs on the connection's reader goroutine, and must neither block nor keep prefix.
func (s *Server) ObservePartialMessages(method Method, observe func(prefix []byte)) {
	s.observers[method].Store(&observe)
}

// Close closes the listener and the connections, cancels the handlers' contexts and waits for the handlers.
func (s *Server) Close() {
	s.closeMutex.Lock()
	s.cancel()
	s.closeMutex.Unlock()
	_ = s.listener.Close()
	s.goroutines.Wait()
}

// addGoroutine makes Close wait for s.goroutines.Done. It returns false if the server is closed.
func (s *Server) addGoroutine() bool {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Add(1)
	return true
}

func (s *Server) acceptConnections() {
	for {
		socket, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process is out of file descriptors.
			s.logWarning("accept failed", "error", err)
			if retry.Sleep(s.ctx, acceptRetryInterval) != nil {
				return
			}
		case !s.connections.addSocket(socket):
			s.logWarning("connection refused", "error", errTooManyConnections, "limit", s.connections.clientLimit)
			_ = socket.Close()
		default:
			s.goroutines.Go(func() {
				defer s.connections.closeSocket(socket)
				s.serveConnection(socket, s.config.TLS)
			})
		}
	}
}

// openPipe returns a plaintext connection from this process, which has the node role.
func (s *Server) openPipe() (net.Conn, error) {
	if !s.addGoroutine() {
		return nil, net.ErrClosed
	}
	callerEnd, serverEnd := net.Pipe()
	go func() {
		defer s.goroutines.Done()
		s.serveConnection(serverEnd, nil)
	}()
	return callerEnd, nil
}

// logWarning is rate limited, because callers control how often it runs.
func (s *Server) logWarning(message string, attributes ...any) {
	if s.warnings.Allow() {
		s.config.Logger.Warn(message, attributes...)
	}
}
