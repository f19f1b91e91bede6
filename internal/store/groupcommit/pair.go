package groupcommit

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file serves the batches of a pair, which package batch describes, at the leader of the partner. Their group is one transaction
// whose primary is the pair's anchor, so invariants 2 and 3 hold as at a shared home. A batch reports no failed operation:
// its client then sends it to its home, under a new id.

// maxPairCallCount bounds the batches that wait for one pair. A home serves more of them in one group.
const maxPairCallCount = batch.MaxMergedOperationCount

var errPairBacklog = kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "too many batches wait for the pair")

// pairCall is one batch of a pair. From joinQueue until its signalDone, response belongs to the goroutine that runs a group.
type pairCall struct {
	request   *pb.ExecuteBatchRequest
	response  *pb.ExecuteBatchResponse
	size      int
	signals   chan signal
	isInGroup bool // It belongs to the mutex of the pairTable.
}

func (c *pairCall) getQueuedKey() []byte { return c.request.Operations[c.request.HomeIndex].Key }

func (c *pairCall) getPartnerKey() []byte {
	return c.request.Operations[c.request.PartnerOperationNumber-1].Key
}

// pairTable holds the waiting calls by anchor key. The first of each queue runs the next group. It is safe for concurrent use.
type pairTable struct {
	mutex  sync.Mutex
	queues map[string][]*pairCall
}

// joinQueue returns false if the queue of c is full.
func (t *pairTable) joinQueue(c *pairCall) (isQueued bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[string(c.request.SharedHomeKey)]
	if len(queue) >= maxPairCallCount {
		return false
	}
	if len(queue) == 0 {
		c.signals <- signalLead
	}
	if t.queues == nil {
		t.queues = make(map[string][]*pairCall)
	}
	t.queues[string(c.request.SharedHomeKey)] = append(queue, c)
	return true
}

// listGroup returns leader and the calls behind it that can be merged with it. They stay in the queue until finishGroup.
func (t *pairTable) listGroup(leader *pairCall) []*pairCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue, operationCount, size := t.queues[string(leader.request.SharedHomeKey)], 1, len(leader.request.SharedHomeKey)
	for index, c := range queue {
		operationCount, size = operationCount+len(c.request.Operations), size+c.size
		if operationCount > batch.MaxMergedOperationCount || size > batch.MaxMergedSize ||
			!bytes.Equal(c.getQueuedKey(), leader.getQueuedKey()) || !bytes.Equal(c.getPartnerKey(), leader.getPartnerKey()) {
			return slices.Clone(queue[:index])
		}
		c.isInGroup = true
	}
	return slices.Clone(queue)
}

// leaveQueue removes c from its queue, and returns false if c runs the next group or has joined one.
func (t *pairTable) leaveQueue(c *pairCall) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[string(c.request.SharedHomeKey)]
	index := slices.Index(queue, c)
	if index <= 0 || c.isInGroup {
		return false
	}
	t.queues[string(c.request.SharedHomeKey)] = slices.Delete(queue, index, index+1)
	return true
}

// finishGroup removes calls, a result of listGroup, wakes them, and starts the next group.
func (t *pairTable) finishGroup(calls []*pairCall) {
	t.mutex.Lock()
	anchorKey := string(calls[0].request.SharedHomeKey)
	if queue := slices.Delete(t.queues[anchorKey], 0, len(calls)); len(queue) > 0 {
		t.queues[anchorKey] = queue
		queue[0].signals <- signalLead
	} else {
		delete(t.queues, anchorKey)
	}
	t.mutex.Unlock()
	for _, c := range calls {
		c.signals <- signalDone
	}
}

// executePair is ExecuteBatch for a request with a partner.
func (e *Executor) executePair(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) (err error) {
	c, operations := &pairCall{request: request, response: response, signals: make(chan signal, 1)}, request.Operations
	if request.BatchId == 0 || int(request.HomeIndex) >= len(operations) || int(request.PartnerOperationNumber) > len(operations) ||
		!batch.IsSmall(operations) || !batch.IsMergeable(operations) || bytes.Equal(c.getQueuedKey(), c.getPartnerKey()) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "batch has batch_id=%d, home_index=%d and partner_operation_number=%d of %d: "+
			"expected an oracle timestamp, and two keys of a small batch",
			request.BatchId, request.HomeIndex, request.PartnerOperationNumber, len(operations))
	}
	if c.size, err = batch.ValidateOperations(operations); err != nil {
		return err
	}
	if err := kv.ValidateKey(request.SharedHomeKey); err != nil {
		return err
	}
	if err := e.Host.CheckLeader(ctx, c.getPartnerKey()); err != nil {
		return err
	}
	switch {
	case e.Ranks.GetRank(reservation.HashKey(c.getPartnerKey())) >= request.HomeRank:
		response.IsRedirected = true
		e.setPairRanks(c, 0)
	case !e.pairs.joinQueue(c):
		c.setFailure(errPairBacklog)
	default:
		e.Host.AddQueuedBatches(1)
		defer e.Host.AddQueuedBatches(-1)
		return e.waitForPairGroup(ctx, c)
	}
	return nil
}

