package metaclient

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxRelayedCount bounds the requests of other callers that wait in one Client.
const maxRelayedCount = 4096

// relayedRequest is another caller's part of a batch.
type relayedRequest struct {
	responder                       transport.Responder
	lastOffset                      uint32
	acceptsDirective                bool
	directiveTerm, directiveVersion uint64
}

// RelayTimestamps is the inline handler of MethodRelayTimestamps. The request joins a batch that has not been sent
// (invariant 1). It gets one attempt, unless a local caller waits for the same batch.
func (c *Client) RelayTimestamps(request *pb.GetTimestampsRequest, responder transport.Responder) bool {
	b, err := &c.batcher, validateCount(int(request.Count))
	b.mutex.Lock()
	if b.isClosed {
		err = ErrClosed
	} else if b.relayedCount >= maxRelayedCount {
		err = kv.NewError(pb.Code_CODE_OVERLOADED, "%d relayed timestamp requests wait for the oracle", maxRelayedCount)
	}
	if err != nil {
		b.mutex.Unlock()
		responder.Reply(nil, err)
		return true
	}
	batch, offset := b.joinBatch(request.Count)
	batch.relayed = append(batch.relayed, relayedRequest{
		responder: responder, lastOffset: offset + request.Count - 1, acceptsDirective: request.AcceptsDirective,
		directiveTerm: request.DirectiveTerm, directiveVersion: request.DirectiveVersion,
	})
	b.relayedCount++
	c.sendIfNewAndUnlock(offset)
	return true
}

// sendReply also passes directive on if it is newer than the caller's, which is how callers return to the leader.
func (r relayedRequest) sendReply(batch *timestampBatch, directive *pb.OracleDirective) {
	if batch.err != nil {
		r.responder.Reply(nil, batch.err)
		return
	}
	response := &pb.GetTimestampsResponse{LastTs: batch.firstTS + kv.Timestamp(r.lastOffset)}
	if r.acceptsDirective && isNewerDirective(directive, r.directiveTerm, r.directiveVersion) {
		response.Directive = directive
	}
	r.responder.Reply(response, nil)
}
