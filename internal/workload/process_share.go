package workload

import (
	"fmt"
	"sync"
)

const maxProcessCount = 1024 // Concurrent runs must differ in the runIDBitCount low bits of their ids.

// Divide returns the configurations of processCount processes that together run c. They have none of c's functions.
func (c Config) Divide(processCount int) ([]Config, error) {
	switch {
	case processCount < 1 || processCount > maxProcessCount:
		return nil, fmt.Errorf("--process-count is %d: expected 1 to %d", processCount, maxProcessCount)
	case c.Concurrency > 0 && c.Concurrency < processCount:
		return nil, fmt.Errorf("--concurrency is %d: expected at least --process-count (%d), since the processes share it",
			c.Concurrency, processCount)
	}
	c = c.applyDefaults()
	c.Hooks = Hooks{}
	shares := make([]Config, processCount)
	for index := range shares {
		share := &shares[index]
		*share = c
		share.Rate, share.ArrivalOffset = c.Rate/float64(processCount), float64(index)/float64(processCount)
		share.Concurrency = max((c.Concurrency+processCount-1-index)/processCount, 1)
		// The wallet shares of the processes partition that of c, whatever processCount the other instances have.
		share.InstanceIndex, share.InstanceCount = c.InstanceIndex*processCount+index, c.InstanceCount*processCount
	}
	return shares, nil
}

// MergeShares combines the results of the configurations that c.Divide returned.
func (c Config) MergeShares(results []*Result) (*Result, error) {
	merged, err := MergeResults(results)
	if err != nil {
		return nil, err
	}
	merged.Rate = c.Rate // The sum of the shares has a rounding error.
	merged.deriveCosts(max(c.InstanceCount, 1))
	return merged, nil
}

// ProgressMerger combines the progress of several processes in one run. It is safe for concurrent use.
type ProgressMerger struct {
	mutex        sync.Mutex
	hooks        Hooks
	samples      map[int][]Sample // By second, until every process has reported it.
	phaseCounts  map[int][2]int64 // The completed and the total count, by process index.
	processCount int
}

// NewProgressMerger returns a ProgressMerger that calls the progress hooks of config.
func NewProgressMerger(config Config, processCount int) *ProgressMerger {
	return &ProgressMerger{
		hooks: config.applyDefaults().Hooks, samples: map[int][]Sample{}, phaseCounts: map[int][2]int64{}, processCount: processCount,
	}
}

// AddSample reports the total of a second once every process has added its sample.
func (m *ProgressMerger) AddSample(sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	samples := append(m.samples[sample.Second], sample)
	if m.samples[sample.Second] = samples; len(samples) < m.processCount {
		return
	}
	delete(m.samples, sample.Second)
	total := samples[0]
	for _, other := range samples[1:] {
		total = mergeSamples(total, other)
	}
	if m.hooks.OnSample != nil {
		m.hooks.OnSample(total)
	}
}

// AddVerifyProgress reports the progress of PhaseVerify once every process has entered it.
func (m *ProgressMerger) AddVerifyProgress(processIndex int, completedCount, totalCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.phaseCounts[processIndex] = [2]int64{max(completedCount, m.phaseCounts[processIndex][0]), totalCount}
	if len(m.phaseCounts) < m.processCount {
		return
	}
	var completedSum, totalSum int64
	for _, counts := range m.phaseCounts {
		completedSum, totalSum = completedSum+counts[0], totalSum+counts[1]
	}
	m.hooks.OnPhaseProgress(PhaseVerify, completedSum, totalSum)
}
