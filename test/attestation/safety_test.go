package attestation

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestReaderDiscardsTheResponseOfADeposedLeader(t *testing.T) {
	for name, read := range map[string]readFunction{"get": readByGet, "multi-get": readByMultiGet, "scan": readByScan} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, testcluster.Config{}, read, func(f *fixture) {
				f.requireAttestedReads()
				f.deposeLeader(f.followers[0])
				f.requireStaleResponseIsDiscarded()
			})
		})
	}
}

func TestMultiGetDiscardsTheResponseOfOneRange(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByMultiGet, func(f *fixture) {
		f.SplitRanges("b")
		f.findReplicas()
		f.requireAttestedReads()
		f.deposeLeader(f.followers[0])
		f.requireStaleResponseIsDiscarded()
	})
}

func TestOneFollowerOfFiveReplicasIsNoQuorum(t *testing.T) {
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{ReplicaCount: 5}}
	runFixture(t, config, readByGet, func(f *fixture) {
		staleFollower := f.followers[0]
		f.preferFollower(staleFollower)
		f.requireAttestedReads()
		f.raftBlockedHosts.Store(staleFollower.Name, true)
		f.deposeLeader(f.followers[1])
		f.requireStaleResponseIsDiscarded()
	})
}

func TestReadDoesNotShareAQueryThatPrecedesItsTimestamp(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		f.preferFollower(f.followers[0])
		f.requireAttestedReads()
		f.holdsResponses.Store(true)
		var reads sync.WaitGroup
		defer reads.Wait()
		reads.Go(func() { _, _, _ = f.readValue(f.Context) }) // Its query is attested before the election, and stays in flight.
		f.deposeLeader(f.followers[1])
		f.unconfirmedCount.Store(0)
		reads.Go(func() {
			time.Sleep(10 * roundTripTime)
			f.holdsResponses.Store(false)
			f.Network.ReleaseHeldFrames()
		})
		f.requireStaleResponseIsDiscarded()
	})
}

func TestRemovedFollowerIsNoPartOfAQuorum(t *testing.T) {
	runFixture(t, testcluster.Config{StoreCount: 4}, readByGet, func(f *fixture) {
		removed, added := f.followers[0], scenario.ExcludeNodes(f.ListStores(), f.ListReplicaStores(key)...)[0]
		f.preferFollower(removed)
		f.requireAttestedReads()
		f.raftBlockedHosts.Store(removed.Name, true) // It keeps its replica, and attests the old term.
		f.Require(f.MoveReplica(f.Context, []byte(key), f.FindNodeID(removed), f.FindNodeID(added)))
		f.deposeLeader(f.followers[1])
		f.requireValue("new")
	})
}

func TestTermOfTheParentRangeDoesNotConfirmANewRange(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		f.requireAttestedReads()
		f.Require(f.SplitRange(f.Context, []byte("b"))) // The reader keeps the route and the voter list of the parent.
		f.moveLeaders(f.leader, "a", key)
		f.deposeLeader(f.followers[0]) // The parent keeps its term, which the followers attest.
		f.requireValue("new")
	})
}

func TestReaderLearnsOfASplitFromAResponse(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByMultiGet, func(f *fixture) {
		f.requireAttestedReads()
		f.SplitRanges("b")
		f.findReplicas()
		f.requireAttestedReads()
	})
}

func TestReadFailsWithoutAMajority(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		f.requireAttestedReads()
		snapshot, err := f.reader.OpenSnapshot(f.Context)
		f.Require(err)
		defer snapshot.Close()
		_, err = readByGet(f.Context, snapshot) // Its attestation does not serve a later call.
		f.Require(err)
		f.unconfirmedCount.Store(0)
		for _, follower := range f.followers {
			f.Network.IsolateHost(follower.Name)
		}
		value, err := readByGet(f.WithTimeout(time.Second), snapshot)
		if !errors.Is(err, context.DeadlineExceeded) || f.unconfirmedCount.Load() == 0 {
			t.Errorf("value=%q error=%v after %d unconfirmed responses: expected a timeout after one", value, err, f.unconfirmedCount.Load())
		}
	})
}

