package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A step has at most stepSizePerStore bytes for each store, within these bounds, unless it is a single commit of the source. Each
	// change counts with lockOverhead. Large steps amortize the round trips of their transactions.
	stepSizePerStore         = 4 << 20
	minStepSize, maxStepSize = 256 << 10, 48 << 20
	lockOverhead             = 256
	// prefetchCount is the number of log objects that are read at once.
	prefetchCount = 4
)

// replayStep holds whole commits of the source, those in (afterTS, untilTS].
type replayStep struct {
	changes          []kv.Change
	size             int64
	objectCount      int64 // The log objects that end in the step.
	afterTS, untilTS kv.Timestamp
	mutations        []*pb.Mutation
}

func measureChanges(changes []kv.Change) (size int64) {
	for index := range changes {
		size += int64(len(changes[index].Key) + len(changes[index].Value))
	}
	return size
}

func (s *replayStep) hasSpace(commit []kv.Change, maxSize int64) bool {
	return len(s.changes) == 0 || s.size+measureChanges(commit)+int64(len(s.changes)+len(commit))*lockOverhead <= maxSize
}

// cutCommit returns the changes of the first commit of the non-empty changes, and the others.
func cutCommit(changes []kv.Change) (commit, remainder []kv.Change) {
	count := 1
	for count < len(changes) && changes[count].CommitTS == changes[0].CommitTS {
		count++
	}
	return changes[:count], changes[count:]
}

// buildMutations keeps the last change of each key.
func (s *replayStep) buildMutations() {
	slices.SortFunc(s.changes, func(a, b kv.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.CommitTS, a.CommitTS))
	})
	mutations := make([]pb.Mutation, len(s.changes))
	s.mutations = make([]*pb.Mutation, 0, len(s.changes))
	for index, change := range s.changes {
		if index > 0 && bytes.Equal(change.Key, s.changes[index-1].Key) || kv.IsRestoreMarker(change.Key) {
			continue
		}
		mutation := &mutations[index]
		if mutation.Key, mutation.Value = change.Key, change.Value; change.Value == nil {
			mutation.Kind = pb.MutationKind_MUTATION_KIND_DELETE
		}
		s.mutations = append(s.mutations, mutation)
	}
}

// cutAtRestore ends s before the source began a restore, and then returns an error. Cluster version 2 protects no range during the
// restore of a single backup, so its log shows each part of it.
func (s *replayStep) cutAtRestore() error {
	index := slices.IndexFunc(s.changes, func(change kv.Change) bool { return kv.IsRestoreMarker(change.Key) && change.Value != nil })
	if index < 0 {
		return nil
	}
	restoreTS := s.changes[index].CommitTS
	s.changes = slices.DeleteFunc(s.changes, func(change kv.Change) bool { return change.CommitTS >= restoreTS })
	s.untilTS = restoreTS - 1
	return fmt.Errorf("the source began a restore at %s, which a standby cannot pass: once it has finished, make a new cluster the standby",
		FormatTimestamp(restoreTS))
}

// replayChain applies the changes of chain from the marker's appliedTS to targetTS. It shrinks the steps until their locks fit in the
// memory of the stores. reportProgress may be nil.
func (j *restoreJob) replayChain(ctx context.Context, chain *logChain, targetTS kv.Timestamp, reportProgress func(Progress)) error {
	defer func(stepSize int64) { j.stepSize = stepSize }(j.stepSize) // One large commit must not slow a standby for ever.
	for {
		entries := slices.DeleteFunc(slices.Clone(chain.entries), func(entry logEntry) bool { return entry.untilTS <= j.marker.appliedTS })
		err := j.replayEntries(ctx, entries, targetTS, reportProgress)
		if !kv.HasCode(err, pb.Code_CODE_TOO_LARGE) {
			return err
		} else if j.stepSize <= minStepSize {
			return fmt.Errorf("the commit after %s needs stores with a higher --memory-limit: %w", FormatTimestamp(j.marker.appliedTS), err)
		}
		j.stepSize /= 2
	}
}

