package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const methodRaftSnapshot = transport.FirstRaftMethod + 5

// discardFixture is a range whose replicas on fullStores lag.
type discardFixture struct {
	*scenario.Scenario
	fullStores, otherStores []*testcluster.Node
}

// runWithFullStores writes the pages, makes the disks of fullCount of replicaCount stores critical, and calls script.
func runWithFullStores(t *testing.T, replicaCount, fullCount int, script func(discardFixture)) {
	config := newGCConfig()
	config.MetaCount, config.StoreCount, config.Settings.ReplicaCount = 1, replicaCount, uint32(replicaCount)
	config.ConfigureNode = func(n *testcluster.Node, _ *node.Config) {
		if n.Role == testcluster.RoleStore && n.Name < fmt.Sprint("store", fullCount) {
			n.SetDiskCapacity(smallDiskSize)
		} else if n.Role == testcluster.RoleStore {
			n.SetDiskCapacity(64 << 20) // The capacity bounds the log size.
		}
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		f := discardFixture{s, s.ListStores()[:fullCount], s.ListStores()[fullCount:]}
		s.SetValues("old", "a", "z")
		writePages(s)
		for _, store := range f.fullStores {
			s.Require(store.Stop()) // It flushes a checkpoint.
			s.Require(store.Start())
			s.Require(s.WaitUntilHealthy(s.Context))
		}
		for _, store := range f.fullStores {
			fillSmallDisk(s, store, 40)
		}
		script(f)
		f.freeDisks()
	})
}

// runBeforeDiscards calls script after the deletes that make the full stores discard their replicas. The keys "a" and "z" have the
// value "new", which those stores lack.
func runBeforeDiscards(t *testing.T, replicaCount, fullCount int, script func(discardFixture)) {
	runWithFullStores(t, replicaCount, fullCount, func(f discardFixture) {
		f.SetValues("new", "a", "z")
		deletePages(f.Scenario, writtenPageCount*3/4)
		script(f)
	})
}

// truncateLogs overwrites the key "b" with more than the size limit of the logs.
func truncateLogs(s *scenario.Scenario) {
	for range 32 {
		s.SetValues(strings.Repeat("b", 256<<10), "b")
		time.Sleep(100 * time.Millisecond)
	}
}

func (f discardFixture) freeDisks() {
	for _, store := range f.fullStores {
		store.SetForeignSize(0)
	}
}

func (f discardFixture) hasDiscarded(store *testcluster.Node) bool {
	return strings.Contains(f.GetLogs(1<<20), `does not fit beside it" host=`+store.Name)
}

// waitForDiscards drops each snapshot for a store that has discarded its replica, and each for which isDropped is true.
func (f discardFixture) waitForDiscards(isDropped func(*pb.RaftSnapshotStart) bool) {
	f.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		request := new(pb.RaftSnapshotRequest)
		if frame.Method != methodRaftSnapshot || frame.IsReply() || request.UnmarshalVT(frame.Payload) != nil || request.Start == nil {
			return simnet.Action{}
		}
		return simnet.Action{Drop: isDropped(request.Start) || slices.ContainsFunc(f.fullStores,
			func(store *testcluster.Node) bool { return store.Name == to && f.hasDiscarded(store) })}
	})
	for _, store := range f.fullStores {
		for ctx := f.WithTimeout(2 * time.Minute); !f.hasDiscarded(store); time.Sleep(100 * time.Millisecond) {
			f.Require(ctx.Err())
		}
	}
}

func dropNoSnapshot(*pb.RaftSnapshotStart) bool { return false }

// checkRowsSurvive lets the snapshots pass, and requires the values and the rows that runBeforeDiscards has left.
func (f discardFixture) checkRowsSurvive(value string) {
	f.T.Helper()
	f.Network.SetFilter(nil)
	f.Require(checkKeyIsReadable(f.Scenario, "a", value))
	f.Require(checkKeyIsReadable(f.Scenario, "z", value))
	snapshot, err := f.Client.OpenSnapshot(f.Context)
	f.Require(err)
	defer snapshot.Close()
	rowCount := 0
	for _, err := range snapshot.ScanRange(f.Context, []byte("row/"), []byte("row0"), client.ScanOptions{}) {
		f.Require(err)
		rowCount++
	}
	if expected := writtenPageCount / 4 * pageRowCount; rowCount != expected {
		f.T.Fatalf("row_count=%d: expected %d", rowCount, expected)
	}
}

