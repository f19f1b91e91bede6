package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const (
	smallDiskSize = 24 << 20
	// minAvailableSize is a tenth of the reserve of a small disk.
	minAvailableSize = smallDiskSize / 20 / 10
	keySize, rowSize = 64, 1024
	pageRowCount     = 64
)

// runOnSmallDisks runs script on three stores with the given capacities, and with ranges of 512 KiB.
func runOnSmallDisks(t *testing.T, capacities [3]uint64, script func(*scenario.Scenario)) {
	runWithRangeSize(t, 512<<10, capacities, script)
}

func runWithRangeSize(t *testing.T, rangeSize uint64, capacities [3]uint64, script func(*scenario.Scenario)) {
	config := newGCConfig()
	config.StoreCount, config.Settings.RangeSizeBytes = 3, rangeSize
	scenario.Run(t, config, func(s *scenario.Scenario) {
		for index, store := range s.ListStores() {
			store.SetDiskCapacity(capacities[index])
		}
		s.RestartNodes(s.ListStores()...) // A store sizes its log when it starts.
		s.Require(s.WaitUntilHealthy(s.Context))
		script(s)
	})
}

// changePage sets or deletes the rows of page, whose keys and values are incompressible.
func changePage(s *scenario.Scenario, page int, isDelete bool) error {
	time.Sleep(50 * time.Millisecond)
	_, err := s.Client.RunTransaction(s.WithTimeout(20*time.Second), func(transaction *client.Transaction) (err error) {
		random := rand.NewChaCha8([32]byte{byte(page), byte(page >> 8)})
		for range pageRowCount {
			row := make([]byte, rowSize)
			_, _ = random.Read(row)
			if copy(row, fmt.Sprintf("row/%04d/", page)); isDelete {
				err = errors.Join(err, transaction.DeleteKey(row[:keySize]))
			} else {
				err = errors.Join(err, transaction.SetValue(row[:keySize], row[keySize:]))
			}
		}
		return err
	})
	return err
}

// changePagesUntilDiskFull returns the first page that is refused, or limit.
func changePagesUntilDiskFull(s *scenario.Scenario, limit int, isDelete bool) int {
	for page := range limit {
		err := changePage(s, page, isDelete)
		if errors.Is(err, client.ErrDiskFull) {
			return page
		}
		s.Require(err)
	}
	return limit
}

// requireReserves takes the best of several samples, because a compaction holds space until it ends.
func requireReserves(s *scenario.Scenario) {
	s.T.Helper()
	time.Sleep(2 * time.Second)
	for _, store := range s.ListStores() {
		getSize := func() float64 { return s.SumMetric("perkv_store_available_bytes", store) }
		for deadline := time.Now().Add(5 * time.Second); getSize() < minAvailableSize; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				s.T.Fatalf("%s has available_bytes=%.0f: expected at least %d", store.Name, getSize(), minAvailableSize)
			}
		}
	}
}

// checkStoresRecover returns an error unless, within recoveryTimeout, no disk is full and all replicas are consistent.
func checkStoresRecover(s *scenario.Scenario) error {
	for ctx := s.WithTimeout(recoveryTimeout); ; time.Sleep(time.Second) {
		var err error
		if fullCount := s.SumMetric("perkv_store_is_disk_full", s.ListStores()...); fullCount > 0 {
			err = fmt.Errorf("full_store_count=%.0f after timeout=%v: expected 0", fullCount, recoveryTimeout)
		} else {
			err = s.CheckAllRanges(ctx)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// The leaders move to the larger disk, so only the followers are full. The final checks require that no disk is full.
func TestFullFollowersStopWritesAndDeletesFreeTheirSpace(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, 2 * smallDiskSize}, func(s *scenario.Scenario) {
		pageCount := 0
		for refusalCount := 0; refusalCount < 60; refusalCount++ { // The first refusal precedes the truncation of the logs.
			if err := changePage(s, pageCount, false); !errors.Is(err, client.ErrDiskFull) {
				s.Require(err)
				pageCount, refusalCount = pageCount+1, 0
			}
		}
		requireReserves(s)
		s.Require(s.Client.CreateHold(s.Context, "before the deletes", client.Timestamp(s.GetTimestamp()), time.Hour))
		deletedCount := changePagesUntilDiskFull(s, pageCount, true)
		if deletedCount == 0 || deletedCount == pageCount {
			s.T.Fatalf("deleted_count=%d of %d pages: expected some, until the reserve is needed for GC", deletedCount, pageCount)
		}
		requireReserves(s)
		s.Require(s.Client.DeleteHold(s.Context, "before the deletes"))
		for page := deletedCount; page < pageCount/3; s.Require(s.Context.Err()) {
			if err := changePage(s, page, true); !errors.Is(err, client.ErrDiskFull) {
				s.Require(err)
				page++
			}
		}
	})
}

func TestOneFullFollowerKeepsItsReserveAndCatchesUp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
		const pageCount = smallDiskSize / (pageRowCount * rowSize)
		if writtenCount := changePagesUntilDiskFull(s, pageCount, false); writtenCount != pageCount {
			s.T.Fatalf("page=%d was refused, although only one disk is full", writtenCount)
		}
		requireReserves(s)
		s.ListStores()[0].SetDiskCapacity(0) // The final checks require that it catches up.
	})
}

func TestOneFullFollowerFreesItsSpaceAfterDeletes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
		pageCount := changePagesUntilDiskFull(s, smallDiskSize/(pageRowCount*rowSize), false)
		deletePages(s, pageCount)
		s.Require(checkStoresRecover(s))
	})
}

// File creation fails although bytes are available, as without inodes or above a quota.
func TestDiskThatRefusesFilesCountsAsFull(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader := s.FindLeader("a")
		leader.SetDiskExhausted(true)
		for range 80 {
			s.Require(s.WriteValues(s.WithTimeout(scenario.FailoverBound), "new", "a"))
			time.Sleep(time.Second / 2)
		}
		s.WaitForProblem(leader.Address + " is full")
		leader.SetDiskExhausted(false)
	})
}

func TestNodesWaitForDiskSpaceInsteadOfExiting(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues(strings.Repeat("old", 1000), "a")
		nodes := []*testcluster.Node{s.ListStores()[0], s.ListMetaMembers()[0]}
		for _, n := range nodes {
			n.SetDiskExhausted(true)
			s.Require(errors.Join(n.Stop(), n.Start()))
		}
		time.Sleep(40 * time.Second)
		for _, n := range nodes {
			s.Require(n.GetExitError())
			n.SetDiskExhausted(false)
		}
	})
}

func TestConcurrentLargeWritesLeaveRoomForDeletes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
		const keyCount = 128
		getKey := func(index int) string { return fmt.Sprintf("%c%d", 'a'+index%6, index) }
		s.SplitRanges("b", "c", "d", "e", "f")
		var writers sync.WaitGroup
		for index := range keyCount {
			writers.Go(func() {
				value := make([]byte, 256<<10)
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
				_ = s.WriteValues(s.WithTimeout(5*time.Second), string(value), getKey(index)) // Not all fit.
			})
		}
		writers.Wait()
		for index := 0; index < keyCount; time.Sleep(10 * time.Millisecond) {
			if _, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(getKey(index)))); !errors.Is(err, client.ErrDiskFull) {
				s.Require(err)
				s.ExpectValues(scenario.Absent, getKey(index))
				index++
			}
		}
		for errors.Is(s.WriteValues(s.Context, "resumed", "a"), client.ErrDiskFull) {
			time.Sleep(time.Second)
		}
		s.Require(s.Context.Err())
		s.Require(checkStoresRecover(s))
	})
}
