package health

import (
	"math"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// EncodeDuration returns duration in microseconds, as a HealthReport holds it.
func EncodeDuration(duration time.Duration) uint32 {
	return uint32(min(duration.Microseconds(), math.MaxUint32))
}

func decodeDuration(microseconds uint32) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}

// AddRoundTrip appends the estimate of sampler for peerID to report, if it has one.
func AddRoundTrip(report *pb.HealthReport, peerID kv.NodeID, sampler *Sampler, now time.Time) {
	if latency := sampler.GetLatency(now); latency > 0 {
		report.RoundTrips = append(report.RoundTrips, &pb.PeerRoundTrip{
			NodeId: peerID, LatencyUs: EncodeDuration(latency), FloorUs: EncodeDuration(sampler.GetFloor()),
			JitterUs: EncodeDuration(sampler.GetJitter(now)),
		})
	}
}

// DecodeNode returns what nodeID has reported of itself. report may be nil.
func DecodeNode(nodeID kv.NodeID, report *pb.HealthReport) Node {
	return Node{
		ID: nodeID, CPUUsage: float64(report.GetCpuUsageMillicores()) / 1000, CPUCount: int(report.GetCpuCount()),
		OverloadLevel:     min(OverloadLevel(report.GetOverloadLevel()), OverloadRejecting),
		DirectRate:        float64(report.GetClientTraffic().GetDirectRate()),
		SchedulingLatency: decodeDuration(report.GetSchedulingLatencyUs()), SyncLatency: decodeDuration(report.GetSyncLatencyUs()),
	}
}

// DecodeLink returns roundTrip as evidence about subject.
func DecodeLink(observer, subject Endpoint, roundTrip *pb.PeerRoundTrip) Link {
	return Link{
		Observer: observer, Subject: subject, RoundTrip: decodeDuration(roundTrip.LatencyUs), Floor: decodeDuration(roundTrip.FloorUs),
		Jitter: decodeDuration(roundTrip.JitterUs),
	}
}
