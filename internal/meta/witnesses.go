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
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The leader acknowledges an entry only when it is witnessed: a write quorum of the witnesses, which are stores, has saved log
// positions of the members that cover it. That every voter has the entry is not enough, because all their disks may be rolled
// back. A restarted member counts only once a read quorum of the witnesses, which intersects each write quorum, has found its
// log current. Neither wait has a timeout.
//
// Three places enforce the rule: requireLeader for requests, RaiseBound for timestamps, and getWitnessedState for whatever a
// heartbeat response tells a store to act on.

const (
	witnessTimeout = 10 * time.Second // It ends a round, and so reports the stores with hung disks.
	// minRoundInterval bounds the rate at which a witness syncs. After maxRoundInterval a round starts without a request, for the
	// sake of getWitnessedState.
	minRoundInterval = 10 * time.Millisecond
	maxRoundInterval = 300 * time.Millisecond
	// The delay before a failed call to a witness is repeated grows from minWitnessRetryDelay to maxWitnessRetryDelay.
	minWitnessRetryDelay = time.Millisecond
	maxWitnessRetryDelay = 20 * time.Millisecond
	// overdueWaitDuration is about what remains of the oracle's bound when it requests the next.
	overdueWaitDuration = 400 * time.Millisecond
)

// witnessedVersion is the result of one round of calls to the witnesses.
type witnessedVersion struct {
	state      state.State   // Its MetaState is nil before the first round of the term.
	superseded chan struct{} // It is closed when the next round has succeeded, or the term has ended.
}

// witnessState lets all waiting requests share one round of calls to the witnesses.
type witnessState struct {
	witnessed      atomic.Pointer[witnessedVersion] // Nil once the term has ended.
	requestedIndex atomic.Uint64                    // The highest index for which a request has waited.
	wake           chan struct{}
	missingIDs     atomic.Pointer[[]kv.NodeID] // The witnesses that the current round lacks, or nil.
	overdueCount   atomic.Int32                // The requests that have been waiting for overdueWaitDuration.

	lastIntactUptimeMs uint64 // When no member lagged last, or the term began. Only runWitnessChanges uses it.
}

func (w *witnessState) initialize() {
	w.wake = make(chan struct{}, 1)
	w.witnessed.Store(&witnessedVersion{superseded: make(chan struct{})})
}

// getWitnessedState returns the newest state that no rollback of meta's disks can revert unnoticed. isKnown is false before the
// first round of the term.
func (w *witnessState) getWitnessedState() (witnessed state.State, isKnown bool) {
	if version := w.witnessed.Load(); version != nil {
		witnessed = version.state
	}
	return witnessed, witnessed.MetaState != nil
}

// listBlockingWitnesses returns the witnesses for which an overdue request waits.
func (w *witnessState) listBlockingWitnesses() []kv.NodeID {
	if missingIDs := w.missingIDs.Load(); missingIDs != nil && w.overdueCount.Load() > 0 {
		return *missingIDs
	}
	return nil
}

