package meta

import (
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	hottestCount = 10
	// MaxStatusHoldCount bounds the holds of a status, which lists the oldest.
	MaxStatusHoldCount = 1000
	maxNamedCount      = 5 // Of the unavailable ranges, the gaps and the broken links.
	// gcRoundTimeoutMs is the age at which an unfinished GC round counts as a problem.
	gcRoundTimeoutMs = 60_000
)

// waitForDirectory delays a status request just after a failover, so that it does not show missing ranges.
func (l *leader) waitForDirectory(ctx context.Context) error {
	for l.getState().IsFirstRangeReported && !l.directory.IsComplete() &&
		!l.isDirectoryLoaded(l.listStores(l.getState())) {
		if err := retry.Sleep(ctx, probeInterval/5); err != nil {
			return err
		}
	}
	return waitForCallback(ctx, l.ConfirmLeadership)
}

// statusBuilder fills one response from one version of the state.
type statusBuilder struct {
	*pb.GetStatusResponse
	current      state.State
	availability availability
	health       rangeHealth
}

func (b statusBuilder) addProblem(format string, arguments ...any) {
	b.Problems = append(b.Problems, fmt.Sprintf(format, arguments...))
}

func (l *leader) getStatus(ctx context.Context, _ *pb.Empty, response *pb.GetStatusResponse) error {
	liveMembers := l.listLiveMembers(ctx, l.getState())
	if err := l.waitForDirectory(ctx); err != nil {
		return err
	}
	response.IsUnconfirmed = !l.areVotersConfirmed() // The status cannot wait for that, because it names the stores to start.
	b := statusBuilder{GetStatusResponse: response, current: l.getState()}
	b.ClusterId, b.Settings = b.current.Genesis.ClusterId, b.current.GetSettings()
	b.ClusterVersion = b.current.GetVersion().Encode()
	b.Epochs, b.RangeRecovery = b.current.GetEpochs(), b.current.RangeRecovery
	b.OracleLeaderAddress = l.server.config.AdvertiseAddress
	stores := l.listStores(b.current)
	b.availability, b.health = l.getAvailability(stores), l.getRangeHealth(b.current, stores)
	if err := l.checkCommits(); err != nil {
		b.addProblem("%v", err)
	}
	if err := l.checkStartConfirmation(); err != nil {
		b.addProblem("%s", kv.ConvertError(err).Message)
	}
	b.addMissingWitnesses(&l.witnesses)
	_, unconfirmingIDs := l.findUnconfirmedStart()
	awaitedIDs := slices.Concat(b.addAwaitedStores(&l.directory, stores), l.witnesses.listBlockingWitnesses(), unconfirmingIDs)
	b.addRanges(&l.directory, stores)
	b.addMembers(liveMembers, l.listLaggingMembers(), l.server.pool)
	b.addStores(&l.directory, stores)
	for _, store := range b.Stores {
		store.IsAwaited = slices.Contains(awaitedIDs, store.NodeId)
	}
	b.addNodeHealth(l.listVerdicts())
	b.Problems = append(b.Problems, listZoneProblems(b.current)...)
	b.Warnings = listMemberWarnings(b.current)
	b.addOracleOffset(l.getOracleOffset())
	b.addMaintenance(l.clock.readUptimeMs())
	b.addSafePoints(l.clock.readUptimeMs(), l.gcRound.findGap(b.current.ReadSafePoint))
	if len(b.Problems) == 0 { // That permits the next change of a node, and a store counts as up for downDelayMs after it stops.
		for _, record := range l.listSilentStores(ctx, stores) {
			b.addProblem("store %d at %s does not answer the meta leader, and may have just stopped: keep the other stores running",
				record.NodeId, record.Address)
		}
	}
	if b.RangeRecovery.GetUnreportedBounds() != nil {
		b.addProblem("the recovery of epoch %d has no report yet, and stores keep their moved replicas until then: repeat `perkv recover apply`, "+
			"with a new plan for the same stores if that of this epoch is gone", b.RangeRecovery.StoreEpoch)
	}
	b.addIncidents()
	b.addBackups(l.listBackups(b.current), l.describeRestore(b.current))
	return nil
}
