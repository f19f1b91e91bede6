package scenarios

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The old disks lack writes and splits. One graceful stop suffices.
func TestRangeSurvivesOldDisksOnTwoStores(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{2, 1} {
		t.Run(fmt.Sprint("stopped_count=", stoppedCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				s.SetValues("old", "a", "b", "c")
				rolledBack := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))
				restoreOldDisks := copyDisks(rolledBack...)
				s.SplitRanges("b", "c")
				s.SetValues("new", "a", "b", "c")
				time.Sleep(time.Second)
				for _, store := range rolledBack[:stoppedCount] {
					s.Require(store.Stop())
				}
				restoreOldDisks()
				s.RestartNodes(rolledBack...)
				s.Require(checkKeyIsReadable(s, "a", "new"))
				s.CheckValues()
				s.Require(s.WaitUntilHealthy(s.WithTimeout(recoveryTimeout)))
				s.RestartNodes(s.ListStores()...)
			})
		})
	}
}

// Only the newest disks of the stopped stores have the commit.
func TestOldDisksOnTwoStoresElectNoReplicaThatLacksACommit(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, follower, lagging := findReplicaStores(s)
		rolledBack := []*testcluster.Node{leader, follower}
		restoreOldDisks := copyDisks(rolledBack...)
		lagging.Kill()
		s.SetValues("new", "a")
		s.Require(errors.Join(leader.Stop(), follower.Stop(), lagging.Start()))
		restoreNewestDisks := copyDisks(rolledBack...)
		restoreOldDisks()
		s.RestartNodes(rolledBack...)
		requireUnavailableKey(s, "a")
		restoreNewestDisks()
		s.RestartNodes(rolledBack...)
		s.Require(checkKeyIsReadable(s, "a", "new"))
	})
}

// The store resumes beside the other holder of a commit, which fails before it has sent that commit to anyone.
func TestResumedStoreDoesNotVoteForAShorterLog(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		holder, rolledBack, lagging := findReplicaStores(s)
		holderID, expectedID, oldDisk := s.FindNodeID(holder), s.FindNodeID(rolledBack), rolledBack.CopyDisk()
		lagging.Kill()
		s.SetValues("new", "a")
		s.Require(rolledBack.Stop())
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == holder.Name && frame.Method == transport.FirstRaftMethod}
		})
		rolledBack.RestoreDisk(oldDisk)
		s.RestartNodes(rolledBack)
		time.Sleep(10 * time.Second)
		if nodeID := s.FindNodeID(rolledBack); nodeID != expectedID {
			t.Fatalf("node_id=%d: expected %d", nodeID, expectedID)
		}
		holder.Kill()
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, holderID) }))
		s.Network.SetFilter(nil)
		s.RestartNodes(rolledBack, lagging)
		requireUnavailableKey(s, "a")
		s.Require(errors.Join(holder.Start(), checkKeyIsReadable(s, "a", "new")))
	})
}

// No node can tell this state from one in which the two stores committed without the third just before they crashed. The range
// therefore waits for the newest disks, or for the operator.
func TestRangeWaitsBesideOldDisksOnTwoCrashedStores(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, hasNewestDisks := range map[string]bool{"newest disks": true, "recovery": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				rolledBack := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))
				formerIDs, restoreOldDisks := []kv.NodeID{s.FindNodeID(rolledBack[0]), s.FindNodeID(rolledBack[1])}, copyDisks(rolledBack...)
				s.SetValues("new", "a")
				time.Sleep(time.Second)
				for _, store := range rolledBack {
					store.Kill()
				}
				restoreNewestDisks := copyDisks(rolledBack...)
				restoreOldDisks()
				s.RestartNodes(rolledBack...)
				requireUnavailableKey(s, "a")
				if hasNewestDisks {
					restoreNewestDisks()
					s.RestartNodes(rolledBack...)
				} else {
					s.WaitForProblem("`perkv recover plan")
					s.RecoverRanges(formerIDs...)
				}
			})
		})
	}
}

