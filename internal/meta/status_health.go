package meta

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// addNodeHealth sets the health of the running nodes, and adds a problem for each that is slow without its leaders too.
func (b statusBuilder) addNodeHealth(verdicts map[kv.NodeID]health.Verdict) {
	for index, status := range slices.Concat(b.MetaMembers, b.Stores) {
		verdict, isMeasured := verdicts[status.NodeId]
		if !isMeasured || !status.IsLive {
			continue
		}
		status.Health = &pb.NodeHealth{
			State: verdict.State.String(), Cause: string(verdict.Cause), ExcessLatencyMs: float64(verdict.Excess.Microseconds()) / 1000,
		}
		if !verdict.IsPersistent || verdict.Cause == health.CauseJitter { // Jitter is common on shared hosts, and needs no operator.
			continue
		}
		role := "store"
		if index < len(b.MetaMembers) {
			role = "meta member"
		}
		symptom, remedy := describeCause(verdict.Cause)
		b.addProblem("%s %d at %s is slow, so others lead in its place: %s %s longer than on the other nodes: %s",
			role, status.NodeId, status.Address, symptom, verdict.Excess.Round(time.Millisecond), remedy)
	}
}

func describeCause(cause health.Cause) (symptom, remedy string) {
	switch cause {
	case health.CauseCPU:
		return "it waits for a CPU", "check its CPU quota, the other processes on its machine and the stolen time"
	case health.CauseClients:
		return "most clients reach it only through another store, which takes", "check the routes and firewalls between them"
	case health.CauseDisk:
		return "its log syncs take", "check or replace its disk"
	}
	return "its round trips take", "check its network for delay and loss, or set --zone if it is in a distant zone"
}

var slowNodeDescription = prometheus.NewDesc("perkv_meta_slow_node_excess_seconds",
	"The delay that a slow store or meta member adds, compared with a typical one. It is 0 for the other running nodes.",
	[]string{"node_id", "address", "cause"}, nil)

// slowNodeCollector exports the leader's verdicts.
type slowNodeCollector struct{ server *Server }

// Describe implements prometheus.Collector.
func (slowNodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- slowNodeDescription
}

// Collect implements prometheus.Collector.
func (c slowNodeCollector) Collect(metrics chan<- prometheus.Metric) {
	l := c.server.getLeader()
	if l == nil {
		return
	}
	for nodeID, verdict := range l.listVerdicts() {
		if verdict.State != health.StateSlow {
			verdict = health.Verdict{}
		}
		metrics <- prometheus.MustNewConstMetric(slowNodeDescription, prometheus.GaugeValue, verdict.Excess.Seconds(),
			strconv.Itoa(int(nodeID)), l.getState().GetNode(nodeID).GetAddress(), string(verdict.Cause))
	}
}