// A store that misses a split deletes the new range's rows for the snapshot of the old range, because a majority has acknowledged that
// split and keeps them. If the discarded replica were in that majority, only the leader would have them.
func TestDiscardedReplicaAcknowledgesNoSplit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runBeforeDiscards(t, 3, 1, func(f discardFixture) {
		route, err := f.LocateKey(f.Context, []byte("a"))
		f.Require(err)
		f.waitForDiscards(func(start *pb.RaftSnapshotStart) bool { return start.GroupId != route.Range.RangeId })
		f.freeDisks()
		time.Sleep(5 * time.Second) // The discarded replica receives the entries that it lacks.
		leader := f.FindLeader("a")
		follower := scenario.ExcludeNodes(f.otherStores, leader)[0]
		f.Require(follower.Stop())
		if f.SplitRange(f.WithTimeout(5*time.Second), []byte("m")) == nil {
			truncateLogs(f.Scenario)
		}
		f.Require(follower.Start())
		time.Sleep(20 * time.Second)
		leader.Kill()
		f.checkRowsSurvive("new")
		f.Require(leader.Start())
	})
}

// killInTurn leaves time for a fence after each crash, so that no restarted store awaits another.
func killInTurn(stores ...*testcluster.Node) {
	for _, store := range stores {
		store.Kill()
		time.Sleep(2 * time.Second)
	}
}

// The two full stores have acknowledged the last commit without their data.
func TestTwoDiscardsOfFiveLoseNoCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, injectFault := range map[string]func(f discardFixture, leader, follower, lagging *testcluster.Node){
		"old disk of the leader": func(f discardFixture, leader, follower, lagging *testcluster.Node) {
			image := leader.CopyDisk()
			killInTurn(lagging, follower)
			f.SetValues("last", "a", "z")
			leader.RestoreDisk(image)
			f.RestartNodes(leader, lagging)
		},
		"split and two crashes": func(f discardFixture, leader, follower, lagging *testcluster.Node) {
			f.SetValues("last", "a", "z")
			killInTurn(lagging)
			_ = f.SplitRange(f.WithTimeout(5*time.Second), []byte("m")) // Either outcome is valid.
			killInTurn(leader, follower)
			f.Require(lagging.Start())
		},
		"lower replica count": func(f discardFixture, leader, follower, _ *testcluster.Node) {
			f.SetValues("last", "a", "z")
			_, err := (&admin.Session{Connection: f.Admin}).ChangeSetting(f.Context, &pb.ClusterSettings{ReplicaCount: 3})
			f.Require(err)
			time.Sleep(10 * time.Second)
			f.FindLeader("a").Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBeforeDiscards(t, 5, 2, func(f discardFixture) {
				f.waitForDiscards(dropNoSnapshot)
				time.Sleep(10 * time.Second) // The stores reopen, and compact their tables.
				leader := f.FindLeader("a")
				followers := scenario.ExcludeNodes(f.otherStores, leader)
				injectFault(f, leader, followers[0], followers[1])
				f.checkRowsSurvive("last")
				for _, store := range f.otherStores {
					f.Require(store.Start())
				}
			})
		})
	}
}

// The first store acknowledges entries without its data, so the second one lags as well. Its replica is one of only two copies.
func TestSecondFullStoreOfThreeKeepsItsReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runBeforeDiscards(t, 3, 1, func(f discardFixture) {
		f.waitForDiscards(dropNoSnapshot)
		f.freeDisks()
		second := scenario.ExcludeNodes(f.otherStores, f.FindLeader("a"))[0]
		second.SetDiskCapacity(smallDiskSize)
		time.Sleep(10 * time.Second) // The store collects its garbage.
		fillSmallDisk(f.Scenario, second, 10)
		for page := writtenPageCount - 4; page < writtenPageCount; page++ {
			f.Require(changePage(f.Scenario, page, true))
		}
		for ctx := f.WithTimeout(recoveryTimeout); !strings.Contains(f.GetLogs(1<<20), `may still be needed" host=`+second.Name); sleepOneSecond() {
			if f.Require(ctx.Err()); f.hasDiscarded(second) {
				t.Fatalf("%s has discarded its replica: expected a failed proof, because only the leader has a checksum", second.Name)
			}
		}
		second.SetForeignSize(0)
	})
}

// The store is not full between the transfers, each of which fails in its reserve.
func TestStoreAboveItsReserveDiscardsAReplicaWhoseSnapshotDoesNotFit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithFullStores(t, 3, 1, func(f discardFixture) {
		f.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == methodRaftSnapshot}
		})
		truncateLogs(f.Scenario)
		f.SetValues("new", "a", "b", "z")
		waitForGC(f.Scenario, f.GetTimestamp())
		store := f.fullStores[0]
		store.SetDiskCapacity(smallDiskSize + smallDiskSize/20*11/10) // It had 40% of its reserve.
		sleepOneSecond()
		f.Network.SetFilter(nil)
		for ctx := f.WithTimeout(recoveryTimeout); !f.hasDiscarded(store); sleepOneSecond() {
			f.Require(ctx.Err())
		}
		f.Require(checkStoresRecover(f.Scenario))
	})
}