// The follower votes for the successor and then returns on a disk that lacks the vote, so it has the old term again. Its new
// nonce, its unfinished comparison with its peers and the terms that it skips each make it reject the query.
func TestFollowerOnAnOldDiskDoesNotAttest(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		follower, successor := f.followers[0], f.followers[1]
		f.preferFollower(follower)
		f.requireAttestedReads()
		// The follower must find no record of a later log position, or it would discard its replica.
		f.dropsPositions.Store(true)
		followerID := f.FindNodeID(follower)
		image := follower.CopyDisk()
		f.startHiddenTransfer(successor)
		f.Network.PartitionHosts([]string{scenario.ClientHost}, []string{f.leader.Name})
		f.SetValues("new", key)
		follower.RestoreDisk(image)
		// The old leader must not learn of the restart, which would invalidate its voter list.
		f.Network.PartitionHosts([]string{successor.Name, f.leader.Name}, []string{follower.Name})
		f.Require(follower.Start())
		f.requireRejections(follower, &pb.AttestRangeTermsRequest{}) // It waits until the follower serves.
		time.Sleep(100 * time.Millisecond)                           // The reader may dial again.
		f.rejectionCount.Store(0)
		if nodeID := f.FindNodeID(follower); nodeID != followerID {
			t.Fatalf("the follower has node_id=%d: expected it to keep node_id=%d and its replica", nodeID, followerID)
		}
		value, _, err := f.readValue(f.WithTimeout(5 * roundTripTime))
		if err == nil && value != "new" || f.unconfirmedCount.Load() == 0 || f.rejectionCount.Load() == 0 {
			t.Fatalf("value=%q error=%v after %d unconfirmed responses and %d rejections: expected that a rejection voids the old value",
				value, err, f.unconfirmedCount.Load(), f.rejectionCount.Load())
		}
	})
}

func TestFollowerAttestsOnlyItsReplicaIncarnationAndTerm(t *testing.T) {
	runFixture(t, testcluster.Config{}, readByGet, func(f *fixture) {
		follower := f.followers[0]
		list, voter := f.fetchVoter(follower)
		rangeID, replicaID, nonce, term := list.Route.Range.RangeId, voter.ReplicaId, voter.Nonce, list.Route.Term
		request := &pb.AttestRangeTermsRequest{
			RangeIds:   []uint64{rangeID, rangeID + 1, rangeID, rangeID, rangeID, rangeID},
			ReplicaIds: []uint64{replicaID, replicaID, replicaID + 1<<32, replicaID, replicaID, replicaID},
			Nonces:     []uint64{nonce, nonce, nonce, nonce + 2, 0, nonce},
			Terms:      []uint64{term, term, term, term, term, term - 1},
		}
		f.requireRejections(follower, request, 1, 2, 3, 4, 5)

		f.RestartNodes(follower)
		f.Require(f.WaitUntilHealthy(f.Context))
		f.requireRejections(follower, request, 0, 1, 2, 3, 4, 5)
		if newList, newVoter := f.fetchVoter(follower); newList.Id == list.Id || newVoter.Nonce == nonce {
			t.Errorf("the voter list after the restart is {%v}: expected another id and nonce than in {%v}", newList, list)
		}

		request.Terms = nil
		f.RequireCode(f.CallNode(f.Context, follower, transport.MethodAttestRangeTerms, request, nil), pb.Code_CODE_INVALID_ARGUMENT)
	})
}

func TestLeaderConfirmsUntilTheUpgradeIsFinalized(t *testing.T) {
	runFixture(t, testcluster.Config{IsUnfinalized: true}, readByGet, func(f *fixture) {
		f.Network.SetObserver(func(_, _ string, frame simnet.FrameInfo) {
			if frame.Method == transport.MethodAttestRangeTerms {
				t.Errorf("method=%d is used before the finalization", frame.Method)
			}
		})
		f.readRepeatedly(probeDuration)
		f.Network.SetObserver(func(string, string, simnet.FrameInfo) {})
		f.Require(f.FinalizeUpgrade(f.Context))
		f.findReplicas()
		f.requireAttestedReads()
	})
}
