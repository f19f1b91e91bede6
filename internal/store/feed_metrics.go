package store

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// feedMetrics exports the consumers of change feeds that read from a store. It implements prometheus.Collector.
type feedMetrics struct {
	requests, loggedChanges, scannedChanges prometheus.Counter
	countDescription, lagDescription        *prometheus.Desc

	mutex     sync.Mutex
	consumers map[uint64]feedConsumer // By consumer_id.
}

// feedConsumer is the last request of a consumer.
type feedConsumer struct {
	name        string
	afterTS     kv.Timestamp
	requestTime time.Time
}

func newFeedMetrics(registerer prometheus.Registerer, engine *mvcc.Engine) *feedMetrics {
	changes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "perkv_feed_changes_total", Help: "Changes read for consumers, from a change log in memory or by a scan.",
	}, []string{"source"})
	m := &feedMetrics{
		requests:      prometheus.NewCounter(prometheus.CounterOpts{Name: "perkv_feed_requests_total", Help: "Requests for changes."}),
		loggedChanges: changes.WithLabelValues("log"), scannedChanges: changes.WithLabelValues("scan"),
		countDescription: prometheus.NewDesc("perkv_feed_consumers", "Consumers that read changes or reported their cursor in the last minute.", nil, nil),
		lagDescription: prometheus.NewDesc("perkv_feed_lag_seconds",
			"Age of the oldest cursor among those consumers, by hold name.", []string{"consumer"}, nil),
		consumers: make(map[uint64]feedConsumer),
	}
	registerer.MustRegister(m, changes, m.requests, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_feed_log_bytes", Help: "Memory of the recent changes that are cached for consumers.",
	}, func() float64 { return float64(engine.GetChangeLogSize()) }))
	return m
}

func (m *feedMetrics) recordRequest(request *pb.ReadChangesRequest) {
	m.requests.Inc()
	name := kv.GetConsumerLabel(request.ConsumerName)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isTracked := m.consumers[request.ConsumerId]; isTracked || len(m.consumers) < kv.MaxConsumerLabelCount {
		m.consumers[request.ConsumerId] = feedConsumer{name, request.AfterTs, time.Now()}
	}
}

func (m *feedMetrics) recordPage(page *mvcc.ChangePage) {
	m.loggedChanges.Add(float64(page.LoggedCount))
	m.scannedChanges.Add(float64(page.ScannedCount))
}

func (m *feedMetrics) expireConsumers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, consumer := range m.consumers {
		if time.Since(consumer.requestTime) > kv.ConsumerTimeout {
			delete(m.consumers, id)
		}
	}
}

// Describe implements prometheus.Collector.
func (m *feedMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- m.countDescription
	descriptions <- m.lagDescription
}

// Collect implements prometheus.Collector.
func (m *feedMetrics) Collect(metrics chan<- prometheus.Metric) {
	lags := make(map[string]time.Duration)
	m.mutex.Lock()
	consumerCount := len(m.consumers)
	for _, consumer := range m.consumers {
		lags[consumer.name] = max(lags[consumer.name], time.Since(kv.GetTime(consumer.afterTS)))
	}
	m.mutex.Unlock()
	metrics <- prometheus.MustNewConstMetric(m.countDescription, prometheus.GaugeValue, float64(consumerCount))
	for name, lag := range lags {
		metrics <- prometheus.MustNewConstMetric(m.lagDescription, prometheus.GaugeValue, lag.Seconds(), name)
	}
}
