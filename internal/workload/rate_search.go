package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const (
	defaultSearchRate   = 1000
	minSearchRate       = 10
	searchResolution    = 1.05 // The search ends once the lowest failed rate is within this factor of the highest passed one.
	minAchievedFraction = 0.95
	// maxRecoveryDelay bounds the idle time after a failed step, in which the servers finish its background work.
	maxRecoveryDelay = 5 * time.Second
)

// ErrNoRate means that the lowest rate of a search exceeded the bounds.
var ErrNoRate = errors.New("no rate meets the bounds")

// RateStep is one run of a RateSearch.
type RateStep struct {
	Rate               float64 `json:"rate"`
	TransfersPerSecond float64 `json:"transfers_per_second"`
	TransferP99MS      float64 `json:"transfer_p99_ms"`
	ReadP99MS          float64 `json:"read_p99_ms"`
	ErrorCount         int64   `json:"error_count"`
	IsWithinBounds     bool    `json:"is_within_bounds"`
	Failure            string  `json:"failure,omitempty"` // The first bound that the run exceeded.
}

// RateSearch finds the highest open-loop rate within its bounds.
type RateSearch struct {
	MaxTransferP99, MaxReadP99 time.Duration
	// RunStep runs and verifies the mix. It returns only when every operation has ended and has a known outcome.
	RunStep func(ctx context.Context, config Config) (*Result, error)
	OnStep  func(RateStep)
}

// FindRate starts at config.Rate, if that is set, and returns the result of the highest rate within the bounds. A step
// with a violation or an error ends the search, and its own result is returned.
func (s RateSearch) FindRate(ctx context.Context, config Config) (*Result, error) {
	var steps []RateStep
	var best *Result
	for rate, hasRate := cmp.Or(config.Rate, defaultSearchRate), true; hasRate; rate, hasRate = chooseNextRate(steps) {
		if len(steps) > 0 && !steps[len(steps)-1].IsWithinBounds {
			if err := retry.Sleep(ctx, min(config.Duration, maxRecoveryDelay)); err != nil {
				return nil, err
			}
		}
		config.Rate = rate
		result, err := s.RunStep(ctx, config)
		if result == nil {
			return nil, err
		}
		step := s.evaluateStep(config, result)
		s.OnStep(step)
		steps = append(steps, step)
		if err != nil || result.ViolationCount > 0 {
			result.Steps = steps
			return result, err
		}
		if step.IsWithinBounds { // Each rate that chooseNextRate returns is above all that have passed.
			best = result
		}
	}
	if best == nil {
		last := steps[len(steps)-1]
		return nil, fmt.Errorf("%w: at %g transfers/s, %s. On a slow network, raise --max-transfer-p99 and --max-read-p99",
			ErrNoRate, last.Rate, last.Failure)
	}
	best.Steps = steps
	return best, nil
}

func (s RateSearch) evaluateStep(config Config, result *Result) RateStep {
	step := RateStep{
		Rate: config.Rate, TransfersPerSecond: result.TransfersPerSecond, TransferP99MS: result.TransferP99MS,
		ReadP99MS: result.ReadP99MS, ErrorCount: result.ErrorCount,
	}
	// Declined and abandoned transfers were served as offered. Their counts include the warm-up.
	achievedRate := result.TransfersPerSecond +
		float64(result.DeclinedCount+result.CrashedCount)/(config.Warmup+config.Duration).Seconds()
	switch {
	case result.ViolationCount > 0:
		step.Failure = fmt.Sprintf("%d violations were found", result.ViolationCount)
	case result.ErrorCount > 0:
		step.Failure = fmt.Sprintf("%d operations failed", result.ErrorCount)
	case result.TransferP99MS > 1000*s.MaxTransferP99.Seconds():
		step.Failure = fmt.Sprintf("the transfer p99 of %g ms exceeds %s", result.TransferP99MS, s.MaxTransferP99)
	case result.ReadP99MS > 1000*s.MaxReadP99.Seconds():
		step.Failure = fmt.Sprintf("the read p99 of %g ms exceeds %s", result.ReadP99MS, s.MaxReadP99)
	case achievedRate < minAchievedFraction*config.Rate:
		step.Failure = fmt.Sprintf("only %.0f transfers/s were served", achievedRate)
	default:
		step.IsWithinBounds = true
	}
	return step
}

// chooseNextRate returns the rate that follows steps, which is not empty. It doubles the rate until a step fails, or
// quarters it until one passes, and then bisects geometrically.
func chooseNextRate(steps []RateStep) (rate float64, hasRate bool) {
	passedRate, failedRate := 0.0, math.Inf(1)
	for _, step := range steps {
		if step.IsWithinBounds {
			passedRate = max(passedRate, step.Rate)
		} else {
			failedRate = min(failedRate, step.Rate)
		}
	}
	switch {
	case math.IsInf(failedRate, 1):
		rate = min(2*passedRate, maxRate)
	case passedRate == 0:
		rate = max(math.Round(failedRate/4), minSearchRate)
	case failedRate > passedRate*searchResolution:
		rate = math.Round(math.Sqrt(passedRate * failedRate))
	}
	return rate, rate > passedRate && rate < failedRate
}
