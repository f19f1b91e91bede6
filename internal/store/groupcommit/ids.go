package groupcommit

import (
	"context"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	idBucketBits = 14
	idsPerBucket = 7 // With its mutex, a bucket fills one cache line.
)

// idFilter admits each batch id at most once, in constant memory. A bucket keeps its highest ids and refuses every id
// below them, so forgetting an id never admits it again. A new id is refused only if it arrives after roughly 50,000
// higher ones.
type idFilter [1 << idBucketBits]struct {
	mutex sync.Mutex
	ids   [idsPerBucket]kv.Timestamp
}

// admitID records id and reports whether it is certain to be new.
func (f *idFilter) admitID(id kv.Timestamp) bool {
	bucket := &f[id*0x9e3779b97f4a7c15>>(64-idBucketBits)]
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	lowest := slices.Min(bucket.ids[:])
	if id < lowest || slices.Contains(bucket.ids[:], id) {
		return false
	}
	bucket.ids[slices.Index(bucket.ids[:], lowest)] = id
	return true
}

// AdmitNewIDs makes AdmitID pass the ids that the oracle issues from now on. The caller has registered the
// handler: an older id may have been refused for the lack of one, or executed by a previous process.
func (e *Executor) AdmitNewIDs(ctx context.Context) {
	for backoff := routing.NewBackoff(); ctx.Err() == nil; _ = backoff.Wait(ctx) {
		if ts, err := e.Meta.GetTimestamp(ctx); err == nil {
			e.minID.Store(ts)
			return
		}
	}
}

// AdmitID records id, which is a batch id or the start timestamp of a one-phase commit, and reports whether it is certain to be new.
func (e *Executor) AdmitID(id kv.Timestamp) bool {
	minID := e.minID.Load()
	return minID != 0 && id > minID && e.ids.admitID(id)
}

// RefuseDuplicate answers request with an unknown outcome if its id may have arrived before. It runs before anything
// else can refuse the request: a refused id must stay without effect, and an executed one must not be refused.
func (e *Executor) RefuseDuplicate(request *pb.ExecuteBatchRequest, responder transport.Responder) bool {
	id := request.BatchId
	if id == 0 || e.AdmitID(id) {
		return false
	}
	responder.Reply(&pb.ExecuteBatchResponse{
		Failure: kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "batch_id=%d may be a duplicate: resolve it", id),
	}, nil)
	return true
}
