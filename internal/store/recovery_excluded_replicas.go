package store

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// An excluded replica may be the last copy of its keys, also of those that have split off since. The store deletes it only after a quorum
// has confirmed the leader of each of those keys, and while no recovery is unfinished. A snapshot that the replica blocks counts as such a
// confirmation and overrides an unfinished recovery, because its range may have no quorum without it. See journal/excluded-replicas.md.

const (
	// quorumProofTimeout bounds the wait for one leader, and excludedRetryInterval spaces the attempts.
	quorumProofTimeout    = time.Second
	excludedRetryInterval = 250 * time.Millisecond
	// replacementTTL is the time for which a rejected snapshot counts. Its sender repeats it sooner.
	replacementTTL = 10 * time.Second
)

// excludedReplicas holds the replicas that wait for their deletion. It is safe for concurrent use.
type excludedReplicas struct {
	isRecoveryFinished atomic.Bool // From the last response to a heartbeat, and false before the first.
	wakeup             chan struct{}

	mutex        sync.Mutex
	replicas     map[*replica]bool
	replacements map[kv.RangeID]blockedSnapshot // The snapshots that any local replica has blocked.
}

type blockedSnapshot struct {
	descriptor *pb.RangeDescriptor
	expiryTime time.Time
}

func newExcludedReplicas() *excludedReplicas {
	return &excludedReplicas{wakeup: make(chan struct{}, 1), replicas: map[*replica]bool{}, replacements: map[kv.RangeID]blockedSnapshot{}}
}

// addReplica implements multiraft.Config.RequestRemoval.
func (e *excludedReplicas) addReplica(stateMachine multiraft.StateMachine) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if r := stateMachine.(*replica); !e.replicas[r] {
		e.replicas[r] = true
		syncutil.SendSignal(e.wakeup)
	}
}

func (e *excludedReplicas) deleteReplica(r *replica) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.replicas, r)
}

func (e *excludedReplicas) listReplicas() []*replica {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(e.replicas), func(a, b *replica) int { return bytes.Compare(a.startKey, b.startKey) })
}

// recordReplacement notes that the store has rejected a snapshot of offered, because another range overlaps it.
func (e *excludedReplicas) recordReplacement(offered *pb.RangeDescriptor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deleteExpiredReplacements()
	e.replacements[offered.RangeId] = blockedSnapshot{offered, time.Now().Add(replacementTTL)}
}

func (e *excludedReplicas) deleteExpiredReplacements() {
	now := time.Now()
	maps.DeleteFunc(e.replacements, func(_ kv.RangeID, offered blockedSnapshot) bool { return !now.Before(offered.expiryTime) })
}

// listReplacements returns the newer ranges whose snapshots the replica with the descriptor local blocks.
func (e *excludedReplicas) listReplacements(local *pb.RangeDescriptor) (descriptors []*pb.RangeDescriptor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deleteExpiredReplacements()
	for rangeID, offered := range e.replacements {
		if rangeID != local.RangeId && offered.descriptor.Version > local.Version && kv.HasOverlap(offered.descriptor, local) {
			descriptors = append(descriptors, offered.descriptor)
		}
	}
	return descriptors
}

// deleteExcludedReplicas runs until the store stops.
func (s *store) deleteExcludedReplicas() {
	for s.ctx.Err() == nil {
		var proofs errgroup.Group
		proofs.SetLimit(maxConcurrentCheckCount)
		for _, r := range s.excluded.listReplicas() {
			proofs.Go(func() error { return s.deleteExcludedReplica(r) })
		}
		if err := proofs.Wait(); err != nil {
			s.logger.Debug("keeping an excluded replica, which may be the last copy of its keys", "error", err)
			_ = retry.Sleep(s.ctx, excludedRetryInterval) // The loop checks the context.
			continue
		}
		select {
		case <-s.excluded.wakeup:
		case <-s.ctx.Done():
		}
	}
}

// deleteExcludedReplica returns an error while a range may still need the data of r.
func (s *store) deleteExcludedReplica(r *replica) error {
	descriptor := r.view.Load().descriptor
	if view := s.replicas.findSameRange(descriptor); view == nil || view.replica != r { // A rebuild or a snapshot has replaced it.
		s.excluded.deleteReplica(r)
		return nil
	}
	blocksSnapshot := len(s.excluded.listReplacements(descriptor)) > 0
	if !blocksSnapshot && !s.excluded.isRecoveryFinished.Load() {
		return errors.New("meta has not confirmed that every recovery has finished")
	}
	if err := s.proveKeysReplicated(descriptor, descriptor.StartKey, blocksSnapshot); err != nil {
		return err
	}
	s.excluded.deleteReplica(r)
	r.group.CompleteRemoval()
	return nil
}

