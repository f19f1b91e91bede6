package testcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/meta"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/store"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleMeta  Role = "meta"
	RoleStore Role = "store"
)

const (
	dataDirectory = "/data"
	memoryLimit   = 32 << 20
)

// ErrNotRunning is the health of a node without a process.
var ErrNotRunning = errors.New("node is not running")

// Server is a *meta.Server or a *store.Server.
type Server interface {
	Run(ctx context.Context) error
	CheckHealth() error
}

// Node is one machine: an address, a disk, a wall clock and at most one live process. It is safe for concurrent use.
type Node struct {
	Role    Role
	Name    string // Also the simulated host.
	Address string

	cluster      *Cluster
	port         *reservedPort // Nil on a simulated network.
	faults       diskFaults
	clockOffset  atomic.Int64
	hasOldBinary atomic.Bool

	mutex      sync.Mutex
	disk       *vfs.MemFS
	process    *process // Nil if the node is not running.
	exitErr    error
	crashCount uint64
}

// process is one run of a node.
type process struct {
	mount      *mount
	server     Server // Nil while it opens.
	stop       context.CancelFunc
	cutNetwork func(simnet.CrashMode)
	exited     chan struct{}
}

// Start runs a new process on the node's disk, unless one is running. It does not wait until the node serves.
func (n *Node) Start() error {
	ctx, stop := context.WithCancel(context.Background())
	p := &process{stop: stop, exited: make(chan struct{})}
	config, isAttached := n.attachProcess(p)
	if !isAttached {
		stop()
		return nil
	}
	n.logFault("start")
	if configureNode := n.cluster.config.ConfigureNode; configureNode != nil {
		configureNode(n, &config)
	}
	server, err := n.openServer(config)
	if err != nil {
		n.finishProcess(p, err)
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.mutex.Lock()
	p.server = server
	n.mutex.Unlock()
	n.cluster.processes.Go(func() { n.finishProcess(p, server.Run(ctx)) })
	return nil
}

func (n *Node) openServer(config node.Config) (Server, error) {
	if n.Role == RoleMeta {
		return meta.NewServer(config)
	}
	return store.NewServer(config)
}

func (n *Node) attachProcess(p *process) (config node.Config, isAttached bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return config, false
	}
	c := n.cluster
	n.process, n.exitErr, p.mount = p, nil, newMount(n.disk, &n.faults)
	p.mount.cutPower = func(keptPercent int) { n.crashProcess(p, simnet.CrashSilently, keptPercent) }
	config = node.Config{
		FS:                p.mount,
		GetWallTime:       func() time.Time { return time.Now().Add(time.Duration(n.clockOffset.Load())) },
		DataDirectory:     dataDirectory,
		ListenAddress:     n.Address,
		AdvertiseAddress:  n.Address,
		JoinAddresses:     c.Endpoints,
		MemoryLimit:       memoryLimit,
		MaxClusterVersion: n.getMaxClusterVersion(),
		Logger: slog.New(slog.NewTextHandler(processLog{&c.logs, p.mount}, &slog.HandlerOptions{Level: c.config.LogLevel})).
			With("host", n.Name),
	}
	if n.port != nil {
		network := &loopbackProcess{port: n.port}
		config.Network, p.cutNetwork = network, func(simnet.CrashMode) { network.killProcess() }
	} else {
		config.Network = c.Network.GetHost(n.Name)
		p.cutNetwork = func(mode simnet.CrashMode) { c.Network.CrashHost(n.Name, mode) }
	}
	return config, true
}

// finishProcess records that p returned err, unless p had already crashed.
func (n *Node) finishProcess(p *process, err error) {
	defer close(p.exited)
	defer p.stop()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != p {
		return
	}
	n.logFault("exit", "error", err)
	if p.mount.hasSyncFailed.Load() {
		n.disk = p.mount.cloneDisk(0, 0) // The kernel drops the pages of a failed sync.
	}
	n.process, n.exitErr = nil, err
	if err != nil {
		p.cutNetwork(simnet.CrashWithResets)
	}
}

// Stop shuts the process down as SIGTERM does, and returns its exit error.
func (n *Node) Stop() error {
	if p := n.getProcess(); p != nil {
		n.logFault("stop")
		p.stop()
		<-p.exited
	}
	return n.GetExitError()
}

// Kill ends the process as SIGKILL does: peers see resets, and unsynced writes survive.
func (n *Node) Kill() { n.crashProcess(n.getProcess(), simnet.CrashWithResets, 100) }

// CutPower ends the process silently. Each unsynced block or directory entry survives with keptPercent probability.
func (n *Node) CutPower(keptPercent int) {
	n.crashProcess(n.getProcess(), simnet.CrashSilently, keptPercent)
}

// crashProcess does not block, so the process itself may call it. It does nothing unless p is the live process.
func (n *Node) crashProcess(p *process, mode simnet.CrashMode, keptPercent int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p == nil || n.process != p {
		return
	}
	p.cutNetwork(mode)
	n.crashCount++
	n.disk, n.process = p.mount.cloneDisk(keptPercent, n.cluster.config.Seed+n.crashCount), nil
	p.mount.detachDisk()
	p.stop()
	n.logFault("crash", "is_power_loss", mode == simnet.CrashSilently, "kept_percent", keptPercent)
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a live process.
func (n *Node) IsRunning() bool { return n.getProcess() != nil }

// GetServer returns the server of the live process, or nil.
func (n *Node) GetServer() Server {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return nil
	}
	return n.process.server
}

// GetExitError returns the error with which the last process ended by itself, or nil.
func (n *Node) GetExitError() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.exitErr
}

// TakeExitError is GetExitError, and also clears the error.
func (n *Node) TakeExitError() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	err, n.exitErr = n.exitErr, nil
	return err
}

// CheckHealth returns nil if the node serves, the exit error if it failed, and ErrNotRunning if a test ended it.
func (n *Node) CheckHealth() error {
	if server := n.GetServer(); server != nil {
		return server.CheckHealth()
	}
	if err := n.GetExitError(); err != nil {
		return fmt.Errorf("process exited: %w", err)
	}
	return ErrNotRunning
}

func (n *Node) logFault(action string, attributes ...any) {
	n.cluster.Logger.Warn("testcluster: "+action, append([]any{"host", n.Name}, attributes...)...)
}
