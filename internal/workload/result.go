package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// measurement is what the samplers of a run produce.
type measurement struct {
	timeline               []Sample
	clientCPU              time.Duration
	clientSocketWriteCount uint64
	serverRates            map[string]float64
	areServerRatesComplete bool
}

// Result holds the figures of a run, or of several merged runs. Rates, latencies and CPU times exclude the warm-up.
type Result struct {
	TransfersPerSecond float64 `json:"transfers_per_second"`
	ReadsPerSecond     float64 `json:"reads_per_second"`
	TransferP50MS      float64 `json:"transfer_p50_ms"`
	TransferP99MS      float64 `json:"transfer_p99_ms"`
	TransferP999MS     float64 `json:"transfer_p999_ms"`
	TransferMaxMS      float64 `json:"transfer_max_ms"`
	ReadP50MS          float64 `json:"read_p50_ms"`
	ReadP99MS          float64 `json:"read_p99_ms"`
	ReadP999MS         float64 `json:"read_p999_ms"`
	ReadMaxMS          float64 `json:"read_max_ms"`
	MerchantP99MS      float64 `json:"busiest_merchant_p99_ms"`
	LongestCommitGapMS float64 `json:"longest_commit_gap_ms"`

	ClientCPUPerTransfer float64 `json:"client_cpu_us_per_transfer"`
	ServerCPUPerTransfer float64 `json:"server_cpu_us_per_transfer"`
	ClientCPUSeconds     float64 `json:"client_cpu_seconds"`
	ServerCoreCount      float64 `json:"server_core_count"`      // Average busy cores of all nodes. 0 if unknown.
	IsServerCPUComplete  bool    `json:"is_server_cpu_complete"` // False if a node is seen to have stopped or restarted.

	Costs
	ClientSocketWriteCount uint64             `json:"client_socket_write_count"`
	ServerRates            map[string]float64 `json:"server_rates,omitempty"` // Per second, by series, of all nodes.

	TransferCount            int64   `json:"transfer_count"`
	ReadCount                int64   `json:"read_count"`
	DeclinedCount            int64   `json:"declined_count"` // For insufficient funds.
	CrashedCount             int64   `json:"crashed_count"`
	ReportCount              int64   `json:"report_count"`
	ReportWalletsPerTransfer float64 `json:"report_wallets_per_transfer"`
	ErrorCount               int64   `json:"error_count"`
	ViolationCount           int64   `json:"violation_count"`

	API             string    `json:"api"`
	Skew            string    `json:"skew"`
	WalletCount     int64     `json:"wallet_count"`
	HistoryDepth    int64     `json:"history_depth"`
	Rate            float64   `json:"rate"`           // Offered. 0 for a closed loop.
	InstanceCount   int       `json:"instance_count"` // The runs that these figures cover.
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_seconds"`

	Errors     []string   `json:"errors,omitempty"` // The first few.
	Violations []string   `json:"violations,omitempty"`
	Timeline   []Sample   `json:"timeline,omitempty"`
	Steps      []RateStep `json:"steps,omitempty"` // Of a RateSearch.

	total *tally
}

func (r *runner) buildResult(m *measurement) *Result {
	total, seconds := r.recorder.finishRun(), r.config.Duration.Seconds()
	startedCount := float64(r.history.transferCount.Load()) * float64(r.config.InstanceCount)
	result := &Result{
		LongestCommitGapMS: float64(r.recorder.longestCommitGap.Load()/1000) / 1000,
		ClientCPUSeconds:   m.clientCPU.Seconds(),
		ServerCoreCount:    m.serverRates[seriesCPUSeconds], IsServerCPUComplete: m.areServerRatesComplete,
		ServerRates: m.serverRates, ClientSocketWriteCount: m.clientSocketWriteCount,
		HistoryDepth: r.historyDepth, Rate: r.config.Rate,
		TransferCount: total.successCounts[operationTransfer], ReadCount: total.successCounts[operationRead],
		DeclinedCount: r.declinedCount.Load(), CrashedCount: r.crashedCount.Load(), ReportCount: r.reportCount.Load(),
		ReportWalletsPerTransfer: computeRatio(float64(r.reportWalletCount.Load()), startedCount),
		ErrorCount:               r.failures.count.Load(), Errors: r.failures.messages,
		ViolationCount: r.violations.count.Load(), Violations: r.violations.messages,
		API: r.config.API, Skew: r.config.Skew, WalletCount: r.config.WalletCount, InstanceCount: 1,
		StartTime: r.recorder.startTime.Add(r.config.Warmup), DurationSeconds: seconds,
		Timeline: m.timeline, total: total,
	}
	result.deriveFigures()
	result.deriveCosts(r.config.InstanceCount)
	return result
}

// computeRatio rounds to two decimals, and returns 0 for a zero divisor.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*100) / 100
}

// deriveFigures computes the rates and percentiles from the counts and histograms.
func (r *Result) deriveFigures() {
	r.TransfersPerSecond = computeRatio(float64(r.TransferCount), r.DurationSeconds)
	r.ReadsPerSecond = computeRatio(float64(r.ReadCount), r.DurationSeconds)
	getPercentiles := func(kind operationKind) (p50, p99, p999, maximum float64) {
		return r.total.getPercentileMS(kind, 50), r.total.getPercentileMS(kind, 99),
			r.total.getPercentileMS(kind, 99.9), r.total.getPercentileMS(kind, 100)
	}
	r.TransferP50MS, r.TransferP99MS, r.TransferP999MS, r.TransferMaxMS = getPercentiles(operationTransfer)
	r.ReadP50MS, r.ReadP99MS, r.ReadP999MS, r.ReadMaxMS = getPercentiles(operationRead)
	r.MerchantP99MS = r.total.getPercentileMS(operationMerchantTransfer, 99)
}

