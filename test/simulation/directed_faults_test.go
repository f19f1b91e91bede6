package simulation

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

const (
	streamDirectedFaults = 340
	directedFaultTimeout = time.Second
	// probeTimeout bounds a call that a correct cluster cannot complete. It exceeds a commit with the largest latency and sync delay.
	probeTimeout = 100 * time.Millisecond
)

// directedTarget is a key outside the history, a new client that has just written it, and the stores of its range.
type directedTarget struct {
	key       []byte
	database  *client.Client
	commitTS  client.Timestamp // Of the write.
	leader    *testcluster.Node
	followers []*testcluster.Node // In a random order.
}

// injectDirectedFaults runs the faults that need a request at one exact step, which the random ones seldom have. It requires that no other
// fault is active. A fault checks nothing if one of its calls fails.
func (s *simulation) injectDirectedFaults() {
	random := s.newRandom(streamDirectedFaults)
	for _, directed := range []struct {
		name   string
		inject func(context.Context, directedTarget) error
	}{
		{"duplicated commit", s.duplicateCommit},
		{"hung syncs on a majority", s.hangMajoritySyncs},
		{"feed on a deposed leader", s.watchDeposedLeader},
	} {
		ctx, cancel := context.WithTimeout(context.Background(), directedFaultTimeout)
		s.cluster.Logger.Warn("simulation: begin " + directed.name)
		database, err := s.cluster.NewClient(ctx, "directed")
		if err == nil {
			target := directedTarget{key: []byte("a/directed/" + directed.name), database: database}
			if err = s.prepareTarget(ctx, random, &target); err == nil {
				err = directed.inject(ctx, target)
			}
			database.Close()
		}
		s.cluster.Logger.Warn("simulation: end "+directed.name, "error", err)
		cancel()
	}
}

// prepareTarget writes target.key, and sets the remaining fields.
func (s *simulation) prepareTarget(ctx context.Context, random *rand.Rand, target *directedTarget) (err error) {
	if target.commitTS, err = writeValue(ctx, target.database, target.key, "old"); err != nil {
		return err
	}
	route, err := s.cluster.LocateKey(ctx, target.key)
	if err != nil {
		return err
	}
	for _, address := range route.Nodes {
		if n := s.cluster.FindNode(address.Address); address.NodeId == route.LeaderNodeId {
			target.leader = n
		} else if slices.Contains(route.Range.Membership.Voters, kv.FindReplica(route.Range.Membership, address.NodeId)) {
			target.followers = append(target.followers, n)
		}
	}
	if target.leader == nil {
		return fmt.Errorf("range_id=%d has no leader", route.Range.RangeId)
	}
	random.Shuffle(len(target.followers), func(a, b int) { target.followers[a], target.followers[b] = target.followers[b], target.followers[a] })
	return nil
}

func writeValue(ctx context.Context, database *client.Client, key []byte, value string) (client.Timestamp, error) {
	return database.RunTransaction(ctx, func(transaction *client.Transaction) error { return transaction.SetValue(key, []byte(value)) })
}

// duplicateCommit duplicates the commit request of a batch on the fast path, and drops its successful response, so that the client
// receives the response to the duplicate. The batch must apply once.
func (s *simulation) duplicateCommit(ctx context.Context, target directedTarget) error {
	s.network.SetFilter(func(_, _ string, frame simnet.FrameInfo) (action simnet.Action) {
		if frame.Method == transport.MethodCommitOperations {
			action.Duplicate, action.Drop = frame.Kind == transport.FrameRequest, frame.Kind == transport.FrameReply
		}
		return action
	})
	defer s.network.SetFilter(nil)
	counterKey := append(slices.Clone(target.key), "/counter"...)
	if _, err := target.database.ExecuteBatch(ctx, client.AddInt64(counterKey, 1)); err != nil {
		return err
	}
	snapshot, err := target.database.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	value, _, err := snapshot.GetValue(ctx, counterKey)
	if err == nil && !slices.Equal(value, binary.BigEndian.AppendUint64(nil, 1)) {
		s.t.Errorf("key=%q has value=%x after one batch with a duplicated request: expected 1", counterKey, value)
	}
	return err
}

// hangMajoritySyncs lets only a minority of followers sync. They would be a quorum with the leader's unsynced entry.
func (s *simulation) hangMajoritySyncs(ctx context.Context, target directedTarget) error {
	syncingStores := target.followers[:min(len(target.followers), s.getMinoritySize(testcluster.RoleStore))]
	for _, n := range s.listActiveNodesOfRole(testcluster.RoleStore) {
		if !slices.Contains(syncingStores, n) {
			n.HangSyncs()
			defer n.ResumeSyncs()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	commitTS, err := writeValue(ctx, target.database, target.key, "new")
	if err == nil {
		s.t.Errorf("key=%q has commit_ts=%d while only %d stores can sync: expected no commit without a quorum of syncs",
			target.key, commitTS, len(syncingStores))
	}
	return err
}

// watchDeposedLeader commits through a new leader while the old one receives no Raft message. A feed whose client still has the
// route to the old leader must not pass that commit.
func (s *simulation) watchDeposedLeader(ctx context.Context, target directedTarget) error {
	successorID, err := s.cluster.GetNodeID(ctx, target.followers[0])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var transfer sync.WaitGroup
	defer transfer.Wait()
	defer cancel()
	time.Sleep(probeTimeout) // The successor acknowledges the last entry, even if it is a lazy follower.
	s.network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.FirstRaftMethod && to == target.leader.Name}
	})
	defer s.network.SetFilter(nil)
	transfer.Go(func() { _ = s.cluster.TransferLeader(ctx, target.key, successorID) }) // The old leader cannot report the result.
	for leader := target.leader; leader == target.leader; {
		if err := retry.Sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
		if leader, err = s.cluster.FindRangeLeader(ctx, target.key); err != nil {
			return err
		}
	}
	writer, err := s.cluster.NewClient(ctx, "directed-writer")
	if err != nil {
		return err
	}
	defer writer.Close()
	commitTS, err := writeValue(ctx, writer, target.key, "new")
	if err != nil {
		return err
	}
	defer time.AfterFunc(probeTimeout, func() { s.network.SetFilter(nil) }).Stop()
	changeCount := 0
	for batch, err := range target.database.WatchChanges(ctx, target.key, append(slices.Clone(target.key), 0),
		client.WatchOptions{After: target.commitTS, Until: commitTS}) {
		if err != nil {
			return err
		}
		changeCount += len(batch.Changes)
	}
	if changeCount != 1 {
		s.t.Errorf("the feed of key=%q has change_count=%d in (%d, %d]: expected the commit at its end", target.key, changeCount, target.commitTS, commitTS)
	}
	return nil
}
