package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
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
	startTS  kv.Timestamp // The start of chain.
	targetTS kv.Timestamp
}

// planRestore selects the newest usable base at or before targetTS, or that of the unfinished restore with the marker resumed.
// If follows is set, the restore continues after the plan.
func (c *catalog) planRestore(ctx context.Context, targetTS kv.Timestamp, resumed *marker, follows bool) (plan restorePlan, err error) {
	switch {
	case resumed == nil:
		plan.base, err = c.selectBase(ctx, targetTS)
	case targetTS != 0 && targetTS < max(resumed.baseTS, resumed.appliedTS):
		err = resumed.newPassedError(targetTS)
	case resumed.stage == stageBase:
		plan.base, err = c.loadResumedBase(ctx, resumed)
	default:
		plan.startTS = resumed.appliedTS
	}
	if err != nil {
		return plan, err
	}
	if plan.base != nil {
		plan.startTS = plan.base.Timestamp
	}
	if targetTS == 0 && !follows {
		plan.chain, err = c.listRestoredChain(ctx, plan.startTS)
	} else {
		plan.chain, err = c.listChain(ctx, plan.startTS, targetTS)
	}
	switch {
	case errors.Is(err, ErrDamaged):
		return plan, fmt.Errorf("%w: the end of the log is unknown, so pass a time from --list in --at", err)
	case err != nil:
		return plan, err
	case targetTS > plan.chain.endTS:
		return plan, c.newCoverageError(ctx, targetTS)
	case targetTS == 0 && plan.chain.hasGap():
		return plan, fmt.Errorf("%w: to give up the later commits, pass --at %d", c.newGapError(plan.chain), plan.chain.endTS)
	case targetTS == 0 && c.isContinuous() && !plan.chain.hasRecordedEnd:
		c.reportEvent("the backup has no %s, so only a listing shows that it ends at %s: check that time", endRecordName, FormatTimestamp(plan.chain.endTS))
	}
	plan.targetTS = cmp.Or(targetTS, plan.chain.endTS)
	return plan, nil
}

func (c *catalog) selectBase(ctx context.Context, targetTS kv.Timestamp) (*manifest, error) {
	base, err := c.findBase(ctx, targetTS)
	switch {
	case errors.Is(err, ErrDamaged) && c.isContinuous():
		return nil, fmt.Errorf("no base is usable, which is normal until `perkv backup --follow` has finished the first: %w", err)
	case err != nil || base != nil:
		return base, err
	case targetTS == 0:
		return nil, fmt.Errorf("%w: %s has no base yet: let `perkv backup --follow` finish one", ErrDamaged, c.Store.GetLocation())
	}
	return nil, c.newCoverageError(ctx, targetTS)
}

// loadResumedBase returns the base that the restore with the marker resumed has begun to load.
func (c *catalog) loadResumedBase(ctx context.Context, resumed *marker) (*manifest, error) {
	entry := baseEntry{formatBaseDirectory(resumed.baseTS, c.ClusterID), resumed.baseTS}
	if index := slices.IndexFunc(c.bases, func(listed baseEntry) bool { return listed.timestamp == resumed.baseTS }); index >= 0 {
		entry = c.bases[index]
	}
	base, err := c.loadBase(ctx, entry)
	if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("the base at %s, which the unfinished restore loads, has expired or is unusable: restore into a new cluster: %w",
			FormatTimestamp(resumed.baseTS), err)
	}
	return base, err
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
	plan, err := c.planRestore(ctx, options.TargetTS, nil, false)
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
	markerChanges := make([]kv.Change, len(entries)) // The last one of each object up to the target.
	counter := progressCounter{report: c.ReportProgress, phase: PhaseVerifyLog, totalWeight: int64(len(entries))}
	err := runInParallel(ctx, concurrency, len(entries), func(ctx context.Context, index int) error {
		block, err := c.readLogBlock(ctx, entries[index])
		if err != nil {
			return fmt.Errorf("%w: to restore the time before it, pass --at %d", err, entries[index].afterTS)
		}
		for _, change := range block.markerChanges {
			if change.CommitTS <= plan.targetTS {
				markerChanges[index] = kv.Change{CommitTS: change.CommitTS, Value: bytes.Clone(change.Value)}
			}
		}
		changeCount.Add(int64(block.changeCount))
		counter.addProgress(1, block.dataSize)
		return nil
	})
	for _, change := range slices.Backward(markerChanges) {
		if err == nil && change.Value != nil {
			err = fmt.Errorf("%w: at %s, its cluster held an unfinished restore: pass another time in --at", ErrDamaged, FormatTimestamp(plan.targetTS))
		} else if change.CommitTS != 0 {
			break
		}
	}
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
