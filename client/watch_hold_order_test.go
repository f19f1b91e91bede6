package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

// getHoldTTL returns the remaining time of the hold name, or 0.
func (f *fixture) getHoldTTL(name string) time.Duration {
	for _, hold := range f.getStatus().Holds {
		if hold.Name == name {
			return time.Duration(hold.TtlMs) * time.Millisecond
		}
	}
	return 0
}

func TestWatchDoesNotUndoALaterCallOnItsHold(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		for _, ending := range []string{"break", "stall", "cancel", "until"} {
			for _, expectedTTL := range []time.Duration{0, 24 * time.Hour} {
				options := client.WatchOptions{HoldName: "fraud", HoldTTL: time.Hour}
				lastTS := client.NewTimestamp(time.Now().Add(time.Second))
				if ending == "until" {
					options.Until = lastTS
				}
				ctx, cancel := context.WithCancel(f.ctx)
				for batch, err := range f.client.WatchChanges(ctx, nil, nil, options) {
					if err != nil && ctx.Err() != nil {
						break
					}
					if f.requireSuccess(err); batch.ResolvedTS < lastTS {
						continue
					}
					if expectedTTL == 0 {
						f.requireSuccess(f.observer.DeleteHold(f.ctx, "fraud"))
					} else {
						f.requireSuccess(f.observer.CreateHold(f.ctx, "fraud", batch.ResolvedTS, expectedTTL))
					}
					if ending == "stall" {
						time.Sleep(6 * time.Second)
					}
					if ending == "cancel" {
						cancel()
					} else if ending != "until" {
						break
					}
				}
				cancel()
				if ttl := f.getHoldTTL("fraud"); ttl.Round(time.Hour) != expectedTTL {
					f.Errorf("ending=%s leaves a hold with ttl=%s: expected %s", ending, ttl, expectedTTL)
				}
			}
		}
	})
}
