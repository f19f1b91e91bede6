package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/oracle"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	tickInterval = 200 * time.Millisecond
	// maxUptimeStep bounds what a pause of the leader's process adds to the uptime.
	maxUptimeStep = time.Second
	// maxCommitGap without a committed tick is an outage, because the oracle cannot raise its bound either.
	maxCommitGap = 5 * time.Second
)

// leader holds everything that belongs to one term in which this member leads.
type leader struct {
	*member
	term        uint64
	group       *multiraft.Group
	stop        context.CancelFunc
	termContext context.Context // It ends with stop.
	startTime   time.Time

	clock          uptimeClock
	gcRound        gcRound
	retentionFloor retentionFloor
	witnesses      witnessState
	confirmation   startConfirmation
	lastTickOffset atomic.Int64     // The time from startTime to the last committed tick.
	tickMutex      syncutil.IOMutex // Keeps ticks from between the commands of recordRemovalWithoutLoss.

	leaderOracle
	leaderPlacement
}

// leaderOracle is the part of a leader that issues timestamps.
type leaderOracle struct {
	oracle         *oracle.Oracle
	directive      atomic.Pointer[directive] // Never nil.
	rollback       oracleRollback
	handover       oracleHandover
	requestCount   atomic.Uint64 // Timestamp requests since the last update of the throttle.
	silenceChanges chan struct{} // Signals that the result of listSilentAddresses may have changed.
}

// leaderPlacement is the part of a leader that tracks stores and ranges, and moves replicas.
type leaderPlacement struct {
	directory     directory.Directory
	stores        storeTable
	storeVerdicts verdictTable
	claims        claimTable
	removalCheck  removalCheck
	executor      *placement.Executor
	nextRangeID   atomic.Uint64 // Ids below it are allocated, once a command that raises the stored value is applied.
	// hasRangeReport is set once the leader of any range has reported.
	hasRangeReport atomic.Bool
	// reachabilityFaults holds the results of describeReachability for the heartbeat responses. The map is immutable.
	reachabilityFaults atomic.Pointer[map[kv.NodeID]string]
	// referencePeers likewise holds the result of selectReferencePeers.
	referencePeers atomic.Pointer[map[kv.NodeID][]kv.NodeID]
}

// startLeader starts the background work of term. Every entry of earlier terms is applied.
func startLeader(m *member, term uint64) *leader {
	current := m.machine.getState()
	l := &leader{member: m, term: term, group: m.machine.group.Load(), startTime: time.Now(), tickMutex: syncutil.NewIOMutex()}
	l.oracle = oracle.New(oracleGroup{l}, current.OracleBound, m.server.config.GetWallTime)
	l.clock.uptime, l.clock.readTime = time.Duration(current.UptimeMs)*time.Millisecond, l.startTime
	l.stores.restoreStores(current)
	l.retentionFloor.extendExpiry(current.UptimeMs, retentionNoticeDelay)
	l.witnesses.initialize()
	l.confirmation.initialize()
	l.nextRangeID.Store(current.NextRangeId)
	l.executor = placement.NewExecutor(placement.ExecutorConfig{
		Directory:    &l.directory,
		CallStore:    l.callStore,
		OfferProxies: l.offerProxies,
		OnResult:     m.server.metrics.countAction,
		Logger:       m.server.logger,
	})
	l.silenceChanges = make(chan struct{}, 1)
	l.directive.Store(&directive{message: &pb.OracleDirective{Term: term}})
	l.termContext, l.stop = context.WithCancel(m.ctx)
	ctx := l.termContext
	if delay := l.oracle.PauseRequests(m.machine.leaderClock.estimateTime()); delay > 0 {
		m.goroutines.Go(func() {
			_ = retry.Sleep(ctx, delay) // If the term has ended, the queued requests fail their confirmation.
			l.oracle.ResumeRequests()
		})
	}
	for _, run := range []func(context.Context){
		l.runTicks, l.runDirectives, l.runPlacement, l.runMembership, l.runStoreProbes, l.runWitnessRounds, l.runWitnessChanges,
		l.runOracleHandover, l.runStoreHealth,
		l.runUpgrade, l.runVoterConfirmations,
	} {
		m.goroutines.Go(func() { run(ctx) })
	}
	return l
}

