package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// requireSalvageWithoutRetirement requires that a node has salvaged its log, and that none has retired its id.
func requireSalvageWithoutRetirement(s *scenario.Scenario) {
	s.T.Helper()
	logs := s.GetLogs(1 << 20)
	if hasSalvaged, hasRetired := strings.Contains(logs, "salvaging"), strings.Contains(logs, "under a new"); !hasSalvaged || hasRetired {
		s.T.Fatalf("has_salvaged=%t has_retired=%t: expected true and false", hasSalvaged, hasRetired)
	}
}

// setRandomValue commits and returns an incompressible value that is a function of key.
func setRandomValue(s *scenario.Scenario, key string) []byte {
	var seed [32]byte
	copy(seed[:], key)
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8(seed).Read(value)
	s.SetValues(string(value), key)
	return value
}

// The damaged frames hold entries of the first and the last range. The middle range has three intact replicas.
func TestDamagedLogFramesOnTwoStoresLeaveOtherRangesAvailable(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		values, stores := writeRandomValues(s), s.ListStores()
		for index, key := range []string{"a2", "c2"} {
			stores[index].Kill()
			flipBitInFiles(s, stores[index], ".wal", values[key])
		}
		s.Require(errors.Join(stores[0].Start(), stores[1].Start()))
		s.Require(checkKeyIsReadable(s, "b1", string(values["b1"])))
		requireSalvageWithoutRetirement(s)
	})
}

func TestReplicasThatEachLostAnotherEntryRestoreTheirLogs(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		values, stores := writeRandomValues(s), s.ListStores()
		for index, store := range stores {
			store.Kill()
			flipBitInFiles(s, store, ".wal", values[fmt.Sprint("a", index+1)])
		}
		s.RestartNodes(stores...)
		s.Require(checkKeyIsReadable(s, "a3", string(values["a3"])))
		requireSalvageWithoutRetirement(s)
	})
}

func TestSoleReplicaSurvivesLogDamageBelowItsCheckpoint(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	for name, damage := range map[string]fileDamage{"missing": {isRemoval: true}, "no_header": {}, "truncated": {keptSize: 50_000}} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, config, func(s *scenario.Scenario) {
				store := s.ListStores()[0]
				for index := 0; s.SumMetric("perkv_raft_log_size_bytes", store) < 2<<20; index++ {
					setRandomValue(s, fmt.Sprint("flushed", index))
					time.Sleep(100 * time.Millisecond)
				}
				s.Require(errors.Join(store.Stop(), store.Start())) // Stop flushes a checkpoint, and truncates no log.
				s.SetValues("value", "only in the log")
				store.Kill()
				damageFiles(s, store, "0000000001.wal", damage)
				s.Require(errors.Join(store.Start(), checkKeyIsReadable(s, "only in the log", "value")))
				requireSalvageWithoutRetirement(s)
			})
		})
	}
}

// The leader reads the damaged entry for the lagging store. Its vote would elect that store, which lacks the commit.
func TestRunningStoreThatLosesAnEntryDoesNotVoteForAShorterLog(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		damaged, holder, lagging := findReplicaStores(s)
		holderID := s.FindNodeID(holder)
		lagging.Kill()
		time.Sleep(scenario.FailoverBound) // The leader caches entries only for reachable followers.
		value := setRandomValue(s, "a")
		time.Sleep(time.Second)
		s.Network.BlockLink(holder.Name, lagging.Name)
		s.Require(damaged.FlipBitWhileRunning(".wal", value[100:132]))
		s.Require(lagging.Start())
		for !strings.Contains(s.GetLogs(1<<20), "raft host failed") {
			s.Require(s.Context.Err())
			time.Sleep(time.Millisecond)
		}
		holder.Kill()
		for declareNodeLost(s, holderID) != nil { // Otherwise the restarted stores would wait for the holder.
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		for range 2 { // A restart must not end the abstention.
			requireUnavailableKey(s, "a")
			s.RestartNodes(damaged)
		}
		s.Require(holder.Start())
		requireSalvageWithoutRetirement(s)
	})
}

// The commit of "a" is intact only in the salvaged log, directly after the lost entry, which both peers have.
func TestSalvagedLogReportsTheCommitThatOnlyItHolds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, engineFile := range []string{"none", ".sst", "MANIFEST"} {
		t.Run("missing_engine_file="+engineFile, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				for _, store := range s.ListStores() { // Stop flushes a table.
					s.Require(errors.Join(store.Stop(), store.Start(), s.WaitUntilHealthy(s.Context)))
				}
				lostValue := setRandomValue(s, "b")
				time.Sleep(time.Second)
				holder, rolledBack, lagging := findReplicaStores(s)
				lagging.Kill()
				time.Sleep(2 * time.Second)
				dropHeartbeats(s)
				time.Sleep(10 * time.Millisecond)
				oldDisk := rolledBack.CopyDisk()
				s.SetValues("new", "a")
				holder.Kill()
				rolledBack.RestoreDisk(oldDisk)
				s.Network.SetFilter(nil)
				flipBitInFiles(s, holder, ".wal", lostValue)
				if engineFile != "none" {
					damageFiles(s, holder, engineFile, fileDamage{isRemoval: true})
				}
				s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: from == holder.Name && frame.Method == transport.FirstRaftMethod}
				})
				s.RestartNodes(lagging, rolledBack, holder)
				time.Sleep(5 * time.Second) // The holder answers its peers, and cannot fetch the lost entry yet.
				s.Network.SetFilter(nil)
				s.Require(checkKeyIsReadable(s, "a", "new"))
			})
		})
	}
}

