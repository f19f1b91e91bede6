package oracle

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const cpuMetric = "process_cpu_seconds_total"

var executablePath = flag.String("perkv", "", "absolute path of the perkv binary, which the benchmarks need")

var confirmations = []struct {
	name  string
	value metaclient.Confirmation
}{
	{"leader", metaclient.ConfirmAtLeader}, {"caller", metaclient.ConfirmAtCaller},
	{"adaptive", metaclient.ConfirmAdaptively},
}

// startProcesses starts 3 meta members and 3 stores on free loopback ports.
func startProcesses(b *testing.B, settings *pb.ClusterSettings) *localcluster.Cluster {
	if *executablePath == "" {
		b.Skip("pass -perkv")
	}
	cluster, _, err := localcluster.Start(b.Context(), localcluster.Options{
		Directory: b.TempDir(), Executable: *executablePath, MetaCount: 3, StoreCount: 3, Settings: settings,
		StoreMemoryLimit: 2 << 30, StoreMaxProcs: 4,
	})
	requireSuccess(b, err)
	b.Cleanup(func() { requireSuccess(b, localcluster.KillNodes(cluster.Nodes...)) })
	return cluster
}

// sumCounter returns the sum of the counter name over the nodes that have role.
func sumCounter(b *testing.B, cluster *localcluster.Cluster, role, name string) (sum float64) {
	for _, node := range cluster.Nodes {
		if node.Role != role {
			continue
		}
		response, err := http.Get("http://" + node.HTTPAddress + "/metrics")
		requireSuccess(b, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		requireSuccess(b, errors.Join(err, response.Body.Close()))
		sum += families[name].Metric[0].Counter.GetValue()
	}
	return sum
}

func getOwnCPUSeconds(b *testing.B) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	families, err := registry.Gather()
	requireSuccess(b, err)
	for _, family := range families {
		if family.GetName() == cpuMetric {
			return family.Metric[0].Counter.GetValue()
		}
	}
	b.Fatalf("this platform has no %s", cpuMetric)
	return 0
}

// measureCalls runs depth loops on each caller for duration, with pauses of interval, and returns sorted latencies.
func measureCalls(
	t testing.TB, callers []*metaclient.Client, depth int, interval, duration time.Duration,
) []time.Duration {
	var loops sync.WaitGroup
	results, deadline := make([][]time.Duration, len(callers)*depth), time.Now().Add(duration)
	for index, caller := range slices.Repeat(callers, depth) {
		loops.Go(func() {
			for time.Now().Before(deadline) {
				time.Sleep(interval/2 + rand.N(interval+1))
				startTime := time.Now()
				if _, err := caller.GetTimestamp(t.Context()); err != nil {
					t.Error(err)
					return
				}
				results[index] = append(results[index], time.Since(startTime))
			}
		})
	}
	loops.Wait()
	return slices.Sorted(slices.Values(slices.Concat(results...)))
}

// BenchmarkConfirmation compares the designs on loopback, with the meta members in their own processes.
func BenchmarkConfirmation(b *testing.B) {
	const duration = 3 * time.Second
	cluster := startProcesses(b, nil)
	var callers []*metaclient.Client
	for range 4 {
		opened, err := connection.Open(b.Context(), transport.TCPNetwork{}, nil, cluster.Endpoints)
		requireSuccess(b, err)
		b.Cleanup(opened.Close)
		callers = append(callers, opened.Meta)
	}
	readCounters := func() [3]float64 {
		return [3]float64{
			sumCounter(b, cluster, localcluster.RoleMeta, "perkv_meta_timestamp_requests_total"),
			sumCounter(b, cluster, localcluster.RoleMeta, cpuMetric), getOwnCPUSeconds(b),
		}
	}
	for _, load := range []struct {
		name               string
		callerCount, depth int
		interval           time.Duration
	}{{"light", 1, 1, 3 * time.Millisecond}, {"heavy", 4, 1, 0}} {
		for _, confirmation := range confirmations {
			b.Run(fmt.Sprint(load.name, "/", confirmation.name), func(b *testing.B) {
				for _, caller := range callers {
					caller.SetConfirmation(confirmation.value)
				}
				before := readCounters()
				latencies := measureCalls(b, callers[:load.callerCount], load.depth, load.interval,
					time.Duration(b.N)*duration)
				after := readCounters()
				requestCount := after[0] - before[0]
				b.ReportMetric(requestCount/duration.Seconds()/float64(b.N), "requests/s")
				b.ReportMetric((after[1]-before[1])*1e6/requestCount, "meta-us/request")
				b.ReportMetric((after[2]-before[2])*1e6/requestCount, "caller-us/request")
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
			})
		}
	}
}

// BenchmarkIdleStore measures stores with 10,000 idle replicas each, while the safe point advances.
func BenchmarkIdleStore(b *testing.B) {
	const rangeCount, duration = 10_000, 20 * time.Second
	cluster := startProcesses(b, &pb.ClusterSettings{GcRetentionMs: 20_000})
	database, err := client.NewClient(b.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireSuccess(b, err)
	defer database.Close()
	var keys [][]byte
	for index := 1; index < rangeCount; index++ {
		keys = append(keys, fmt.Appendf(nil, "%05d", index))
	}
	requireSuccess(b, database.SplitRanges(b.Context(), keys))
	time.Sleep(40 * time.Second) // Covers the first checkpoint.
	before := sumCounter(b, cluster, localcluster.RoleStore, cpuMetric)
	time.Sleep(time.Duration(b.N) * duration)
	cpuSeconds := (sumCounter(b, cluster, localcluster.RoleStore, cpuMetric) - before) / 3
	b.ReportMetric(100*cpuSeconds/duration.Seconds()/float64(b.N), "percent-of-core")
}
