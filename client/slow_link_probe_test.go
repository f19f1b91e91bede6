package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

func (f *fixture) delayLink(host, otherHost string, latency time.Duration) {
	f.cluster.Network.SetLink(host, otherHost, simnet.Link{Latency: latency})
	f.cluster.Network.SetLink(otherHost, host, simnet.Link{Latency: latency})
}

func TestTransferCommitsOverASlowLinkToItsPrimary(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const latency = 200 * time.Millisecond
		f.separateLeaders("a", "q")
		f.prepareCounters()
		f.delayLink("client", f.findLeader("q").Name, latency)
		for index, expectedPrewriteCount := range []int64{2, 1, 1} { // The first attempt measures the probe.
			counts := f.countPaths(nil)
			_, err := f.client.ExecuteBatch(f.newDeadline(7*latency),
				client.AddInt64(fmt.Append(nil, "a/", index), -1), client.AddInt64(fmt.Append(nil, "q/", index), 1))
			f.requireSuccess(err)
			f.requirePaths(counts, expectedPrewriteCount, 1, 0)
		}
	})
}

func TestPairCommitsOverSlowLinksBetweenStores(t *testing.T) {
	runWithPairs(t, func(f *fixture) {
		stores := f.cluster.ListStores()
		for index, store := range stores {
			f.delayLink(store.Name, stores[(index+1)%len(stores)].Name, 140*time.Millisecond)
		}
		_, err := f.client.ExecuteBatch(f.newDeadline(10*time.Second), newPairTransfer("slow")...)
		f.requireSuccess(err)
	})
}
