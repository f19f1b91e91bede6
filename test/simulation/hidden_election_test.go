package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// hideElection transfers the leadership of a range while its leader, and sometimes a second store, receive no Raft message. They
// still receive heartbeats, so the old leader keeps serving its term. The responses of followers may be late, so that a query from
// before the election is in flight after it.
func (s *simulation) hideElection(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), drawDuration(random, time.Second, 3*time.Second))
	defer cancel()
	key := s.drivers[0].GetKey(random.IntN(min(s.keyCount, 2)))
	route, err := s.cluster.LocateKey(ctx, key)
	if err != nil {
		return
	}
	leader, err := s.cluster.FindRangeLeader(ctx, key)
	if err != nil {
		return
	}
	voterID := kv.GetNodeID(drawElement(random, route.Range.Membership.Voters...))
	secondHost := drawElement(random, leader, drawElement(random, s.listActiveNodesOfRole(testcluster.RoleStore)...)).Name
	attestationDelay := drawElement(random, 0, 0, 2*time.Millisecond, 300*time.Millisecond)
	s.cluster.Logger.Warn("simulation: hide", "range_id", route.Range.RangeId, "hosts", []string{leader.Name, secondHost}, "to", voterID)

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { s.scanUntilDone(ctx) })
	time.Sleep(300 * time.Millisecond) // The new client learns the voter lists.
	s.network.SetFilter(func(_, to string, frame simnet.FrameInfo) (action simnet.Action) {
		if frame.Method == transport.MethodAttestRangeTerms && frame.IsReply() {
			action.Delay = attestationDelay
		}
		action.Drop = frame.Method == transport.FirstRaftMethod && (to == leader.Name || to == secondHost)
		return action
	})
	defer s.network.SetFilter(nil)
	goroutines.Go(func() { _ = s.cluster.TransferLeader(ctx, key, voterID) }) // The old leader cannot report the result.
	<-ctx.Done()
}

// scanUntilDone records scans of a new client. It keeps using an old leader, unlike the drivers, whose writes redirect them.
func (s *simulation) scanUntilDone(ctx context.Context) {
	database, err := s.cluster.NewClient(ctx, "reader")
	if err != nil {
		return
	}
	defer database.Close()
	reader := driver.NewDriver(database, s.recorder, driver.Config{KeyCount: s.keyCount})
	for retry.Sleep(ctx, 25*time.Millisecond) == nil {
		if snapshot, err := database.OpenSnapshot(ctx); err == nil {
			_ = reader.ReadStateAt(ctx, snapshot.GetTimestamp()) // The history has the error.
			snapshot.Close()
		}
	}
}
