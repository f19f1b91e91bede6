package multiraft

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// emptyMachine is a state machine without state, and its Application.
type emptyMachine struct {
	StateMachine
	Application
}

func (emptyMachine) ApplyCommands(_, _ uint64, _ []Command) error        { return nil }
func (emptyMachine) ApplyMembership(_, _ uint64, _ *pb.Membership) error { return nil }
func (emptyMachine) SetLeadership(Leadership)                            {}
func (emptyMachine) WriteCheckpoint() error                              { return nil }
func (emptyMachine) Flush() error                                        { return nil }

// startLoopbackGroups runs three hosts on loopback TCP and the real disk, and returns the leaders of the groups.
func startLoopbackGroups(b *testing.B, groupCount int) []*Group {
	var addresses [4]string
	var hosts []*Host
	for id := kv.NodeID(1); id <= 3; id++ {
		server, err := transport.NewServer(transport.ServerConfig{Address: "127.0.0.1:0"})
		checkNoError(b, err)
		pool := transport.NewPool(transport.PoolConfig{})
		pool.SetClusterID(1)
		addresses[id] = server.GetAddress()
		host, err := OpenHost(Config{
			NodeID: id, ClusterID: 1, Address: addresses[id], FS: vfs.Default, Directory: b.TempDir(), Server: server,
			Pool: pool, Application: emptyMachine{}, LoopCount: 2,
			ResolveAddress: func(id kv.NodeID) string { return addresses[id] },
		})
		checkNoError(b, err)
		b.Cleanup((&testProcess{host: host, pool: pool, server: server}).close)
		checkNoError(b, host.Start(b.Context()))
		hosts = append(hosts, host)
	}
	var replicas []*Group
	checkpoint := Checkpoint{InitialIndex, InitialTerm, kv.NewMembership(1, 2, 3)}
	for i := range groupCount * len(hosts) {
		g, err := hosts[i%3].AddGroup(uint64(1+i/3), checkpoint, emptyMachine{}, i%3 == i/3%3)
		checkNoError(b, err)
		replicas = append(replicas, g)
	}
	var leaders []*Group
	for len(leaders) < groupCount {
		time.Sleep(2 * time.Second)
		leaders = leaders[:0]
		for _, g := range replicas {
			if g.GetLeadership().IsServing {
				leaders = append(leaders, g)
			}
		}
	}
	return leaders
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClosedLoop keeps concurrency operations in flight over groupCount groups, and reports the CPU time of all three hosts.
func runClosedLoop(b *testing.B, groupCount int64, concurrency int, start func(g *Group, done func(error))) {
	leaders := startLoopbackGroups(b, int(groupCount))
	var remainingCount atomic.Int64
	var chains sync.WaitGroup
	remainingCount.Store(int64(b.N))
	b.ReportAllocs()
	b.ResetTimer()
	startTime := getCPUTime()
	for range concurrency {
		chains.Add(1)
		var startNext func(error)
		startNext = func(err error) {
			if err != nil {
				b.Error(err)
			}
			if remaining := remainingCount.Add(-1); remaining >= 0 && err == nil {
				start(leaders[remaining%groupCount], startNext)
			} else {
				chains.Done()
			}
		}
		startNext(nil)
	}
	chains.Wait()
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
}

func BenchmarkPropose(b *testing.B) {
	data := make([]byte, 200)
	propose := func(g *Group, done func(error)) { g.Propose(g.GetTerm(), data, done) }
	b.Run("Batched", func(b *testing.B) { runClosedLoop(b, 48, 512, propose) })
	// As on a large store, each entry has one command and finds the memory of its group cold.
	b.Run("Unbatched", func(b *testing.B) { runClosedLoop(b, 4000, 256, propose) })
}

func BenchmarkConfirmLeadership(b *testing.B) {
	runClosedLoop(b, 48, 512, func(g *Group, done func(error)) { g.ConfirmLeadership(g.GetTerm(), done) })
}

// BenchmarkIdleReplicas reports the share of a core that each host spends on 10,000 idle replicas.
func BenchmarkIdleReplicas(b *testing.B) {
	startLoopbackGroups(b, 10_000)
	time.Sleep(3 * time.Second)
	startTime := getCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(getCPUTime()-startTime)/float64(b.Elapsed())/3, "cpu-%/host")
}
