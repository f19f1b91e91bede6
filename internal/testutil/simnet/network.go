// Package simnet is an in-memory transport.Network with fault injection, for tests under testing/synctest.
//
// Addresses have the form "host:port". Every method is safe for concurrent use, and a fault applies to existing
// connections at once. Like TCP, a connection never loses or reorders bytes; only a Filter does, frame by frame.
// The seed determines the sequence of jitter values, but not the order in which goroutines draw them.
package simnet

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/transport"
)

// Link describes one direction between two hosts. The zero Link delivers at once.
type Link struct {
	Latency        time.Duration
	Jitter         time.Duration // The maximum of a uniformly distributed addition to Latency.
	BytesPerSecond int           // For each connection. Zero is unlimited.
}

type direction struct{ from, to string }

// Network connects hosts. Traffic from a host to itself has no latency and cannot be partitioned.
type Network struct {
	mutex       sync.Mutex // Guards all state of the network, its hosts and its connections.
	changed     sync.Cond  // Wakes dials after a change of the faults.
	random      *rand.Rand
	hosts       map[string]*host // The latest incarnation of each host.
	connections map[*connection]struct{}
	defaultLink Link
	links       map[direction]Link
	blocked     map[direction]bool
	noDials     map[direction]bool
	isolated    map[string]bool
	paused      map[string]bool
	filter      Filter
	observer    atomic.Pointer[Observer]
	heldFrames  []heldFrame
	nextPort    int
}

// New returns a Network without faults.
func New(seed uint64) *Network {
	network := &Network{
		random:      rand.New(rand.NewPCG(seed, 0)),
		hosts:       map[string]*host{},
		connections: map[*connection]struct{}{},
		links:       map[direction]Link{},
		blocked:     map[direction]bool{},
		noDials:     map[direction]bool{},
		isolated:    map[string]bool{},
		paused:      map[string]bool{},
		nextPort:    firstEphemeralPort,
	}
	network.changed.L = &network.mutex
	return network
}

// GetHost returns the network interface of the host name. After CrashHost, it restarts the host with a new interface.
func (n *Network) GetHost(name string) transport.Network {
	var current *host
	n.applyChange(func() {
		if current = n.hosts[name]; current == nil || current.isCrashed {
			current = &host{network: n, name: name, listeners: map[string]*listener{}}
			n.hosts[name] = current
		}
	})
	return current
}

// applyChange runs change under the mutex and wakes every blocked operation.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.Broadcast()
	for connection := range n.connections {
		connection.changed.Broadcast()
	}
}

// SetDefaultLink configures every direction for which SetLink was not called.
func (n *Network) SetDefaultLink(link Link) { n.applyChange(func() { n.defaultLink = link }) }

// SetLink configures the direction from one host to another, for new writes and for the bytes that wait for bandwidth.
func (n *Network) SetLink(from, to string, link Link) {
	n.applyChange(func() {
		n.links[direction{from, to}] = link
		for connection := range n.connections {
			if connection.host.name == from && connection.remote.host.name == to {
				connection.rescheduleBacklogLocked()
			}
		}
	})
}

// BlockLink silently stalls the bytes from one host to another. Dials between the two hang in both directions.
func (n *Network) BlockLink(from, to string) {
	n.applyChange(func() { n.blocked[direction{from, to}] = true })
}

// UnblockLink reverts BlockLink. The stalled bytes are delivered.
func (n *Network) UnblockLink(from, to string) {
	n.applyChange(func() { delete(n.blocked, direction{from, to}) })
}

// BlockDials makes the dials from one host to another hang, as a firewall does. Other connections between them work.
func (n *Network) BlockDials(from, to string) {
	n.applyChange(func() { n.noDials[direction{from, to}] = true })
}

// PartitionHosts blocks both directions between each host of left and each host of right.
func (n *Network) PartitionHosts(left, right []string) {
	n.applyChange(func() {
		for _, from := range left {
			for _, to := range right {
				n.blocked[direction{from, to}], n.blocked[direction{to, from}] = true, true
			}
		}
	})
}

// IsolateHost blocks both directions between name and every other host.
func (n *Network) IsolateHost(name string) { n.applyChange(func() { n.isolated[name] = true }) }

// HealPartitions reverts every BlockLink, BlockDials, PartitionHosts and IsolateHost.
func (n *Network) HealPartitions() {
	n.applyChange(func() {
		clear(n.blocked)
		clear(n.noDials)
		clear(n.isolated)
	})
}

// PauseHost stalls all traffic of name, including that to itself, until ResumeHost. Its goroutines keep running.
func (n *Network) PauseHost(name string) { n.applyChange(func() { n.paused[name] = true }) }

// ResumeHost reverts PauseHost.
func (n *Network) ResumeHost(name string) { n.applyChange(func() { delete(n.paused, name) }) }

// StallHost delays what name sends and receives until duration has passed, as when its CPUs are withheld. Unlike PauseHost, it wakes no
// connection, so a large cluster can have hundreds of stalls in a second.
func (n *Network) StallHost(name string, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hosts[name].stallEndTime = n.hosts[name].delayByStall(time.Now().Add(duration))
}

// ResetConnections fails both ends of every connection between two hosts, and discards the bytes in transit.
func (n *Network) ResetConnections(first, second string) {
	n.applyChange(func() {
		for connection := range n.connections {
			if connection.host.name == first && connection.remote.host.name == second {
				connection.isReset, connection.remote.isReset = true, true
			}
		}
	})
}

// CrashMode selects what the peers of a crashed host observe.
type CrashMode uint8

// The crash modes.
const (
	CrashSilently   CrashMode = iota // A power loss: dials hang, and connections stall until a write after the restart.
	CrashWithResets                  // A killed process: connections are reset and dials are refused.
)

// CrashHost permanently fails every operation on the current interface of name, and discards its bytes in transit.
func (n *Network) CrashHost(name string, mode CrashMode) {
	n.applyChange(func() {
		crashed := n.hosts[name]
		if crashed == nil || crashed.isCrashed {
			return
		}
		crashed.isCrashed, crashed.isSilent = true, mode == CrashSilently
		for _, listener := range crashed.listeners {
			listener.closeLocked()
		}
		for connection := range n.connections {
			if connection.host == crashed {
				connection.isReset, connection.remote.segments = true, nil
				connection.remote.isReset = connection.remote.isReset || mode == CrashWithResets
			}
		}
	})
}

func (n *Network) isReachableLocked(from, to string) bool {
	if target := n.hosts[to]; n.paused[from] || n.paused[to] || target != nil && target.isSilent {
		return false
	}
	return from == to || !n.blocked[direction{from, to}] && !n.isolated[from] && !n.isolated[to]
}

func (n *Network) isConnectedLocked(first, second string) bool {
	return n.isReachableLocked(first, second) && n.isReachableLocked(second, first)
}

// sampleLinkLocked returns the Link of a direction, with a sample of its jitter added to Latency.
func (n *Network) sampleLinkLocked(from, to string) Link {
	link, isSet := n.links[direction{from, to}]
	if !isSet && from != to {
		link = n.defaultLink
	}
	if link.Jitter > 0 {
		link.Latency += time.Duration(n.random.Int64N(int64(link.Jitter)))
	}
	return link
}

// waitUntil waits for condition, but not beyond wakeTime unless that is zero. It requires condition.L.
func waitUntil(condition *sync.Cond, wakeTime time.Time) {
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() { wakeWaiters(condition) }).Stop()
	}
	condition.Wait()
}

func wakeWaiters(condition *sync.Cond) {
	condition.L.Lock()
	defer condition.L.Unlock()
	condition.Broadcast()
}
