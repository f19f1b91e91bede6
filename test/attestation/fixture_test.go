package attestation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	readerHost    = "reader"
	key           = "k"
	roundTripTime = 2 * time.Millisecond
	// placementDuration covers the moves and leader transfers with which meta follows a start or a split.
	placementDuration = 3 * time.Second
	// probeDuration covers two of the probes with which a client measures the stores that it does not select.
	probeDuration = 1100 * time.Millisecond
)

// readFunction returns the value of key in snapshot.
type readFunction func(ctx context.Context, snapshot *client.Snapshot) (string, error)

func readByGet(ctx context.Context, snapshot *client.Snapshot) (string, error) {
	value, _, err := snapshot.GetValue(ctx, []byte(key))
	return string(value), err
}

// readByMultiGet sends one request of two keys, or two requests if the key space is split at "b".
func readByMultiGet(ctx context.Context, snapshot *client.Snapshot) (string, error) {
	values, err := snapshot.GetValues(ctx, scenario.ConvertKeys([]string{"a", key}))
	return string(values[key]), err
}

func readByScan(ctx context.Context, snapshot *client.Snapshot) (string, error) {
	for row, err := range snapshot.ScanRange(ctx, []byte(key), nil, client.ScanOptions{Limit: 1}) {
		return string(row.Value), err
	}
	return "", errors.New("the scan has no row")
}

// fixture is a cluster in which key has the value "old". Scenario.Client writes, and reader only reads.
type fixture struct {
	*scenario.Scenario
	reader    *client.Client
	read      readFunction
	leader    *testcluster.Node   // Of key, at the last findReplicas.
	followers []*testcluster.Node // Likewise.

	unconfirmedCount atomic.Int64 // The unconfirmed responses of leader to reader.
	rejectionCount   atomic.Int64 // The responses of followers to reader that reject a query.
	holdsResponses   atomic.Bool  // The stores' responses to reader wait for ReleaseHeldFrames.
	dropsPositions   atomic.Bool  // The heartbeats to meta and the forwarded calls, which carry log positions, are lost.
	raftBlockedHosts sync.Map     // The keys are the hosts that receive no Raft message.
}

func runFixture(t *testing.T, config testcluster.Config, read readFunction, script func(*fixture)) {
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.Network.SetDefaultLink(simnet.Link{Latency: roundTripTime / 2})
		s.SetValues("old", key)
		reader, err := s.NewClient(s.Context, readerHost)
		s.Require(err)
		f := &fixture{Scenario: s, reader: reader, read: read}
		f.findReplicas()
		script(f)
	})
}

// findReplicas waits for placement, and sets leader and followers. Meta then transfers no leadership.
func (f *fixture) findReplicas() {
	f.Network.SetFilter(nil)
	time.Sleep(placementDuration)
	leader := f.FindLeader(key)
	f.leader, f.followers = leader, scenario.ExcludeNodes(f.ListReplicaStores(key), leader)
	f.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if from == leader.Name && to == readerHost && isUnconfirmedResponse(frame) {
			f.unconfirmedCount.Add(1)
		}
		isAttestation := frame.Method == transport.MethodAttestRangeTerms && frame.Kind == transport.FrameReply
		if from != leader.Name && to == readerHost && isAttestation && len(frame.Payload) > 0 {
			f.rejectionCount.Add(1)
		}
		_, isRaftBlocked := f.raftBlockedHosts.Load(to)
		isFromStore := slices.Contains([]transport.Method{transport.MethodGet, transport.MethodAttestRangeTerms}, frame.Method)
		isBalancing := frame.Method == transport.MethodTransferLeader && strings.HasPrefix(from, string(testcluster.RoleMeta))
		hasPositions := frame.Method == transport.MethodStoreHeartbeat || frame.Method == transport.MethodForward
		return simnet.Action{
			Drop: isBalancing || hasPositions && f.dropsPositions.Load() ||
				isRaftBlocked && frame.Method == transport.FirstRaftMethod,
			Hold: to == readerHost && isFromStore && f.holdsResponses.Load(),
		}
	})
}

func isUnconfirmedResponse(frame simnet.FrameInfo) bool {
	var response interface {
		UnmarshalVT([]byte) error
		GetIsUnconfirmed() bool
	} = &pb.GetResponse{}
	if frame.Method == transport.MethodScan {
		response = &pb.ScanResponse{}
	} else if frame.Method != transport.MethodGet {
		return false
	}
	return frame.Kind == transport.FrameReply && response.UnmarshalVT(frame.Payload) == nil && response.GetIsUnconfirmed()
}

// readValue reads key in a new snapshot. The duration excludes the timestamp.
func (f *fixture) readValue(ctx context.Context) (string, time.Duration, error) {
	snapshot, err := f.reader.OpenSnapshot(ctx)
	if err != nil {
		return "", 0, err
	}
	defer snapshot.Close()
	startTime := time.Now()
	value, err := f.read(ctx, snapshot)
	return value, time.Since(startTime), err
}

