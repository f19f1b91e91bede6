package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// flipBitInValue stops n, which flushes, and flips a bit of value in each table that holds it.
func flipBitInValue(s *scenario.Scenario, n *testcluster.Node, value []byte) {
	s.Require(n.Stop())
	flipBitInFiles(s, n, ".sst", value)
}

// flipBitInFiles flips a bit of value in each file of the stopped node n that has extension and holds value.
func flipBitInFiles(s *scenario.Scenario, n *testcluster.Node, extension string, value []byte) {
	disk := n.CopyDisk()
	for _, entry := range listDamages(s, disk, "/data") {
		if entry.isRemoval && path.Ext(entry.path) == extension {
			content, err := disk.UnsafeGetFileDataBuffer(entry.path)
			s.Require(err)
			if offset := bytes.Index(content, value[100:132]); offset >= 0 {
				file, err := disk.OpenReadWrite(entry.path, "")
				s.Require(err)
				_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
				s.Require(errors.Join(err, file.Sync(), file.Close()))
			}
		}
	}
	n.RestoreDisk(disk)
}

// writeRandomValues writes incompressible values to three ranges, and waits until every replica has them.
func writeRandomValues(s *scenario.Scenario) map[string][]byte {
	s.SplitRanges("b", "c")
	values, random := map[string][]byte{}, rand.NewChaCha8([32]byte{})
	for _, key := range []string{"a1", "a2", "a3", "b1", "c1", "c2", "c3"} {
		values[key] = make([]byte, 64<<10)
		_, _ = random.Read(values[key])
		s.SetValues(string(values[key]), key)
	}
	waitForConsistentRanges(s)
	return values
}

// waitForConsistentRanges repeats the consistency check, which reads every block, until it passes.
func waitForConsistentRanges(s *scenario.Scenario) {
	for s.CheckAllRanges(s.WithTimeout(20*time.Second)) != nil {
		s.Require(s.Context.Err())
		time.Sleep(time.Second)
	}
}

// damageFiles applies damage to each file of the stopped node n whose path contains pathPart.
func damageFiles(s *scenario.Scenario, n *testcluster.Node, pathPart string, damage fileDamage) {
	disk := n.CopyDisk()
	for _, entry := range listDamages(s, disk, "/data") {
		if damage.path = entry.path; entry.isRemoval && strings.Contains(entry.path, pathPart) {
			disk = copyWithDamage(s, disk, damage)
		}
	}
	n.RestoreDisk(disk)
}

func TestBitFlipsInTwoRangesOnTwoStoresRetireNoNodeID(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		values := writeRandomValues(s)
		stores := s.ListStores()
		listNodeIDs := func() []uint32 { return []uint32{s.FindNodeID(stores[0]), s.FindNodeID(stores[1])} }
		expectedIDs := listNodeIDs()
		flipBitInValue(s, stores[0], values["a2"])
		flipBitInValue(s, stores[1], values["c2"])
		s.Require(errors.Join(stores[0].Start(), stores[1].Start(), s.WaitUntilHealthy(s.Context)))
		waitForConsistentRanges(s)
		if nodeIDs := listNodeIDs(); !slices.Equal(nodeIDs, expectedIDs) || !corruptionReport.MatchString(s.GetLogs(1<<20)) {
			s.T.Fatalf("node_ids=%v: expected %v, and a report of corruption", nodeIDs, expectedIDs)
		}
	})
}

func TestFullDiskReleasesTheDataOfARetiredID(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		damaged := s.ListStores()[0]
		formerPath := fmt.Sprint("/data/node-", s.FindNodeID(damaged))
		s.Require(damaged.Stop())
		damaged.RestoreDisk(copyWithDamage(s, damaged.CopyDisk(), fileDamage{path: formerPath + "/engine", isRemoval: true}))
		damaged.SetDiskFull(true)
		s.Require(damaged.Start())
		for err := error(nil); err == nil; _, err = damaged.CopyDisk().Stat(formerPath) {
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		damaged.SetDiskFull(false)
	})
}

func TestRebuildThatReadsADamagedBlockLosesNoRange(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		values, stores := writeRandomValues(s), s.ListStores()
		flipBitInValue(s, stores[0], values["a2"])
		s.Require(errors.Join(stores[0].Start(), s.WaitUntilHealthy(s.Context)))
		s.Require(s.TransferLeader(s.Context, []byte("a2"), s.FindNodeID(stores[0])))
		s.Require(stores[1].Stop())
		stores[1].WipeDisk()
		s.Require(stores[1].Start())
		waitForConsistentRanges(s)
	})
}

func TestQuarantinedReplicaThatWasReplacedIsRemoved(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		damaged := s.ListReplicaStores("a")[0]
		s.Require(damaged.Stop())
		damageFiles(s, damaged, ".sst", fileDamage{})
		for slices.Contains(s.ListReplicaStores("a"), damaged) {
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		s.Require(errors.Join(damaged.Start(), s.WaitUntilHealthy(s.Context)))
	})
}

