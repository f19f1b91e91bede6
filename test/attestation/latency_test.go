package attestation

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// fallbackLatency bounds the read that finds a follower unresponsive: the leader's response, the wait for the follower, and
// a second request that the leader confirms, with the leader's own wait for that follower.
const fallbackLatency = 12 * roundTripTime

// requireLatencies reads for a second, and requires that all but slowCount reads take at most limit.
func (f *fixture) requireLatencies(limit time.Duration, slowCount int) {
	f.T.Helper()
	latencies := f.readRepeatedly(time.Second)
	sorted := slices.Sorted(slices.Values(latencies))
	if sorted[len(sorted)-1] > fallbackLatency || sorted[len(sorted)-1-slowCount] > limit {
		f.T.Fatalf("latencies are %v: expected at most %v, or %v for %d of them", latencies, limit, fallbackLatency, slowCount)
	}
}

func TestFaultyFollowerDelaysOneRead(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *testcluster.Node){
		"killed":     func(_ *fixture, n *testcluster.Node) { n.Kill() },
		"power loss": func(_ *fixture, n *testcluster.Node) { n.CutPower(0) },
		"blocked":    func(f *fixture, n *testcluster.Node) { f.Network.BlockLink(n.Name, readerHost) },
		"slow": func(f *fixture, n *testcluster.Node) {
			f.Network.SetLink(n.Name, readerHost, simnet.Link{Latency: 60 * time.Millisecond})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
				follower := f.followers[0]
				f.preferFollower(follower)
				f.requireAttestedReads()
				injectFault(f, follower)
				f.requireLatencies(roundTripTime, 1)
				if !follower.IsRunning() {
					f.Require(follower.Start())
				}
			})
		})
	}
}

func TestOtherFollowerAttestsInPlaceOfALateOne(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		f.preferFollower(f.followers[0])
		f.requireAttestedReads()
		f.Network.BlockLink(f.followers[0].Name, readerHost)
		var readCount atomic.Int32
		f.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			if from == readerHost && frame.Method == transport.MethodGet {
				readCount.Add(1)
			}
			return simnet.Action{}
		})
		if latencies := f.readRepeatedly(100 * time.Millisecond); int(readCount.Load()) != len(latencies) {
			t.Errorf("request_count=%d for %d reads: expected no repeated request", readCount.Load(), len(latencies))
		}
	})
}

func TestLeaderConfirmsForAReaderThatReachesNoFollower(t *testing.T) {
	for name, link := range map[string]simnet.Link{"silent": {Latency: time.Hour}, "slow": {Latency: 60 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
				f.requireAttestedReads()
				for _, follower := range f.followers {
					f.Network.SetLink(follower.Name, readerHost, link)
				}
				f.requireLatencies(2*roundTripTime, len(f.followers))
				for _, follower := range f.followers {
					f.Network.SetLink(follower.Name, readerHost, simnet.Link{Latency: roundTripTime / 2})
					f.Network.ResetConnections(follower.Name, readerHost)
				}
				f.readRepeatedly(time.Second) // A dial in progress times out.
				f.requireAttestedReads()
			})
		})
	}
}

func TestBusyReaderConfirmsItsReadsOnEveryNetwork(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		countUnconfirmedReads := func() int64 {
			var reads sync.WaitGroup
			for index := range 200 {
				if index == 100 {
					reads.Wait()
					f.unconfirmedCount.Store(0)
				}
				reads.Go(func() { _, _, _ = f.readValue(f.Context) })
				time.Sleep(roundTripTime / 10)
			}
			reads.Wait()
			return f.unconfirmedCount.Load()
		}
		f.requireAttestedReads()
		if count := countUnconfirmedReads(); count != 100 {
			t.Errorf("%d of 100 reads are unconfirmed with a round trip of %v: expected all", count, roundTripTime)
		}
		f.Network.SetDefaultLink(simnet.Link{Latency: roundTripTime / 20})
		f.requireAttestedReads()
		if count := countUnconfirmedReads(); count != 100 {
			t.Errorf("%d of 100 reads are unconfirmed with a round trip of %v: expected all", count, roundTripTime/10)
		}
	})
}

func TestReaderUsesARestartedFollower(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		f.requireAttestedReads()
		f.RestartNodes(f.followers[0])
		f.Require(f.WaitUntilHealthy(f.Context))
		f.Network.BlockLink(f.followers[1].Name, readerHost)
		f.requireAttestedReads()
	})
}
