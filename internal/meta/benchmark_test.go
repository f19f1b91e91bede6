package meta

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	storeCount, rangesPerStore = 1000, 150
	heapHeadroom               = 1 << 30 // That of `perkv meta` with a memory limit of 8 GiB.
	// inputVariable names the environment variable that holds the input of a child process.
	inputVariable = "PERKV_BENCHMARK_INPUT"
)

var (
	leaderCPUs     = flag.String("leader-cpus", "", "CPU list of the leader; if set, each member has its own process")
	storeCPUs      = flag.String("store-cpus", "", "CPU list of the simulated stores (default: inherited)")
	lookupInterval = flag.Duration("lookup-interval", 50*time.Millisecond, "time between the look-ups of a simulated store")
)

// loopbackGroup is three meta members on TCP and the real disk.
type loopbackGroup struct {
	*testing.B
	cluster pb.GetClusterResponse
}

func (g *loopbackGroup) requireSuccess(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// memberNetwork dials only the meta members, so every placement action fails.
type memberNetwork struct {
	transport.TCPNetwork
	addresses []string
}

func (n memberNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !slices.Contains(n.addresses, address) {
		return nil, fmt.Errorf("address %q is a simulated store", address)
	}
	return n.TCPNetwork.Dial(ctx, address)
}

func startLoopbackGroup(b *testing.B) *loopbackGroup {
	g, addresses := &loopbackGroup{B: b}, make([]string, 3)
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		g.requireSuccess(err)
		addresses[index] = listener.Addr().String()
		g.requireSuccess(listener.Close())
	}
	processIDs := map[string]int{}
	for _, address := range addresses {
		input := strings.Join(append([]string{address, b.TempDir()}, addresses...), " ")
		if *leaderCPUs == "" {
			g.startMember(input)
		} else {
			processIDs[address] = g.startChildProcess("MemberProcess", input)
		}
	}
	for _, address := range addresses {
		g.requireSuccess(retry.WaitUntil(b.Context(), func() error {
			return g.connectPeer(address).Call(b.Context(), transport.MethodGetCluster, &pb.Empty{}, &g.cluster, 0)
		}))
	}
	g.requireSuccess(g.connectPeer(addresses[0]).Call(b.Context(), transport.MethodInit, &pb.InitRequest{}, &g.cluster, 0))
	g.pinProcess(processIDs[g.cluster.LeaderAddress], *leaderCPUs)
	return g
}

// startMember runs a member in this process. input holds its address, its data directory and the join addresses.
func (g *loopbackGroup) startMember(input string) {
	fields := strings.Fields(input)
	server, err := NewServer(node.Config{
		FS: vfs.Default, Network: memberNetwork{addresses: fields[2:]}, DataDirectory: fields[1],
		ListenAddress: fields[0], JoinAddresses: fields[2:], MemoryLimit: 1 << 30,
	})
	g.requireSuccess(err)
	var member sync.WaitGroup
	member.Go(func() { _ = server.Run(g.Context()) })
	g.Cleanup(member.Wait)
}

// startChildProcess runs the benchmark of that name.
func (g *loopbackGroup) startChildProcess(name, input string) (processID int) {
	command := exec.CommandContext(g.Context(), os.Args[0], "-test.run=^$", "-test.bench="+name, "-test.benchtime=1x",
		"-lookup-interval="+lookupInterval.String())
	command.Env = append(os.Environ(), inputVariable+"="+input)
	_, err := command.StdinPipe()
	g.requireSuccess(errors.Join(err, command.Start()))
	g.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	return command.Process.Pid
}

// pinProcess moves a process to cpuList, which has the syntax of taskset, unless that is empty.
func (g *loopbackGroup) pinProcess(processID int, cpuList string) {
	if cpuList != "" {
		g.requireSuccess(exec.Command("taskset", "-a", "-c", "-p", cpuList, fmt.Sprint(processID)).Run())
		time.Sleep(2 * time.Second) // The runtime adapts GOMAXPROCS once a second.
	}
}

