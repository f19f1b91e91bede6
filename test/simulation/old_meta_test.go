package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// oldMetaTimeout is the time after which the operator concludes that meta has rejected its old disks.
const oldMetaTimeout = 10 * time.Second

// restoreAllMetaDisks restarts every meta member on an old image, with a clock that is behind, and often every store too.
// Some stores may not have heard from meta since the images were taken.
// That loses meta's majority, so it may stop serving. The operator then restores the newest disks.
func (s *simulation) restoreAllMetaDisks(random *rand.Rand) {
	if !s.beginMetaMajorityDamage() {
		return
	}
	members := s.listActiveNodesOfRole(testcluster.RoleMeta)
	oldImages := copyDisks(members)
	if random.IntN(2) == 0 { // The oracle passes the bound of the images at once.
		for _, n := range members {
			n.SetClockOffset(time.Minute)
		}
	}
	stores := s.listActiveNodesOfRole(testcluster.RoleStore)
	lagging := stores[:drawElement(random, 0, random.IntN(len(stores)), len(stores))]
	release := s.holdDirections(func(from, to string) bool { return containsHost(members, from) && containsHost(lagging, to) })
	time.Sleep(drawDuration(random, 0, drawElement(random, 300*time.Millisecond, time.Second, 4*time.Second)))
	crashed := drawElement(random, members, s.listActiveNodes(), s.listActiveNodes())
	for _, n := range crashed {
		n.CutPower(0)
	}
	release() // The power loss has discarded what the members had sent.
	newestImages := copyDisks(members)
	clockOffset := -drawElement(random, 10*time.Second, time.Minute, 24*time.Hour)
	for _, n := range members {
		s.permitNewNodeID(n)
		n.RestoreDisk(oldImages[n])
		n.SetClockOffset(clockOffset)
	}
	s.restartNodes(random, crashed...)
	if err := s.recordTimestampOfNewClient(oldMetaTimeout); err != nil {
		s.cluster.Logger.Warn("simulation: restore the newest meta disks", "error", err)
		for _, n := range members {
			n.RestoreDisk(newestImages[n])
		}
		s.restartNodes(random, members...)
	}
}

func containsHost(nodes []*testcluster.Node, host string) bool {
	return slices.ContainsFunc(nodes, func(n *testcluster.Node) bool { return n.Name == host })
}

// beginMetaMajorityDamage permits the loss of all meta disks only beside intact stores, and no further loss of a meta disk.
func (s *simulation) beginMetaMajorityDamage() (isPermitted bool) {
	s.faults.mutex.Lock()
	defer s.faults.mutex.Unlock()
	if len(s.faults.damageCounts) > 0 {
		return false
	}
	s.faults.damageCounts[testcluster.RoleMeta] = s.shape.metaCount
	return true
}

// recordTimestampOfNewClient fetches a timestamp on a new connection, which knows no earlier timestamp to compare it with.
func (s *simulation) recordTimestampOfNewClient(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	record := history.Record{Kind: history.KindTimestamp, InvokeTime: s.recorder.GetTime()}
	cluster, err := connection.Open(ctx, s.cluster.GetHostNetwork(getClientHost(0)), nil, s.cluster.Endpoints)
	if err != nil {
		return err
	}
	defer cluster.Close()
	record.Timestamp, err = cluster.Meta.GetTimestamp(ctx)
	if err == nil {
		s.recorder.Append(record)
	}
	return err
}
