package eventlog

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// idleClientTimeout is the time without a report after which the metrics drop a name, so that a new one can take its slot.
const idleClientTimeout = 10 * time.Minute

// Metrics exports the reports that a member has received. It implements prometheus.Collector, and is safe for concurrent use.
type Metrics struct {
	events                                *prometheus.CounterVec
	durationDescription, errorDescription *prometheus.Desc

	mutex       sync.Mutex
	clients     []*pb.ClientLoad
	reportTimes map[string]time.Time // By the names in clients.
}

// NewMetrics returns Metrics without clients.
func NewMetrics() *Metrics {
	labels := []string{"client", "call"}
	m := &Metrics{
		events: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "perkv_events_total", Help: "Slow calls, pauses, elections and restarts that this member has recorded.",
		}, []string{"kind"}),
		durationDescription: prometheus.NewDesc("perkv_client_call_duration_seconds", "Calls as the clients have measured them.", labels, nil),
		errorDescription: prometheus.NewDesc("perkv_client_call_errors_total",
			"Calls that returned an error, such as a conflict or an overload. A failed operation of a batch is none.", labels, nil),
		reportTimes: map[string]time.Time{},
	}
	m.events.WithLabelValues(event.KindSlowCall) // A series that starts at 0 has a rate from its first event.
	return m
}

// CountEvents counts the occurrences of events.
func (m *Metrics) CountEvents(events []*pb.Event) {
	for _, e := range events {
		if e.Count > 0 {
			m.events.WithLabelValues(e.Kind).Add(float64(e.Count))
		}
	}
}

// AddLoad counts load, which has passed CleanReport.
func (m *Metrics) AddLoad(load *pb.ClientLoad) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, name := time.Now(), load.Name
	m.clients = slices.DeleteFunc(m.clients, func(client *pb.ClientLoad) bool {
		isIdle := now.Sub(m.reportTimes[client.Name]) > idleClientTimeout
		if isIdle {
			delete(m.reportTimes, client.Name)
		}
		return isIdle
	})
	m.clients = addClientLoad(m.clients, load)
	if !slices.ContainsFunc(m.clients, func(client *pb.ClientLoad) bool { return client.Name == name }) {
		name = otherClientName
	}
	m.reportTimes[name] = now
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	m.events.Describe(descriptions)
	descriptions <- m.durationDescription
	descriptions <- m.errorDescription
}

// Collect implements prometheus.Collector.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	m.events.Collect(metrics)
	for _, metric := range m.listClientMetrics() {
		metrics <- metric
	}
}

func (m *Metrics) listClientMetrics() (metrics []prometheus.Metric) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, client := range m.clients {
		for _, counts := range client.Calls {
			buckets, cumulativeCount, call := map[float64]uint64{}, uint64(0), event.Call(counts.Call).String()
			for index := range event.BucketCount - 1 {
				if index < len(counts.BucketCounts) {
					cumulativeCount += counts.BucketCounts[index]
				}
				buckets[event.GetBucketBound(index).Seconds()] = cumulativeCount
			}
			metrics = append(metrics,
				prometheus.MustNewConstHistogram(m.durationDescription, countCalls(counts), float64(counts.TotalDurationUs)/1e6, buckets, client.Name, call),
				prometheus.MustNewConstMetric(m.errorDescription, prometheus.CounterValue, float64(counts.ErrorCount), client.Name, call))
		}
	}
	return metrics
}
