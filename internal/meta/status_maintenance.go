package meta

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// addMaintenance completes the nodes of the response.
func (b statusBuilder) addMaintenance(uptimeMs uint64) {
	for _, node := range slices.Concat(b.MetaMembers, b.Stores) {
		if b.current.IsInMaintenance(node.NodeId) { // It lasts until a tick has replicated its expiry.
			node.MaintenanceTtlMs = max(b.current.GetMaintenance(node.NodeId).ExpiryUptimeMs, uptimeMs+1) - uptimeMs
		}
	}
}

func (b statusBuilder) addMaintenanceProblem(role string, node *pb.NodeRecord) {
	ttl := time.Duration(b.current.GetMaintenanceTTLMs(node.NodeId)) * time.Millisecond
	b.addProblem("%s %d at %s is down for its maintenance, which ends in %s: keep the other nodes running until it has returned",
		role, node.NodeId, node.Address, ttl.Round(time.Second))
}

// countUnexpectedlyUnderReplicated returns the ranges that would be under-replicated if every store in maintenance were up.
func (l *leader) countUnexpectedlyUnderReplicated() int {
	current := l.getState()
	isExpected := map[kv.NodeID]bool{}
	for _, store := range l.listStores(current) {
		isExpected[store.NodeID] = store.IsReplicating() || store.IsInMaintenance
	}
	rangeCount := l.directory.GetSummary(int(current.GetSettings().ReplicaCount), isExpected).UnderReplicatedCount
	if current.FirstRange != nil {
		rangeCount += len(l.directory.ListGaps())
	}
	return rangeCount
}

// maintenanceCollector exports one series for each node in maintenance, so that an alert can skip its scrape target.
type maintenanceCollector struct{ server *Server }

func newMaintenanceDescription() *prometheus.Desc {
	return prometheus.NewDesc("perkv_meta_maintenance_ttl_seconds", "The remaining time of each node in maintenance.",
		[]string{"node_id", "http_address"}, nil)
}

// Describe implements prometheus.Collector.
func (maintenanceCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- newMaintenanceDescription()
}

// Collect implements prometheus.Collector.
func (c maintenanceCollector) Collect(metrics chan<- prometheus.Metric) {
	l := c.server.getLeader()
	if l == nil {
		return
	}
	current := l.getState()
	for _, record := range current.Administration.GetMaintenance() {
		if ttlMs := current.GetMaintenanceTTLMs(record.NodeId); ttlMs > 0 {
			metrics <- prometheus.MustNewConstMetric(newMaintenanceDescription(), prometheus.GaugeValue, float64(ttlMs)/1000,
				strconv.FormatUint(uint64(record.NodeId), 10), current.GetNode(record.NodeId).HttpAddress)
		}
	}
}
