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
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func requestStoreRemoval(s *scenario.Scenario, store *testcluster.Node) error {
	return s.RemoveNode(s.Context, s.FindNodeID(store))
}

// runOnFourSmallDisks calls writePage for each page, and then script.
func runOnFourSmallDisks(
	t *testing.T, diskSize uint64, pageCount int, writePage func(*scenario.Scenario, int), script func(s *scenario.Scenario, keys []string),
) {
	const rangeCount = 24
	rangePageCount := pageCount / rangeCount
	config := testcluster.Config{MetaCount: 1, StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 10_000}}
	config.ConfigureNode = func(n *testcluster.Node, _ *node.Config) {
		if n.Role == testcluster.RoleStore {
			n.SetDiskCapacity(diskSize)
		}
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		var keys []string
		for page := rangePageCount; page < pageCount; page += rangePageCount {
			keys = append(keys, fmt.Sprintf("row/%04d", page))
		}
		s.SplitRanges(keys...)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			for _, store := range status.Stores {
				if store.Statistics.ReplicaCount != rangeCount*3/4 {
					return false
				}
			}
			return true
		})
		for page := range pageCount {
			writePage(s, page)
		}
		waitForRangeSizes(s, uint64(pageCount)*pageRowCount*rowSize*95/100)
		script(s, keys)
	})
}

func waitForRangeSizes(s *scenario.Scenario, minTotalSize uint64) {
	s.RestartNodes(s.ListStores()...) // A running store reports no small change of a size.
	s.Require(s.WaitUntilHealthy(s.Context))
	waitForReportedSize(s, minTotalSize)
}

func waitForReportedSize(s *scenario.Scenario, minTotalSize uint64) {
	s.WaitForStatus(func(*pb.GetStatusResponse) bool {
		response, totalSize := &pb.ListRangesResponse{}, uint64(0)
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodListRanges, &pb.ListRangesRequest{}, response))
		for _, entry := range response.Ranges {
			totalSize += entry.SizeBytes
		}
		return totalSize >= minTotalSize
	})
}

func TestCopiesLeaveSpaceForWrites(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	writePage := func(s *scenario.Scenario, page int) { s.Require(changePage(s, page, false)) }
	const pageCount = 360 // They fit on four stores, but not on three.
	runOnFourSmallDisks(t, smallDiskSize, pageCount, writePage, func(s *scenario.Scenario, keys []string) {
		lost := s.ListStores()[3]
		if err := requestStoreRemoval(s, lost); err == nil || !strings.Contains(err.Error(), "do not fit") {
			s.T.Errorf("the removal of a live store returned error=%v: expected a refusal for disk space", err)
		}
		s.Require(lost.Stop())
		for range 30 { // Three times the repair delay.
			time.Sleep(time.Second)
			s.SetValues("during the repair", keys...)
		}
		s.WaitForProblem("is down: restart it, or add a store")
		s.WaitForProblem(fmt.Sprintf("replicas of store %d cannot finish without more disk space", s.FindNodeID(lost)))
		s.Require(requestStoreRemoval(s, lost))
		s.WaitForProblem(fmt.Sprintf("removal of store %d cannot finish without more disk space", s.FindNodeID(lost)))
		for _, store := range s.ListStores() {
			store.SetDiskCapacity(0)
		}
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 3 })
	})
}

func TestRemovalOfAFullLaggingStoreChecksTheSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	writePage := func(s *scenario.Scenario, page int) { s.Require(changePage(s, page, false)) }
	const pageCount = 360 // They fit on four stores, but not on three.
	runOnFourSmallDisks(t, smallDiskSize, pageCount, writePage, func(s *scenario.Scenario, keys []string) {
		full := s.ListStores()[3]
		fillSmallDisk(s, full, 40)
		defer full.SetForeignSize(0)
		for range 15 { // The leaders withhold these entries, and report the store as stuck.
			for _, key := range keys { // Unlike other writes, deletes continue if the other disks are low.
				_, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(key)))
				s.Require(err)
			}
			sleepOneSecond()
		}
		if err := requestStoreRemoval(s, full); err == nil || !strings.Contains(err.Error(), "do not fit") {
			s.T.Fatalf("the removal returned error=%v: expected a refusal for disk space", err)
		}
	})
}

func TestRemovalCountsCompressedSizes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	writePage := func(s *scenario.Scenario, page int) {
		for index := range 5 { // Uncompressed, the replicas of one store exceed the disks of the other three.
			time.Sleep(50 * time.Millisecond)
			s.Require(s.WriteValues(s.Context, strings.Repeat("v", pageRowCount*rowSize), fmt.Sprintf("row/%04d/%d", page, index)))
		}
	}
	const diskSize, pageCount = 7400 << 10, 96
	runOnFourSmallDisks(t, diskSize, pageCount, writePage, func(s *scenario.Scenario, _ []string) {
		s.Require(requestStoreRemoval(s, s.ListStores()[3]))
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 3 })
		s.RequireCode(waitForExit(s, s.ListStores()[3]), pb.Code_CODE_NODE_REMOVED)
	})
}

