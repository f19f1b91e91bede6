package hotkeys

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	modelStoreCount    = flag.Int("model-store-count", 0, "stores of the model of uneven hosts, which 0 skips")
	modelMerchantCount = flag.Int("model-merchant-count", 100, "busiest merchants whose transfers all run in that model")
	busyHostCount      = flag.Int("busy-host-count", 3, "stores of that model that stall for 20 to 80 ms, twice a second")
	modelLatency       = flag.Duration("model-latency", 1500*time.Microsecond, "minimum one-way delay of that model")
	hotLeaderStall     = flag.Duration("hot-leader-stall", 0, "stall of the busiest merchant's leader at the end of the warm-up of that model")
	hasShortStalls     = flag.Bool("short-stalls", true, "every host of that model stalls for 2 to 20 ms, twice a second")
)

const (
	modelClientCount    = 8
	modelRangesPerStore = 8
	// coldSampleInterval is the number of transfers without a hot wallet for which the model runs one.
	coldSampleInterval = 50
	meanStallInterval  = 500 * time.Millisecond
)

// transferTrace is the requests that a client has sent for one transfer.
type transferTrace struct {
	classes   []string
	weight    int
	latency   time.Duration
	durations map[string]time.Duration // By phase.
}

type callID struct {
	clientHost, storeHost string
	id                    uint64
}

type pendingCall struct {
	trace    *transferTrace
	phase    string
	sendTime time.Time
}

// traceRecorder attributes the frames of clients to transfers.
type traceRecorder struct {
	mutex  sync.Mutex
	traces map[int]*transferTrace // By transfer id.
	calls  map[callID]pendingCall
}

// phases are the kinds of a transfer's requests.
var phases = []string{"prewrite", "commit", "pair", "home"}

// decodeRequest returns a transferID of -1 unless frame is a request with a ledger entry.
func decodeRequest(frame simnet.FrameInfo) (transferID int, phase string) {
	var batchRequest pb.ExecuteBatchRequest
	var request pb.OperationsRequest
	switch {
	case frame.Method == transport.MethodExecuteBatch && batchRequest.UnmarshalVT(frame.Payload) == nil:
		if request.Operations, phase = batchRequest.Operations, "home"; batchRequest.PartnerOperationNumber != 0 {
			phase = "pair"
		}
	case frame.Method == transport.MethodPrewriteOperations && request.UnmarshalVT(frame.Payload) == nil:
		phase = "prewrite"
	case frame.Method == transport.MethodCommitOperations && request.UnmarshalVT(frame.Payload) == nil:
		phase = "commit"
	}
	for _, operation := range request.Operations {
		if id, err := strconv.Atoi(string(operation.Key[bytes.LastIndexByte(operation.Key, '/')+1:])); err == nil {
			return id, phase
		}
	}
	return -1, phase
}

func (r *traceRecorder) observeFrame(from, to string, frame simnet.FrameInfo) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if id := (callID{to, from, frame.ID}); frame.IsReply() {
		if call, isPending := r.calls[id]; isPending {
			call.trace.durations[call.phase] += time.Since(call.sendTime)
			delete(r.calls, id)
		}
	} else if strings.HasPrefix(from, "client") {
		if transferID, phase := decodeRequest(frame); r.traces[transferID] != nil {
			r.calls[callID{from, to, frame.ID}] = pendingCall{r.traces[transferID], phase, time.Now()}
		}
	}
}

// describeTraces returns, for each phase, the share of traces that has it, and their mean time from a request to the store's response.
func describeTraces(traces []*transferTrace) (description string) {
	for _, phase := range phases {
		var weight, phaseWeight, sum float64
		for _, trace := range traces {
			if weight += float64(trace.weight); trace.durations[phase] > 0 {
				phaseWeight, sum = phaseWeight+float64(trace.weight), sum+float64(trace.weight)*trace.durations[phase].Seconds()*1e3
			}
		}
		if phaseWeight > 0 {
			description += fmt.Sprintf(" %s %.1f%% %.1f ms,", phase, 100*phaseWeight/weight, sum/phaseWeight)
		}
	}
	return strings.TrimSuffix(description, ",")
}

// findPercentile returns the index of percent in the ascending traces.
func findPercentile(traces []*transferTrace, percent float64) int {
	remainingWeight := 0.0
	for _, trace := range traces {
		remainingWeight += float64(trace.weight) * percent / 100
	}
	return slices.IndexFunc(traces, func(trace *transferTrace) bool {
		remainingWeight -= float64(trace.weight)
		return remainingWeight <= 0
	})
}

func (r *traceRecorder) logClasses(t *testing.T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tracesByClass := map[string][]*transferTrace{}
	for _, trace := range r.traces {
		for _, class := range trace.classes {
			tracesByClass[class] = append(tracesByClass[class], trace)
		}
	}
	for _, class := range slices.Sorted(maps.Keys(tracesByClass)) {
		traces := tracesByClass[class]
		slices.SortFunc(traces, func(a, b *transferTrace) int { return cmp.Compare(a.latency, b.latency) })
		tailIndex := findPercentile(traces, 99)
		t.Logf("%-16s p50 %5.1f, p99 %5.1f ms; all:%s; slowest 1%%:%s", class, traces[findPercentile(traces, 50)].latency.Seconds()*1e3,
			traces[tailIndex].latency.Seconds()*1e3, describeTraces(traces), describeTraces(traces[tailIndex:]))
	}
}