// replayEntries prepares each transaction while the previous one commits.
func (j *restoreJob) replayEntries(ctx context.Context, entries []logEntry, targetTS kv.Timestamp, reportProgress func(Progress)) error {
	afterTS, isServing := j.marker.appliedTS, j.marker.stage == stageStandby
	if afterTS >= targetTS {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	steps := make(chan *replayStep)
	var readErr error // It must not cancel the transaction in progress, or a corrupt object would also block the earlier ones.
	group.Go(func() error {
		defer close(steps)
		readErr = j.catalog.readSteps(ctx, entries, afterTS, targetTS, j.stepSize, func(step *replayStep) (err error) {
			if isServing {
				if err = step.cutAtRestore(); step.untilTS == step.afterTS {
					return err
				}
			}
			step.buildMutations()
			select {
			case steps <- step:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		return nil
	})
	group.Go(func() error {
		counter := progressCounter{report: reportProgress, phase: PhaseReplay, totalWeight: int64(len(entries))}
		for step := range steps {
			if err := j.applyStep(ctx, step); err != nil {
				return err
			}
			j.changeCount += int64(len(step.changes))
			j.progress.recordProgress()
			j.reporter.updateRecord(func(record *pb.RestoreRecord) { record.AppliedTs = step.untilTS })
			counter.addProgress(step.objectCount, step.size)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return readErr
}

// readSteps divides the changes of entries in (afterTS, targetTS] into steps. After a failed read it still passes on the changes of
// the earlier objects.
func (c *catalog) readSteps(
	ctx context.Context, entries []logEntry, afterTS, targetTS kv.Timestamp, maxSize int64, addStep func(*replayStep) error,
) error {
	step := &replayStep{afterTS: afterTS, untilTS: afterTS}
	flushStep := func() error {
		if step.untilTS == step.afterTS {
			return nil
		}
		flushed := step
		step = &replayStep{afterTS: step.untilTS, untilTS: step.untilTS}
		return addStep(flushed)
	}
	for group := range slices.Chunk(entries, prefetchCount) {
		var blocks [prefetchCount]logBlock
		var errs [prefetchCount]error
		if err := runInParallel(ctx, prefetchCount, len(group), func(ctx context.Context, index int) error {
			blocks[index], errs[index] = c.readLogBlock(ctx, group[index])
			return nil
		}); err != nil {
			return err
		}
		for index, entry := range group {
			if errs[index] != nil {
				return cmp.Or(flushStep(), errs[index])
			}
			if entry.afterTS > step.untilTS {
				return fmt.Errorf("%w: the replay has reached %s, and the next log object starts after %s", ErrDamaged,
					FormatTimestamp(step.untilTS), FormatTimestamp(entry.afterTS))
			}
			for remainder := blocks[index].listChanges(); len(remainder) > 0 && remainder[0].CommitTS <= targetTS; {
				var commit []kv.Change
				commit, remainder = cutCommit(remainder)
				if commit[0].CommitTS <= step.untilTS {
					continue // An overlapping object or an earlier run has had it.
				}
				if !step.hasSpace(commit, maxSize) {
					if err := flushStep(); err != nil {
						return err
					}
				}
				step.changes, step.size, step.untilTS = append(step.changes, commit...), step.size+measureChanges(commit), commit[0].CommitTS
			}
			step.untilTS = max(step.untilTS, min(entry.untilTS, targetTS))
			step.objectCount++
		}
	}
	return flushStep()
}

// applyStep commits step in one transaction. While the cluster has no readers, it divides a commit that exceeds j.stepSize, whose locks
// may not fit the stores. A later run repeats all parts, which changes nothing.
func (j *restoreJob) applyStep(ctx context.Context, step *replayStep) error {
	mutations, next := step.mutations, j.marker
	for j.marker.stage == stageLog {
		count := countFittingMutations(mutations, j.stepSize)
		if count == len(mutations) {
			break
		}
		next.dividedTS = step.changes[0].CommitTS // A step of several commits fits.
		if err := j.commitMutations(ctx, step, mutations[:count], next); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	next.appliedTS = step.untilTS
	if next.dividedTS <= next.appliedTS {
		next.dividedTS = 0
	}
	return j.commitMutations(ctx, step, mutations, next)
}

// countFittingMutations returns the length of the longest prefix of mutations that has at most maxSize bytes, or one mutation.
func countFittingMutations(mutations []*pb.Mutation, maxSize int64) int {
	for index, mutation := range mutations {
		maxSize -= int64(len(mutation.Key) + len(mutation.Value) + lockOverhead)
		if maxSize < 0 && index > 0 {
			return index
		}
	}
	return len(mutations)
}

// commitMutations commits mutations, which belong to step, together with the marker next. After an unknown outcome, the
// marker shows the result, or the next attempt conflicts with the earlier one.
func (j *restoreJob) commitMutations(ctx context.Context, step *replayStep, mutations []*pb.Mutation, next marker) error {
	ctx = admission.WithPriority(ctx, admission.PriorityNormal)
	attemptCount := 0
	mutations = slices.Concat([]*pb.Mutation{{Key: []byte(MarkerKey), Value: next.encodeValue()}}, mutations)
	if j.session.Meta.GetHighestTimestamp() <= step.untilTS {
		if err := j.advanceOracle(ctx, step.untilTS); err != nil {
			return err
		}
	}
	err := j.retryStep(ctx, func(ctx context.Context) error {
		snapshot, err := j.session.Client.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		current, err := readMarker(ctx, snapshot)
		if err == nil {
			err = j.checkOwner(current)
		}
		if err == nil && current.appliedTS < step.afterTS { // A recovery of this cluster can undo a step.
			return fmt.Errorf("the marker has applied_ts=%d: expected at least %d, after which the next step starts", current.appliedTS, step.afterTS)
		}
		if err == nil && current.appliedTS < step.untilTS {
			_, err = j.session.Coordinator.Commit(ctx, &coordinator.Transaction{
				StartTS: kv.Timestamp(snapshot.GetTimestamp()), Mutations: mutations, AttemptCount: attemptCount,
			})
			attemptCount++
		}
		return convertReplayError(err)
	})
	if err == nil {
		j.marker = next
	}
	return err
}

// convertReplayError makes retryStep repeat a transaction that a new timestamp can commit.
func convertReplayError(err error) error {
	for _, code := range []pb.Code{
		pb.Code_CODE_WRITE_CONFLICT, pb.Code_CODE_KEY_LOCKED, pb.Code_CODE_ROLLED_BACK, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_UNAVAILABLE,
		pb.Code_CODE_SNAPSHOT_TOO_OLD,
	} {
		if kv.HasCode(err, code) {
			return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
		}
	}
	return err
}
