package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestLagOfABlockedConsumerKeepsGrowing(t *testing.T) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, "the lag of a consumer disappears a minute after its last request", func() (violation error) {
		runWithMetrics(t, func(f *fixture, sumMetric func(name, labelValue string) float64) {
			f.commitWrites("0", "a")
			startTime := time.Now()
			for _, err := range f.client.WatchChanges(f.ctx, nil, nil, client.WatchOptions{HoldName: "fraud", HoldTTL: time.Hour}) {
				f.requireSuccess(err)
				if time.Since(startTime) < time.Second {
					continue
				}
				time.Sleep(30 * time.Second)
				if lagSeconds := sumMetric("perkv_feed_lag_seconds", "fraud"); lagSeconds < 30 {
					f.Fatalf("lag_seconds=%g after 30 s without a request: expected at least 30", lagSeconds)
				}
				time.Sleep(time.Minute)
				if lagSeconds := sumMetric("perkv_feed_lag_seconds", "fraud"); lagSeconds < 90 {
					violation = fmt.Errorf("lag_seconds=%g after 90 s without a request: expected at least 90", lagSeconds)
				}
				break
			}
		})
		return violation
	})
}
