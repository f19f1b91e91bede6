package workload

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestChooseNextRate(t *testing.T) {
	for _, test := range []struct {
		name                string
		startRate, capacity float64
		expectedRates       []float64
	}{
		{"grows and bisects", 1000, 5000, []float64{1000, 2000, 4000, 8000, 5657, 4757, 5188, 4968}},
		{"starts above the capacity", 1000, 300, []float64{1000, 250, 500, 354, 297, 324, 310}},
		{"starts at the capacity", 1000, 1000, []float64{1000, 2000, 1414, 1189, 1090, 1044}},
		{"no rate passes", 1000, 0, []float64{1000, 250, 63, 16, 10}},
		{"starts below the minimum", 0.5, 0, []float64{0.5}},
		{"ends between adjacent integers", 2, 2, []float64{2, 4, 3}},
		{"every rate passes", maxRate * 0.4, maxRate, []float64{maxRate * 0.4, maxRate * 0.8, maxRate}},
	} {
		var steps []RateStep
		var rates []float64
		for rate, hasRate := test.startRate, true; hasRate && len(rates) < 20; rate, hasRate = chooseNextRate(steps) {
			steps, rates = append(steps, RateStep{Rate: rate, IsWithinBounds: rate <= test.capacity}), append(rates, rate)
		}
		if !slices.Equal(rates, test.expectedRates) {
			t.Errorf("%s: rates are %v: expected %v", test.name, rates, test.expectedRates)
		}
	}
}

// findRateWithCapacity searches a system whose results above capacity are changed by degrade.
func findRateWithCapacity(t *testing.T, capacity float64, degrade func(*Result)) (result *Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		search := RateSearch{MaxTransferP99: 20 * time.Millisecond, MaxReadP99: 5 * time.Millisecond, OnStep: func(RateStep) {}}
		search.RunStep = func(_ context.Context, config Config) (*Result, error) {
			// A tenth of the transfers is abandoned, which is no shortfall.
			result := &Result{
				Rate: config.Rate, TransfersPerSecond: 0.9 * config.Rate, CrashedCount: int64(config.Rate),
				TransferP99MS: 20, ReadP99MS: 5,
			}
			if config.Rate > capacity {
				degrade(result)
			}
			return result, nil
		}
		result, err = search.FindRate(t.Context(), Config{Duration: 10 * time.Second})
	})
	return result, err
}

func TestEachBoundLimitsTheRate(t *testing.T) {
	for failure, degrade := range map[string]func(*Result){
		"transfer p99":      func(r *Result) { r.TransferP99MS = 20.1 },
		"read p99":          func(r *Result) { r.ReadP99MS = 5.1 },
		"operations failed": func(r *Result) { r.ErrorCount = 1 },
		"were served":       func(r *Result) { r.TransfersPerSecond *= 0.9 },
	} {
		result, err := findRateWithCapacity(t, 5000, degrade)
		if err != nil || result.Rate != 4968 || len(result.Steps) != 8 || !strings.Contains(result.Steps[3].Failure, failure) {
			t.Errorf("result=%+v err=%v: expected rate 4968 after 8 steps, the fourth failing with %q", result, err, failure)
		}
		result, err = findRateWithCapacity(t, 0, degrade)
		if result != nil || !errors.Is(err, ErrNoRate) || !strings.Contains(err.Error(), failure) {
			t.Errorf("result=%+v err=%v: expected ErrNoRate with %q", result, err, failure)
		}
	}
}

func TestViolationEndsTheRateSearch(t *testing.T) {
	result, err := findRateWithCapacity(t, 3000, func(r *Result) { r.ViolationCount = 1 })
	if err != nil || result.ViolationCount != 1 || len(result.Steps) != 3 {
		t.Errorf("result=%+v err=%v: expected the violation of the third step", result, err)
	}
}