// Neither running store knows whether the lost entry is committed, and both are needed for a quorum.
func TestLostEntryIsFetchedFromBeyondAPeersCommitIndex(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		damaged, holder, absent := findReplicaStores(s)
		absent.Kill()
		time.Sleep(2 * time.Second)
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == holder.Name && frame.Method == transport.FirstRaftMethod}
		})
		value := strings.Repeat("b", 1000)
		_ = s.WriteValues(s.WithTimeout(50*time.Millisecond), value, "b")
		holder.CutPower(0)
		s.Network.SetFilter(nil)
		for _, key := range []string{"c", "d"} {
			_ = s.WriteValues(s.WithTimeout(50*time.Millisecond), "uncommitted", key)
		}
		damaged.Kill()
		flipBitInFiles(s, damaged, ".wal", []byte(value))
		s.RestartNodes(damaged, holder)
		s.Require(errors.Join(checkKeyIsReadable(s, "a", "old"), absent.Start()))
		requireSalvageWithoutRetirement(s)
	})
}

// loseUncommittedEntry kills every store, and damages an entry that only the first one has.
func loseUncommittedEntry(s *scenario.Scenario) (damaged, first, second *testcluster.Node) {
	s.SetValues("old", "a")
	damaged, first, second = findReplicaStores(s)
	first.Kill()
	second.Kill()
	for _, key := range []string{"b", "c", "d"} {
		_ = s.WriteValues(s.WithTimeout(50*time.Millisecond), strings.Repeat(key, 1000), key)
	}
	damaged.Kill()
	flipBitInFiles(s, damaged, ".wal", []byte(strings.Repeat("c", 1000)))
	return damaged, first, second
}

// Restarted peers wait for a log that is ahead of theirs, but this one cannot be elected.
func TestLostUncommittedEntryBlocksNoElection(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.RestartNodes(loseUncommittedEntry(s))
		s.Require(checkKeyIsReadable(s, "a", "old"))
		requireSalvageWithoutRetirement(s)
	})
}

// The running stores cannot tell this state from one in which the lost store had committed the entry. The range therefore waits for
// that store, or for the operator.
func TestLostEntryBesideALostStoreBlocksItsRangeUntilARecovery(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, doesStoreReturn := range map[string]bool{"the store returns": true, "recovery": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				damaged, intact, lost := loseUncommittedEntry(s)
				lostID := s.FindNodeID(lost)
				s.RestartNodes(damaged, intact)
				s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, lostID) }))
				requireUnavailableKey(s, "a")
				if !doesStoreReturn {
					s.WaitForProblem("`perkv recover plan")
					s.RecoverRanges(lostID)
					lost.WipeDisk()
				}
				s.Require(errors.Join(lost.Start(), checkKeyIsReadable(s, "a", "old")))
			})
		})
	}
}

// loseCommitRecord sends the commit record of "a" to two stores, and damages it on one before that store has saved a commit index
// for it. If isCommitted, the other store acknowledges the entry, and loses that sync before any node has recorded it. Otherwise it
// loses power during that sync. Both leave the same logs.
func loseCommitRecord(s *scenario.Scenario, isLeaderDamaged, isCommitted bool) {
	s.SetValues("old", "a")
	leader, follower, lagging := findReplicaStores(s)
	damaged, other := follower, leader
	if isLeaderDamaged {
		damaged, other = leader, follower
	}
	lagging.Kill()
	transaction := s.BeginTransaction("a", "new", 3*time.Second).LockKeys("a")
	time.Sleep(2 * time.Second)
	var frameCount atomic.Int32
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		isForFollower := from == leader.Name && to == follower.Name && frame.Method == transport.FirstRaftMethod
		return simnet.Action{Drop: isForFollower && frameCount.Add(1) > 1 || frame.Method == transport.MethodStoreHeartbeat}
	})
	time.Sleep(10 * time.Millisecond)
	if isCommitted {
		restoreDisk := copyDisks(other)
		_, err := transaction.CommitPrimary(s.GetTimestamp())
		s.Require(err)
		restoreDisk()
	} else {
		other.HangSyncs()
		_, err := s.Admin.Coordinator.CommitPrimary(s.WithTimeout(50*time.Millisecond), transaction.StartTS, s.GetTimestamp(), []byte("a"))
		if err == nil {
			s.T.Fatal("the commit succeeded: expected a timeout, because only one store has synced it")
		}
		other.CutPower(0)
		other.ResumeSyncs()
	}
	if !isLeaderDamaged {
		time.Sleep(10 * time.Millisecond)
	}
	damaged.Kill()
	s.Network.SetFilter(nil)
	damageLastFrame(s, damaged)
	s.RestartNodes(leader, follower, lagging)
}

