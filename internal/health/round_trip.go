package health

import (
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// RoundTripMeter measures the round trip to one peer from the periodic messages that both send anyway. Each message
// echoes a timestamp of the peer with the time for which the sender has held it, so the clocks need not agree. The
// zero value is ready for use. It is not safe for concurrent use.
type RoundTripMeter struct {
	Sampler
	epoch time.Time // The origin of this meter's timestamps.

	// pendingTimestamp is the oldest timestamp of the peer that has not been echoed, or 0. After a pause of this
	// process, it is the one that has waited longest.
	pendingTimestamp uint64
	receiveTime      time.Time // Of pendingTimestamp.
}

// CreateProbe returns the fields of a message that is sent at now.
func (m *RoundTripMeter) CreateProbe(now time.Time) *pb.RoundTripProbe {
	if m.epoch.IsZero() {
		m.epoch = now
	}
	probe := &pb.RoundTripProbe{TimestampUs: m.getTimestamp(now), EchoedTimestampUs: m.pendingTimestamp}
	if m.pendingTimestamp != 0 {
		probe.HoldTimeUs, m.pendingTimestamp = uint64(now.Sub(m.receiveTime).Microseconds()), 0
	}
	return probe
}

// ReceiveProbe records the fields of a message that has arrived at now. A peer of an earlier release sends nil.
func (m *RoundTripMeter) ReceiveProbe(probe *pb.RoundTripProbe, now time.Time) {
	if m.pendingTimestamp == 0 {
		m.pendingTimestamp, m.receiveTime = probe.GetTimestampUs(), now
	}
	echoed, current := probe.GetEchoedTimestampUs(), m.getTimestamp(now)
	if m.epoch.IsZero() || echoed < m.getTimestamp(m.epoch) || echoed > current {
		return // The message echoes nothing, or a timestamp of an earlier process.
	}
	elapsedUs := current - echoed
	m.AddSample(time.Duration(elapsedUs-min(probe.HoldTimeUs, elapsedUs))*time.Microsecond, now)
}

// getTimestamp returns the wall time of the epoch plus the monotonic time since then, in microseconds.
func (m *RoundTripMeter) getTimestamp(now time.Time) uint64 {
	return uint64(m.epoch.UnixMicro() + now.Sub(m.epoch).Microseconds())
}
