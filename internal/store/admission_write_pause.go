package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file delays new rows in a span for a short time, so that a range deletion can catch up with steady writes. A
// pause is advisory: it lives in memory and may end at any time, which costs the deletion another attempt.

const maxWritePauseCount = 64

type writePause struct {
	id               uint64
	startKey, endKey []byte
	ended            <-chan struct{}
	end              context.CancelFunc
}

// writePauseTable holds the pauses of one store. Its zero value is ready.
type writePauseTable struct {
	mutex  sync.Mutex                   // Serializes the replacement of pauses.
	pauses atomic.Pointer[[]writePause] // Copied on write, so that a prewrite takes no lock.
}

func (t *writePauseTable) listPauses() []writePause {
	if pauses := t.pauses.Load(); pauses != nil {
		return *pauses
	}
	return nil
}

// updatePause starts or ends the pause of request. A pause also ends with lifetime.
func (t *writePauseTable) updatePause(lifetime context.Context, request *pb.PauseWritesRequest) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pauses := t.listPauses()
	hasID := func(pause writePause) bool { return pause.id == request.PauseId }
	switch index := slices.IndexFunc(pauses, hasID); {
	case index >= 0 && request.Span == nil:
		pauses[index].end()
	case index >= 0 || request.Span == nil: // A duplicate must not extend a pause.
	case len(pauses) >= maxWritePauseCount:
		return kv.NewError(pb.Code_CODE_OVERLOADED, "the store has %d write pauses, which is its limit", len(pauses))
	default:
		ctx, end := context.WithTimeout(lifetime, coordinator.MaxWritePause)
		pause := writePause{request.PauseId, bytes.Clone(request.Span.StartKey), bytes.Clone(request.Span.EndKey), ctx.Done(), end}
		t.pauses.Store(new(append(slices.Clip(pauses), pause)))
		context.AfterFunc(ctx, func() { t.removePause(pause.id) })
	}
	return nil
}

func (t *writePauseTable) removePause(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pauses.Store(new(slices.DeleteFunc(slices.Clone(t.listPauses()), func(pause writePause) bool { return pause.id == id })))
}

// delayWrite waits for the end of each current pause that isAffected selects. It ignores the pauses that start meanwhile,
// so it returns within coordinator.MaxWritePause.
func (t *writePauseTable) delayWrite(isAffected func(*writePause) bool) {
	pauses := t.listPauses()
	for index := range pauses {
		if isAffected(&pauses[index]) {
			<-pauses[index].ended
		}
	}
}

// overlapsKeys reports whether the pause covers one of the keys from firstKey to lastKey.
func (p *writePause) overlapsKeys(firstKey, lastKey []byte) bool {
	return bytes.Compare(lastKey, p.startKey) >= 0 && kv.IsBeforeEnd(firstKey, p.endKey)
}

// delayPrewrite does not delay deletes and locks, which leave no row.
func (t *writePauseTable) delayPrewrite(request *pb.PrewriteRequest) {
	t.delayWrite(func(pause *writePause) bool {
		return !request.IsDryRun && slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool {
			return mutation.Kind == pb.MutationKind_MUTATION_KIND_PUT && pause.overlapsKeys(mutation.Key, mutation.Key)
		})
	})
}

func (t *writePauseTable) delayLoad(firstKey, lastKey []byte) {
	t.delayWrite(func(pause *writePause) bool { return pause.overlapsKeys(firstKey, lastKey) })
}

func (s *store) servePauseWrites(_ context.Context, request *pb.PauseWritesRequest, _ *pb.Empty) error {
	return s.writePauses.updatePause(s.ctx, request)
}
