package scenarios

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const eventClientName = `<b>"payments"\`

// startTransfers sends batches and reads over the ranges of "a" and "z" until the result is called.
func startTransfers(s *scenario.Scenario) (stopTransfers func()) {
	s.SplitRanges("m")
	s.SetValues("0", "a", "z")
	database, err := client.NewClient(connection.WithNetwork(s.Context, s.GetHostNetwork("payments")),
		client.Config{Endpoints: s.Endpoints, Name: eventClientName})
	s.Require(err)
	ctx, cancel := context.WithCancel(s.Context)
	var callers sync.WaitGroup
	callers.Go(func() {
		for index := 0; retry.Sleep(ctx, 50*time.Millisecond) == nil; index++ {
			_, _ = database.ExecuteBatch(ctx, client.AddInt64(fmt.Appendf(nil, "a%d", index), -1), client.AddInt64(fmt.Appendf(nil, "z%d", index), 1))
		}
	})
	callers.Go(func() {
		for retry.Sleep(ctx, 50*time.Millisecond) == nil {
			if snapshot, err := database.OpenSnapshot(ctx); err == nil {
				_, _, _ = snapshot.GetValue(ctx, []byte("z"))
				snapshot.Close()
			}
		}
	})
	stopTransfers = sync.OnceFunc(func() {
		cancel()
		callers.Wait()
		s.Require(database.Close())
	})
	time.Sleep(time.Second)
	return stopTransfers
}

func fetchHistory(s *scenario.Scenario) *admin.History {
	history, err := (&admin.Session{Connection: s.Admin}).GetHistory(s.Context, time.Hour)
	s.Require(err)
	return history
}

// waitForEvent returns the event of kind on n that includes faultTime, within tolerance.
func waitForEvent(s *scenario.Scenario, kind string, n *testcluster.Node, faultTime time.Time, tolerance time.Duration) (found admin.Event) {
	s.Require(retry.WaitUntil(s.WithTimeout(15*time.Second), func() error {
		events := fetchHistory(s).Events
		index := slices.IndexFunc(events, func(e admin.Event) bool {
			return e.Kind == kind && e.Address == n.Address && e.NodeID != 0 && e.Time.Sub(faultTime).Abs() <= tolerance
		})
		if index < 0 {
			return fmt.Errorf("events=%+v: expected one of kind %s on %s at %s", events, kind, n.Address, faultTime)
		}
		found = events[index]
		return nil
	}))
	return found
}

func TestEventsNameThePausedNodeAfterARestartOfMeta(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.Context), 10*time.Minute)
		s.T.Cleanup(cancel)
		s.Context = ctx
		stopTransfers := startTransfers(s)
		defer stopTransfers()
		store := s.FindLeader("z")
		oracle, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		var checks []func()
		// An empty cause is any.
		injectPause := func(paused *testcluster.Node, kind, cause string, pause, resume func()) {
			faultTime := time.Now()
			pause()
			time.Sleep(500 * time.Millisecond)
			resume()
			time.Sleep(2 * event.MaxGap)
			checks = append(checks, func() {
				found := waitForEvent(s, kind, paused, faultTime, 150*time.Millisecond)
				if found.DurationMS < 400 || found.DurationMS > 700 || cause != "" && found.Cause != cause {
					t.Errorf("event=%+v: expected about 500 ms, and the cause %q", found, cause)
				}
			})
		}
		for paused, cause := range map[*testcluster.Node]string{store: "", oracle: event.StageOracle} {
			injectPause(paused, event.KindSlowCall, cause, func() { s.Network.PauseHost(paused.Name) }, func() { s.Network.ResumeHost(paused.Name) })
		}
		injectPause(store, event.KindDiskStall, event.CauseLogSync, store.HangSyncs, store.ResumeSyncs)
		stopTransfers()
		time.Sleep(5 * time.Minute)
		for _, check := range checks {
			check()
		}

		// A former follower has a copy, and serves it from its disk without a leader.
		members := append(scenario.ExcludeNodes(s.ListMetaMembers(), oracle), oracle)
		for _, member := range members {
			member.CutPower(0)
		}
		s.Require(members[0].Start())
		for _, check := range checks {
			check()
		}
		s.Require(errors.Join(members[1].Start(), members[2].Start()))
	})
}

func TestHealthyClusterRecordsLoadButNoFault(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4, SyncDelay: 2 * time.Millisecond}, func(s *scenario.Scenario) {
		stopTransfers := startTransfers(s)
		defer stopTransfers()
		s.SplitRanges("c", "f", "r", "t")
		s.Require(s.TransferLeader(s.Context, []byte("z"), s.FindNodeID(scenario.ExcludeNodes(s.ListReplicaStores("z"), s.FindLeader("z"))[0])))
		balancedTime := time.Now().Add(15 * time.Second)
		time.Sleep(30 * time.Second)
		history := fetchHistory(s)
		// The two callers are sequential, and a split, a move or a transfer can delay the current call of each past the threshold.
		slowCallCount := uint64(0)
		for _, e := range history.Events {
			if slowCallCount += e.Count; e.Kind != event.KindSlowCall || slowCallCount > 10 || e.Time.After(balancedTime) {
				t.Errorf("event=%+v: expected no fault, at most 10 slow calls among over 1,000, and none after %v", e, balancedTime)
			}
		}
		if len(history.Clients) == 0 || len(history.Samples) == 0 {
			s.T.Fatalf("history=%+v: expected clients and samples", history)
		}
		if load := history.Clients[0]; load.Name != admin.EscapeBytes([]byte(eventClientName)) || load.ReadCount < 400 || load.WriteCount < 400 {
			t.Errorf("clients=%+v: expected the escaped name first, with over 400 reads and writes", history.Clients)
		}
		if last := history.Samples[len(history.Samples)-1]; last.CommitsPerSecond < 10 || last.ClientWriteP99MS == 0 || last.ClientWriteP99MS > 64 {
			t.Errorf("sample=%+v: expected over 10 commits per second, and their latency", last)
		}
	})
}

func TestEventsOfAKilledStoreNameIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stopTransfers := startTransfers(s)
		defer stopTransfers()
		killed, faultTime := s.FindLeader("z"), time.Now()
		killed.Kill()
		waitForEvent(s, event.KindElection, killed, faultTime, 1500*time.Millisecond)
		waitForEvent(s, event.KindOutage, killed, faultTime, 500*time.Millisecond)
		waitForEvent(s, event.KindSlowCall, killed, faultTime, 500*time.Millisecond)
		for _, e := range fetchHistory(s).Events {
			if e.Kind == event.KindSlowCall && (e.Cause == event.StageRetry && e.Address != killed.Address && e.Address != "" ||
				!strings.HasPrefix(e.Summary, "during the ")) {
				t.Errorf("event=%+v: expected it to be attributed to %s", e, killed.Address)
			}
		}
		restartTime := time.Now()
		s.Require(killed.Start())
		waitForEvent(s, event.KindRestart, killed, restartTime, 2*time.Second)
	})
}

func TestEventsAreListedWhileMetaDisksAreHungOrFull(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
		leader.SetDiskFull(true)
		defer leader.SetDiskFull(false)
		faultTime := time.Now()
		followers[0].HangSyncs()
		defer followers[0].ResumeSyncs()
		waitForEvent(s, event.KindDiskStall, followers[0], faultTime, time.Second)
		s.SetValues("1", "a")
	})
}
