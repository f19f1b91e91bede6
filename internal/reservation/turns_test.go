package reservation

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each writer requests the key again as soon as it has released it.
func TestGroupsRoundsAndTransactionsAllGetTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, endTime, turnCounts := new(Table), time.Now().Add(300*time.Millisecond), make([]int, 3)
		var writers sync.WaitGroup
		for index := range turnCounts {
			ticket := newTicket(uint64(1 + index))
			ticket.IsHome, ticket.IsInteractive = index < 2, index == 2
			writers.Go(func() {
				for time.Now().Before(endTime) {
					if isGranted, _ := table.Acquire(t.Context(), testKey, ticket, endTime); isGranted {
						turnCounts[index]++
						time.Sleep(time.Millisecond)
						table.Release(testKey, ticket.Owner)
					}
				}
			})
		}
		if writers.Wait(); slices.Min(turnCounts) < 75 {
			t.Fatalf("turn_counts=%v of two writers with IsHome and a transaction: expected at least 75 of 300 for each", turnCounts)
		}
	})
}
