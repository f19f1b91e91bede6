package restartsearch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const probeTimeout = time.Second

// keyPrefixes has a prefix in each range that the schedules create.
var keyPrefixes = []string{targetKey, "a", "g", "y"}

// acknowledgedWrite is a key that one transaction has set, or the name of a hold.
type acknowledgedWrite struct {
	key      string
	commitTS kv.Timestamp
}

// history holds what the admin host, which no fault cuts off, has received.
type history struct {
	mutex        sync.Mutex
	writeCount   int
	writes       []acknowledgedWrite
	maxTimestamp kv.Timestamp
	reserved     []kv.Timestamp                // See reserveTimestamps.
	voterLists   map[string]*pb.RangeVoterList // The last list that each store has returned for a key prefix.
}

func (h *history) listWrites() []acknowledgedWrite {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.writes)
}

// getTimestamp also checks that the timestamp exceeds all that were returned before the call.
func (r *run) getTimestamp(ctx context.Context) (kv.Timestamp, error) {
	r.history.mutex.Lock()
	previous := r.history.maxTimestamp
	r.history.mutex.Unlock()
	ts, err := r.Admin.Meta.GetTimestamp(ctx)
	if err == nil && ts <= previous {
		r.cancel(fmt.Errorf("repeated timestamp: ts=%d follows ts=%d", ts, previous))
	}
	r.history.mutex.Lock()
	defer r.history.mutex.Unlock()
	r.history.maxTimestamp = max(r.history.maxTimestamp, ts)
	return ts, err
}

// reserveTimestamps lets the next two writes commit on a leader that is cut off from meta. A leader asks meta about a commit timestamp
// above those that it has seen, so a write with a later one follows the reservation.
func (r *run) reserveTimestamps() {
	if r.isMeta {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
	defer cancel()
	r.history.setReserved(nil)
	var reserved []kv.Timestamp
	for range 4 {
		if ts, err := r.getTimestamp(ctx); err == nil {
			reserved = append(reserved, ts)
		}
	}
	if _, err := r.writeKey(ctx, targetKey); err == nil {
		r.history.setReserved(reserved)
	}
}

func (h *history) setReserved(reserved []kv.Timestamp) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.reserved = reserved
}

// takeTimestamp returns a reserved timestamp, or a new one.
func (r *run) takeTimestamp(ctx context.Context) (ts kv.Timestamp, err error) {
	r.history.mutex.Lock()
	if len(r.history.reserved) > 0 {
		ts, r.history.reserved = r.history.reserved[0], r.history.reserved[1:]
	}
	r.history.mutex.Unlock()
	if ts != 0 {
		return ts, nil
	}
	return r.getTimestamp(ctx)
}

// writeKey sets a new key with prefix, or a new hold in a run that is aimed at meta.
func (r *run) writeKey(ctx context.Context, prefix string) (write acknowledgedWrite, err error) {
	r.history.mutex.Lock()
	r.history.writeCount++
	write.key = fmt.Sprint(prefix, r.history.writeCount)
	r.history.mutex.Unlock()
	startTS, err := r.takeTimestamp(ctx)
	if err != nil {
		return write, err
	}
	if r.isMeta {
		hold := &pb.Hold{Name: write.key, Timestamp: startTS, RequestTs: startTS, TtlMs: uint64(time.Hour.Milliseconds())}
		err = r.Admin.Meta.Call(ctx, transport.MethodSetHold, hold, &pb.Empty{})
	} else {
		write.commitTS, err = r.commitKey(ctx, startTS, []byte(write.key))
	}
	if err == nil {
		r.history.mutex.Lock()
		defer r.history.mutex.Unlock()
		r.history.writes = append(r.history.writes, write)
	}
	return write, err
}

func (r *run) commitKey(ctx context.Context, startTS kv.Timestamp, key []byte) (kv.Timestamp, error) {
	prewrite := coordinator.Prewrite{StartTS: startTS, PrimaryKey: key, LockTTL: 3 * time.Second}
	if _, err := r.Admin.Coordinator.PrewriteKeys(ctx, prewrite, []*pb.Mutation{{Key: key, Value: key}}); err != nil {
		return 0, err
	}
	commitTS, err := r.takeTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	return r.Admin.Coordinator.CommitPrimary(ctx, startTS, commitTS, key)
}

// startWrite writes in the background, and returns a channel that is closed once the write has ended.
func (r *run) startWrite(prefix string) <-chan struct{} {
	done := make(chan struct{})
	r.goroutines.Go(func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
		defer cancel()
		if write, err := r.writeKey(ctx, prefix); err == nil {
			r.logStep("the write of key=%s is acknowledged", write.key)
		}
	})
	return done
}

// waitForWrite repeats writes with prefix until one is acknowledged, or timeout has passed.
func (r *run) waitForWrite(prefix string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return retry.WaitUntil(ctx, func() error {
		_, err := r.writeKey(ctx, prefix)
		return err
	})
}

func (r *run) listPrefixes() []string {
	if r.isMeta {
		return keyPrefixes[:1]
	}
	return keyPrefixes
}

// requireProgress requires a write to every group.
func (r *run) requireProgress() {
	for _, prefix := range r.listPrefixes() {
		r.requireWrite(prefix, "every node runs")
	}
}

