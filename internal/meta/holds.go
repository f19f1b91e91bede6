package meta

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (l *leader) setHold(ctx context.Context, request *pb.Hold, response *pb.SetHoldResponse) error {
	if request.TtlMs == 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "hold %.64q has ttl_ms=0: expected a positive TTL", request.Name)
	}
	current := l.getState()
	change := &pb.HoldChange{Name: request.Name, RequestTs: request.RequestTs, Hold: &pb.HoldRecord{
		Name: request.Name, Timestamp: request.Timestamp,
		ExpiryUptimeMs: l.clock.readUptimeMs() + min(request.TtlMs, maxDurationMs),
		IsFeedCursor:   request.IsFeedCursor && !request.IsCallerReadOnly && current.IsActive(version.FeedCursorHolds),
	}}
	if request.IsCallerReadOnly && current.IsActive(version.HoldFloor) {
		change.FloorTs = max(getReadOnlyHoldFloor(current), current.GetInheritedHoldFloor(request.Name))
	}
	err := l.changeHold(ctx, change, request.UnorderedCall)
	response.FloorTs = l.getState().GetHoldFloor(request.Name)
	return err
}

// getReadOnlyHoldFloor returns the oldest timestamp that a readonly caller may hold. It depends on no value of the request, so
// neither another name nor another connection extends it.
func getReadOnlyHoldFloor(current state.State) kv.Timestamp {
	maxAgeMs := current.GetEffectiveRetentionMs() + uint64(transport.MaxReadOnlyGCDelay.Milliseconds())
	oracleMs := current.OracleBound >> kv.LogicalBits
	return (oracleMs - min(oracleMs, maxAgeMs)) << kv.LogicalBits
}

// deleteHold also raises the floor of a client's hold that another caller deletes, because its owner would set it again.
func (l *leader) deleteHold(ctx context.Context, request *pb.DeleteHoldRequest, _ *pb.Empty) error {
	change := &pb.HoldChange{Name: request.Name, RequestTs: request.RequestTs}
	if strings.HasPrefix(request.Name, transport.ClientHoldPrefix) && request.OwnerSecret == "" && l.getState().IsActive(version.HoldFloor) {
		change.FloorTs = request.RequestTs
	}
	return l.changeHold(ctx, change, request.UnorderedCall)
}

func (l *leader) changeHold(ctx context.Context, change *pb.HoldChange, unorderedCall *pb.UnorderedHoldCall) error {
	if err := validateHoldName(change.Name); err != nil {
		return err
	}
	if l.getState().IsActive(version.UnorderedHoldCalls) {
		change.UnorderedCall = unorderedCall
	}
	return l.proposeHoldChange(ctx, change)
}

func validateHoldName(name string) error {
	if name == "" || len(name) > maxNameSize {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "hold name has %d bytes: expected 1 to %d", len(name), maxNameSize)
	}
	return nil
}

// feedLagCollector exports the age of each hold that is a feed's cursor. Unlike the series of the stores, it outlasts the consumer's process.
type feedLagCollector struct{ server *Server }

func newFeedLagDescription() *prometheus.Desc {
	return prometheus.NewDesc("perkv_meta_feed_lag_seconds", "The age of the hold of each change feed consumer.", []string{"consumer"}, nil)
}

// Describe implements prometheus.Collector.
func (feedLagCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- newFeedLagDescription()
}

// Collect implements prometheus.Collector.
func (c feedLagCollector) Collect(metrics chan<- prometheus.Metric) {
	l := c.server.getLeader()
	if l == nil {
		return
	}
	lags := make(map[string]time.Duration)
	for _, hold := range l.getState().Holds {
		if hold.IsFeedCursor && len(lags) < kv.MaxConsumerLabelCount {
			label := kv.GetConsumerLabel(hold.Name)
			lags[label] = max(lags[label], time.Since(kv.GetTime(hold.Timestamp)))
		}
	}
	for label, lag := range lags {
		metrics <- prometheus.MustNewConstMetric(newFeedLagDescription(), prometheus.GaugeValue, lag.Seconds(), label)
	}
}
