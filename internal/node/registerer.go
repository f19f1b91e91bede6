package node

import "github.com/prometheus/client_golang/prometheus"

// ScopedRegisterer records the collectors of one node id, so that the components of the next id can register the same
// metrics. It is not safe for concurrent use.
type ScopedRegisterer struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

// NewScopedRegisterer returns a ScopedRegisterer over registerer. A nil registerer discards the metrics.
func NewScopedRegisterer(registerer prometheus.Registerer) *ScopedRegisterer {
	if registerer == nil {
		registerer = prometheus.NewRegistry()
	}
	return &ScopedRegisterer{Registerer: registerer}
}

// Register implements prometheus.Registerer.
func (r *ScopedRegisterer) Register(collector prometheus.Collector) error {
	r.collectors = append(r.collectors, collector)
	return r.Registerer.Register(collector)
}

// MustRegister implements prometheus.Registerer.
func (r *ScopedRegisterer) MustRegister(collectors ...prometheus.Collector) {
	r.collectors = append(r.collectors, collectors...)
	r.Registerer.MustRegister(collectors...)
}

// UnregisterAll removes every collector that was registered through r.
func (r *ScopedRegisterer) UnregisterAll() {
	for _, collector := range r.collectors {
		r.Unregister(collector)
	}
}
