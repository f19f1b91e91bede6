package meta

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted member votes without an absent voter once a majority of the stores has found its log position current.
// That is safe because the leader acknowledges an entry only when it is witnessed: every voter has it, or half of the
// stores have saved log positions that cover it. If too few stores can, the leader first commits LacksWitnesses, which
// voids their majority: waiting for them would stop the oracle after the loss of one zone.

const (
	// voterWaitDuration is how long an entry waits for the last voter before the leader turns to the stores.
	voterWaitDuration  = 10 * time.Millisecond
	witnessTimeout     = 400 * time.Millisecond
	minWitnessInterval = 200 * time.Microsecond
	maxWitnessInterval = 10 * time.Millisecond
)

// witnessState lets all waiting requests share one round of calls to the stores.
type witnessState struct {
	isRoundActive  atomic.Bool
	witnessedIndex atomic.Uint64
}

// listWitnesses returns the stores that have run and are not retired, without those that are down and unused. Other
// stores count while they are down: a restarted member may reach only those.
func listWitnesses(current state.State) (witnesses []*pb.NodeRecord) {
	for record := range current.ListStores() {
		if !state.IsRetired(record) && current.GetPosition(record.NodeId) != nil &&
			!current.FindDownStore(record.NodeId).GetIsUnused() {
			witnesses = append(witnesses, record)
		}
	}
	return witnesses
}

// markUnusedStores sets IsUnused in the stores of a tick. The mark lasts while the store is down, since it then gets no
// replicas.
func (l *leader) markUnusedStores(current state.State, downStores []*pb.DownStore) {
	for _, store := range downStores {
		store.IsUnused = current.FindDownStore(store.NodeId).GetIsUnused() || l.directory.IsStoreUnused(store.NodeId)
	}
}

// requireWitnesses is requireLeader for a request whose effect must survive an old disk.
func requireWitnesses[Request, Response any](
	s *Server, serve func(*leader, context.Context, *Request, *Response) error,
) serveFunc[Request, Response] {
	return requireLeader(s, func(l *leader, ctx context.Context, request *Request, response *Response) error {
		if err := serve(l, ctx, request, response); err != nil {
			return err
		}
		return l.waitForWitnesses(ctx)
	})
}

// waitForWitnesses returns once every applied entry is witnessed.
func (l *leader) waitForWitnesses(ctx context.Context) error {
	index, startTime := l.getState().AppliedIndex, time.Now()
	backoff := retry.Backoff{Initial: minWitnessInterval, Maximum: maxWitnessInterval}
	for l.witnesses.witnessedIndex.Load() < index {
		replicatedIndex, err := l.group.GetFullyReplicatedIndex(ctx, l.term)
		if err != nil {
			return multiraft.ErrOutcomeUnknown
		} else if replicatedIndex >= index {
			return nil
		}
		if time.Since(startTime) >= voterWaitDuration && !l.witnesses.isRoundActive.Swap(true) {
			l.host.StartGoroutine(l.runWitnessRound)
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runWitnessRound asks the stores to save the members' positions, and then raises witnessedIndex.
func (l *leader) runWitnessRound() {
	defer l.witnesses.isRoundActive.Store(false)
	current := l.getState()
	positions := l.listMemberPositions() // They cover the acknowledgements of every entry of current.
	witnesses := listWitnesses(current)
	results, pendingCount := make(chan error, len(witnesses)), 0
	for _, store := range witnesses {
		if current.FindDownStore(store.NodeId) != nil {
			continue
		}
		if pendingCount++; !l.host.StartGoroutine(func() { results <- l.savePositions(store, positions) }) {
			return
		}
	}
	missingCount := (len(witnesses) + 1) / 2
	for ; missingCount > 0 && pendingCount > 0; pendingCount-- {
		if <-results == nil {
			missingCount--
		}
	}
	// A voter may have restarted on an old disk, and asked the stores, before they saved positions. This commit also proves
	// that a quorum still holds the entries.
	command := &pb.MetaCommand_SetLacksWitnesses{SetLacksWitnesses: missingCount > 0}
	if l.proposeCommand(l.ctx, &pb.MetaCommand{Command: command}) == nil {
		l.witnesses.witnessedIndex.Store(current.AppliedIndex)
	}
}

// savePositions repeats exchangePositions, for up to witnessTimeout, while store is writing earlier positions.
func (l *leader) savePositions(store *pb.NodeRecord, positions []*pb.LogPosition) error {
	ctx, cancel := context.WithTimeout(l.ctx, witnessTimeout)
	defer cancel()
	for {
		err := l.exchangePositions(ctx, store, positions)
		if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) || retry.Sleep(ctx, maxWitnessInterval) != nil {
			return err
		}
	}
}
