package meta

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type metrics struct {
	timestampRequests prometheus.Counter
	timestamps        prometheus.Counter
	actions           *prometheus.CounterVec
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.config.Metrics)
	addLeaderGauge := func(name, help string, getValue func(*leader) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "perkv_meta_" + name, Help: help}, func() float64 {
			if l := s.getLeader(); l != nil {
				return getValue(l)
			}
			return 0
		})
	}
	addLeaderGauge("is_leader", "1 on a meta leader that can commit. The other perkv_meta gauges are 0 on followers.",
		func(l *leader) float64 {
			if l.checkCommits() != nil || l.checkWitnesses() != nil {
				return 0
			}
			return 1
		})
	addLeaderGauge("lagging_members", "Meta members that are down or acknowledge no entries, except in maintenance.", func(l *leader) float64 {
		nodeIDs := slices.Compact(slices.Sorted(slices.Values(l.listLaggingMembers())))
		return float64(len(slices.DeleteFunc(nodeIDs, l.getState().IsInMaintenance)))
	})
	addLeaderGauge("unacknowledged_incidents", "Events that may have lost acknowledged data, until an operator acknowledges them.",
		func(l *leader) float64 { return float64(len(l.getState().ListUnacknowledgedIncidents())) })
	addLeaderGauge("ranges", "Reported ranges.", func(l *leader) float64 { return float64(l.getSummary().RangeCount) })
	addLeaderGauge("under_replicated_ranges", "Ranges with too few voters on stores that are up or in maintenance.",
		func(l *leader) float64 { return float64(l.countUnexpectedlyUnderReplicated()) })
	if s.config.Metrics != nil {
		s.config.Metrics.MustRegister(maintenanceCollector{s}, slowNodeCollector{s}, feedLagCollector{s})
	}
	addLeaderGauge("unavailable_ranges", "Ranges without a leader that can commit. An unreported span counts as one.",
		func(l *leader) float64 { return float64(l.getSummary().UnavailableCount) })
	addLeaderGauge("down_stores", "Stores that send no heartbeats, are unreachable, are in a crash loop or take no entries.",
		func(l *leader) (storeCount float64) {
			for _, store := range l.listStores(l.getState()) {
				if !store.IsReplaced && !store.IsInMaintenance && (!store.IsReplicating() || store.isFailingProbes() || store.crashes.isRecurring()) {
					storeCount++
				}
			}
			return storeCount
		})
	addLeaderGauge("zone_problems", "Reasons why the loss of one zone could stop a cluster that uses zones.",
		func(l *leader) float64 { return float64(len(listZoneProblems(l.getState()))) })
	addLeaderGauge("zone_warnings", "Reasons why one zone may hold the majority of meta, in a cluster that uses zones.", func(l *leader) float64 {
		if current := l.getState(); usesZones(current) {
			return float64(len(listMemberWarnings(current)))
		}
		return 0
	})
	addLeaderGauge("oracle_offset_seconds", "How far the oracle's timestamps are ahead of the clocks of most meta members.",
		func(l *leader) float64 { return l.getOracleOffset().Seconds() })
	addLeaderGauge("gc_safe_point_seconds", "Unix time of the GC safe point. Before the first, of the cluster's creation.",
		func(l *leader) float64 {
			current := l.getState()
			safePoint := cmp.Or(current.GcSafePoint, estimateCreationTimestamp(current))
			return kv.GetTime(safePoint).Sub(time.Unix(0, 0)).Seconds()
		})
	addLeaderGauge("backup_lag_seconds", "The age of the newest restorable timestamp of the continuous backup that lags most.",
		func(l *leader) (lagSeconds float64) {
			if l.getState().UnreportedJobs.GetBackupCount() > 0 {
				return math.Inf(1) // A recovery of meta has lost the backup's record.
			}
			for _, record := range l.listBackups(l.getState()) {
				lagSeconds = max(lagSeconds, float64(record.LagMs)/1000)
			}
			return lagSeconds
		})
	addLeaderGauge("standby_lag_seconds", "On a standby, the age of the last commits that it has applied. While a restore loads, of its last report.",
		func(l *leader) float64 {
			switch record := l.describeRestore(l.getState()); {
			case l.getState().UnreportedJobs.GetHasRestore():
				return math.Inf(1)
			case record.GetState().GetPhase() == pb.RestorePhase_RESTORE_PHASE_LOADING:
				return float64(record.ReportAgeMs) / 1000
			default:
				return float64(record.GetLagMs()) / 1000
			}
		})
	addLeaderGauge("is_upgrade_pending", "1 until the cluster version of this binary is finalized.", func(l *leader) float64 {
		if l.getState().GetVersion().Active < s.config.GetMaxClusterVersion() {
			return 1
		}
		return 0
	})
	addLeaderGauge("gc_retention_seconds", "The GC retention.", func(l *leader) float64 {
		return float64(l.getState().GetSettings().GcRetentionMs) / 1000
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_member_is_disk_full", Help: "1 while the disk of this meta member has less than its reserve available.",
	}, func() float64 {
		if m := s.member.Load(); m != nil && m.isDiskFull.Load() {
			return 1
		}
		return 0
	})
	return &metrics{
		timestampRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "perkv_meta_timestamp_requests_total", Help: "Timestamp requests that reached the leader.",
		}),
		timestamps: factory.NewCounter(prometheus.CounterOpts{
			Name: "perkv_meta_timestamps_total", Help: "Timestamps requested from the leader.",
		}),
		actions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "perkv_meta_placement_actions_total", Help: "Finished replica moves and leader transfers.",
		}, []string{"reason", "result"}),
	}
}

func (m *metrics) countAction(reason placement.Reason, err error) {
	result := "success"
	if err != nil {
		result = "failure"
	}
	m.actions.WithLabelValues(reason.String(), result).Inc()
}

// IsDiskFull reports whether the node's disk is full, also while that keeps it from starting.
func (s *Server) IsDiskFull() bool { return s.directory.WasFull() }
