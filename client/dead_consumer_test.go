package client_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestLagOfABlockedConsumerKeepsGrowing(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithMetrics(t, func(f *fixture, sumMetric func(name, labelValue string) float64) {
		f.commitWrites("0", "a")
		startTime := time.Now()
		for _, err := range f.client.WatchChanges(f.ctx, nil, nil, client.WatchOptions{}) {
			f.requireSuccess(err)
			if time.Since(startTime) < time.Second {
				continue
			}
			time.Sleep(90 * time.Second)
			storeCount := max(sumMetric("perkv_feed_consumers", ""), 1)
			if lagSeconds := sumMetric("perkv_feed_lag_seconds", "unnamed") / storeCount; lagSeconds < 90 || lagSeconds > 91 {
				f.Fatalf("lag_seconds=%g after 90 s without a request: expected 90 to 91", lagSeconds)
			}
			break
		}
		time.Sleep(65 * time.Second)
		if lagSeconds := sumMetric("perkv_feed_lag_seconds", ""); lagSeconds != 0 {
			f.Fatalf("lag_seconds=%g after the end of the feed: expected no series", lagSeconds)
		}
	})
}

func TestLagOfADeadConsumerLastsAsLongAsItsHold(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithMetrics(t, func(f *fixture, sumMetric func(name, labelValue string) float64) {
		commitTS := f.commitWrites("0", "a")
		f.requireSuccess(f.client.CreateHold(f.ctx, "report", commitTS, time.Hour))
		for _, options := range []client.WatchOptions{
			{HoldName: "fraud", HoldTTL: time.Hour},
			{HoldName: "export", HoldTTL: time.Hour, After: commitTS - 1, Until: commitTS},
		} {
			for _, err := range f.client.WatchChanges(f.ctx, nil, nil, options) {
				f.requireSuccess(err)
				break
			}
		}
		time.Sleep(70 * time.Second)
		lagSeconds, totalSeconds := sumMetric("perkv_meta_feed_lag_seconds", "fraud"), sumMetric("perkv_meta_feed_lag_seconds", "")
		if lagSeconds < 70 || lagSeconds > 71 || totalSeconds != lagSeconds {
			f.Fatalf("lag_seconds=%g, and %g for all holds: expected 70 to 71, and no other series", lagSeconds, totalSeconds)
		}
		f.requireSuccess(f.client.DeleteHold(f.ctx, "fraud"))
		if totalSeconds := sumMetric("perkv_meta_feed_lag_seconds", ""); totalSeconds != 0 {
			f.Fatalf("lag_seconds=%g after the release of the hold: expected no series", totalSeconds)
		}
	})
}
