package gateway

import (
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// callMetrics measures the unary calls of both servers. The calls of the gateway's client are among the metrics of meta.
type callMetrics struct{ durations *prometheus.HistogramVec }

// newCallMetrics also registers the gauges of s. A nil registerer registers nothing.
func newCallMetrics(registerer prometheus.Registerer, s *service) callMetrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_gateway_in_flight_bytes", Help: "The part of the budget that the requests in flight use.",
	}, func() float64 { return float64(s.requestBudget.GetUsedSize()) })
	return callMetrics{factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "perkv_gateway_call_duration_seconds", Help: "Unary calls that were admitted and decoded, by method and status code.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 16),
	}, []string{"method", "code"})}
}

// recordCall counts a call of a registered procedure that has begun at startTime, and has returned err.
func (m callMetrics) recordCall(procedure string, startTime time.Time, err error) {
	code := "ok"
	if err != nil {
		code = connect.CodeOf(convertError(err)).String()
	}
	m.durations.WithLabelValues(path.Base(procedure), code).Observe(time.Since(startTime).Seconds())
}
