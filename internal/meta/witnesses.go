package meta

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted member votes without an absent voter once a majority of the stores has found its log position current.
// That is safe because the leader acknowledges an entry only when it is witnessed: every voter has it, or half of the
// stores have saved log positions that cover it.

const (
	// voterWaitDuration is how long an entry waits for the last voter before the leader turns to the stores.
	voterWaitDuration  = 10 * time.Millisecond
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

// runWitnessRound asks the stores to save the members' positions, and raises witnessedIndex if enough of them do.
func (l *leader) runWitnessRound() {
	defer l.witnesses.isRoundActive.Store(false)
	current := l.getState()
	positions := l.listMemberPositions() // They cover the acknowledgements of every entry of current.
	all := listWitnesses(current)
	results := make(chan error, len(all))
	for _, store := range all {
		if !l.host.StartGoroutine(func() { results <- l.exchangePositions(store, positions) }) {
			return
		}
	}
	missingCount := (len(all) + 1) / 2
	for remainingCount := len(all); missingCount > 0 && remainingCount >= missingCount; remainingCount-- {
		if <-results == nil {
			missingCount--
		}
	}
	// A voter may have restarted on an old disk, and asked the stores, before they saved positions. A later commit proves
	// that a quorum still holds the entries.
	if missingCount == 0 && l.proposeCommand(l.ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RaiseOracleBound{}}) == nil {
		l.witnesses.witnessedIndex.Store(current.AppliedIndex)
	}
}
