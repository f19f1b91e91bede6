package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func setDisksExhausted(isExhausted bool, nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.SetDiskFull(isExhausted)
		n.SetDiskExhausted(isExhausted)
	}
	time.Sleep(3 * time.Second) // The members check their disks, and report them.
}

// createLongHolds makes callCount calls, 32 at a time, for nameCount names of 200 bytes. It returns how many failed with ErrDiskFull.
func createLongHolds(s *scenario.Scenario, callCount, nameCount int) int64 {
	const callerCount = 32
	var rejectedCount atomic.Int64
	var callers sync.WaitGroup
	ts := client.Timestamp(s.GetTimestamp())
	for callerIndex := range callerCount {
		callers.Go(func() {
			for index := callerIndex; index < callCount && !s.T.Failed(); index += callerCount {
				err := s.Client.CreateHold(s.WithTimeout(scenario.FailoverBound), fmt.Sprintf("%0200d", index%nameCount), ts, time.Hour)
				if errors.Is(err, client.ErrDiskFull) {
					rejectedCount.Add(1)
				} else if err != nil {
					s.T.Errorf("index=%d: %v", index, err)
				}
			}
		})
	}
	callers.Wait()
	return rejectedCount.Load()
}

// 320 of these holds exceed the padding of the state file, and the renewals pass through every segment of the log.
func TestMetaRejectsNewHoldsBeforeItsStateOutgrowsAFullMajority(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	useSmallSegments := func(n *testcluster.Node, config *node.Config) {
		if strings.HasPrefix(n.Name, "meta") {
			config.MemoryLimit = 128 << 20
		}
	}
	scenario.Run(t, testcluster.Config{ConfigureNode: useSmallSegments}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		_, followers := findMetaRoles(s)
		setDisksExhausted(true, followers...)
		newRejectedCount := createLongHolds(s, 320, 320)
		if rejectedCount := createLongHolds(s, 2000, 32); rejectedCount > 0 {
			t.Errorf("rejected_count=%d: expected every renewal to succeed", rejectedCount)
		}
		if newRejectedCount == 0 || newRejectedCount > 256 {
			t.Errorf("new_rejected_count=%d: expected 1 to 256", newRejectedCount)
		}
		for index := range 200 { // Short names take the rest of the space.
			if s.Client.CreateHold(s.Context, fmt.Sprint(index), client.Timestamp(s.GetTimestamp()), time.Hour) != nil {
				break
			}
		}
		snapshot, err := s.Client.OpenSnapshotAt(s.Context, client.Timestamp(s.GetTimestamp()))
		s.Require(err)
		_, _, err = snapshot.GetValue(s.Context, []byte("a"))
		s.Require(err)
		snapshot.Close()
		s.Require(s.Client.DeleteHold(s.Context, fmt.Sprintf("%0200d", 0)))
		s.SetValues("new", "a")
		setDisksExhausted(false, followers[0])
		time.Sleep(3 * time.Second) // A write that found no space counts for 2 s.
		if rejectedCount := createLongHolds(s, 320, 320); rejectedCount > 0 {
			t.Errorf("rejected_count=%d: expected none beside one full disk", rejectedCount)
		}
		setDisksExhausted(false, followers[1])
	})
}

// The disks are below their reserve, but writes succeed. The next periodic checkpoint is over 20 s away.
func TestMetaExtendsItsStateFileWhileAFullDiskHasSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	useLargeSegments := func(n *testcluster.Node, config *node.Config) {
		if n.Role == testcluster.RoleMeta {
			config.MemoryLimit = 1 << 30
		}
	}
	scenario.Run(t, testcluster.Config{ConfigureNode: useLargeSegments}, func(s *scenario.Scenario) {
		for _, member := range s.ListMetaMembers() {
			member.SetDiskFull(true)
			defer member.SetDiskFull(false)
		}
		time.Sleep(3 * time.Second)
		createLongHolds(s, 160, 160)
		time.Sleep(3 * time.Second)
		if rejectedCount := createLongHolds(s, 160, 160); rejectedCount > 0 {
			t.Errorf("rejected_count=%d: expected none once the members have extended their files", rejectedCount)
		}
	})
}

func TestRecoveryOfRangesNeedsNoSpaceForItsHold(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		_, followers := findMetaRoles(s)
		setDisksExhausted(true, followers...)
		createLongHolds(s, 320, 320)
		for index := 0; s.Client.CreateHold(s.Context, fmt.Sprint(index), client.Timestamp(s.GetTimestamp()), time.Hour) == nil; {
			index++ // Short names take the rest of the space.
		}
		lost := s.ListReplicaStores("a")[1:]
		lostIDs := []kv.NodeID{s.FindNodeID(lost[0]), s.FindNodeID(lost[1])}
		for _, store := range lost {
			store.WipeDisk()
		}
		s.RecoverRanges(lostIDs...)
		s.SetValues("new", "a")
		setDisksExhausted(false, followers...)
		for _, store := range lost {
			s.Require(store.Start())
		}
	})
}
