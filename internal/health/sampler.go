package health

import (
	"slices"
	"time"
)

const (
	recentSampleCount = 12
	// The tail estimate covers the last tailBlockCount blocks of blockSampleCount samples.
	blockSampleCount = 25
	tailBlockCount   = 6
	// The jitter omits the worst blocks, because one incident of a few seconds can span that many.
	omittedBlockCount = 2
	// maxSampleGap without a sample discards the estimate.
	maxSampleGap = 5 * time.Second
	// The floor is the lowest estimate of the current and the previous floorPeriod.
	floorPeriod = 12 * time.Hour
)

// Sampler estimates a latency from samples that arrive several times a second. The estimate is the 75th percentile of
// the recent samples, plus the mean delay that rarer but recurring late samples add, as packet loss causes. One stall
// therefore changes nothing. The zero value is ready for use. It is not safe for concurrent use.
type Sampler struct {
	window sampleWindow

	floor, previousFloor time.Duration // Both are 0 before the first estimate.
	floorStartTime       time.Time
}

// sampleWindow holds the samples since the last gap.
type sampleWindow struct {
	lastSampleTime time.Time
	sampleCount    int
	recent         [recentSampleCount]time.Duration
	block          [blockSampleCount]time.Duration
	blockTails     [tailBlockCount]time.Duration // The mean of each block minus its 75th percentile, or 0.
	blockJitters   [tailBlockCount]time.Duration // The mean excess of each block's samples over their median.
	upperQuartile  time.Duration                 // Of recent.
	latency        time.Duration
}

// AddSample records a latency that was measured at now.
func (s *Sampler) AddSample(sample time.Duration, now time.Time) {
	w := &s.window
	if now.Sub(w.lastSampleTime) > maxSampleGap {
		*w = sampleWindow{}
	}
	w.recent[w.sampleCount%recentSampleCount], w.block[w.sampleCount%blockSampleCount] = sample, sample
	w.lastSampleTime, w.sampleCount = now, w.sampleCount+1
	if w.sampleCount%blockSampleCount == 0 {
		index := w.sampleCount / blockSampleCount % tailBlockCount
		upperQuartile := findUpperQuartile(w.block[:])
		w.blockTails[index] = max(sumDurations(w.block[:])/blockSampleCount-upperQuartile, 0)
		upperHalf := w.block[blockSampleCount/2:]
		w.blockJitters[index] = (sumDurations(upperHalf) - upperHalf[0]*time.Duration(len(upperHalf))) / blockSampleCount
	}
	if w.sampleCount < recentSampleCount {
		return
	}
	recent, tails := w.recent, w.blockTails
	slices.Sort(tails[:])
	w.upperQuartile = findUpperQuartile(recent[:])
	w.latency = max(w.upperQuartile+tails[1], time.Microsecond) // All blocks but one have at least tails[1].
	if now.Sub(s.floorStartTime) >= floorPeriod {
		s.previousFloor, s.floor, s.floorStartTime = s.floor, w.latency, now
	}
	s.floor = min(s.floor, w.latency)
}

// GetLatency returns the estimate, or 0 if there are too few recent samples.
func (s *Sampler) GetLatency(now time.Time) time.Duration {
	if now.Sub(s.window.lastSampleTime) > maxSampleGap {
		return 0
	}
	return s.window.latency
}

// GetUsualLatency is GetLatency without the share of the rare late samples, to which repeated pauses add hundreds of milliseconds.
func (s *Sampler) GetUsualLatency(now time.Time) time.Duration {
	return min(s.window.upperQuartile, s.GetLatency(now))
}

// GetJitter returns the mean time by which the samples of the last tailBlockCount blocks exceed their median, without the worst
// blocks. Stalls of 50 ms during a tenth of the time yield about 2 ms, and change GetLatency little.
func (s *Sampler) GetJitter(now time.Time) time.Duration {
	if s.GetLatency(now) == 0 {
		return 0
	}
	const keptCount = tailBlockCount - omittedBlockCount
	jitters := s.window.blockJitters
	slices.Sort(jitters[:])
	return sumDurations(jitters[:keptCount]) / keptCount
}

// GetFloor returns the lowest estimate of the last 12 to 24 hours, or 0 if there has been none.
func (s *Sampler) GetFloor() time.Duration {
	if s.previousFloor == 0 {
		return s.floor
	}
	return min(s.floor, s.previousFloor)
}

// findUpperQuartile sorts samples and returns their 75th percentile.
func findUpperQuartile(samples []time.Duration) time.Duration {
	slices.Sort(samples)
	return samples[(len(samples)-1)*3/4]
}

func sumDurations(durations []time.Duration) (sum time.Duration) {
	for _, duration := range durations {
		sum += duration
	}
	return sum
}
