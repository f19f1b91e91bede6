package store

import (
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
	if view == nil || !view.isReady() || view.checkRestoreRead(false, request.AcceptsFence) != nil {
		return false
	}
	reply := acquireCachedReply()
	value, found, isHit := view.columns.GetCachedValue(request.Keys[0], request.ReadTs, reply.buffer[:])
	isUnconfirmed, voterList := view.checkCallerVoters(request)
	if !isHit || !view.isCurrent() || request.ReadTs < s.getSafePoint() {
		cachedReplyPool.Put(reply)
		return false
	}
	reply.values[0], reply.found[0], reply.view, reply.responder = value, found, view, responder
	reply.sample = view.recordRead(request.Keys)
	if reply.response.IsUnconfirmed, reply.response.VoterList = isUnconfirmed, voterList; isUnconfirmed {
		reply.sendReply(nil)
	} else {
		view.group.ConfirmLeadership(view.leadership.Term, reply.send)
	}
	return true
}

func (c *cachedReply) sendReply(confirmationError error) {
	c.responder.Reply(&c.response, c.view.convertRaftError(confirmationError))
	c.sample.finishSample()
	c.view, c.responder, c.sample = nil, transport.Responder{}, requestSample{}
	cachedReplyPool.Put(c)
}

func (s *store) serveGet(
	ctx context.Context, request *pb.GetRequest, response *pb.GetResponse, memory *transport.ReplyMemory,
) error {
	if err := validateKeys(request.Keys); err != nil {
		return err
	}
	if err := s.checkDiskQueue(ctx); err != nil {
		return err
	}
	isPaced := s.isPacedGet(request)
	if isPaced {
		defer s.exemptRequest()()
	}
	for {
		view, err := s.findLeader(ctx, request.Keys...)
		if err != nil {
			return err
		}
		isExempt := request.IsRestore || len(request.Keys) == 1 && kv.IsRestoreMarker(request.Keys[0])
		if err := view.checkRestoreRead(isExempt, request.AcceptsFence); err != nil {
			return err
		}
		sample := view.recordGet(request)
		response.Values, response.Found = nil, nil
		options := mvcc.ReadOptions{ReadTS: request.ReadTs, IsBackground: request.IsBackground, SkipsPush: request.SkipsPush}
		read := func(options mvcc.ReadOptions) (locks []*mvcc.Lock, err error) {
			if isPaced {
				locks, err = view.readPacedValues(ctx, request.Keys, options, response)
			} else {
				locks, err = view.readValues(request.Keys, options, response)
			}
			if err != nil {
				response.Values, response.Found = nil, nil
			} else if memory.IsReserved() && len(response.Found) > 0 {
				return nil, nil // The next request waits for the locks, without the memory.
			}
			return locks, err
		}
		response.IsUnconfirmed, response.VoterList, err = view.runAttestedRead(ctx, request, memory, options, read)
		if err != errViewChanged { //nolint:errorlint // Never wrapped.
			view.recordValues(request, response.Values)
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