// waitForPairGroup returns nil once c has its response, and an error if ctx has ended before c joined a group.
func (e *Executor) waitForPairGroup(ctx context.Context, c *pairCall) error {
	for expired := ctx.Done(); ; {
		select {
		case next := <-c.signals:
			if next == signalDone {
				return nil
			}
			e.runPairGroup(c)
		case <-expired:
			if expired = nil; e.pairs.leaveQueue(c) {
				return transport.ErrRequestExpired
			}
		}
	}
}

// runPairGroup commits leader and the calls that have arrived once the partner is reserved.
func (e *Executor) runPairGroup(leader *pairCall) {
	calls, result, err := e.commitPairGroup(leader)
	if batch.IsStaleRoute(err) && e.Host.IsLeader(leader.getPartnerKey()) { // A store uses few of its cached routes.
		calls, result, err = e.commitPairGroup(leader)
	}
	for index, c := range calls {
		if err != nil {
			c.setFailure(err)
			continue
		}
		count := len(c.request.Operations)
		c.response.CommitTs, c.response.Sequence = result.CommitTs, uint32(index)
		c.response.Values, result.Values = result.Values[:count:count], result.Values[count:]
		e.setPairRanks(c, 1+result.QueuedKeyRank)
	}
	if err == nil {
		e.Host.RecordGroup(leader.request.SharedHomeKey, len(calls))
	}
	e.pairs.finishGroup(calls)
}

// commitPairGroup makes one attempt. After an error without CODE_OUTCOME_UNKNOWN, it has had no effect.
func (e *Executor) commitPairGroup(leader *pairCall) (calls []*pairCall, result *pb.ExecuteBatchResponse, err error) {
	ctx, partnerKey := e.Host.GetCallContext(), leader.getPartnerKey()
	merged := batch.MergedBatch{ReservationOwner: leader.request.BatchId}
	defer e.Host.ReleaseKeys(ctx, &pb.ReleaseKeysRequest{Keys: [][]byte{partnerKey}, Owner: merged.ReservationOwner}, nil) //nolint:errcheck // It cannot fail.
	merged.StartTS, err = e.reservePartner(ctx, leader)
	if calls = e.pairs.listGroup(leader); err != nil {
		return calls, nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "reserve partner_key=%.64q: %v", partnerKey, err) // The code of a probe is not that of the batch.
	}
	merged.HasHotPartner = e.Ranks.GetRank(reservation.HashKey(partnerKey)) > 0
	for _, c := range calls {
		merged.Requests = append(merged.Requests, c.request)
	}
	result, err = merged.Commit(ctx, e.Router, e.coordinator)
	return calls, result, err
}

// reservePartner returns a start timestamp above the commits of the reserved partner. A quorum first confirms the leader of the anchor:
// a commit that is sent to a failed one would leave the partner locked until that range recovers.
func (e *Executor) reservePartner(ctx context.Context, leader *pairCall) (startTS kv.Timestamp, err error) {
	request, startTime := leader.request, time.Now()
	e.Meta.StartPrefetch()
	for _, operation := range request.Operations { // The fast path uses only cached routes whose last request has succeeded.
		route, err := e.Router.LocateKey(ctx, operation.Key)
		if err == nil && route.HasFailed() {
			err = e.coordinator.ConfirmLeader(ctx, operation.Key, request.BatchId)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := e.coordinator.ConfirmLeader(ctx, request.SharedHomeKey, request.BatchId); err != nil {
		return 0, err
	}
	ttl := min(minReservationTTL+4*max(e.Host.GetExpectedLockTime(), time.Since(startTime)), maxReservationTTL)
	reserve := &pb.ReserveKeysRequest{
		Keys: [][]byte{leader.getPartnerKey()}, Owner: request.BatchId, Priority: cmp.Or(request.Priority, request.BatchId),
		TtlMs:   kv.ConvertToMilliseconds(ttl),
		HomeKey: leader.getQueuedKey(), HomeRank: request.HomeRank,
	}
	response := new(pb.ReserveKeysResponse)
	if err := checkReservation(response, 1, e.Host.ReserveKeys(ctx, reserve, response)); err != nil {
		return 0, err
	}
	return e.Meta.GetPrefetchedTimestamp(ctx, response.Keys[0].ReadTs)
}

// setFailure reports err as an unknown outcome, as a delay after which the client repeats the pair, or as a conflict after which the client uses the home.
func (c *pairCall) setFailure(err error) {
	code := pb.Code_CODE_WRITE_CONFLICT
	if kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
		code = pb.Code_CODE_OUTCOME_UNKNOWN
	} else if batch.IsDelay(err) {
		code = pb.Code_CODE_UNAVAILABLE
	}
	c.response.Failure = kv.NewError(code, "the group of batch_id=%d has failed: %v", c.request.BatchId, err)
}

// setPairRanks teaches the client the ranks of the pair. encodedQueuedRank is an element of pb.ExecuteBatchResponse.Ranks.
func (e *Executor) setPairRanks(c *pairCall, encodedQueuedRank uint32) {
	ranks := make([]uint32, len(c.request.Operations))
	ranks[c.request.HomeIndex] = encodedQueuedRank
	ranks[c.request.PartnerOperationNumber-1] = 1 + e.Ranks.GetRank(reservation.HashKey(c.getPartnerKey()))
	c.response.Ranks = ranks
}