const resultFormatVersion = 1

// savedResult is a Result with its histograms, in HdrHistogram's compressed encoding.
type savedResult struct {
	FormatVersion int `json:"format_version"`
	*Result
	Histograms [operationKindCount]string `json:"histograms"`
}

// Encode returns the result with its histograms, as JSON for DecodeResult.
func (r *Result) Encode() ([]byte, error) {
	saved := savedResult{FormatVersion: resultFormatVersion, Result: r}
	for kind, histogram := range r.total.latencies {
		encoded, err := histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		saved.Histograms[kind] = string(encoded)
	}
	return json.Marshal(saved)
}

// DecodeResult is the inverse of Encode.
func DecodeResult(data []byte) (*Result, error) {
	saved := savedResult{Result: &Result{total: &tally{}}}
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, err
	}
	if saved.FormatVersion != resultFormatVersion {
		return nil, fmt.Errorf("format_version is %d: expected %d", saved.FormatVersion, resultFormatVersion)
	}
	for kind, encoded := range saved.Histograms {
		histogram, err := hdrhistogram.Decode([]byte(encoded))
		if err != nil {
			return nil, fmt.Errorf("histogram %d: %w", kind, err)
		}
		saved.total.latencies[kind] = histogram
	}
	return saved.Result, nil
}

// MergeResults combines runs on one cluster. Rates refer to the time in which any of them was measuring. Percentiles
// come from the merged histograms; those of the timeline, and the longest gap, are the worst of any run.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("there is no result to merge")
	}
	results = slices.SortedFunc(slices.Values(results), func(a, b *Result) int { return a.StartTime.Compare(b.StartTime) })
	first := results[0]
	merged := &Result{API: first.API, Skew: first.Skew, StartTime: first.StartTime, total: newRunTally()}
	var coveredUntil, offeredCount, serverCoreSeconds, serverSampleSeconds float64
	samples := map[int]Sample{}
	for _, result := range results {
		if result.API != first.API || result.Skew != first.Skew {
			return nil, fmt.Errorf("cannot merge api=%s skew=%s with api=%s skew=%s",
				first.API, first.Skew, result.API, result.Skew)
		}
		offset := result.StartTime.Sub(first.StartTime).Seconds()
		merged.DurationSeconds += max(offset+result.DurationSeconds-max(offset, coveredUntil), 0)
		coveredUntil = max(coveredUntil, offset+result.DurationSeconds)
		if result.ServerCoreCount > 0 {
			merged.IsServerCPUComplete = result.IsServerCPUComplete && (merged.IsServerCPUComplete || serverSampleSeconds == 0)
			serverCoreSeconds += result.ServerCoreCount * result.DurationSeconds
			serverSampleSeconds += result.DurationSeconds
		}
		offeredCount += result.Rate * result.DurationSeconds
		merged.addResult(result)
		for _, sample := range result.Timeline {
			sample.Second += int(math.Round(offset))
			samples[sample.Second] = mergeSamples(sample, samples[sample.Second])
		}
	}
	for _, sample := range samples {
		merged.Timeline = append(merged.Timeline, sample)
	}
	slices.SortFunc(merged.Timeline, func(a, b Sample) int { return a.Second - b.Second })
	merged.ServerCoreCount = computeRatio(serverCoreSeconds, serverSampleSeconds)
	merged.ServerRates, merged.Rate = mergeServerRates(results), computeRatio(offeredCount, merged.DurationSeconds)
	merged.deriveFigures()
	merged.deriveCosts(1)
	return merged, nil
}

func (r *Result) addResult(other *Result) {
	r.total.addTally(other.total)
	r.LongestCommitGapMS = max(r.LongestCommitGapMS, other.LongestCommitGapMS)
	r.ReportWalletsPerTransfer = max(r.ReportWalletsPerTransfer, other.ReportWalletsPerTransfer)
	r.WalletCount = max(r.WalletCount, other.WalletCount)
	r.HistoryDepth = max(r.HistoryDepth, other.HistoryDepth)
	r.ClientSocketWriteCount += other.ClientSocketWriteCount
	r.ClientCPUSeconds += other.ClientCPUSeconds
	r.TransferCount += other.TransferCount
	r.ReadCount += other.ReadCount
	r.DeclinedCount += other.DeclinedCount
	r.CrashedCount += other.CrashedCount
	r.ReportCount += other.ReportCount
	r.ErrorCount += other.ErrorCount
	r.ViolationCount += other.ViolationCount
	r.InstanceCount += other.InstanceCount
	appendMessages := func(messages, added []string) []string {
		return append(messages, added[:min(len(added), maxMessageCount-len(messages))]...)
	}
	r.Errors, r.Violations = appendMessages(r.Errors, other.Errors), appendMessages(r.Violations, other.Violations)
}

func mergeSamples(a, b Sample) Sample {
	return Sample{
		Second: a.Second, TransferCount: a.TransferCount + b.TransferCount, ReadCount: a.ReadCount + b.ReadCount,
		ErrorCount:    a.ErrorCount + b.ErrorCount,
		TransferP99MS: max(a.TransferP99MS, b.TransferP99MS), TransferMaxMS: max(a.TransferMaxMS, b.TransferMaxMS),
		ReadP99MS: max(a.ReadP99MS, b.ReadP99MS), ReadMaxMS: max(a.ReadMaxMS, b.ReadMaxMS),
	}
}
