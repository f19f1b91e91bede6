package multiraft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	replicaCount, leaderCount, logSize                    prometheus.Gauge
	electionCount, entryCount, commandCount, snapshotSize prometheus.Counter
	electionTimeoutCount, messageCount                    prometheus.Counter
	fallbackCount, demotionCount                          prometheus.Counter
	snapshotCount                                         *prometheus.CounterVec
	syncLatency                                           prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "perkv_raft_" + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "perkv_raft_" + name, Help: help})
	}
	return &metrics{
		replicaCount:  newGauge("replicas", "Replicas on this node, uninitialized ones included."),
		leaderCount:   newGauge("leaders", "Groups that this node leads."),
		logSize:       newGauge("log_size_bytes", "Bytes in the live segments of the log."),
		electionCount: newCounter("elections_total", "Terms in which a local replica was a candidate."),
		electionTimeoutCount: newCounter("election_timeouts_total",
			"Times that a replica tried to campaign for lack of a leader, and not after a transfer or a split."),
		entryCount:   newCounter("proposed_entries_total", "Entries that local leaders proposed."),
		commandCount: newCounter("proposed_commands_total", "Commands in the entries that local leaders proposed."),
		messageCount: newCounter("sent_messages_total",
			"Messages of single groups, such as appends, their responses and commit index updates. A frame holds many."),
		fallbackCount: newCounter("fallback_appends_total",
			"Deferred appends that were sent early, because the eager followers or the leader's sync delayed a commit."),
		demotionCount: newCounter("peer_demotions_total", "Times that an eager follower lost its role because another responded first."),
		snapshotSize:  newCounter("snapshot_sent_bytes_total", "Bytes of snapshot data sent."),
		snapshotCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "perkv_raft_snapshots_total", Help: "Snapshots by result: sent, failed to send, or installed.",
		}, []string{"result"}),
		syncLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "perkv_raft_sync_latency_seconds", Help: "Time from the start of a loop turn until its writes are durable.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
		}),
	}
}