func (l *leader) getState() state.State { return l.machine.getState() }

// RaiseBound implements oracle.Group.
func (l *leader) RaiseBound(bound kv.Timestamp, done func(error)) {
	finish := func(err error) {
		if errors.Is(err, multiraft.ErrOutcomeUnknown) || errors.Is(err, context.Canceled) {
			err = multiraft.ErrNotLeader // The waiting requests had no effect, whatever becomes of the bound.
		}
		done(err)
	}
	command := &pb.MetaCommand{Command: &pb.MetaCommand_RaiseOracleBound{RaiseOracleBound: bound}}
	l.startProposal(command, func(err error) {
		if err != nil {
			finish(err)
		} else if !l.host.StartGoroutine(func() { finish(cmp.Or(l.waitForFirstCommittee(l.ctx), l.waitForWitnesses(l.ctx))) }) {
			finish(multiraft.ErrNotLeader)
		}
	})
}

// ConfirmLeadership calls done with nil once a quorum has confirmed the term later than this call.
func (l *leader) ConfirmLeadership(done func(error)) { l.group.ConfirmLeadership(l.term, done) }

func (l *leader) startProposal(command *pb.MetaCommand, done func(error)) {
	data, err := command.MarshalVT()
	if err != nil {
		done(err)
		return
	}
	l.group.Propose(l.term, data, done)
}

// proposeCommand returns the result of command once it is applied locally. It is not witnessed yet: see requireLeader.
func (l *leader) proposeCommand(ctx context.Context, command *pb.MetaCommand) error {
	return waitForCallback(ctx, func(done func(error)) { l.startProposal(command, done) })
}

// waitForCallback returns the error that start passes to done, or ctx.Err().
func waitForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkCommits returns an error if the group has committed no tick for maxCommitGap.
func (l *leader) checkCommits() error {
	if gap := time.Since(l.startTime) - time.Duration(l.lastTickOffset.Load()); gap >= maxCommitGap {
		return fmt.Errorf("the meta group has committed nothing for %s, so no transaction can start: check the disks of its "+
			"members and the network between them", gap.Round(time.Second))
	}
	return nil
}

// runTicks keeps the oracle's bound ahead, and replicates the uptime, the log positions and the GC progress.
func (l *leader) runTicks(ctx context.Context) {
	l.server.logger.Info("leading the meta group", "term", l.term)
	for {
		l.tickMutex.Lock()
		_ = l.proposeTick(ctx, 0) // The next tick repeats whatever a failed one held.
		l.tickMutex.Unlock()
		if retry.Sleep(ctx, tickInterval) != nil {
			return
		}
	}
}

// proposeTick does not list the store omittedID, which may be 0, as down. The caller holds tickMutex.
func (l *leader) proposeTick(ctx context.Context, omittedID kv.NodeID) error {
	current := l.getState()
	tick := &pb.MetaTick{Sample: &pb.TimestampSample{Timestamp: l.oracle.Refresh()}}
	if current.IsActive(version.TermLeaders) {
		tick.LeaderNonce = l.host.GetPosition().GetNonce()
	}
	tick.Sample.UptimeMs = l.clock.readUptimeMs()
	tick.Positions, tick.DownStores = l.stores.listChanges(current, tick.Sample.UptimeMs)
	tick.DownStores = slices.DeleteFunc(tick.DownStores, func(store *pb.DownStore) bool { return store.NodeId == omittedID })
	tick.Positions = append(tick.Positions, l.listMemberPositions()...)
	tick.RetentionFloorExpiryUptimeMs = l.retentionFloor.getExpiry(current)
	tick.IsFirstRangeReported = l.hasRangeReport.Load()
	if l.gcRound.findGap(current.ReadSafePoint) == nil {
		tick.SettledTs = current.ReadSafePoint
	}
	tick.PausesHolds = l.checkWitnesses() != nil
	// An unavailable range resolves no commit token, so tokens must not age meanwhile.
	tick.PausesRetention = tick.PausesHolds || current.IsGCRoundStalled() || l.getSummary().UnavailableCount > 0
	err := l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_Tick{Tick: tick}})
	if err == nil {
		l.lastTickOffset.Store(int64(time.Since(l.startTime)))
	}
	return err
}