// proveKeysReplicated returns an error unless each key of local from startKey on has a confirmed leader or a blocked snapshot. If local
// blocks a snapshot, a newer replica on a running store suffices too: the quorums of two ranges may each need the snapshot that waits for the other.
func (s *store) proveKeysReplicated(local *pb.RangeDescriptor, startKey []byte, blocksSnapshot bool) (err error) {
	replacements := s.excluded.listReplacements(local)
	for key := startKey; ; {
		var covering *pb.RangeDescriptor
		if index := slices.IndexFunc(replacements, func(offered *pb.RangeDescriptor) bool { return kv.ContainsKey(offered, key) }); index >= 0 {
			covering = replacements[index]
		} else if blocksSnapshot {
			covering = s.findNewerReplica(local, key)
		}
		if covering == nil {
			if covering, err = s.confirmRangeLeader(key); err != nil {
				return err
			}
		}
		if key = covering.EndKey; len(key) == 0 || !kv.IsBeforeEnd(key, local.EndKey) {
			return nil
		}
	}
}

// findNewerReplica returns the descriptor of a follower on another store that holds key and has applied a split of local, or nil.
func (s *store) findNewerReplica(local *pb.RangeDescriptor, key []byte) *pb.RangeDescriptor {
	ctx, cancel := context.WithTimeout(s.ctx, quorumProofTimeout)
	defer cancel()
	if len(key) == 0 {
		key = []byte{0}
	}
	route, err := s.router.LocateKey(ctx, key)
	if err != nil {
		return nil
	}
	request := &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{{Keys: [][]byte{key}}}} // As in confirmRangeLeader.
	for _, other := range route.ListStores() {
		if other.GetNodeID() == s.nodeID {
			continue
		}
		err := s.router.CallStore(ctx, other, transport.MethodResolveLocks, request, &pb.Empty{})
		if !kv.HasCode(err, pb.Code_CODE_NOT_LEADER) {
			continue
		}
		for _, reported := range kv.ConvertError(err).Routes { // The rejection has the follower's own descriptor.
			newer := reported.Range
			isSplit := !bytes.Equal(newer.StartKey, local.StartKey) || !bytes.Equal(newer.EndKey, local.EndKey)
			if isSplit && newer.Version > local.Version && kv.ContainsKey(newer, key) {
				return newer
			}
		}
	}
	return nil
}

// confirmRangeLeader returns a descriptor that contains key, after a quorum has confirmed one leader for all keys from key to its end.
func (s *store) confirmRangeLeader(key []byte) (*pb.RangeDescriptor, error) {
	ctx, cancel := context.WithTimeout(s.ctx, quorumProofTimeout)
	defer cancel()
	for {
		route, err := s.router.LocateKey(ctx, key)
		if err != nil {
			return nil, err
		}
		call := &routing.Call{Method: transport.MethodResolveLocks, Response: &pb.Empty{}, Key: key, LastKey: getLastKey(route.Range.EndKey)}
		if len(call.LastKey) == 0 { // The range ends at the lowest valid key.
			return route.Range, nil
		} else if len(key) == 0 {
			call.Key = []byte{0}
		}
		// No lock has start_ts=0. A leader confirms a request without effects as a read, and only if it holds both keys.
		call.Request = &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{{Keys: [][]byte{call.Key, call.LastKey}}}}
		if err := s.router.Send(ctx, call); !errors.Is(err, routing.ErrRangeSplit) {
			return route.Range, err
		}
	}
}

// getLastKey returns the highest key of at most kv.MaxKeySize bytes below the exclusive endKey, which is empty if it is unbounded.
func getLastKey(endKey []byte) []byte {
	lastKey := bytes.Repeat([]byte{0xff}, kv.MaxKeySize)
	if size := copy(lastKey, endKey); size > 0 && lastKey[size-1] == 0 {
		return lastKey[:size-1]
	} else if size > 0 {
		lastKey[size-1]--
	}
	return lastKey
}
