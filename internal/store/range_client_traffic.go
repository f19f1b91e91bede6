package store

import (
	"time"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// minTrafficWindow is the least time over which the rates of a pb.ClientTraffic are measured.
const minTrafficWindow = 400 * time.Millisecond

// trafficMeter measures the requests of clients for the health report. Its zero value is ready. Only sendHeartbeats uses it.
type trafficMeter struct {
	windowStartTime time.Time
	traffic         *pb.ClientTraffic // Of the previous window. It is immutable.
}

func (m *trafficMeter) measureTraffic(listener *transport.Server) *pb.ClientTraffic {
	duration := time.Since(m.windowStartTime)
	if duration < minTrafficWindow {
		return m.traffic
	}
	directCount, forwardedCounts := listener.TakeClientTraffic()
	getRate := func(count int64) uint32 { return uint32(float64(count) / duration.Seconds()) }
	m.windowStartTime, m.traffic = time.Now(), &pb.ClientTraffic{DirectRate: getRate(directCount)}
	for address, count := range forwardedCounts {
		m.traffic.Forwarded = append(m.traffic.Forwarded, &pb.ForwardedTraffic{Address: address, Rate: getRate(count)})
	}
	return m.traffic
}
