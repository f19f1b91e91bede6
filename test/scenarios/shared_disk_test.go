package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// writtenPageCount pages take about twice the reserve of a small disk.
const writtenPageCount = 36

// fillSmallDisk lets another program leave reservePercent of the reserve available to store.
func fillSmallDisk(s *scenario.Scenario, store *testcluster.Node, reservePercent uint64) {
	var foreignSize uint64
	for range 2 { // A store that becomes full frees a part of its log.
		foreignSize += uint64(s.SumMetric("perkv_store_available_bytes", store)) - smallDiskSize/20*reservePercent/100
		store.SetForeignSize(foreignSize)
		time.Sleep(2 * time.Second) // Its peers learn its state, and it hands over its ranges.
	}
}

// runWithCriticalFollower calls writeRows, makes the disk of one store critical, and calls script. The leaders' logs keep
// every entry that the follower lacks, so Raft requests no snapshot.
func runWithCriticalFollower(t *testing.T, writeRows, script func(*scenario.Scenario)) {
	config := newGCConfig()
	config.MetaCount, config.ConfigureNode = 1, func(n *testcluster.Node, nodeConfig *node.Config) {
		if n.Name == "store0" {
			n.SetDiskCapacity(smallDiskSize)
		} else if n.Role == testcluster.RoleStore {
			nodeConfig.MemoryLimit = 1 << 30
		}
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		writeRows(s)
		time.Sleep(35 * time.Second) // The follower flushes a checkpoint.
		follower := s.ListStores()[0]
		fillSmallDisk(s, follower, 40)
		s.WaitForProblem(follower.Address + " is full")
		script(s)
		follower.SetForeignSize(0)
	})
}

func hasFollowerInstalledSnapshot(s *scenario.Scenario) bool {
	return strings.Contains(s.GetLogs(1<<20), `"installed snapshot" host=store0`)
}

func writePages(s *scenario.Scenario) {
	for page := range writtenPageCount {
		s.Require(changePage(s, page, false))
	}
}

func deletePages(s *scenario.Scenario, pageCount int) {
	for page := range pageCount {
		s.Require(changePage(s, page, true))
	}
}

func TestDeletesFreeACriticalFollowerWhoseEntriesAreRetained(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCriticalFollower(t, writePages, func(s *scenario.Scenario) {
		deletePages(s, writtenPageCount)
		s.Require(checkStoresRecover(s))
	})
}

func TestDeletesFreeACriticalFollowerThatMissedTheCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	var transaction *scenario.Transaction
	keys, value := strings.Split("abcdefgh", ""), make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	runWithCriticalFollower(t, func(s *scenario.Scenario) {
		s.Require(s.Client.CreateHold(s.Context, "locks", client.Timestamp(s.GetTimestamp()), time.Hour))
		transaction = s.BeginTransaction("a", string(value), time.Hour).LockKeys(keys...)
	}, func(s *scenario.Scenario) {
		transaction.RequireCommit(keys...)
		s.Require(s.Client.DeleteHold(s.Context, "locks"))
		for _, key := range keys {
			_, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(key)))
			s.Require(err)
		}
		s.ExpectValues(scenario.Absent, keys...)
		s.Require(checkStoresRecover(s))
	})
}

func TestCriticalFollowerTakesASnapshotThatFitsOnlyCompressed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const valueCount, valueSize = 32, 64 << 10
	runWithCriticalFollower(t, func(s *scenario.Scenario) {
		for index := range valueCount {
			s.SetValues(strings.Repeat("v", valueSize), fmt.Sprint("key", index))
		}
	}, func(s *scenario.Scenario) {
		for index := range valueCount / 2 { // Uncompressed, the others take twice the available space.
			s.SetValues("short", fmt.Sprint("key", index))
		}
		for ctx := s.WithTimeout(recoveryTimeout); !hasFollowerInstalledSnapshot(s); sleepOneSecond() {
			s.Require(ctx.Err())
		}
	})
}

func TestDeletesFreeAFullStoreWithAQuarantinedReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithRangeSize(t, smallDiskSize, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
		writePages(s)
		damaged, row := s.ListStores()[0], make([]byte, rowSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(row) // The first row of page 0.
		flipBitInValue(s, damaged, row)
		s.Require(damaged.Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		fillSmallDisk(s, damaged, 90)
		defer damaged.SetForeignSize(0)
		for !strings.Contains(s.GetLogs(1<<20), "is quarantined") {
			_ = s.CheckAllRanges(s.WithTimeout(time.Second)) // It reads the damaged block.
			s.Require(s.Context.Err())
		}
		deletePages(s, writtenPageCount)
		s.Require(checkStoresRecover(s))
	})
}

