package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/test/audit"
)

var (
	auditRate        = flag.Float64("audit-rate", 500, "calls per second of the audit, or 0 for a closed loop")
	auditWorkerCount = flag.Int("audit-worker-count", 64, "concurrent calls of the audit")
	hasAuditFaults   = flag.Bool("audit-faults", true, "set it to false to measure the capacity")
)

// TestAuditFindsNoViolation runs test/audit while nodes fail, ranges change and GC runs.
func TestAuditFindsNoViolation(t *testing.T) {
	testtier.RequireIntegration(t)
	seed := cmp.Or(*seedFlag, rand.Uint64N(1<<32))
	t.Logf("-seed %d", seed)
	config := newFaultyClusterConfig(*replicaCount, *metaCount)
	config.memoryLimit, config.settings.GcRetentionMs = 256<<20, 6000
	config.hasPreviousBinary = *previousExecutablePath != ""
	c := startCluster(t, config)
	var burstInterval time.Duration
	if *hasAuditFaults {
		burstInterval = 20 * time.Second
	}
	run, err := audit.Open(audit.Config{
		Endpoints: c.endpoints, Executable: *executablePath, OutputDirectory: c.directory, Seed: seed, Rate: *auditRate,
		WorkerCount: *auditWorkerCount, HasBackups: true, BurstInterval: burstInterval,
	})
	requireNoError(t, "open the audit", err)
	defer run.Close()
	faults := newInjector(c, seed, nil)
	faults.recorder, faults.beginOutage, faults.waitForLoad = history.NewRecorder(io.Discard, "test"), run.BeginOutage, run.WaitForLoad
	changeRandom := rand.New(rand.NewPCG(seed, 1))
	for index, remaining := 0, *faultDuration; remaining > 0 && !t.Failed(); index, remaining = index+1, remaining-*roundDuration {
		if *hasRecoveries && remaining <= *roundDuration {
			faults.auditRangeRecovery(run)
			faults.auditMetaRecovery(run)
		}
		round := audit.Round{StartsUnfinalized: config.hasPreviousBinary && index <= 1, EndsUnfinalized: config.hasPreviousBinary && index == 0}
		round.InjectFaults = func() {
			ctx, cancel := context.WithTimeout(t.Context(), min(remaining, *roundDuration))
			var group sync.WaitGroup
			defer cancel()
			defer group.Wait()
			group.Go(func() { faults.changeRanges(ctx, changeRandom, run.DrawKey) })
			if *hasAuditFaults {
				faults.injectAuditFaults(ctx, index, round)
			}
		}
		err := run.RunRound(round)
		t.Logf("%s; %s", run.FormatCounts(), faults.formatCounts())
		requireNoError(t, "check the round", err)
		faults.checkIncidents(c.waitUntilHealthy())
		c.checkReplicas()
	}
	requireNoError(t, "check the run", run.CheckRun())
	c.waitUntil("every lock is settled", func(ctx context.Context) error {
		status, err := c.session.GetStatus(ctx)
		if err == nil && status.LockCount > 0 {
			err = fmt.Errorf("lock_count is %d", status.LockCount)
		}
		return err
	})
	if *hasRecoveries {
		faults.auditFencedPromotion(run)
	}
}

// injectAuditFaults injects the faults of one round, beside the operator's changes that the state of the upgrade permits.
func (i *injector) injectAuditFaults(ctx context.Context, roundIndex int, round audit.Round) {
	kinds := append(listFaultKinds(), faultKind{"start without the disk", (*injector).detachDisk})
	var awaitOperations []func()
	switch deadline, _ := ctx.Deadline(); {
	case round.EndsUnfinalized:
		kinds = append(listIntactDiskKinds(), slices.Repeat([]faultKind{{"change of binaries", (*injector).changeBinaries}}, 4)...)
	case round.StartsUnfinalized:
		kinds, awaitOperations = listIntactDiskKinds(), []func(){i.startFinalization(ctx)}
	default:
		awaitOperations = []func(){i.startReplicaCountChange(ctx, roundIndex, time.Until(deadline)), i.startSettingChange(ctx)}
	}
	if len(kinds) != len(i.kinds) {
		i.kinds, i.pending = kinds, nil
	}
	i.injectFaults(ctx)
	for _, awaitOperation := range awaitOperations {
		awaitOperation()
	}
}