// The other stores restart too, so they query the log position of the damaged one.
func TestStoreWithoutAManifestRetiresOnlyOnceItsRangesHaveAQuorum(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		writeRandomValues(s)
		stores, retirement := s.ListStores(), "rejoining under a new node id"
		for _, store := range stores {
			store.CutPower(0)
		}
		damageFiles(s, stores[0], "MANIFEST", fileDamage{isRemoval: true})
		s.Require(errors.Join(stores[0].Start(), stores[1].Start()))
		if time.Sleep(20 * time.Second); strings.Contains(s.GetLogs(1<<20), retirement) {
			s.T.Fatal("the store retired its id while its ranges had no quorum")
		}
		s.Require(stores[2].Start())
		waitForConsistentRanges(s)
	})
}

// The successor at the address applies checks as a learner, while the lost store is still a voter.
func TestCheckFailsAReplicaWhoseAddressAnotherStoreHasTaken(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader := s.FindLeader("a")
		lost := scenario.ExcludeNodes(s.ListStores(), leader)[0]
		lostID := s.FindNodeID(lost)
		s.Require(lost.Stop())
		lost.WipeDisk()
		s.Require(lost.Start())
		var checks sync.WaitGroup
		defer checks.Wait()
		var isReplaced atomic.Bool
		for !isReplaced.Load() && s.Context.Err() == nil {
			time.Sleep(500 * time.Microsecond)
			checks.Go(func() {
				response := new(pb.CheckRangeResponse)
				_ = s.CallNode(s.Context, leader, transport.MethodCheckRange, &pb.CheckRangeRequest{Key: []byte("a")}, response)
				if response.Range != nil && kv.FindReplica(response.Range.Membership, lostID) == 0 {
					isReplaced.Store(true)
				}
				for _, replica := range response.Replicas {
					if replica.NodeId == lostID && replica.Failure == "" {
						s.T.Errorf("the lost node_id=%d passed the check", lostID)
					}
				}
			})
		}
	})
}

// commitOnLeaderAndOneFollower commits "new" at the key "a" while lagging is down, and kills the other two stores. With
// isRolledBack, the follower loses that commit. The leader has tables.
func commitOnLeaderAndOneFollower(s *scenario.Scenario, isRolledBack bool) (holder, follower, lagging *testcluster.Node) {
	s.SetValues("old", "a")
	time.Sleep(31 * time.Second) // A checkpoint is flushed.
	if isRolledBack {
		return rollBackLastCommit(s, false)
	}
	holder, follower, lagging = findReplicaStores(s)
	commitOnTwoStores(s, follower, lagging)
	holder.Kill()
	return holder, follower, lagging
}

func TestQuarantinedReplicaWithTheLongestLogIsElected(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("is_rolled_back=", isRolledBack), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				holder, follower, lagging := commitOnLeaderAndOneFollower(s, isRolledBack)
				damageFiles(s, holder, ".sst", fileDamage{})
				if !isRolledBack {
					follower.WipeDisk()
					defer testcluster.StartDeclaringLostStores(s.Admin.Meta)() // The follower crashed together with the holder.
				}
				s.Require(holder.Start())
				time.Sleep(time.Second)
				s.Require(errors.Join(follower.Start(), lagging.Start()))
				s.CheckValues()
			})
		})
	}
}

func TestStoreWithAMissingTableReportsTheCommitThatOnlyItsLogHolds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isDeclaredLost := range []bool{false, true} {
		t.Run(fmt.Sprint("is_declared_lost=", isDeclaredLost), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				holder, follower, lagging := commitOnLeaderAndOneFollower(s, true)
				holderID, intactDisk := s.FindNodeID(holder), holder.CopyDisk()
				damageFiles(s, holder, ".sst", fileDamage{isRemoval: true})
				dropMethod(s, methodGetRaftEntries)
				s.Require(errors.Join(holder.Start(), follower.Start(), lagging.Start()))
				requireUnavailableKey(s, "a")
				if s.WaitForProblem("declare-lost"); isDeclaredLost {
					s.Require(declareNodeLost(s, holderID))
					s.ExpectValues("old", "a")
					waitForConsistentRanges(s)
				} else {
					holder.RestoreDisk(intactDisk)
					s.Require(holder.Start())
				}
			})
		})
	}
}

const methodGetRaftEntries = transport.FirstRaftMethod + 6

func TestStoreWithAMissingTableSendsTheCommitThatOnlyItsLogHolds(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder, follower, lagging := commitOnLeaderAndOneFollower(s, true)
		damageFiles(s, holder, ".sst", fileDamage{isRemoval: true})
		s.Require(errors.Join(holder.Start(), follower.Start(), lagging.Start()))
		s.Require(checkKeyIsReadable(s, "a", "new"))
		waitForConsistentRanges(s)
	})
}

// The uncommitted entries exceed one message.
func TestUncommittedEntriesOfAStoreWithoutAManifestBlockNoElection(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		damaged, first, second := findReplicaStores(s)
		first.Kill()
		second.Kill()
		for _, key := range []string{"b", "c", "d"} {
			_ = s.WriteValues(s.WithTimeout(50*time.Millisecond), strings.Repeat(key, 400_000), key)
		}
		damaged.Kill()
		damageFiles(s, damaged, "MANIFEST", fileDamage{isRemoval: true})
		s.RestartNodes(damaged, first, second)
		s.Require(checkKeyIsReadable(s, "a", "old"))
		waitForConsistentRanges(s)
	})
}