func TestCriticalFollowerTakesOnlySnapshotsThatFreeSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCriticalFollower(t, func(s *scenario.Scenario) {
		changePagesUntilDiskFull(s, 3, false)
	}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		if time.Sleep(15 * time.Second); hasFollowerInstalledSnapshot(s) {
			s.T.Fatal("the follower installed a snapshot before the deletes: expected a refusal")
		}
		for deletePages(s, 1); !hasFollowerInstalledSnapshot(s); sleepOneSecond() {
			s.Require(s.Context.Err())
		}
	})
}

// blockedCompactionFS delays the output of every compaction until released is closed.
type blockedCompactionFS struct {
	vfs.FS
	released <-chan struct{}
}

func (f blockedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == fsutil.CompactionCategory {
		<-f.released
	}
	return f.FS.Create(name, category)
}

// On a full disk, a compaction may fit only after every range has deleted its garbage.
func TestBlockedCompactionDoesNotStopGC(t *testing.T) {
	t.Parallel()
	var released chan struct{}
	config := newGCConfig()
	config.MetaCount, config.ConfigureNode = 1, func(n *testcluster.Node, nodeConfig *node.Config) {
		if n.Name == "store0" {
			released = make(chan struct{})
			nodeConfig.FS = blockedCompactionFS{nodeConfig.FS, released}
		}
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		defer close(released)
		const pageCount = 8
		s.SplitRanges("row/0004/")
		s.Require(s.Client.CreateHold(s.Context, "before the deletes", client.Timestamp(s.GetTimestamp()), time.Hour))
		changePagesUntilDiskFull(s, pageCount, false)
		s.SetValues("value", "row/0002", "row/0006") // These rows give each compaction an output.
		time.Sleep(35 * time.Second)                 // The store flushes a checkpoint.
		deletePages(s, pageCount)
		s.Require(s.Client.DeleteHold(s.Context, "before the deletes"))
		// Each row has two versions, and its value may count as a third record.
		for ctx := s.WithTimeout(recoveryTimeout); ; sleepOneSecond() {
			if s.Require(ctx.Err()); s.SumMetric("perkv_storage_collected_records_total", s.ListStores()[0]) >= 2*pageCount*pageRowCount {
				return
			}
		}
	})
}

func TestPartialDeletesOfALargeRangeFreeACriticalFollower(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCriticalFollower(t, writePages, func(s *scenario.Scenario) {
		deletePages(s, writtenPageCount*3/4)
		s.Require(checkStoresRecover(s))
	})
}

func writeWithOneFullAndTwoLowDisks(t *testing.T, rangeSize uint64) (violation error) {
	runWithRangeSize(t, rangeSize, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
		for index, reservePercent := range []uint64{90, 180, 180} {
			fillSmallDisk(s, s.ListStores()[index], reservePercent)
			defer s.ListStores()[index].SetForeignSize(0)
		}
		if violation = s.WriteValues(s.Context, "value", "a"); !errors.Is(violation, client.ErrDiskFull) {
			s.Require(violation)
		}
	})
	return violation
}

func TestWritesContinueWithOneFullAndTwoLowDisks(t *testing.T) {
	t.Parallel()
	if err := writeWithOneFullAndTwoLowDisks(t, 512<<10); err != nil {
		t.Fatal(err)
	}
}

func TestWritesToLargeRangesContinueWithOneFullAndTwoLowDisks(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	if err := writeWithOneFullAndTwoLowDisks(t, smallDiskSize/2); err != nil {
		t.Fatal(err)
	}
}

func TestDeletesContinueOnFullDisksBeforeGC(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "deletes beyond half of the reserve fail until GC has run", func() (violation error) {
		runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
			s.Require(s.Client.CreateHold(s.Context, "before the deletes", client.Timestamp(s.GetTimestamp()), time.Hour))
			for _, store := range s.ListStores() {
				fillSmallDisk(s, store, 90)
				defer store.SetForeignSize(0)
			}
			const pageCount = smallDiskSize / (pageRowCount * rowSize) / 2
			if deletedCount := changePagesUntilDiskFull(s, pageCount, true); deletedCount < pageCount {
				violation = fmt.Errorf("ErrDiskFull after deleted_count=%d: expected page_count=%d", deletedCount, pageCount)
			}
		})
		return violation
	})
}

// A burst of entries, or a flush that is repeated, can exhaust a disk for a moment.
func TestDeleteOutlastsATransientExhaustion(t *testing.T) {
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
		setForeignSizes := func(size uint64) {
			for _, store := range s.ListStores() {
				store.SetForeignSize(size)
			}
		}
		s.SetValues("value", "a")
		setForeignSizes(smallDiskSize)
		time.Sleep(time.Second / 2)
		defer time.AfterFunc(time.Second, func() { setForeignSizes(0) }).Stop()
		s.Require(changePage(s, 0, true))
	})
}