// One store has a disk fault, so the range must serve.
func TestLostUncommittedRecordBesideAPowerLossBlocksNoElection(t *testing.T) {
	t.Parallel()
	for _, isLeaderDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_damaged=", isLeaderDamaged), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				loseCommitRecord(s, isLeaderDamaged, false)
				s.Require(checkKeyIsReadable(s, "a", "old"))
				requireSalvageWithoutRetirement(s)
			})
		})
	}
}

// Both holders have a disk fault. No node can distinguish the result from that of the previous test.
func TestCommitThatBothHoldersLostIsReported(t *testing.T) {
	t.Parallel()
	for _, isLeaderDamaged := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_damaged=", isLeaderDamaged), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				s.SplitRanges("0", "b")
				loseCommitRecord(s, isLeaderDamaged, true)
				s.Require(checkKeyIsReadable(s, "a", "old"))
				requireSalvageWithoutRetirement(s)
				affected := requireAffectedRange(s, waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED), "a")
				if string(affected.Span.StartKey) != "0" || string(affected.Span.EndKey) != "b" || affected.LastIndex != affected.FirstIndex {
					t.Errorf(`range={%v}: expected the span ["0", "b") and one entry`, affected)
				}
			})
		})
	}
}

// Both holders lose the commit. The leader's log records it, so only the operator can give it up.
func TestDeclaringADamagedStoreLostGivesUpItsLostCommit(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		damaged, rolledBack, lagging := findReplicaStores(s)
		lagging.Kill()
		time.Sleep(2 * time.Second)
		dropHeartbeats(s)
		time.Sleep(10 * time.Millisecond)
		restoreDisk := copyDisks(rolledBack)
		value := setRandomValue(s, "a")
		s.ExpectValues("old", "a")
		restoreDisk()
		damaged.Kill()
		s.Network.SetFilter(nil)
		flipBitInFiles(s, damaged, ".wal", value)
		s.RestartNodes(damaged, rolledBack, lagging)
		requireUnavailableKey(s, "a")
		damagedID := s.FindNodeID(damaged)
		s.Require(damaged.Stop())
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, damagedID) }))
		s.Require(errors.Join(checkKeyIsReadable(s, "a", "old"), damaged.Start()))
		requireSalvageWithoutRetirement(s)
		if affected := requireAffectedRange(s, waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_PEER_LOST), "a"); affected.LastIndex == 0 {
			t.Errorf("range={%v}: expected the last index of the lost store", affected)
		}
	})
}

func TestStoresWithoutALogRetireOnlyOnceTheirRangesHaveAQuorum(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, damage := range map[string]fileDamage{"missing": {isRemoval: true}, "truncated": {keptSize: 50_000}} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
				writeRandomValues(s)
				stores := s.ListStores()
				for _, n := range s.ListNodes() {
					n.CutPower(0)
				}
				intactDisk := stores[0].CopyDisk()
				damageFiles(s, stores[0], ".wal", damage)
				damageFiles(s, stores[1], ".wal", damage)
				s.RestartNodes(s.ListNodes()...)
				if requireUnavailableKey(s, "b1"); strings.Contains(s.GetLogs(1<<20), "under a new") {
					s.T.Fatal("a store retired its id while its ranges had no quorum")
				}
				stores[0].RestoreDisk(intactDisk)
				s.Require(stores[0].Start())
				waitForConsistentRanges(s)
			})
		})
	}
}

func TestDamagedLogFramesOnEveryMetaMemberLoseNoHold(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		members := s.ListMetaMembers()
		getName := func(index int) string { return strings.Repeat(fmt.Sprint("hold", index), 30) }
		for index := range len(members) + 1 {
			hold := &pb.Hold{Name: getName(index), Timestamp: s.GetTimestamp(), RequestTs: s.GetTimestamp(), TtlMs: 3_600_000}
			s.Require(s.Admin.Meta.Call(s.Context, transport.MethodSetHold, hold, &pb.Hold{}))
		}
		time.Sleep(time.Second)
		for index, member := range members {
			member.Kill()
			flipBitInFiles(s, member, ".wal", []byte(getName(index)))
		}
		s.RestartNodes(members...)
		s.Require(s.WaitUntilHealthy(s.WithTimeout(recoveryTimeout)))
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		for index := range len(members) + 1 {
			if !strings.Contains(fmt.Sprint(status.Holds), getName(index)) {
				s.T.Fatalf("holds=%v: expected %q", status.Holds, getName(index))
			}
		}
		requireSalvageWithoutRetirement(s)
	})
}
