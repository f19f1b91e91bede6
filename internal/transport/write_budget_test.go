package transport_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

const (
	slowRoundTrip = 4 * time.Millisecond
	writeBudget   = 1000 // Writes for each second.
	ampleBudget   = 1e6
	// budgetedInterval is the write interval at which connectionCount connections use writeBudget.
	connectionCount  = 8
	budgetedInterval = connectionCount * time.Second / writeBudget

	methodCommit      = transport.MethodCommit
	methodResolve     = transport.MethodResolveLocks
	methodTimestamp   = transport.MethodGetTimestamps
	methodBlockedRead = transport.MethodScan
	readDuration      = 100 * time.Microsecond
	commitDuration    = 11 * time.Millisecond
)

// slowNetwork reports roundTrip for its connections, as the kernel does, and counts their writes.
type slowNetwork struct {
	transport.Network
	roundTrip  time.Duration
	writeCount *atomic.Int64
}

type slowListener struct {
	net.Listener
	network slowNetwork
}

type slowConnection struct {
	net.Conn
	network slowNetwork
}

func (n slowNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return slowListener{listener, n}, err
}

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	return slowConnection{connection, n}, err
}

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection, l.network}, err
}

func (c slowConnection) GetRoundTrip() time.Duration { return c.network.roundTrip }

func (c slowConnection) Write(data []byte) (int, error) {
	c.network.writeCount.Add(1)
	return c.Conn.Write(data)
}

// meshConfig describes clients that each call every server.
type meshConfig struct {
	clientCount, serverCount   int
	clientBudget, serverBudget float64
	roundTrip                  time.Duration
	isNode                     bool
}

type mesh struct {
	peers                              []*transport.Peer
	requestWriteCount, replyWriteCount atomic.Int64
}

func startMesh(t *testing.T, config meshConfig) *mesh {
	m, network := &mesh{}, simnet.New(1)
	network.SetDefaultLink(simnet.Link{Latency: config.roundTrip / 2})
	for index := range config.serverCount {
		name := fmt.Sprint("server", index)
		server := startServer(t, transport.ServerConfig{
			Network: slowNetwork{network.GetHost(name), config.roundTrip, &m.replyWriteCount}, Address: name + ":1",
		})
		server.SetWriteBudget(config.serverBudget)
		transport.HandleFunc(server, methodBlockedRead, serveUntilCanceled)
		for method, duration := range map[transport.Method]time.Duration{
			methodEcho: readDuration, methodCommit: commitDuration, methodResolve: 0, methodTimestamp: 0,
		} {
			transport.HandleFunc(server, method, func(context.Context, *rawMessage, *rawMessage) error {
				time.Sleep(duration)
				return nil
			})
		}
	}
	for index := range config.clientCount {
		host := network.GetHost(fmt.Sprint("client", index))
		pool := startPool(t, transport.PoolConfig{Network: slowNetwork{host, config.roundTrip, &m.requestWriteCount}, IsNode: config.isNode})
		pool.SetWriteBudget(config.clientBudget)
		for serverIndex := range config.serverCount {
			m.peers = append(m.peers, pool.GetPeer(fmt.Sprintf("server%d:1", serverIndex), transport.LaneRequest))
		}
	}
	return m
}

// trafficCost holds the writes for each second, and the sorted latencies of the calls of each method.
type trafficCost struct {
	requestWriteRate, replyWriteRate float64
	latencies                        map[transport.Method][]time.Duration
}

// sendTraffic starts a call on each connection every callInterval on average, with a random one of methods.
func (m *mesh) sendTraffic(t *testing.T, duration, callInterval time.Duration, methods ...transport.Method) trafficCost {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	cost, random := trafficCost{latencies: map[transport.Method][]time.Duration{}}, rand.New(rand.NewPCG(1, 1))
	m.requestWriteCount.Store(0)
	m.replyWriteCount.Store(0)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(callInterval / time.Duration(len(m.peers))) {
		method, startTime := methods[random.IntN(len(methods))], time.Now()
		calls.Add(1)
		m.peers[random.IntN(len(m.peers))].StartCall(method, &rawMessage{}, &rawMessage{}, 0, func(err error) {
			defer calls.Done()
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			cost.latencies[method] = append(cost.latencies[method], time.Since(startTime))
		})
	}
	calls.Wait()
	cost.requestWriteRate = float64(m.requestWriteCount.Load()) / duration.Seconds()
	cost.replyWriteRate = float64(m.replyWriteCount.Load()) / duration.Seconds()
	for _, latencies := range cost.latencies {
		slices.Sort(latencies)
	}
	return cost
}

// measureBusyTraffic returns the cost of 1,000 reads and commits a second on each connection, once the budgets have settled.
func (m *mesh) measureBusyTraffic(t *testing.T) trafficCost {
	m.sendTraffic(t, 2*time.Second, time.Millisecond, methodEcho, methodEcho, methodCommit)
	return m.sendTraffic(t, time.Second, time.Millisecond, methodEcho, methodEcho, methodCommit)
}