func (f *fixture) requireValue(expected string) time.Duration {
	f.T.Helper()
	value, latency, err := f.readValue(f.Context)
	if f.Require(err); value != expected {
		f.T.Fatalf("key=%q has value=%q: expected %q", key, value, expected)
	}
	return latency
}

// readRepeatedly reads for duration, and returns the latencies.
func (f *fixture) readRepeatedly(duration time.Duration) (latencies []time.Duration) {
	f.T.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
		latencies = append(latencies, f.requireValue("old"))
	}
	return latencies
}

// requireAttestedReads reads until the reader has measured the stores, and then requires a read without the leader's confirmation.
func (f *fixture) requireAttestedReads() {
	f.T.Helper()
	f.readRepeatedly(probeDuration)
	f.unconfirmedCount.Store(0)
	if latency := f.requireValue("old"); f.unconfirmedCount.Swap(0) == 0 || latency > roundTripTime {
		f.T.Fatalf("a read took %v: expected an unconfirmed response within the round trip of %v", latency, roundTripTime)
	}
}

// preferFollower makes follower the store that responds to the reader first.
func (f *fixture) preferFollower(follower *testcluster.Node) {
	f.Network.SetLink(readerHost, follower.Name, simnet.Link{})
	f.Network.SetLink(follower.Name, readerHost, simnet.Link{Latency: roundTripTime / 20})
}

// startHiddenTransfer makes successor lead the range of key. The old leader receives no Raft message from then on, so it keeps
// serving its term.
func (f *fixture) startHiddenTransfer(successor *testcluster.Node) {
	request := &pb.TransferLeaderRequest{Key: []byte(key), NodeId: f.FindNodeID(successor)}
	time.Sleep(100 * time.Millisecond) // The leader receives the last acknowledgements.
	f.raftBlockedHosts.Store(f.leader.Name, true)
	_ = f.CallNode(f.WithTimeout(20*roundTripTime), f.leader, transport.MethodTransferLeader, request, nil) // It times out.
}

// deposeLeader is startHiddenTransfer, after which successor commits the value "new".
func (f *fixture) deposeLeader(successor *testcluster.Node) {
	f.startHiddenTransfer(successor)
	// A new client takes its route from the directory.
	f.Require(retry.WaitUntil(f.Context, func() error {
		leader, err := f.FindRangeLeader(f.Context, []byte(key))
		if err == nil && leader != successor {
			err = fmt.Errorf("the directory lists leader=%s: expected %s", leader.Name, successor.Name)
		}
		return err
	}))
	writer, err := f.NewClient(f.Context, scenario.ClientHost)
	f.Require(err)
	f.Client = writer
	f.SetValues("new", key)
	// Only a serving leader answers a keep-alive with CODE_NOT_FOUND.
	err = f.CallNode(f.Context, f.leader, transport.MethodKeepAlive, &pb.KeepAliveRequest{PrimaryKey: []byte(key)}, nil)
	f.RequireCode(err, pb.Code_CODE_NOT_FOUND)
}

// requireStaleResponseIsDiscarded requires that the reader returns the new value, although the old leader has sent it the old one.
func (f *fixture) requireStaleResponseIsDiscarded() {
	f.T.Helper()
	if f.requireValue("new"); f.unconfirmedCount.Load() == 0 {
		f.T.Fatal("the deposed leader sent no unconfirmed response: expected one")
	}
}

// moveLeaders makes store the leader of the ranges of keys.
func (f *fixture) moveLeaders(store *testcluster.Node, keys ...string) {
	for _, key := range keys {
		f.Require(f.TransferLeader(f.Context, []byte(key), f.FindNodeID(store)))
	}
}

// fetchVoter returns the current voter list for key, and its entry for store.
func (f *fixture) fetchVoter(store *testcluster.Node) (*pb.RangeVoterList, *pb.Voter) {
	request := &pb.GetRequest{ReadTs: f.GetTimestamp(), Keys: [][]byte{[]byte(key)}, VoterListId: kv.UnknownVoterListID}
	response, nodeID := &pb.GetResponse{}, f.FindNodeID(store)
	f.Require(f.CallNode(f.Context, f.FindLeader(key), transport.MethodGet, request, response))
	voters := response.VoterList.Voters
	return response.VoterList, voters[slices.IndexFunc(voters, func(v *pb.Voter) bool { return kv.GetNodeID(v.ReplicaId) == nodeID })]
}

func (f *fixture) requireRejections(store *testcluster.Node, request *pb.AttestRangeTermsRequest, expectedIndexes ...uint32) {
	f.T.Helper()
	response := &pb.AttestRangeTermsResponse{}
	f.Require(retry.WaitUntil(f.Context, func() error { // A restart resets the connection.
		return f.CallNode(f.Context, store, transport.MethodAttestRangeTerms, request, response)
	}))
	if !slices.Equal(response.RejectedIndexes, expectedIndexes) {
		f.T.Fatalf("rejected_indexes=%v: expected %v", response.RejectedIndexes, expectedIndexes)
	}
}
