package workload

import (
	"context"
	"math"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

// The series of the nodes' metrics from which a run computes its costs.
const (
	seriesCPUSeconds   = "process_cpu_seconds_total"
	seriesSocketWrites = "perkv_transport_socket_writes_total"
	seriesRaftMessages = "perkv_raft_sent_messages_total"
	seriesFrames       = "perkv_transport_sent_frames_total"
	seriesRaftEntries  = "perkv_raft_proposed_entries_total"
	seriesRaftCommands = "perkv_raft_proposed_commands_total"
	seriesSyncs        = "perkv_disk_syncs_total"
	seriesLogBytes     = `perkv_disk_written_bytes_total{kind="log"}`
	seriesTableBytes   = `perkv_disk_written_bytes_total{kind="table"}`
)

// ListServerSeries returns the series that Config.ReadServerCounters reads.
func ListServerSeries() []string {
	return []string{
		seriesCPUSeconds, seriesSocketWrites, seriesFrames, seriesRaftMessages, seriesRaftEntries, seriesRaftCommands,
		seriesSyncs, seriesLogBytes, seriesTableBytes,
	}
}

// Costs holds the I/O for each committed transfer, with its reads and its share of the report. A nil field was not
// measured.
type Costs struct {
	ClientSocketWrites *float64 `json:"client_socket_writes_per_transfer"`
	ServerSocketWrites *float64 `json:"server_socket_writes_per_transfer"`
	ServerFrames       *float64 `json:"server_frames_per_transfer"`
	RaftCommands       *float64 `json:"raft_commands_per_transfer"`
	RaftEntries        *float64 `json:"raft_entries_per_transfer"`
	Syncs              *float64 `json:"syncs_per_transfer"`
	RaftMessages       *float64 `json:"raft_messages_per_transfer"`
	LogBytes           *float64 `json:"log_bytes_per_transfer"`
	TableBytes         *float64 `json:"table_bytes_per_transfer"`
}

// measureCosts reads the counters at both ends of the measured interval.
func (r *runner) measureCosts(ctx context.Context, m *measurement) {
	var clientTimes [2]time.Duration
	var clientWriteCounts [2]uint64
	var serverCounters [2]map[string]map[string]float64
	for index, offset := range []time.Duration{r.recorder.measureStart, r.recorder.measureEnd} {
		if retry.Sleep(ctx, offset-r.recorder.getElapsed()) != nil {
			return
		}
		if r.config.ReadClientCounters != nil {
			clientTimes[index], clientWriteCounts[index] = r.config.ReadClientCounters()
		}
		if r.config.ReadServerCounters != nil && r.config.InstanceIndex == 0 {
			serverCounters[index] = r.config.ReadServerCounters(ctx)
		}
	}
	m.clientCPU, m.clientSocketWriteCount = clientTimes[1]-clientTimes[0], clientWriteCounts[1]-clientWriteCounts[0]
	m.serverRates, m.areServerRatesComplete = computeServerRates(serverCounters[0], serverCounters[1], r.config.Duration)
}

// computeServerRates returns the increase per second of each series, summed over the nodes. It omits a series that any
// node lacks, as one of an older release does. isComplete is false if a node stopped, started or restarted.
func computeServerRates(start, end map[string]map[string]float64, duration time.Duration) (
	rates map[string]float64, isComplete bool,
) {
	rates, isComplete = map[string]float64{}, len(start) > 0 && len(start) == len(end)
	nodeCounts := map[string]int{}
	for address, endValues := range end {
		startValues, isFound := start[address]
		if !isFound || startValues[seriesCPUSeconds] > endValues[seriesCPUSeconds] {
			startValues, isComplete = nil, false
		}
		for series, endValue := range endValues {
			startValue := startValues[series]
			if startValue > endValue { // A store that reopens its data resets some of its counters.
				startValue, isComplete = 0, false
			}
			rates[series] += (endValue - startValue) / duration.Seconds()
			nodeCounts[series]++
		}
	}
	for series, nodeCount := range nodeCounts {
		if nodeCount < len(end) {
			delete(rates, series)
		}
	}
	return rates, isComplete
}

// mergeServerRates returns the mean of each rate over the results that have it, weighted by their durations.
func mergeServerRates(results []*Result) map[string]float64 {
	rates, seconds := map[string]float64{}, map[string]float64{}
	for _, result := range results {
		for series, rate := range result.ServerRates {
			rates[series] += rate * result.DurationSeconds
			seconds[series] += result.DurationSeconds
		}
	}
	for series := range rates {
		rates[series] /= seconds[series]
	}
	return rates
}

// deriveCosts computes the costs for each transfer. The servers also work for the rest of instanceCount instances, which
// are presumed to run at the rate of r.
func (r *Result) deriveCosts(instanceCount int) {
	clusterTransferCount := float64(r.TransferCount) * float64(instanceCount)
	r.ClientCPUPerTransfer = computeRatio(r.ClientCPUSeconds*1e6, float64(r.TransferCount))
	r.ServerCPUPerTransfer = computeRatio(r.ServerCoreCount*r.DurationSeconds*1e6, clusterTransferCount)
	computeServerCost := func(series string) *float64 {
		rate, isMeasured := r.ServerRates[series]
		if !isMeasured || r.TransferCount == 0 {
			return nil
		}
		return new(computeCost(rate*r.DurationSeconds, clusterTransferCount))
	}
	r.Costs = Costs{
		ServerSocketWrites: computeServerCost(seriesSocketWrites), Syncs: computeServerCost(seriesSyncs),
		ServerFrames: computeServerCost(seriesFrames), RaftMessages: computeServerCost(seriesRaftMessages),
		RaftCommands: computeServerCost(seriesRaftCommands), RaftEntries: computeServerCost(seriesRaftEntries),
		LogBytes: computeServerCost(seriesLogBytes), TableBytes: computeServerCost(seriesTableBytes),
	}
	if r.ClientSocketWriteCount > 0 && r.TransferCount > 0 {
		r.ClientSocketWrites = new(computeCost(float64(r.ClientSocketWriteCount), float64(r.TransferCount)))
	}
}

// computeCost rounds to three decimals, because group commit leaves a small fraction of a sync for each transfer.
func computeCost(total, transferCount float64) float64 {
	return math.Round(total/transferCount*1000) / 1000
}