func (c trafficCost) requireLatency(t *testing.T, method transport.Method, percentile int, limit time.Duration) {
	t.Helper()
	latencies := c.latencies[method]
	if latency := latencies[(len(latencies)-1)*percentile/100]; latency > limit {
		t.Errorf("method=%d percentile=%d latency=%v: expected at most %v", method, percentile, latency, limit)
	}
}

func TestWritesOfBusyConnectionsFollowTheServersBudget(t *testing.T) {
	for name, config := range map[string]meshConfig{
		"many clients": {clientCount: connectionCount, serverCount: 1, clientBudget: ampleBudget, serverBudget: writeBudget},
		"many servers": {clientCount: 1, serverCount: connectionCount, clientBudget: ampleBudget, serverBudget: writeBudget / connectionCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config.roundTrip = slowRoundTrip
				m := startMesh(t, config)
				cost := m.measureBusyTraffic(t)
				if rates := []float64{cost.requestWriteRate, cost.replyWriteRate}; slices.Min(rates) < 0.7*writeBudget || slices.Max(rates) > 1.3*writeBudget {
					t.Errorf("write rates of requests and replies are %v: expected about %d", rates, writeBudget)
				}
				// A read waits only for the client's write, and a commit also for the response to a later one.
				cost.requireLatency(t, methodEcho, 50, slowRoundTrip+budgetedInterval*3/4)
				cost.requireLatency(t, methodCommit, 99, slowRoundTrip+commitDuration+3*budgetedInterval)

				m.sendTraffic(t, 3*time.Second, 40*time.Millisecond, methodEcho)
				m.sendTraffic(t, time.Second, 40*time.Millisecond, methodEcho).requireLatency(t, methodEcho, 100, slowRoundTrip+readDuration)
			})
		})
	}
}

func TestClientPacesItselfForServersWithinTheirBudgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := meshConfig{clientCount: 1, serverCount: connectionCount, clientBudget: writeBudget, serverBudget: ampleBudget, roundTrip: slowRoundTrip}
		if rate := startMesh(t, config).measureBusyTraffic(t).requestWriteRate; rate > 1.3*writeBudget {
			t.Errorf("request_write_rate=%g: expected about %d", rate, writeBudget)
		}
	})
}

func TestBudgetDoesNotDelayNodesFastNetworksOrTimestamps(t *testing.T) {
	const maxDelay = 2 * time.Millisecond // Each direction of a busy connection on a slow network adds up to 1 ms.
	for name, config := range map[string]meshConfig{
		"nodes": {roundTrip: slowRoundTrip, isNode: true}, "fast network": {roundTrip: 200 * time.Microsecond}, "timestamps": {roundTrip: slowRoundTrip},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config.clientCount, config.serverCount, config.clientBudget, config.serverBudget = 2, 1, 1, 1
				method := methodEcho
				if name == "timestamps" {
					method = methodTimestamp
				}
				m := startMesh(t, config)
				m.measureBusyTraffic(t)
				m.sendTraffic(t, time.Second, time.Millisecond, method, methodCommit).requireLatency(t, method, 100, config.roundTrip+readDuration+maxDelay)
			})
		})
	}
}

func TestWriteIntervalIsBoundedByTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = time.Millisecond
		m := startMesh(t, meshConfig{clientCount: 2, serverCount: 1, clientBudget: 1, serverBudget: 1, roundTrip: roundTrip})
		m.measureBusyTraffic(t).requireLatency(t, methodEcho, 100, (transport.MaxIntervalRoundTripCount+3)*roundTrip)
	})
}

func TestBlockedReadDelaysOtherReadsByAtMostAMillisecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, meshConfig{clientCount: 1, serverCount: 1, clientBudget: ampleBudget, serverBudget: 1, roundTrip: slowRoundTrip})
		m.measureBusyTraffic(t)
		startCall(m.peers[0], methodBlockedRead, nil)
		for range 10 {
			time.Sleep(transport.MaxWriteInterval + time.Millisecond)
			startTime := time.Now()
			requireNoError(t, callMethod(t.Context(), m.peers[0], methodEcho))
			requireElapsed(t, startTime, slowRoundTrip, slowRoundTrip+time.Millisecond)
		}
	})
}

func TestLockResolutionsJoinOtherWritesWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t, meshConfig{
			clientCount: connectionCount, serverCount: 1, clientBudget: ampleBudget, serverBudget: ampleBudget, roundTrip: slowRoundTrip,
		})
		// Each connection has 150 reads and 150 resolutions a second, and so is not busy.
		const readRate = 150 * connectionCount
		m.sendTraffic(t, time.Second, time.Second/300, methodEcho, methodResolve)
		cost := m.sendTraffic(t, 2*time.Second, time.Second/300, methodEcho, methodResolve)
		if rate := max(cost.requestWriteRate, cost.replyWriteRate); rate > 1.45*readRate {
			t.Errorf("write_rate=%g: expected little more than the %d reads", rate, readRate)
		}
		cost.requireLatency(t, methodEcho, 100, slowRoundTrip+readDuration)
		cost.requireLatency(t, methodResolve, 100, slowRoundTrip+20*time.Millisecond)
	})
}
