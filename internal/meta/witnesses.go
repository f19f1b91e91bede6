package meta

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The leader acknowledges an entry only when it is witnessed: every voter has it, or a quorum of the witnesses, which are
// stores, has saved log positions that cover it. A restarted member votes without an absent voter only once an intact witness
// of every such quorum has found its log position current. Neither wait has a timeout.

const (
	// voterWaitDuration is how long an entry waits for the last voter before the leader turns to the stores.
	voterWaitDuration  = 10 * time.Millisecond
	witnessTimeout     = 10 * time.Second // It ends a round, and so reports the stores with hung disks.
	minWitnessInterval = 200 * time.Microsecond
	maxWitnessInterval = 10 * time.Millisecond
	// overdueWaitDuration is about what remains of the oracle's bound when it requests the next.
	overdueWaitDuration = 400 * time.Millisecond
)

// witnessState lets all waiting requests share one round of calls to the stores.
type witnessState struct {
	isRoundActive  atomic.Bool
	witnessedIndex atomic.Uint64
	missingIDs     atomic.Pointer[[]kv.NodeID] // Of the last round, unless an entry has been witnessed since.
	overdueCount   atomic.Int32                // The requests that have been waiting for overdueWaitDuration.

	lastIntactUptimeMs uint64 // When no member lagged last, or the term began. Only runWitnessChanges uses it.
}

// listBlockingWitnesses returns the witnesses for which an overdue request waits. A round outlasts the requests that the last
// voter has released.
func (w *witnessState) listBlockingWitnesses() []kv.NodeID {
	if missingIDs := w.missingIDs.Load(); missingIDs != nil && w.overdueCount.Load() > 0 {
		return *missingIDs
	}
	return nil
}

type witnessResult struct {
	nodeID kv.NodeID
	err    error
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
	return l.waitForWitnessedIndex(ctx, l.getState().AppliedIndex)
}

func (l *leader) waitForWitnessedIndex(ctx context.Context, index uint64) error {
	startTime, isOverdue := time.Now(), false
	defer func() {
		if isOverdue {
			l.witnesses.overdueCount.Add(-1)
		}
	}()
	backoff := retry.Backoff{Initial: minWitnessInterval, Maximum: maxWitnessInterval}
	for l.witnesses.witnessedIndex.Load() < index {
		replicatedIndex, err := l.group.GetFullyReplicatedIndex(ctx, l.term)
		if err != nil {
			return multiraft.ErrOutcomeUnknown
		} else if replicatedIndex >= index {
			l.witnesses.missingIDs.Store(nil)
			return nil
		}
		if time.Since(startTime) >= voterWaitDuration && !l.witnesses.isRoundActive.Swap(true) {
			l.host.StartGoroutine(l.runWitnessRound)
		}
		if !isOverdue && time.Since(startTime) >= overdueWaitDuration {
			isOverdue = true
			l.witnesses.overdueCount.Add(1)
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
	positions := &pb.LogPositions{
		Positions:      l.listMemberPositions(), // They cover the acknowledgements of every entry of current.
		WitnessedEntry: &pb.EntryId{Term: current.AppliedTerm, Index: current.AppliedIndex},
	}
	// A voter may have restarted on an old disk, and asked the stores, before they saved positions. The barrier proves that a
	// quorum still holds the entries.
	if l.savePositionsOnQuorum(current, positions) && l.commitBarrier(l.ctx) == nil {
		l.witnesses.witnessedIndex.Store(current.AppliedIndex)
	}
}

// savePositionsOnQuorum reports whether a quorum of the witnesses of current has saved positions. It gives up after
// witnessTimeout, and when the witnesses change.
func (l *leader) savePositionsOnQuorum(current state.State, positions *pb.LogPositions) bool {
	ctx, cancel := context.WithTimeout(l.ctx, witnessTimeout)
	defer cancel()
	results, unansweredIDs := make(chan witnessResult), current.ListWitnesses()
	for _, nodeID := range unansweredIDs {
		// A store that counts as down may be waiting for this round to acknowledge its registration.
		if !l.host.StartGoroutine(func() { l.repeatWitnessCalls(ctx, nodeID, positions, results) }) {
			return false
		}
	}
	for savedIDs := []kv.NodeID(nil); current.ListMissingWitnesses(savedIDs) != nil; {
		select {
		case <-ctx.Done():
			l.witnesses.missingIDs.Store(new(current.ListMissingWitnesses(savedIDs)))
			return false
		case result := <-results:
			if !l.getState().HasSameWitnesses(current) {
				return false
			} else if slices.Contains(savedIDs, result.nodeID) {
				continue
			}
			unansweredIDs = slices.DeleteFunc(unansweredIDs, func(nodeID kv.NodeID) bool { return nodeID == result.nodeID })
			if result.err == nil {
				savedIDs = append(savedIDs, result.nodeID)
			} else {
				l.offerProxies(result.nodeID, savedIDs) // The store may still reach its peers, and so keep its ranges available.
			}
			if missingIDs := current.ListMissingWitnesses(slices.Concat(savedIDs, unansweredIDs)); missingIDs != nil {
				l.witnesses.missingIDs.Store(&missingIDs)
			}
		}
	}
	l.witnesses.missingIDs.Store(nil)
	return true
}

// repeatWitnessCalls calls the store nodeID until ctx ends, so that no hung store delays the next attempt at another. Once the
// store has saved positions, the calls only show selectWitnesses that it runs.
func (l *leader) repeatWitnessCalls(ctx context.Context, nodeID kv.NodeID, positions *pb.LogPositions, results chan<- witnessResult) {
	for interval := maxWitnessInterval; ; {
		var err error
		store := l.getState().GetNode(nodeID)
		if !l.isConfirmedByStore(nodeID) { // The save would replace the record that reveals an old disk.
			err = l.exchangePositions(ctx, store, nil)
		}
		if err == nil {
			err = l.exchangePositions(ctx, store, positions)
		}
		if err == nil {
			l.stores.recordWitnessAnswer(nodeID, l.clock.readUptimeMs())
			positions, interval = nil, probeInterval
		}
		if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) { // Otherwise the store is writing earlier positions.
			select {
			case results <- witnessResult{nodeID, err}:
			case <-ctx.Done():
			}
		}
		if retry.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (l *leader) commitBarrier(ctx context.Context) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_Barrier{}})
}

// addMissingWitnesses reports the witnesses for which the leader's requests wait.
func (b statusBuilder) addMissingWitnesses(witnesses *witnessState) {
	missingIDs := witnesses.listBlockingWitnesses()
	for _, nodeID := range b.current.ListWitnesses() {
		if slices.Contains(missingIDs, nodeID) {
			b.addProblem("no transaction can start, because a meta member lags and store %d at %s does not save meta's log "+
				"positions: restore either node; if the store's disk is lost for good, run `perkv node declare-lost %[1]d`",
				nodeID, b.current.GetNode(nodeID).GetAddress())
		}
	}
}
