package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	streamDiscards = 341
	// In one seed of each discardSeedPeriod, full stores discard their replicas among the faults.
	discardSeedPeriod, firstDiscardSeed = 11, 9
	// A snapshot of keptRowCount rows fits on a disk with criticalAvailableSize only without the replica that has all rows.
	discardRowCount, keptRowCount, discardRowSize = 36, 9, 64 << 10
	smallDiskSize, criticalAvailableSize          = 24 << 20, 480 << 10
	// proofTimeout covers GC, the offers, and the proof that follows them.
	proofTimeout       = time.Minute
	methodRaftSnapshot = transport.FirstRaftMethod + 5
)

func (s *simulation) hasDiscards() bool { return s.seed%discardSeedPeriod == firstDiscardSeed }

// prepareDiscards makes a minority of the first range's replicas lag on full disks, and returns when the first proof ends.
// The fault phase follows, and runs freeDisks. Until then, or until a fault replaces the filter, those stores receive no snapshot.
func (s *simulation) prepareDiscards() (freeDisks func(context.Context)) {
	if !s.hasDiscards() {
		return func(context.Context) {}
	}
	random, ctx := s.newRandom(streamDiscards), s.t.Context()
	s.changeDiscardRows(0, func(transaction *client.Transaction, key []byte) error {
		value := make([]byte, discardRowSize)
		_, _ = rand.NewChaCha8([32]byte{key[len(key)-1]}).Read(value)
		return transaction.SetValue(key, value)
	})
	target := directedTarget{key: []byte("a/discard"), database: s.clients[0]}
	s.requireNoError("find the followers", s.prepareTarget(ctx, random, &target))
	fullStores := target.followers[:s.getMinoritySize(testcluster.RoleStore)]
	for _, n := range fullStores {
		n.SetDiskCapacity(smallDiskSize)
		s.requireNoError("flush a checkpoint and resize the log", errors.Join(n.Stop(), n.Start(), s.cluster.WaitUntilHealthy(ctx)))
	}
	for _, n := range fullStores {
		s.fillSmallDisk(ctx, n)
	}
	s.changeDiscardRows(keptRowCount, (*client.Transaction).DeleteKey)
	proofContext, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	s.network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Method == transport.MethodCheckRange && frame.IsReply() {
			cancel()
		}
		isFullStore := slices.ContainsFunc(fullStores, func(n *testcluster.Node) bool { return n.Name == to })
		return simnet.Action{Drop: isFullStore && frame.Method == methodRaftSnapshot && proofContext.Err() != nil}
	})
	<-proofContext.Done()
	s.cluster.Logger.Warn("simulation: waited for the proof of a discard", "result", proofContext.Err()) // Meta may have moved the replicas.
	return func(ctx context.Context) {
		_ = retry.Sleep(ctx, drawDuration(random, 0, s.faultPhaseDuration)) // The end of ctx frees the disks too.
		s.network.SetFilter(nil)
		for _, n := range fullStores {
			n.SetDiskCapacity(0)
		}
	}
}

// changeDiscardRows calls changeRow in one transaction for each row from firstIndex on.
func (s *simulation) changeDiscardRows(firstIndex int, changeRow func(*client.Transaction, []byte) error) {
	for index := firstIndex; index < discardRowCount; index++ {
		_, err := s.clients[0].RunTransaction(s.t.Context(), func(transaction *client.Transaction) error {
			return changeRow(transaction, fmt.Appendf(nil, "a/discard/%c", 'A'+index))
		})
		s.requireNoError("change a row for a discard", err)
	}
}

// fillSmallDisk lets another program leave criticalAvailableSize to n.
func (s *simulation) fillSmallDisk(ctx context.Context, n *testcluster.Node) {
	var foreignSize uint64
	for range 2 { // A store that becomes full frees a part of its log.
		time.Sleep(2 * time.Second) // It reports its space.
		status, err := s.cluster.GetStatus(ctx)
		s.requireNoError("get the available space", err)
		index := slices.IndexFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.Address == n.Address })
		foreignSize += status.Stores[index].Statistics.AvailableBytes - criticalAvailableSize
		n.SetForeignSize(foreignSize)
	}
	time.Sleep(time.Second) // Its leader stops sending entries.
}
