package store

import (
	"bytes"
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// cachedReply is the answer to a single-key read while it waits for its confirmation.
type cachedReply struct {
	response  pb.GetResponse
	values    [1][]byte
	found     [1]bool
	view      *rangeView
	responder transport.Responder
	sample    requestSample
	send      func(error) // sendReply, bound once.
	buffer    [96]byte    // For a short value.
}

var cachedReplyPool syncutil.Pool[cachedReply]

func acquireCachedReply() *cachedReply {
	reply := cachedReplyPool.Get()
	if reply.send == nil {
		reply.response.Values, reply.response.Found, reply.send = reply.values[:], reply.found[:], reply.sendReply
	}
	return reply
}

// resetGetRequest keeps the memory of a list of one key.
func resetGetRequest(request *pb.GetRequest) {
	keys := request.Keys
	if request.Reset(); cap(keys) == 1 {
		clear(keys)
		request.Keys = keys[:0]
	}
}

// serveCachedGet answers a single-key read from the version cache without a goroutine hand-off, if it can.
func (s *store) serveCachedGet(request *pb.GetRequest, responder transport.Responder) bool {
	if len(request.Keys) != 1 {
		return false
	}
	view := s.replicas.findByKey(request.Keys[0])
	if view == nil || !view.isReady() {
		return false
	}
	reply := acquireCachedReply()
	value, found, isHit := view.columns.GetCachedValue(request.Keys[0], request.ReadTs, reply.buffer[:])
	if !isHit || !view.isCurrent() || request.ReadTs < s.getSafePoint() {
		cachedReplyPool.Put(reply)
		return false
	}
	reply.values[0], reply.found[0], reply.view, reply.responder = value, found, view, responder
	reply.sample = view.recordRead(request.Keys)
	view.group.ConfirmLeadership(view.leadership.Term, reply.send)
	return true
}

func (c *cachedReply) sendReply(confirmationError error) {
	c.responder.Reply(&c.response, c.view.convertRaftError(confirmationError))
	c.sample.finishSample()
	c.view, c.responder, c.sample = nil, transport.Responder{}, requestSample{}
	cachedReplyPool.Put(c)
}

func (s *store) serveGet(ctx context.Context, request *pb.GetRequest, response *pb.GetResponse) error {
	if err := validateKeys(request.Keys); err != nil {
		return err
	}
	for {
		view, err := s.findLeader(ctx, request.Keys...)
		if err != nil {
			return err
		}
		var sample requestSample
		if !request.IsBackground {
			sample = view.recordRead(request.Keys)
		}
		response.Values, response.Found = nil, nil
		options := mvcc.ReadOptions{ReadTS: request.ReadTs, BypassCache: request.IsBackground}
		err = view.runRead(ctx, options, func(options mvcc.ReadOptions) ([]*mvcc.Lock, error) {
			return view.readValues(request.Keys, options, response)
		})
		if err != errViewChanged { //nolint:errorlint // Never wrapped.
			sample.finishSample()
			return err
		}
	}
}

// readValues continues response. If a lock stops it, it returns that transaction's locks on the remaining keys.
func (v *rangeView) readValues(keys [][]byte, options mvcc.ReadOptions, response *pb.GetResponse) ([]*mvcc.Lock, error) {
	first, err := v.columns.GetValues(keys[len(response.Found):], options, response)
	if first == nil {
		return nil, err
	}
	return v.listTransactionLocks(first, keys[len(response.Found):]), nil
}

func (s *store) serveScan(ctx context.Context, request *pb.ScanRequest, response *mvcc.ScanPage) error {
	if !kv.IsBeforeEnd(request.StartKey, request.EndKey) {
		return nil
	}
	for {
		if err := s.scanRange(ctx, request, response); err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

// scanRange reads one page from the range in which the scan begins.
func (s *store) scanRange(ctx context.Context, request *pb.ScanRequest, response *mvcc.ScanPage) error {
	var located *rangeView
	if request.IsReverse {
		located = s.replicas.findByEndKey(request.EndKey)
	} else {
		located = s.replicas.findByKey(request.StartKey)
	}
	view, err := s.awaitLeader(ctx, located)
	if err != nil {
		return err
	}
	if view != located {
		return errViewChanged
	}
	clamped, boundary := clampScan(request, view.descriptor)
	var sample requestSample
	if !request.IsBackground {
		sample = view.recordRead([][]byte{clamped.StartKey})
	}
	options := mvcc.ReadOptions{ReadTS: request.ReadTs, BypassCache: true}
	err = view.runRead(ctx, options, func(options mvcc.ReadOptions) (locks []*mvcc.Lock, err error) {
		readPage := func() { locks, err = view.columns.Scan(clamped, options, response) }
		if request.IsBackground {
			s.scans.runPage(readPage)
		} else {
			readPage()
		}
		if len(response.Keys) >= partialPageRowCount {
			return nil, err // The next page starts at the lock, so these rows are not read twice.
		}
		return locks, err
	})
	if err == nil && !response.HasMore && boundary != nil {
		response.HasMore, response.ResumeKey = true, boundary
	}
	sample.finishSample()
	return err
}

// partialPageRowCount is the number of rows from which a page that a lock cut short is returned as it is.
const partialPageRowCount = 128

// clampScan limits request to descriptor's range. boundary is where the scan leaves the range, or nil if it does not.
func clampScan(request *pb.ScanRequest, descriptor *pb.RangeDescriptor) (clamped *pb.ScanRequest, boundary []byte) {
	switch {
	case request.IsReverse && bytes.Compare(request.StartKey, descriptor.StartKey) < 0:
		clamped = request.CloneVT()
		clamped.StartKey = descriptor.StartKey
		return clamped, descriptor.StartKey
	case !request.IsReverse && !kv.ContainsEndKey(descriptor, request.EndKey):
		clamped = request.CloneVT()
		clamped.EndKey = descriptor.EndKey
		return clamped, descriptor.EndKey
	}
	return request, nil
}

// runRead repeats read until it meets no lock. The leadership confirmation overlaps the first read and the look-up
// of its lock, and precedes every use of their results.
func (v *rangeView) runRead(ctx context.Context, options mvcc.ReadOptions,
	read func(mvcc.ReadOptions) ([]*mvcc.Lock, error),
) error {
	confirmation := v.startConfirmation()
	var commitsLater <-chan struct{}
	readAndLookUp := func() ([]*mvcc.Lock, error) {
		locks, err := read(options)
		if len(locks) > 0 {
			commitsLater = v.startLookup(locks[0], options.ReadTS)
		}
		return locks, err
	}
	locks, err := readAndLookUp()
	if confirmationError := v.awaitResult(confirmation); confirmationError != nil {
		return confirmationError
	}
	for {
		if !v.isCurrent() {
			return errViewChanged
		}
		if err != nil {
			return v.store.checkEngineError(err)
		}
		if err := v.store.checkSafePoint(options.ReadTS); err != nil || len(locks) == 0 {
			return err
		}
		if options.IgnoredStartTS == nil {
			options.IgnoredStartTS = make(map[kv.Timestamp]struct{})
		}
		if err := v.settleLocksForRead(ctx, locks, commitsLater, options); err != nil {
			return err
		}
		locks, err = readAndLookUp()
	}
}

func validateKeys(keys [][]byte) error {
	if len(keys) == 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "request has no keys")
	}
	for _, key := range keys {
		if err := kv.ValidateKey(key); err != nil {
			return err
		}
	}
	return nil
}
