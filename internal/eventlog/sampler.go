package eventlog

import (
	"sync"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// SampleInterval is the resolution of the charts.
const SampleInterval = 10 * time.Second

// Sampler builds the samples of the charts. Its zero value is ready, and it is safe for concurrent use.
type Sampler struct {
	mutex            sync.Mutex
	sum              *pb.HistorySample // The rates are sums over measurementCount. It is nil if that is 0.
	measurementCount int
	startTime        time.Time
	load             *pb.ClientLoad // Nil without calls.
}

// AddLoad counts the calls of a client toward the next sample.
func (s *Sampler) AddLoad(load *pb.ClientLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.load == nil {
		s.load = &pb.ClientLoad{}
	}
	addCalls(s.load, load)
}

// AddMeasurement records the statistics of all stores at now. It returns a sample once in each SampleInterval, and otherwise nil.
func (s *Sampler) AddMeasurement(stores []*pb.StoreStatistics, now time.Time) *pb.HistorySample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sum == nil || now.Sub(s.startTime) > 2*SampleInterval { // The member has begun to lead.
		s.sum, s.measurementCount, s.startTime, s.load = &pb.HistorySample{}, 0, now, nil
	}
	sample := s.sum
	for _, store := range stores {
		sample.ReadsPerSecond += float32(store.ReadsPerSecond)
		sample.CommitsPerSecond += float32(store.CommitsPerSecond)
		sample.ReadP99Ms, sample.CommitP99Ms = max(sample.ReadP99Ms, float32(store.ReadP99Ms)), max(sample.CommitP99Ms, float32(store.CommitP99Ms))
	}
	if s.measurementCount++; now.Sub(s.startTime) < SampleInterval {
		return nil
	}
	sample.TimeMs = now.UnixMilli()
	sample.ReadsPerSecond /= float32(s.measurementCount)
	sample.CommitsPerSecond /= float32(s.measurementCount)
	if s.load != nil {
		summary := SummarizeLoad(s.load)
		sample.ClientReadP99Ms, sample.ClientWriteP99Ms = float32(summary.ReadP99.Seconds()*1000), float32(summary.WriteP99.Seconds()*1000)
	}
	s.sum, s.measurementCount, s.startTime, s.load = &pb.HistorySample{}, 0, now, nil
	return sample
}
