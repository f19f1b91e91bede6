package routing

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestElectionOfManyRangesCausesFewLookups(t *testing.T) {
	testtier.RequireIntegration(t)
	const rangeCount, electionTime, maxLookupCount = 1500, 800 * time.Millisecond, 12
	runWithRouter(t, newRanges(rangeCount, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(rangeCount, time.Minute)
		earlierCount := f.GetState().LookupCount
		f.Network.CrashHost("store1", simnet.CrashSilently)
		time.AfterFunc(electionTime, func() {
			f.UpdateState(func(state *fakecluster.State) { state.Ranges = newRanges(rangeCount, 2, 3, 1, 2) })
		})
		f.readKeys(rangeCount, electionTime+250*time.Millisecond)
		time.Sleep(10 * time.Second) // The routes that have found their leaders need no look-up.
		if lookupCount := f.GetState().LookupCount - earlierCount; lookupCount > maxLookupCount {
			f.t.Errorf("lookup_count=%d for range_count=%d: expected at most %d", lookupCount, rangeCount, maxLookupCount)
		}
	})
}

func TestLookupsAreNotPacedIfNoCachedReplicaResponds(t *testing.T) {
	testtier.RequireIntegration(t)
	const rangeCount = 1500
	runWithRouter(t, newRanges(rangeCount, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(rangeCount, time.Minute)
		for _, host := range []string{"store1", "store2", "store3"} {
			f.Network.CrashHost(host, simnet.CrashWithResets)
		}
		f.UpdateState(func(state *fakecluster.State) {
			state.Ranges = newRanges(rangeCount, 2, 4)
			for _, route := range state.Ranges {
				route.Range.Membership.Version = 9
			}
			state.Directory = state.Ranges
		})
		f.readKeys(rangeCount, time.Second) // Paced look-ups would take over 1.1 s.
	})
}