func TestStatusExplainsADrainThatZonesBlock(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{MetaCount: 1, StoreCount: 5, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 3_600_000}}
	zones := map[string]string{"store0": "a", "store1": "a", "store2": "b", "store3": "b", "store4": "c"}
	config.ConfigureNode = func(n *testcluster.Node, nodeConfig *node.Config) {
		nodeConfig.Zone = zones[n.Name]
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		var unusedStores []*testcluster.Node
		s.WaitForStatus(func(*pb.GetStatusResponse) bool { // The first range may precede the registration of a zone.
			unusedStores = scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)
			return len(unusedStores) == 2 && zones[unusedStores[0].Name] == "a" && zones[unusedStores[1].Name] == "b"
		})
		target := unusedStores[0]
		source := scenario.ExcludeNodes(s.ListStores()[:2], target)[0]
		s.Require(target.Stop())
		s.WaitForProblem(target.Address + " is down")
		s.Require(requestStoreRemoval(s, source))
		s.WaitForProblem(fmt.Sprintf("store %d cannot finish while the stores [%d] accept no replicas, because the zones",
			s.FindNodeID(source), s.FindNodeID(target)))
		s.Require(target.Start())
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 4 })
		s.RequireCode(waitForExit(s, source), pb.Code_CODE_NODE_REMOVED)
	})
}

func TestMoveIntoTheReserveIsRefused(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1, StoreCount: 4}, func(s *scenario.Scenario) {
		const pageCount, diskSize = 16, 1200 << 10
		changePagesUntilDiskFull(s, pageCount, false)
		waitForRangeSizes(s, pageCount*pageRowCount*rowSize)
		voters := s.ListReplicaStores("a")
		target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		target.SetDiskCapacity(diskSize)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(n *pb.NodeStatus) bool { return n.Statistics.AvailableBytes < diskSize })
		})
		session := &admin.Session{Connection: s.Admin}
		err := session.MoveReplica(s.WithTimeout(10*time.Second), []byte("a"), s.FindNodeID(voters[0]), s.FindNodeID(target))
		if err == nil || !strings.Contains(err.Error(), "of which it reserves") {
			s.T.Errorf("error=%v: expected a refusal for disk space", err)
		}
	})
}

func TestCopiesCountTheDiskSizeOfEachRange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const compressibleKey, randomKey, valueCount, valueSize, pageCount, diskSize = "a", "row", 40, 64 << 10, 32, 2 << 20
	config := testcluster.Config{MetaCount: 1, StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 10_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", compressibleKey)
		voters := s.ListReplicaStores(compressibleKey)
		target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		sourceID, targetID := s.FindNodeID(voters[0]), s.FindNodeID(target)
		s.Require(target.Stop())
		target.SetDiskCapacity(diskSize)
		s.WaitForProblem(target.Address + " is down")
		s.SplitRanges(randomKey)
		changePagesUntilDiskFull(s, pageCount, false)
		for index := range valueCount {
			s.SetValues(strings.Repeat("v", valueSize), fmt.Sprint(compressibleKey, index))
		}
		s.RestartNodes(voters...)
		waitForReportedSize(s, valueCount*valueSize+pageCount*pageRowCount*rowSize)
		s.Require(target.Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		waitForSmallDiskReport(s, diskSize)

		session := &admin.Session{Connection: s.Admin}
		err := session.MoveReplica(s.WithTimeout(10*time.Second), []byte(randomKey), sourceID, targetID)
		if err == nil || !strings.Contains(err.Error(), "of which it reserves") {
			s.T.Errorf("the move of the incompressible range returned error=%v: expected a refusal for disk space", err)
		}
		s.Require(voters[0].Stop())
		s.WaitForProblem(fmt.Sprintf("replicas of store %d cannot finish without more disk space", sourceID))
		s.WaitForStatus(func(*pb.GetStatusResponse) bool { return slices.Contains(s.ListReplicaStores(compressibleKey), target) })
		target.SetDiskCapacity(0)
	})
}

func TestRangeThatFitsOnlyCompressedIsCopied(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const valueCount, valueSize, diskSize = 40, 64 << 10, 2 << 20
	for _, operation := range []string{"repair", "drain", "move"} {
		t.Run(operation, func(t *testing.T) {
			config := testcluster.Config{MetaCount: 1, StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 10_000}}
			scenario.Run(t, config, func(s *scenario.Scenario) {
				for index := range valueCount {
					s.SetValues(strings.Repeat("v", valueSize), fmt.Sprint("a", index))
				}
				waitForRangeSizes(s, valueCount*valueSize)
				voters := s.ListReplicaStores("a")
				target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
				target.SetDiskCapacity(diskSize)
				waitForSmallDiskReport(s, diskSize)
				switch operation {
				case "repair":
					s.Require(voters[0].Stop())
				case "drain":
					s.Require(requestStoreRemoval(s, voters[0]))
					s.RequireCode(waitForExit(s, voters[0]), pb.Code_CODE_NODE_REMOVED)
				case "move":
					session := &admin.Session{Connection: s.Admin}
					s.Require(session.MoveReplica(s.Context, []byte("a"), s.FindNodeID(voters[0]), s.FindNodeID(target)))
				}
				s.WaitForStatus(func(*pb.GetStatusResponse) bool { return slices.Contains(s.ListReplicaStores("a"), target) })
			})
		})
	}
}

func waitForSmallDiskReport(s *scenario.Scenario, diskSize uint64) {
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return slices.ContainsFunc(status.Stores, func(n *pb.NodeStatus) bool {
			return n.Statistics.ReservedBytes > 0 && n.Statistics.AvailableBytes < diskSize
		})
	})
}
