package meta

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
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
	witnessTimeout     = 10 * time.Second // It ends a call to a hung disk, so that the next round asks the other stores again.
	minWitnessInterval = 200 * time.Microsecond
	maxWitnessInterval = 10 * time.Millisecond
)

// witnessState lets all waiting requests share one round of calls to the stores.
type witnessState struct {
	isRoundActive  atomic.Bool
	witnessedIndex atomic.Uint64
	missingIDs     atomic.Pointer[[]kv.NodeID] // Of the last round, unless an entry has been witnessed since.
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
	startTime := time.Now()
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
	ctx, cancel := context.WithTimeout(l.ctx, witnessTimeout)
	defer cancel()
	witnessIDs := current.ListWitnesses()
	results := make(chan kv.NodeID, len(witnessIDs)) // 0 for a failed call.
	for _, nodeID := range witnessIDs {
		// A store that counts as down may be waiting for this round to acknowledge its registration.
		if !l.host.StartGoroutine(func() {
			if l.savePositions(ctx, current.GetNode(nodeID), positions) != nil {
				nodeID = 0
			}
			results <- nodeID
		}) {
			return
		}
	}
	for savedIDs := []kv.NodeID(nil); current.ListMissingWitnesses(savedIDs) != nil; savedIDs = append(savedIDs, <-results) {
		if len(savedIDs) == len(witnessIDs) {
			l.witnesses.missingIDs.Store(new(current.ListMissingWitnesses(savedIDs)))
			return
		}
	}
	l.witnesses.missingIDs.Store(nil)
	// A voter may have restarted on an old disk, and asked the stores, before they saved positions. This commit proves that a
	// quorum still holds the entries.
	if l.commitBarrier(l.ctx) == nil {
		l.witnesses.witnessedIndex.Store(current.AppliedIndex)
	}
}

func (l *leader) commitBarrier(ctx context.Context) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_Barrier{}})
}

// addMissingWitnesses reports the witnesses for which the leader's requests wait.
func (b statusBuilder) addMissingWitnesses(witnesses *witnessState) {
	missingIDs := witnesses.missingIDs.Load()
	for _, nodeID := range b.current.ListWitnesses() {
		if missingIDs != nil && slices.Contains(*missingIDs, nodeID) {
			b.addProblem("no transaction can start, because a meta member lags and store %d at %s does not save meta's log "+
				"positions: restore either node; if the store's disk is lost for good, run `perkv node declare-lost %[1]d`",
				nodeID, b.current.GetNode(nodeID).GetAddress())
		}
	}
}

// savePositions repeats exchangePositions while store is writing earlier positions.
func (l *leader) savePositions(ctx context.Context, store *pb.NodeRecord, positions *pb.LogPositions) error {
	for {
		err := l.exchangePositions(ctx, store, positions)
		if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) || retry.Sleep(ctx, maxWitnessInterval) != nil {
			return err
		}
	}
}
