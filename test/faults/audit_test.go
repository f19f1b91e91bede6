package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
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
	faults := newInjector(c, seed, append(listFaultKinds(), faultKind{"start without the disk", (*injector).detachDisk}))
	faults.recorder, faults.beginOutage, faults.waitForLoad = history.NewRecorder(io.Discard, "test"), run.BeginOutage, run.WaitForLoad
	changeRandom := rand.New(rand.NewPCG(seed, 1))
	for index, remaining := 0, *faultDuration; remaining > 0 && !t.Failed(); index, remaining = index+1, remaining-*roundDuration {
		err := run.RunRound(func() {
			ctx, cancel := context.WithTimeout(t.Context(), min(remaining, *roundDuration))
			var group sync.WaitGroup
			defer cancel()
			defer group.Wait()
			group.Go(func() { faults.changeRanges(ctx, changeRandom, run.DrawKey) })
			if *hasAuditFaults {
				awaitChange := faults.startReplicaCountChange(ctx, index, min(remaining, *roundDuration))
				faults.injectFaults(ctx)
				awaitChange()
			}
		})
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
}