// stallHost stalls name at random times, for minDuration to maxDuration, until ctx ends.
func stallHost(ctx context.Context, network *simnet.Network, name string, random *rand.Rand, minDuration, maxDuration time.Duration) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(meanStallInterval)))
		duration := minDuration + time.Duration(random.Float64()*random.Float64()*float64(maxDuration-minDuration))
		network.StallHost(name, duration)
		time.Sleep(duration)
	}
}

// newTransferTrace classifies a transfer. Its weight is the number of transfers of the whole mix that it represents.
func newTransferTrace(payerID, payeeID int, hotIDs map[int]bool) *transferTrace {
	trace := &transferTrace{classes: []string{"all"}, weight: 1, durations: map[string]time.Duration{}}
	switch isCashback := payerID == cashbackID; {
	case isCashback && hotIDs[payeeID]:
		trace.classes = append(trace.classes, "two hot wallets")
	case isCashback:
		trace.classes = append(trace.classes, "hot payer")
	case hotIDs[payeeID]:
		trace.classes = append(trace.classes, "hot payee")
	default:
		trace.classes, trace.weight = append(trace.classes, "no hot wallet"), coldSampleInterval
	}
	if payeeID == getMerchantID(0) {
		trace.classes = append(trace.classes, "busiest merchant")
	}
	return trace
}

// runSampledLoad runs every transfer of the mix that has a hot wallet, and a sample of the others.
func runSampledLoad(ctx context.Context, clients []*client.Client, recorder *traceRecorder) *outcomes {
	result, hotIDs := &outcomes{balances: map[int]int64{}}, map[int]bool{}
	for rank := range *modelMerchantCount {
		hotIDs[getMerchantID(rank)] = true
	}
	transfers, startTime := newMix(), time.Now()
	var group sync.WaitGroup
	defer group.Wait()
	for index := 0; time.Since(startTime) < *warmupDuration+*loadDuration; time.Sleep(time.Millisecond) {
		for ; float64(index) < *clusterRate*time.Since(startTime).Seconds(); index++ {
			payerID, payeeID, _ := transfers.drawTransfer()
			trace := newTransferTrace(payerID, payeeID, hotIDs)
			if index%trace.weight != 0 {
				continue
			}
			if recorder.mutex.Lock(); time.Since(startTime) >= *warmupDuration {
				recorder.traces[index] = trace
			}
			recorder.mutex.Unlock()
			database, transferID, arrivalTime := clients[rand.N(len(clients))], index, time.Now()
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, transferTimeout)
				defer cancel()
				_, err := database.ExecuteBatch(ctx, newTransfer(payerID, payeeID, transferID)...)
				trace.latency = time.Since(arrivalTime)
				result.recordTransfer(payerID, payeeID, trace.latency, false, err)
			})
		}
	}
	return result
}

// TestMixOnUnevenHosts is a model for measurements, in which hosts stall as shared machines do. See journal/hot-pairs.md.
func TestMixOnUnevenHosts(t *testing.T) {
	if *modelStoreCount == 0 {
		t.Skip("set -model-store-count to run the model")
	}
	config := testcluster.Config{StoreCount: *modelStoreCount, SyncDelay: 300 * time.Microsecond}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		var clients []*client.Client
		var hostNames []string
		for _, node := range slices.Concat(cluster.ListStores(), cluster.ListMetaMembers()) {
			hostNames = append(hostNames, node.Name)
		}
		for index := range modelClientCount {
			name := fmt.Sprintf("client%d", index)
			database, err := cluster.NewClient(t.Context(), name)
			if err != nil {
				t.Fatal(err)
			}
			clients, hostNames = append(clients, database), append(hostNames, name)
		}
		mustSpreadRanges(t, clients[0], modelRangesPerStore**modelStoreCount, 30*time.Second)
		cluster.Network.SetDefaultLink(simnet.Link{Latency: *modelLatency, Jitter: time.Millisecond})

		ctx, cancel := context.WithCancel(t.Context())
		var stalls sync.WaitGroup
		defer stalls.Wait()
		defer cancel()
		// A stall of a key's own leader delays it in any design, so the busy hosts, which come first, lead none of the hottest wallets.
		for _, walletID := range []int{cashbackID, getMerchantID(2), getMerchantID(1), getMerchantID(0)} {
			leader, err := cluster.FindRangeLeader(t.Context(), newBalanceKey(walletID))
			if err != nil {
				t.Fatal(err)
			}
			hostNames = append(slices.DeleteFunc(hostNames, func(name string) bool { return name == leader.Name }), leader.Name)
		}
		for index, name := range hostNames {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			if index < *busyHostCount {
				stalls.Go(func() { stallHost(ctx, cluster.Network, name, random, 20*time.Millisecond, 80*time.Millisecond) })
			} else if *hasShortStalls {
				stalls.Go(func() { stallHost(ctx, cluster.Network, name, random, 2*time.Millisecond, 20*time.Millisecond) })
			}
		}
		defer time.AfterFunc(*warmupDuration, func() { cluster.Network.StallHost(hostNames[len(hostNames)-1], *hotLeaderStall) }).Stop()
		recorder := &traceRecorder{traces: map[int]*transferTrace{}, calls: map[callID]pendingCall{}}
		cluster.Network.SetObserver(recorder.observeFrame)
		result := runSampledLoad(t.Context(), clients, recorder)
		recorder.logClasses(t)
		if result.errorCount > 0 {
			t.Fatalf("%d transfers failed: the last error is %v", result.errorCount, result.lastError)
		}
		checkBalances(t, clients[0], result.balances)
	})
}
