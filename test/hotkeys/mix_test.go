package hotkeys

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	clusterRate      = flag.Float64("rate", 80000, "transfers per second of the whole mix, of which the contended ones run")
	hotMerchantCount = flag.Int("merchant-count", 4, "busiest merchants whose transfers run")
	loadDuration     = flag.Duration("duration", 3*time.Second, "measured virtual time")
	warmupDuration   = flag.Duration("warmup", time.Second, "unmeasured virtual time")
	slowStoreDelay   = flag.Duration("slow-delay", 80*time.Millisecond, "maximum extra one-way delay of the slow store")
	isSequenced      = flag.Bool("sequenced", false, "give each transfer two sequenced entries, and so each hot wallet two hot keys")
	linkJitter       = flag.Duration("jitter", 1500*time.Microsecond, "maximum addition to a one-way delay of 1 ms")
)

const (
	storeCount, rangeCount, clientCount = 8, 32, 4
	walletCount, merchantCount          = 4_000_000, 1_000_000
	cashbackFraction, merchantFraction  = 0.01, 0.6
	zipfExponent                        = 0.9
	cashbackID                          = walletCount/2 + 1
	slowPeriod                          = 400 * time.Millisecond
	maxMedianLatency                    = 1500 * time.Millisecond // A home that falls behind its arrivals exceeds it.
	transferTimeout                     = 10 * time.Second
)

func newBalanceKey(walletID int) []byte { return fmt.Appendf(nil, "%08d/b", walletID) }

// getMerchantID spreads the ranks over the ranges.
func getMerchantID(rank int) int {
	return rank * 618_033 % merchantCount * (walletCount / merchantCount)
}

// mix draws the transfers of the wallet mix that the cashback wallet pays or that one of the hot merchants receives.
type mix struct {
	random            *rand.Rand
	cumulativeWeights []float64 // By merchant rank.
}

func newMix() *mix {
	m, sum := &mix{random: rand.New(rand.NewPCG(1, 1)), cumulativeWeights: make([]float64, merchantCount)}, 0.0
	for rank := range m.cumulativeWeights {
		sum += math.Pow(float64(rank+1), -zipfExponent)
		m.cumulativeWeights[rank] = sum
	}
	return m
}

func (m *mix) drawTransfer() (payerID, payeeID int, isContended bool) {
	payerID, payeeID = m.random.IntN(walletCount), m.random.IntN(walletCount)
	if m.random.Float64() < merchantFraction {
		rank := sort.SearchFloat64s(m.cumulativeWeights, m.random.Float64()*m.cumulativeWeights[merchantCount-1])
		payeeID, isContended = getMerchantID(rank), rank < *hotMerchantCount
	}
	if m.random.Float64() < cashbackFraction {
		payerID, isContended = cashbackID, true
	}
	return payerID, payeeID, isContended
}

// outcomes is the record of a load.
type outcomes struct {
	mutex      sync.Mutex
	latencies  map[string][]time.Duration // By class of transfer.
	balances   map[int]int64
	errorCount int
	lastError  error
}

func (o *outcomes) recordTransfer(payerID, payeeID int, latency time.Duration, isMeasured bool, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		o.errorCount, o.lastError = o.errorCount+1, err
	} else {
		o.balances[payerID]--
		o.balances[payeeID]++
	}
	for class, isMember := range map[string]bool{
		"all": true, "busiest merchant": payeeID == getMerchantID(0), "cashback": payerID == cashbackID,
	} {
		if isMember && isMeasured {
			o.latencies[class] = append(o.latencies[class], latency)
		}
	}
}

func newTransfer(payerID, payeeID, transferID int) []client.Operation {
	operations := []client.Operation{
		client.InsertValue(fmt.Appendf(nil, "%08d/debit/%d", payerID, transferID), nil),
		client.AddInt64(newBalanceKey(payerID), -1), client.AddInt64(newBalanceKey(payeeID), 1),
	}
	if !*isSequenced {
		return append(operations, client.SetValue(fmt.Appendf(nil, "%08d/credit/%d", payeeID, transferID), nil))
	}
	for side, walletID := range []int{payerID, payeeID} {
		insert := client.InsertSequencedValue(fmt.Appendf(nil, "%08d/count", walletID), fmt.Appendf(nil, "%08d/entry/", walletID), nil)
		operations = append(operations, insert.AppendResult(1+side))
	}
	return operations
}

func runLoad(ctx context.Context, clients []*client.Client) *outcomes {
	result := &outcomes{latencies: map[string][]time.Duration{}, balances: map[int]int64{}}
	transfers, startTime := newMix(), time.Now()
	var group sync.WaitGroup
	defer group.Wait()
	for index := 0; time.Since(startTime) < *warmupDuration+*loadDuration; time.Sleep(time.Millisecond) {
		for ; float64(index) < *clusterRate*time.Since(startTime).Seconds(); index++ {
			payerID, payeeID, isContended := transfers.drawTransfer()
			if !isContended {
				continue
			}
			database, transferID, arrivalTime := clients[index%len(clients)], index, time.Now()
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, transferTimeout)
				defer cancel()
				_, err := database.ExecuteBatch(ctx, newTransfer(payerID, payeeID, transferID)...)
				result.recordTransfer(payerID, payeeID, time.Since(arrivalTime), arrivalTime.Sub(startTime) >= *warmupDuration, err)
			})
		}
	}
	return result
}