func (r *run) requireWrite(prefix, reason string) {
	if err := r.waitForWrite(prefix, progressTimeout); err != nil {
		ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
		defer cancel()
		status, _ := r.GetStatus(ctx) // Without a meta leader it has no problems.
		key := r.findGroup(prefix)
		r.stopRun(fmt.Errorf("no progress: %v with voters=%v takes no write although %s: %.200v: problems=%.1500q",
			key, r.listVoters(key), reason, err, status.Problems))
	}
}

// checkAcknowledgedWrites requires that the cluster returns every acknowledged write.
func (r *run) checkAcknowledgedWrites() {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	if r.isMeta {
		if err := retry.WaitUntil(ctx, func() error { return r.probeMeta(ctx) }); err != nil {
			r.stopRun(fmt.Errorf("no progress: read the holds: %w", err))
		}
		return
	}
	for _, write := range r.history.listWrites() {
		_, isFound, err := r.Admin.Coordinator.GetValue(ctx, write.commitTS, []byte(write.key))
		if err != nil {
			r.stopRun(fmt.Errorf("no progress: read key=%s: %w", write.key, err))
		} else if !isFound {
			r.stopRun(fmt.Errorf("lost commit: key=%s is absent at its commit_ts", write.key))
		}
	}
}

// startProbes asks every node that may consider itself a leader for the last acknowledged write of each range.
func (r *run) startProbes() {
	startProbe := func(probe func(context.Context) error) {
		r.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
			defer cancel()
			_ = probe(ctx) // Only a wrong answer is a violation.
		})
	}
	if r.isMeta {
		startProbe(r.probeMeta)
		return
	}
	isProbed := map[byte]bool{}
	for _, write := range slices.Backward(r.history.listWrites()) {
		if !isProbed[write.key[0]] {
			isProbed[write.key[0]] = true
			for _, host := range r.selectRunning(r.listHosts(false)) {
				startProbe(func(ctx context.Context) error { return r.probeStore(ctx, host, write) })
			}
		}
	}
}

func (r *run) probeMeta(ctx context.Context) error {
	writes := r.history.listWrites()
	if _, err := r.getTimestamp(ctx); err != nil {
		return err
	}
	status, err := r.GetStatus(ctx)
	for _, write := range writes {
		if err == nil && !slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == write.key }) {
			r.cancel(fmt.Errorf("lost commit: the meta leader at %s lacks hold=%s", status.OracleLeaderAddress, write.key))
		}
	}
	return err
}

func (r *run) callNode(ctx context.Context, host string, method transport.Method, request, response transport.Message) error {
	return r.Admin.Pool.GetPeer(r.findNode(host).Address, transport.LaneRequest).Call(ctx, method, request, response, 0)
}

// probeStore reads write from host. If host has returned a voter list before, the probe collects the attestations as a client does.
func (r *run) probeStore(ctx context.Context, host string, write acknowledgedWrite) error {
	listKey := host + write.key[:1]
	r.history.mutex.Lock()
	list := r.history.voterLists[listKey]
	r.history.mutex.Unlock()
	request := &pb.GetRequest{
		ReadTs: write.commitTS, Keys: [][]byte{[]byte(write.key)}, VoterListId: max(1, list.GetId()), IsConfirmedByCaller: list != nil,
	}
	response := &pb.GetResponse{}
	if err := r.callNode(ctx, host, transport.MethodGet, request, response); err != nil {
		return err
	}
	if response.VoterList != nil {
		r.history.mutex.Lock()
		r.history.voterLists[listKey] = response.VoterList
		r.history.mutex.Unlock()
	}
	switch {
	case response.Found[0]:
	case !response.IsUnconfirmed:
		r.cancel(fmt.Errorf("stale read: %s reports key=%s as absent at its commit_ts", host, write.key))
	case r.collectAttestations(ctx, list) == nil:
		r.cancel(fmt.Errorf("stale attestation: a quorum attests term=%d of %s, which lacks key=%s", list.Route.Term, host, write.key))
	}
	return nil
}

func (r *run) collectAttestations(ctx context.Context, list *pb.RangeVoterList) error {
	var quorum kv.Quorum
	var attestedMask uint64
	for index, voter := range list.Voters {
		if voter.IsIncoming {
			quorum.IncomingMask |= 1 << index
		}
		if voter.IsOutgoing {
			quorum.OutgoingMask |= 1 << index
		}
		request := &pb.AttestRangeTermsRequest{
			RangeIds: []uint64{list.Route.Range.RangeId}, ReplicaIds: []uint64{voter.ReplicaId}, Nonces: []uint64{voter.Nonce},
			Terms: []uint64{list.Route.Term}, StoreEpoch: list.StoreEpoch,
		}
		response, host := &pb.AttestRangeTermsResponse{}, r.monitor.listHosts(voter.ReplicaId)[0]
		if voter.IsLeader || r.findNode(host).IsRunning() &&
			r.callNode(ctx, host, transport.MethodAttestRangeTerms, request, response) == nil && len(response.RejectedIndexes) == 0 {
			attestedMask |= 1 << index
		}
	}
	if !quorum.IsReached(attestedMask) {
		return errors.New("no quorum attests the term")
	}
	return nil
}