// waitForIndex returns once the applied entry at index is witnessed, or multiraft.ErrOutcomeUnknown if the term ends first.
func (w *witnessState) waitForIndex(ctx context.Context, index uint64) error {
	for requested := w.requestedIndex.Load(); requested < index && !w.requestedIndex.CompareAndSwap(requested, index); {
		requested = w.requestedIndex.Load()
	}
	syncutil.SendSignal(w.wake)
	overdueTimer := time.NewTimer(overdueWaitDuration)
	defer overdueTimer.Stop()
	for version := w.witnessed.Load(); version != nil; version = w.witnessed.Load() {
		if version.state.GetAppliedIndex() >= index {
			return nil
		}
		select {
		case <-version.superseded:
		case <-overdueTimer.C:
			w.overdueCount.Add(1)
			defer w.overdueCount.Add(-1)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return multiraft.ErrOutcomeUnknown
}

// waitForRequest returns once a request waits for an entry that is not witnessed, or after maxRoundInterval.
func (w *witnessState) waitForRequest(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxRoundInterval)
	defer cancel()
	for ctx.Err() == nil && w.requestedIndex.Load() <= w.witnessed.Load().state.GetAppliedIndex() {
		select {
		case <-w.wake:
		case <-ctx.Done():
		}
	}
}

// waitForWitnesses returns once every applied entry is witnessed.
func (l *leader) waitForWitnesses(ctx context.Context) error {
	return l.witnesses.waitForIndex(ctx, l.getState().AppliedIndex)
}

// runWitnessRounds is the only writer of witnessState.witnessed.
func (l *leader) runWitnessRounds(ctx context.Context) {
	defer func() { close(l.witnesses.witnessed.Swap(nil).superseded) }()
	for ctx.Err() == nil {
		startTime, current := time.Now(), l.getState()
		positions := &pb.LogPositions{
			Positions:      l.listMemberPositions(), // They cover the acknowledgements of every entry of current.
			WitnessedEntry: &pb.EntryId{Term: current.AppliedTerm, Index: current.AppliedIndex, LeaderNonce: l.getLeaderNonce(current)},
			MetaSummary:    current.EncodeSummary(),
		}
		// Saved positions of a second history would replace the records that reveal it.
		if l.waitForConfirmedVoters(ctx) != nil {
			return
		}
		// A voter may have restarted on an old disk, and asked the stores, before they saved positions. The barrier proves that a
		// quorum still holds the entries.
		if l.savePositionsOnQuorum(ctx, current, positions) && l.commitBarrier(ctx) == nil && l.waitForConfirmedVoters(ctx) == nil {
			close(l.witnesses.witnessed.Swap(&witnessedVersion{current, make(chan struct{})}).superseded)
		}
		_ = retry.Sleep(ctx, minRoundInterval-time.Since(startTime))
		l.witnesses.waitForRequest(ctx)
	}
}

// getLeaderNonce returns the nonce of the leader that has written the last entry of current. The first round of a term can precede its first tick.
func (l *leader) getLeaderNonce(current state.State) uint64 {
	if current.AppliedTerm == l.term && current.IsActive(version.TermLeaders) {
		return l.host.GetPosition().GetNonce()
	}
	return current.GetLeaderNonce(current.AppliedTerm)
}

type witnessResult struct {
	nodeID kv.NodeID
	err    error
}

// savePositionsOnQuorum reports whether a write quorum of the witnesses of current has saved positions. It gives up after
// witnessTimeout, and when the witnesses change.
func (l *leader) savePositionsOnQuorum(ctx context.Context, current state.State, positions *pb.LogPositions) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	results, unansweredIDs := make(chan witnessResult), current.ListWitnessesAndLostStores()
	for _, nodeID := range unansweredIDs {
		// A store that counts as down may be waiting for this round to acknowledge its registration.
		if !l.host.StartGoroutine(func() { l.repeatWitnessCalls(ctx, nodeID, positions, results) }) {
			return false
		}
	}
	ticker, startTime := time.NewTicker(probeInterval), time.Now()
	defer ticker.Stop()
	for savedIDs := []kv.NodeID(nil); l.listMissingWitnesses(ctx, current, savedIDs) != nil; {
		select {
		case <-ctx.Done():
			l.witnesses.missingIDs.Store(new(l.listMissingWitnesses(l.termContext, current, savedIDs)))
			return false
		case <-ticker.C:
			if !l.getState().HasSameWitnesses(current) {
				return false
			}
		case result := <-results:
			if slices.Contains(savedIDs, result.nodeID) {
				continue
			}
			unansweredIDs = slices.DeleteFunc(unansweredIDs, func(nodeID kv.NodeID) bool { return nodeID == result.nodeID })
			if result.err == nil {
				savedIDs = append(savedIDs, result.nodeID)
			} else if time.Since(startTime) >= probeInterval {
				l.offerProxies(result.nodeID, savedIDs) // The store may still reach its peers, and so keep its ranges available.
			}
			if missingIDs := l.listMissingWitnesses(ctx, current, slices.Concat(savedIDs, unansweredIDs)); missingIDs != nil {
				l.witnesses.missingIDs.Store(&missingIDs)
			}
		}
	}
	l.witnesses.missingIDs.Store(nil)
	return true
}

// listMissingWitnesses returns nil if the positions on savedIDs protect the entries of current, and otherwise the witnesses that may complete
// the quorum. A voter that lacks an entry can lead once the zone of another has been rolled back, so a second zone must then have them.
func (l *leader) listMissingWitnesses(ctx context.Context, current state.State, savedIDs []kv.NodeID) []kv.NodeID {
	if missingIDs := current.ListMissingWitnesses(savedIDs); missingIDs != nil {
		return missingIDs
	}
	if otherIDs := current.ListWitnessesOfOtherZones(savedIDs); otherIDs != nil && !l.group.IsSyncedByAllVoters(ctx, current.AppliedIndex) {
		return otherIDs
	}
	return nil
}

// repeatWitnessCalls calls the store nodeID until ctx ends, so that no hung store delays the next attempt at another. Once the
// store has saved positions, the calls only show selectWitnesses that it runs.
func (l *leader) repeatWitnessCalls(ctx context.Context, nodeID kv.NodeID, positions *pb.LogPositions, results chan<- witnessResult) {
	for backoff := (retry.Backoff{Initial: minWitnessRetryDelay, Maximum: maxWitnessRetryDelay}); ; {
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
			positions, backoff = nil, retry.Backoff{Initial: probeInterval, Maximum: probeInterval}
		}
		if !kv.HasCode(err, pb.Code_CODE_OVERLOADED) { // Otherwise the store is writing earlier positions.
			select {
			case results <- witnessResult{nodeID, err}:
			case <-ctx.Done():
			}
		}
		if backoff.Wait(ctx) != nil {
			return
		}
	}
}

func (l *leader) commitBarrier(ctx context.Context) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_Barrier{}})
}

// checkWitnesses returns a transient error that names the remedy while the leader waits for stores.
func (l *leader) checkWitnesses() error {
	if missingIDs := l.witnesses.listBlockingWitnesses(); missingIDs != nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no transaction can start, because too few witnesses save meta's log positions: "+
			"start the stores %v; `perkv status` has the details", missingIDs[:min(len(missingIDs), state.MaxWitnessCount)])
	}
	return l.checkStartConfirmation()
}

// addMissingWitnesses reports the witnesses for which the leader's requests wait.
func (b statusBuilder) addMissingWitnesses(witnesses *witnessState) {
	missingIDs := witnesses.listBlockingWitnesses()
	for _, nodeID := range b.current.ListWitnesses() {
		if slices.Contains(missingIDs, nodeID) {
			b.addProblem("no transaction can start and no store can register, because too few witnesses save meta's log positions: "+
				"start store %d at %s with its data directory, or repair its disk or network; if its disk is lost for good, run "+
				"`perkv node declare-lost %[1]d`", nodeID, b.current.GetNode(nodeID).GetAddress())
		}
	}
}