// delayStores slows down the traffic between one of stores and the other stores until ctx ends. The slow store changes
// faster than placement can move its leaders, as on shared hosts.
func delayStores(ctx context.Context, cluster *testcluster.Cluster, stores []*testcluster.Node) {
	setDelay := func(store *testcluster.Node, delay time.Duration) {
		link := simnet.Link{Latency: time.Millisecond + delay/2, Jitter: *linkJitter + delay/2}
		for _, peer := range cluster.ListStores() {
			if peer != store {
				cluster.Network.SetLink(store.Name, peer.Name, link)
				cluster.Network.SetLink(peer.Name, store.Name, link)
			}
		}
	}
	for index := 0; ctx.Err() == nil; index++ {
		setDelay(stores[index%len(stores)], *slowStoreDelay)
		time.Sleep(slowPeriod)
		setDelay(stores[index%len(stores)], 0)
	}
}

// mustSpreadRanges splits the wallets into count ranges, and gives placement spreadDuration to move them.
func mustSpreadRanges(t *testing.T, database *client.Client, count int, spreadDuration time.Duration) {
	var splitKeys [][]byte
	for index := 1; index < count; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%08d", index*walletCount/count))
	}
	if err := database.SplitRanges(t.Context(), splitKeys); err != nil {
		t.Fatal(err)
	}
	time.Sleep(spreadDuration)
}

// runOnSlowNetwork calls test once the ranges are spread over the stores.
func runOnSlowNetwork(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, clients []*client.Client)) {
	config := testcluster.Config{StoreCount: storeCount, SyncDelay: 300 * time.Microsecond}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		var clients []*client.Client
		for range clientCount {
			clients = append(clients, cluster.MustNewClient(t))
		}
		mustSpreadRanges(t, clients[0], rangeCount, 20*time.Second)
		cluster.Network.SetDefaultLink(simnet.Link{Latency: time.Millisecond, Jitter: *linkJitter})
		test(t, cluster, clients)
	})
}

func TestHotPayerAndHotPayeesAllProgress(t *testing.T) {
	testtier.RequireIntegration(t)
	runOnSlowNetwork(t, func(t *testing.T, cluster *testcluster.Cluster, clients []*client.Client) {
		hotLeaders := map[*testcluster.Node]bool{}
		for _, walletID := range []int{cashbackID, getMerchantID(0), getMerchantID(1)} {
			leader, err := cluster.FindRangeLeader(t.Context(), newBalanceKey(walletID))
			if err != nil {
				t.Fatal(err)
			}
			hotLeaders[leader] = true
		}
		ctx, cancel := context.WithCancel(t.Context())
		var delays sync.WaitGroup
		defer delays.Wait()
		defer cancel()
		delays.Go(func() {
			delayStores(ctx, cluster, slices.DeleteFunc(cluster.ListStores(), func(n *testcluster.Node) bool { return hotLeaders[n] }))
		})

		result := runLoad(t.Context(), clients)
		for _, class := range []string{"all", "busiest merchant", "cashback"} {
			latencies := slices.Sorted(slices.Values(result.latencies[class]))
			count := len(latencies)
			t.Logf("%s: %.0f/s, p50 %d ms, p99 %d ms, max %d ms", class, float64(count)/loadDuration.Seconds(),
				latencies[count/2].Milliseconds(), latencies[count*99/100].Milliseconds(), latencies[count-1].Milliseconds())
			if median := latencies[count/2]; median > maxMedianLatency {
				t.Errorf("%s: median=%v of virtual time: expected at most %v", class, median, maxMedianLatency)
			}
		}
		if result.errorCount > 0 {
			t.Fatalf("%d transfers failed: the last error is %v", result.errorCount, result.lastError)
		}
		checkBalances(t, clients[0], result.balances)
	})
}

func checkBalances(t *testing.T, database *client.Client, expectedBalances map[int]int64) {
	snapshot, err := database.OpenSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	var keys [][]byte
	for walletID := range expectedBalances {
		keys = append(keys, newBalanceKey(walletID))
	}
	values, err := snapshot.GetValues(t.Context(), keys)
	if err != nil {
		t.Fatal(err)
	}
	for walletID, expected := range expectedBalances {
		if value := values[string(newBalanceKey(walletID))]; len(value) != 8 || int64(binary.BigEndian.Uint64(value)) != expected {
			t.Fatalf("wallet %d has value=%x: expected a balance of %d", walletID, value, expected)
		}
	}
}
