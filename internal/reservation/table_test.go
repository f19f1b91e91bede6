package reservation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	testKey KeyHash = 1
	testTTL         = 100 * time.Millisecond
)

func newTicket(owner uint64) Ticket { return Ticket{Owner: owner, Priority: owner, TTL: testTTL} }

// measureWait returns the time that Acquire took, or -1 if it was not granted.
func measureWait(ctx context.Context, table *Table, hash KeyHash, owner uint64) time.Duration {
	startTime := time.Now()
	if isGranted, _ := table.Acquire(ctx, hash, newTicket(owner), startTime.Add(time.Second)); !isGranted {
		return -1
	}
	return time.Since(startTime)
}

func TestWaitersAreServedInPriorityOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, owners := new(Table), make(chan uint64, 4)
		table.TryAcquire(testKey, newTicket(1))
		for _, owner := range []uint64{4, 2, 5, 3} {
			go func() {
				measureWait(t.Context(), table, testKey, owner)
				owners <- owner
				table.Release(testKey, owner)
			}()
			synctest.Wait()
		}
		table.Release(testKey, 1)
		if order := []uint64{<-owners, <-owners, <-owners, <-owners}; !slices.IsSorted(order) {
			t.Fatalf("order=%v: expected ascending priorities", order)
		}
	})
}

func TestGroupAtItsHomeWaitsOnlyForTheHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.TryAcquire(testKey, newTicket(1))
		go measureWait(t.Context(), table, testKey, 2)
		synctest.Wait()
		time.AfterFunc(time.Millisecond, func() { table.Release(testKey, 1) })
		group := Ticket{Owner: 3, Priority: 3, TTL: testTTL, IsHome: true}
		if isGranted, _ := table.Acquire(t.Context(), testKey, group, time.Now().Add(2*time.Millisecond)); !isGranted {
			t.Fatal("the group waited behind an older waiter")
		}
	})
}

func TestHolderGivesWayAfterItsTTLOrSoonerToAnOlderWaiter(t *testing.T) {
	for owner, expected := range map[uint64]time.Duration{6: testTTL, 4: testTTL / revocationDivisor, 5: 0} {
		synctest.Test(t, func(t *testing.T) {
			table := new(Table)
			table.TryAcquire(testKey, newTicket(5))
			if waitTime := measureWait(t.Context(), table, testKey, owner); waitTime != expected {
				t.Fatalf("owner=%d waited %v: expected %v", owner, waitTime, expected)
			}
		})
	}
}

func TestOlderWriterWinsACycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.TryAcquire(1, newTicket(1))
		table.TryAcquire(2, newTicket(2))
		go measureWait(t.Context(), table, 1, 2)
		measureWait(t.Context(), table, 2, 1)
		for hash := KeyHash(1); hash <= 2; hash++ {
			if isReserved, _ := table.CheckWrite(hash, 2); !isReserved {
				t.Fatalf("the younger writer may write key %d: expected the older one to hold it", hash)
			}
		}
	})
}

func TestAbandonedWaitIsNeverGranted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.TryAcquire(testKey, Ticket{Owner: 1, TTL: MaxTTL})
		canceled, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		time.AfterFunc(2*time.Millisecond, func() { table.Release(testKey, 3) })
		for index, ctx := range []context.Context{canceled, t.Context(), t.Context()} {
			if waitTime := measureWait(ctx, table, testKey, uint64(2+index)); waitTime >= 0 {
				t.Fatalf("wait %d was granted after %v", index, waitTime)
			}
		}
		table.Release(testKey, 1)
		if queue := table.shards[testKey].first; queue != nil {
			t.Fatalf("queue %+v remains: expected none", queue)
		}
	})
}

func TestUnreservedWriteWaitsOnlyForASoleHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.TryAcquire(testKey, newTicket(1))
		isReserved, released := table.CheckWrite(testKey, 0)
		if !isReserved || released == nil {
			t.Fatal("expected a reservation to wait for")
		}
		go measureWait(t.Context(), table, testKey, 2)
		synctest.Wait()
		if isReserved, released := table.CheckWrite(testKey, 0); !isReserved || released != nil {
			t.Fatal("expected a refusal behind a queue")
		}
		<-released
		time.Sleep(testTTL)
		if isReserved, _ := table.CheckWrite(testKey, 0); isReserved {
			t.Fatal("an expired reservation refuses a write")
		}
		if table.RemoveExpired(); table.shards[testKey].first != nil {
			t.Fatal("an expired reservation remains in memory")
		}
	})
}

func TestWaitersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.TryAcquire(testKey, Ticket{Owner: 1, TTL: MaxTTL})
		var waiters sync.WaitGroup
		defer waiters.Wait()
		for owner := range uint64(maxWaiterCount) {
			waiters.Go(func() { measureWait(t.Context(), table, testKey, 2+owner) })
		}
		synctest.Wait()
		_, err := table.Acquire(t.Context(), testKey, newTicket(1<<20), time.Now())
		if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
			t.Fatalf("err=%v: expected CODE_OVERLOADED", err)
		}
	})
}

func TestRankRisesWithPartnersAndDecays(t *testing.T) {
	table, payer := new(RankTable), HashKey([]byte("payer"))
	var payee KeyHash
	for index := range 20 {
		payee = HashKey(fmt.Append(nil, "payee", index))
		for range hotEventCount {
			if rank := table.GetRank(payee); rank != 0 {
				t.Fatalf("rank=%d before %d events: expected 0", rank, hotEventCount)
			}
			table.RecordContention(payer)
			table.RecordContention(payee)
		}
		table.RecordPartner(payer, payee)
		table.RecordPartner(payee, payer)
	}
	table.FinishInterval()
	if payerRank, payeeRank := table.GetRank(payer), table.GetRank(payee); payerRank <= payeeRank || payeeRank == 0 {
		t.Fatalf("payer has rank %d and payee %d: expected both hot and the payer higher", payerRank, payeeRank)
	}
	if table.FinishInterval(); table.GetRank(payer) != 0 {
		t.Fatal("a key without contention for two intervals is hot")
	}
}

func TestHolderOfAHotterHomeIsRevokedLateAndNeverByTheKeysOwnGroup(t *testing.T) {
	for isHome, expected := range map[bool]time.Duration{true: testTTL, false: testTTL - testTTL/revocationDivisor} {
		synctest.Test(t, func(t *testing.T) {
			table, startTime := new(Table), time.Now()
			table.TryAcquire(testKey, Ticket{Owner: 5, Priority: 5, TTL: testTTL, OutranksHome: true})
			older := Ticket{Owner: 4, Priority: 4, TTL: testTTL, IsHome: isHome}
			isGranted, _ := table.Acquire(t.Context(), testKey, older, startTime.Add(time.Second))
			if waitTime := time.Since(startTime); !isGranted || waitTime != expected {
				t.Fatalf("is_home=%t is_granted=%t after %v: expected a grant after %v", isHome, isGranted, waitTime, expected)
			}
		})
	}
}

func TestBatchesOfAnotherHomeAlternateWithOlderTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstBatchOwner = 10
		table, owners := new(Table), make(chan uint64, 6)
		table.TryAcquire(testKey, newTicket(1))
		for _, owner := range []uint64{2, 3, 4, 5, 10, 11} {
			go func() {
				ticket := newTicket(owner)
				ticket.IsInteractive = owner < firstBatchOwner
				if isGranted, _ := table.Acquire(t.Context(), testKey, ticket, time.Now().Add(time.Second)); isGranted {
					owners <- owner
				}
				table.Release(testKey, owner)
			}()
		}
		synctest.Wait()
		table.Release(testKey, 1)
		order, expected := []uint64{<-owners, <-owners, <-owners, <-owners, <-owners, <-owners}, []uint64{2, 10, 3, 11, 4, 5}
		if !slices.Equal(order, expected) {
			t.Fatalf("order=%v: expected %v", order, expected)
		}
	})
}

func TestHolderYieldsToABatchWhosePriorityBecomesOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, yieldingHomes := new(Table), make(chan []byte, 2)
		holder, competitor := newTicket(5), newTicket(6)
		holder.HomeKey, competitor.HomeKey = []byte("holder"), []byte("competitor")
		competitor.RequestYield = func(homeKey []byte) { yieldingHomes <- homeKey }
		table.TryAcquire(testKey, holder)
		go func() { _, _ = table.Acquire(t.Context(), testKey, competitor, time.Now().Add(time.Second)) }()
		synctest.Wait()
		if len(yieldingHomes) > 0 || !table.TryAcquire(testKey, holder) {
			t.Fatal("the holder with priority=5 yields to priority=6: expected it to keep the key")
		}
		if !table.UpdatePriority(testKey, competitor.Owner, 4) || len(yieldingHomes) != 1 || string(<-yieldingHomes) != "holder" {
			t.Fatal("UpdatePriority to priority=4: expected one RequestYield with the home key of the holder")
		}
		if table.TryAcquire(testKey, holder) || !table.IsHolder(testKey, competitor.Owner) {
			t.Fatal("the holder with priority=5 kept the key after a new request: expected priority=4 to hold it")
		}
	})
}