// runChildProcess calls start with the input of startChildProcess, and returns when the standard input closes.
func runChildProcess(b *testing.B, start func(g *loopbackGroup, input string)) {
	if os.Getenv(inputVariable) == "" {
		b.Skip("only BenchmarkOracle starts this process")
	}
	runtime.SetDefaultGOMAXPROCS() // Package testing has fixed the value, but pinProcess must change it.
	process.SetHeapHeadroom(heapHeadroom)
	start(&loopbackGroup{B: b}, os.Getenv(inputVariable))
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func BenchmarkMemberProcess(b *testing.B) { runChildProcess(b, (*loopbackGroup).startMember) }

func BenchmarkStoreProcess(b *testing.B) { runChildProcess(b, (*loopbackGroup).startStores) }

func (g *loopbackGroup) connectPeer(address string) *transport.Peer {
	pool := transport.NewPool(transport.PoolConfig{})
	g.Cleanup(pool.Close)
	pool.SetClusterID(g.cluster.ClusterId)
	return pool.GetPeer(address, transport.LaneRequest)
}

// startStores sends heartbeats for 1,000 stores with 150 ranges each. Each store has its own connection,
// reports a tenth of its ranges in every heartbeat, and looks up a key every -lookup-interval.
func (g *loopbackGroup) startStores(input string) {
	const reportsPerHeartbeat = 15
	_, err := fmt.Sscan(input, &g.cluster.ClusterId, &g.cluster.LeaderAddress)
	g.requireSuccess(err)
	var stores sync.WaitGroup
	g.Cleanup(stores.Wait)
	for index := range storeCount {
		peer := g.connectPeer(g.cluster.LeaderAddress)
		address, response := fmt.Sprint("store", index), &pb.RegisterStoreResponse{}
		g.requireSuccess(peer.Call(g.Context(), transport.MethodRegisterStore, &pb.RegisterStoreRequest{
			Address: address, Zone: fmt.Sprint(index % 3), RegistrationToken: uint64(index + 1), Version: version.NewNodeVersion(version.Latest),
		}, response, 0))
		firstID := response.NodeId - kv.NodeID(index)
		membership := kv.NewMembership(response.NodeId,
			firstID+kv.NodeID(index+1)%storeCount, firstID+kv.NodeID(index+2)%storeCount)
		request := &pb.StoreHeartbeatRequest{NodeId: response.NodeId, Address: address, Position: &pb.LogPosition{}}
		addNodeVersion(request)
		var reports []*pb.RangeReport
		for rangeID := uint64(index*rangesPerStore + 1); len(reports) < rangesPerStore; rangeID++ {
			reports = append(
				reports,
				&pb.RangeReport{Term: 6, SizeBytes: 200 << 20, Load: 100, Range: &pb.RangeDescriptor{
					RangeId:    rangeID,
					StartKey:   fmt.Appendf(nil, "%08d", rangeID),
					EndKey:     fmt.Appendf(nil, "%08d", rangeID+1),
					Version:    9,
					Membership: membership,
				}},
			)
		}
		g.startPeriodicCall(&stores, 250*time.Millisecond, func() {
			request.Position.Sequence++
			offset := int(request.Position.Sequence) * reportsPerHeartbeat % rangesPerStore
			request.Ranges = reports[offset : offset+reportsPerHeartbeat]
			_ = peer.Call(g.Context(), transport.MethodStoreHeartbeat, request, &pb.StoreHeartbeatResponse{}, 0)
		})
		g.startPeriodicCall(&stores, *lookupInterval, func() {
			key := fmt.Appendf(nil, "%08d", 1+rand.IntN(storeCount*rangesPerStore))
			request := &pb.LocateRangesRequest{Key: key, Limit: 1}
			_ = peer.Call(g.Context(), transport.MethodLocateRanges, request, &pb.LocateRangesResponse{}, 0)
		})
	}
}

// startPeriodicCall runs call on a ticker with a random phase, as independent machines do. With a sleep after each
// reply, the stores that one stall has delayed would send together from then on.
func (g *loopbackGroup) startPeriodicCall(group *sync.WaitGroup, interval time.Duration, call func()) {
	group.Go(func() {
		time.Sleep(rand.N(interval))
		for ticks := time.Tick(interval); g.Context().Err() == nil; <-ticks {
			call()
		}
	})
}

// startStoreProcess runs the stores in another process, so that they share no scheduler or heap with the members.
func (g *loopbackGroup) startStoreProcess() {
	input := fmt.Sprint(g.cluster.ClusterId, " ", g.cluster.LeaderAddress)
	g.pinProcess(g.startChildProcess("StoreProcess", input), *storeCPUs)
	peer, status := g.connectPeer(g.cluster.LeaderAddress), &pb.GetStatusResponse{}
	for deadline := time.Now().Add(2 * time.Minute); status.RangeCount < storeCount*rangesPerStore; {
		if time.Sleep(500 * time.Millisecond); time.Now().After(deadline) {
			g.Fatalf("range_count=%d: expected %d", status.RangeCount, storeCount*rangesPerStore)
		}
		g.requireSuccess(peer.Call(g.Context(), transport.MethodGetStatus, &pb.Empty{}, status, 0))
	}
}

// measureOracle keeps depth requests in flight on each of connectionCount connections.
func (g *loopbackGroup) measureOracle(b *testing.B, connectionCount, depth int) {
	const timestampsPerRequest = 100
	peers, latencies := make([]*transport.Peer, connectionCount), make([]time.Duration, b.N)
	for index := range peers {
		peers[index] = g.connectPeer(g.cluster.LeaderAddress)
	}
	var clients sync.WaitGroup
	var requestCount atomic.Int64
	b.ResetTimer()
	for _, peer := range slices.Repeat(peers, depth) {
		clients.Go(func() {
			request, response := &pb.GetTimestampsRequest{Count: timestampsPerRequest}, &pb.GetTimestampsResponse{}
			for index := requestCount.Add(1) - 1; index < int64(b.N); index = requestCount.Add(1) - 1 {
				startTime, previousTS := time.Now(), response.LastTs
				err := peer.Call(context.Background(), transport.MethodGetTimestamps, request, response, 0)
				latencies[index] = time.Since(startTime)
				if err != nil || response.LastTs < previousTS+timestampsPerRequest {
					b.Errorf("last_ts=%d after %d, error=%v", response.LastTs, previousTS, err)
					return
				}
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(timestampsPerRequest*float64(b.N)/b.Elapsed().Seconds(), "timestamps/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

func BenchmarkOracle(b *testing.B) {
	process.SetHeapHeadroom(heapHeadroom)
	g := startLoopbackGroup(b)
	for _, rangeCount := range []int{0, 150_000} {
		if rangeCount > 0 {
			g.startStoreProcess()
		}
		for _, load := range [][2]int{{1, 1}, {100, 1}, {100, 8}} {
			b.Run(fmt.Sprintf("ranges=%d/connections=%d/depth=%d", rangeCount, load[0], load[1]), func(b *testing.B) {
				g.measureOracle(b, load[0], load[1])
			})
		}
	}
}
