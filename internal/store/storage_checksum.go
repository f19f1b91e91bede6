package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// checksumStartTimeout is how long a replica may take to reach the checksum command in its log.
	checksumStartTimeout = 5 * time.Second
	checksumTimeout      = time.Minute
	maxStoredChecksums   = 256
)

// checksumResult is one replica's part of a consistency check. checksum and err are set before done is closed.
type checksumResult struct {
	checkID  uint64
	done     chan struct{}
	checksum uint64
	err      error
}

// checksumTable keeps the most recent results until the leader collects them.
type checksumTable struct {
	mutex   sync.Mutex
	results []*checksumResult
}

func (t *checksumTable) addResult(checkID uint64) *checksumResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := &checksumResult{checkID: checkID, done: make(chan struct{})}
	t.results = append(t.results[max(len(t.results)-maxStoredChecksums, 0):], result)
	return result
}

func (t *checksumTable) findResult(checkID uint64) *checksumResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range t.results {
		if result.checkID == checkID {
			return result
		}
	}
	return nil
}

// startChecksum captures the replica at the command's log index and hashes it in the background.
func (r *replica) startChecksum(command *pb.ChecksumCommand) {
	view := r.store.replicas.findByKey(r.startKey)
	if view == nil || view.replica != r || !r.group.HasReplayedLog() {
		return // The engine may hold the effects of later entries.
	}
	computeChecksum := r.columns.OpenChecksum(command.SafePoint, command.OutcomeSafePoint)
	result := r.store.checksums.addResult(command.CheckId)
	r.store.tasks.Go(func() {
		defer close(result.done)
		result.checksum, result.err = computeChecksum(r.store.ctx)
	})
}

func (s *store) serveGetChecksum(ctx context.Context, request *pb.GetChecksumRequest, response *pb.ReplicaChecksum) error {
	response.NodeId = s.nodeID
	result := s.checksums.findResult(request.CheckId)
	for deadline := time.Now().Add(checksumStartTimeout); result == nil; result = s.checksums.findResult(request.CheckId) {
		if time.Now().After(deadline) || s.discards.withholdsChecksums.Load() || retry.Sleep(ctx, 10*time.Millisecond) != nil {
			return kv.NewError(pb.Code_CODE_NOT_FOUND, "replica of range_id=%d has not applied the check", request.RangeId)
		}
	}
	<-result.done
	if s.discards.withholdsChecksums.Load() {
		return kv.NewError(pb.Code_CODE_DISK_FULL, "%v", errDiscarding)
	}
	response.Checksum = result.checksum
	return result.err
}

func (s *store) serveCheckRange(ctx context.Context, request *pb.CheckRangeRequest, response *pb.CheckRangeResponse) error {
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	// No replica has collected above the read safe point, unless a whole GC round passes before it applies the command.
	command := &pb.ChecksumCommand{CheckId: rand.Uint64(), SafePoint: s.getSafePoint(), OutcomeSafePoint: s.getChecksumOutcomeSafePoint()}
	if err := view.proposeMessage(commandChecksum, command); errors.Is(err, errViewChanged) {
		return s.newInterruptedError()
	} else if err != nil {
		return err
	}
	view.group.AnnounceCommitIndex()
	response.Range = view.descriptor
	s.addresses.fetchAddresses(s.getCallContext()) // A voter may just have moved to another address.
	var requests sync.WaitGroup
	for _, voter := range view.descriptor.Membership.Voters {
		result := &pb.ReplicaChecksum{NodeId: kv.GetNodeID(voter)}
		response.Replicas = append(response.Replicas, result)
		requests.Go(func() {
			request := &pb.GetChecksumRequest{RangeId: view.descriptor.RangeId, CheckId: command.CheckId}
			var err error
			if result.Checksum, err = s.fetchChecksum(ctx, result.NodeId, request); err != nil {
				result.Failure = err.Error()
			}
		})
	}
	requests.Wait()
	response.IsConsistent = !slices.ContainsFunc(response.Replicas, func(result *pb.ReplicaChecksum) bool {
		return result.Failure != "" || result.Checksum != response.Replicas[0].Checksum
	})
	return nil
}

func (s *store) fetchChecksum(ctx context.Context, nodeID kv.NodeID, request *pb.GetChecksumRequest) (uint64, error) {
	address, answer := s.addresses.waitForAddress(ctx, nodeID), new(pb.ReplicaChecksum)
	peer := s.pool.GetPeer(address, transport.LaneBulk)
	wasProxied := peer.IsProxied()
	err := peer.Call(ctx, transport.MethodGetChecksum, request, answer, checksumTimeout)
	// A proxy reports its last connection failure, however old, and peer then returns to the direct connection.
	if err != nil && wasProxied && !peer.IsProxied() && !errors.Is(err, transport.ErrTimeout) {
		err = peer.Call(ctx, transport.MethodGetChecksum, request, answer, checksumTimeout)
	}
	if err != nil {
		return 0, err
	}
	if answer.NodeId != nodeID {
		return 0, fmt.Errorf("address %s serves node_id=%d: expected node_id=%d", address, answer.NodeId, nodeID)
	}
	return answer.Checksum, nil
}
