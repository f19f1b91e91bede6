package store

import (
	"context"
	"math/rand/v2"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// voterList is the immutable list with which callers confirm the reads of one term, membership and span of a range. Package
// routing describes the protocol.
type voterList struct {
	message *pb.RangeVoterList
	voters  *multiraft.VoterList
}

// readRequest is a pb.GetRequest or a pb.ScanRequest.
type readRequest interface {
	GetVoterListId() uint64
	GetIsConfirmedByCaller() bool
}

// getVoterList returns the current list of the view. It returns nil if the replica no longer serves the view's term, or if
// other stores may not attest yet.
func (v *rangeView) getVoterList() *voterList {
	previous, epoch := v.voterList.Load(), v.store.epochs.storeEpoch.Load()
	if previous != nil && previous.message.Route.Range == v.descriptor && previous.message.Route.Term == v.leadership.Term &&
		previous.message.StoreEpoch == epoch && previous.voters.IsCurrent() {
		return previous
	}
	if !v.store.features.IsActive(version.ReadAttestations) || !v.isCurrent() {
		return nil
	}
	voters := v.group.ListVoters(v.leadership.Term)
	if voters == nil {
		return nil
	}
	id := max(rand.Uint64(), kv.UnknownVoterListID+1)
	list := &voterList{&pb.RangeVoterList{Id: id, Route: v.getRoute(), Voters: voters.Voters, StoreEpoch: epoch}, voters}
	if !v.voterList.CompareAndSwap(previous, list) {
		return nil
	}
	return list
}

// checkCallerVoters compares the voter list that request names with the view's. If isUnconfirmed, the caller's attestations
// confirm what was read before this call, provided that the view is still current. Otherwise the leader must confirm its term.
// update is the list for the response, or nil.
func (v *rangeView) checkCallerVoters(request readRequest) (isUnconfirmed bool, update *pb.RangeVoterList) {
	listID := request.GetVoterListId()
	if listID == 0 {
		return false, nil
	}
	switch list := v.getVoterList(); {
	case list == nil:
		return false, nil
	case list.message.Id != listID:
		return false, list.message
	default:
		return request.GetIsConfirmedByCaller(), nil
	}
}

// runAttestedRead is runRead, but leaves the confirmation to a caller that offers it. The first two results are those of
// checkCallerVoters after the last read.
func (v *rangeView) runAttestedRead(ctx context.Context, request readRequest, memory *transport.ReplyMemory,
	options mvcc.ReadOptions, read func(mvcc.ReadOptions) ([]*mvcc.Lock, error),
) (isUnconfirmed bool, update *pb.RangeVoterList, err error) {
	if isUnconfirmed, update = v.checkCallerVoters(request); isUnconfirmed {
		if err := v.readPastLocks(ctx, memory, options, read, nil); err != nil {
			return false, nil, err
		}
		isUnconfirmed, update = v.checkCallerVoters(request)
		if isUnconfirmed && v.isCurrent() {
			return true, nil, nil
		}
	}
	return false, update, v.runRead(ctx, memory, options, read)
}

// serveAttestRangeTerms runs on the connection's reader goroutine. It touches neither a disk nor an event loop.
func (s *store) serveAttestRangeTerms(request *pb.AttestRangeTermsRequest, responder transport.Responder) bool {
	queryCount := len(request.RangeIds)
	if len(request.ReplicaIds) != queryCount || len(request.Nonces) != queryCount || len(request.Terms) != queryCount {
		responder.Reply(nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"request has %d range_ids, %d replica_ids, %d nonces and %d terms: expected equal counts",
			queryCount, len(request.ReplicaIds), len(request.Nonces), len(request.Terms)))
		return true
	}
	if request.StoreEpoch < s.epochs.storeEpoch.Load() {
		clear(request.Nonces) // No incarnation has the nonce 0, so every query is rejected.
	}
	if rejectedIndexes := s.host.AttestTerms(request); len(rejectedIndexes) > 0 {
		responder.Reply(&pb.AttestRangeTermsResponse{RejectedIndexes: rejectedIndexes}, nil)
	} else {
		responder.Reply(nil, nil)
	}
	return true
}

// resetAttestRequest keeps the memory of a request of ordinary size.
func resetAttestRequest(request *pb.AttestRangeTermsRequest) {
	const maxRetainedCount = 1024
	rangeIDs, replicaIDs, nonces, terms := request.RangeIds[:0], request.ReplicaIds[:0], request.Nonces[:0], request.Terms[:0]
	if request.Reset(); max(cap(rangeIDs), cap(replicaIDs), cap(nonces), cap(terms)) <= maxRetainedCount {
		request.RangeIds, request.ReplicaIds, request.Nonces, request.Terms = rangeIDs, replicaIDs, nonces, terms
	}
}
