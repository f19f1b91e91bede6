package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
)

// RestoreOptions configures a verification or a restore.
type RestoreOptions struct {
	Options
	TargetTS kv.Timestamp // The timestamp of the source to restore. 0 selects the newest one.
}

// restorePlan holds the objects that lead to targetTS.
type restorePlan struct {
	base     *manifest // Nil if the cluster already has a base.
	chain    *logChain
	targetTS kv.Timestamp
}

// planRestore selects the newest usable base at or before targetTS, or that of the unfinished restore with the marker resumed.
func (c *catalog) planRestore(ctx context.Context, targetTS kv.Timestamp, resumed *marker) (plan restorePlan, err error) {
	var startTS kv.Timestamp
	if resumed != nil {
		if startTS = max(resumed.baseTS, resumed.appliedTS); targetTS != 0 && targetTS < startTS {
			return plan, resumed.newPassedError(targetTS)
		}
	}
	if resumed == nil || resumed.stage == stageBase {
		plan.base, err = c.findBase(ctx, cmp.Or(startTS, targetTS))
		switch {
		case errors.Is(err, ErrDamaged) && resumed == nil && c.isContinuous():
			return plan, fmt.Errorf("no base is usable, which is normal until `perkv backup --follow` has finished the first: %w", err)
		case err != nil:
			return plan, err
		case resumed != nil && (plan.base == nil || plan.base.Timestamp != resumed.baseTS):
			return plan, resumed.newOtherBackupError()
		case plan.base == nil && targetTS == 0:
			return plan, fmt.Errorf("%w: %s has no base yet: let `perkv backup --follow` finish one", ErrDamaged, c.Store.GetLocation())
		case plan.base == nil:
			return plan, c.newCoverageError(ctx, targetTS)
		}
		startTS = plan.base.Timestamp
	}
	plan.chain, err = c.listChain(ctx, startTS, targetTS)
	switch {
	case err != nil:
		return plan, err
	case targetTS > plan.chain.endTS:
		return plan, c.newCoverageError(ctx, targetTS)
	case targetTS == 0 && plan.chain.hasGap():
		return plan, fmt.Errorf("%w: to give up the later commits, pass --at %d", c.newGapError(plan.chain), plan.chain.endTS)
	}
	plan.targetTS = cmp.Or(targetTS, plan.chain.endTS)
	return plan, nil
}

func (c *catalog) newGapError(chain *logChain) error {
	return fmt.Errorf("%w: the log of %s has a gap after %s, and goes on until %s", ErrDamaged, c.Store.GetLocation(),
		FormatTimestamp(chain.endTS), FormatTimestamp(chain.lastTS))
}

// VerifyBackup reads and checks every object that a restore with options would use.
func VerifyBackup(ctx context.Context, options RestoreOptions) (Summary, error) {
	options.startJob()
	c, err := options.openCatalog(ctx)
	if err != nil {
		return Summary{}, err
	}
	plan, err := c.planRestore(ctx, options.TargetTS, nil)
	if err != nil {
		return Summary{}, err
	}
	summary := plan.base.summarizeFiles()
	summary.Timestamp = plan.targetTS
	summary.ChangeCount, err = c.verifyPlan(ctx, plan)
	return summary, err
}

// verifyPlan returns the number of changes in the log objects of plan.
func (c *catalog) verifyPlan(ctx context.Context, plan restorePlan) (int64, error) {
	concurrency := cmp.Or(c.Concurrency, min(runtime.GOMAXPROCS(0), maxDefaultWorkers))
	if plan.base != nil {
		if err := c.verifyBase(ctx, plan.base, concurrency); errors.Is(err, ErrDamaged) && len(c.bases) > 1 {
			return 0, fmt.Errorf("%w: to restore from an earlier base, move %s%s away", err, plan.base.directory, manifestName)
		} else if err != nil {
			return 0, err
		}
	}
	var changeCount atomic.Int64
	entries := plan.chain.entries
	counter := progressCounter{report: c.ReportProgress, phase: PhaseVerifyLog, totalWeight: int64(len(entries))}
	err := runInParallel(ctx, concurrency, len(entries), func(ctx context.Context, index int) error {
		block, err := c.readLogBlock(ctx, entries[index])
		if err != nil {
			return fmt.Errorf("%w: to restore the time before it, pass --at %d", err, entries[index].afterTS)
		}
		changeCount.Add(int64(block.changeCount))
		counter.addProgress(1, block.dataSize)
		return nil
	})
	return changeCount.Load(), err
}

func (o *Options) verifyBase(ctx context.Context, m *manifest, concurrency int) error {
	addProgress := o.newProgressCounter(PhaseVerify, m.summarizeFiles().DataSize)
	readers := sync.Pool{New: func() any { return &fileReader{Options: o} }}
	return runInParallel(ctx, concurrency, len(m.Files), func(ctx context.Context, index int) error {
		reader := readers.Get().(*fileReader)
		defer readers.Put(reader)
		err := reader.readFile(ctx, m, m.Files[index])
		addProgress(m.Files[index].DataSize)
		return err
	})
}