// Meta has recorded the damaged frames, so logs that end before them would count as old.
func TestRangeSurvivesDamagedLastFramesOnTwoCrashedStores(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(2 * time.Second)
		stores := s.ListStores()
		for _, store := range stores {
			store.Kill()
		}
		damageLastFrame(s, stores[0])
		damageLastFrame(s, stores[1])
		s.RestartNodes(stores...)
		s.Require(checkKeyIsReadable(s, "a", "value"))
		requireSalvageWithoutRetirement(s)
	})
}

// damageLastFrame inverts a bit in the last frame of records of a log whose frames are all in its first segment.
func damageLastFrame(s *scenario.Scenario, n *testcluster.Node) {
	const blockSize, recordsKind, payloadOffset = 4096, 1, 48
	disk := n.CopyDisk()
	for _, entry := range listDamages(s, disk, "/data") {
		if entry.isRemoval && strings.HasSuffix(entry.path, "0000000001.wal") {
			content, err := disk.UnsafeGetFileDataBuffer(entry.path)
			s.Require(err)
			offset := len(content) - blockSize
			for binary.LittleEndian.Uint32(content[offset:]) != recordsKind {
				offset -= blockSize
			}
			file, err := disk.OpenReadWrite(entry.path, "")
			s.Require(err)
			_, err = file.WriteAt([]byte{content[offset+payloadOffset] ^ 1}, int64(offset+payloadOffset))
			s.Require(errors.Join(err, file.Sync(), file.Close()))
		}
	}
	n.RestoreDisk(disk)
}

// While the two stores are stopped, the repair replaces their replicas in the ranges that have a quorum.
func TestRangeSurvivesOldDisksOnTwoStoresWhoseOtherRangesWereRepaired(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 5000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		keys := strings.Split("a b c d e f g h i j", " ")
		s.SplitRanges(keys[1:]...)
		time.Sleep(10 * time.Second) // Balancing ends.
		rolledBack := s.ListReplicaStores("a")[:2]
		restoreOldDisks := copyDisks(rolledBack...)
		s.SetValues("new", keys...)
		time.Sleep(time.Second)
		s.Require(errors.Join(rolledBack[0].Stop(), rolledBack[1].Stop()))
		time.Sleep(20 * time.Second)
		restoreOldDisks()
		s.RestartNodes(rolledBack...)
		s.Require(checkKeyIsReadable(s, "a", "new"))
	})
}

// A resumed old disk would make the newest one, which has the only intact copy of the commit, count as old.
func TestOldDiskDoesNotResumeBesideAStoreThatHasLostTheEntryToo(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		damaged, rolledBack, lagging := findReplicaStores(s)
		restoreOldDisk := copyDisks(rolledBack)
		lagging.Kill()
		value := setRandomValue(s, "a")
		time.Sleep(2 * time.Second)
		s.Require(errors.Join(rolledBack.Stop(), damaged.Stop()))
		restoreNewestDisk := copyDisks(rolledBack)
		flipBitInFiles(s, damaged, ".wal", value)
		damageFiles(s, damaged, ".sst", fileDamage{})
		restoreOldDisk()
		s.RestartNodes(damaged, rolledBack)
		time.Sleep(10 * time.Second)
		restoreNewestDisk()
		s.RestartNodes(rolledBack, lagging)
		s.Require(checkKeyIsReadable(s, "a", string(value)))
	})
}

// The store that was down during the move reports the former membership, of which a majority runs.
func TestRangeSurvivesOldDisksOnTwoStoresBesideARemovedReplica(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		time.Sleep(10 * time.Second) // Balancing ends.
		replicas := s.ListReplicaStores("a")
		followers := scenario.ExcludeNodes(replicas, s.FindLeader("a"))
		follower, removed, added := followers[0], followers[1], scenario.ExcludeNodes(s.ListStores(), replicas...)[0]
		removedID, addedID := s.FindNodeID(removed), s.FindNodeID(added)
		s.Require(removed.Stop())
		s.Require(s.MoveReplica(s.Context, []byte("a"), removedID, addedID))
		restoreOldDisks := copyDisks(follower, added)
		s.SetValues("new", "a")
		time.Sleep(time.Second)
		s.Require(errors.Join(follower.Stop(), added.Stop()))
		restoreOldDisks()
		s.RestartNodes(removed, follower, added)
		s.Require(checkKeyIsReadable(s, "a", "new"))
	})
}
