package recovery

import (
	"bytes"
	"context"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file derives the spans in doubt from the recovery windows of the ranges.

const collectedWindowWarning = "a span is only known to be complete up to a timestamp below the GC safe point, so no consistent snapshot is " +
	"left except in a backup, and the report cannot list every partial transaction"

// fillReport resolves the locks of the transactions that started up to the fence, and then sets the spans, the bound and the audit of report.
func (r *Ranges) fillReport(ctx context.Context, plan *Plan, report *Report) error {
	report.Ranges = slices.Clone(plan.Ranges)
	var earlier []PlannedRange
	search := &transactionSearch{Audit: &report.Audit, firstEpoch: plan.getFirstEpoch()}
	if err := r.scanRanges(ctx, &pb.ScanTransactionsRequest{ResolvesLocks: true}, func(page *pb.ScanTransactionsResponse) {
		windows := listWindows(page.Range, search.firstEpoch)
		if len(windows) == 0 {
			return
		}
		search.windows = search.windows.includeWindows(windows)
		var span *PlannedRange
		if index := findOverlap(report.Ranges, page.Range); index >= 0 {
			span = &report.Ranges[index]
		} else {
			earlier = append(earlier, PlannedRange{
				StartKey: page.Range.StartKey, EndKey: page.Range.EndKey, SourceRangeID: page.Range.RangeId,
				StoreID: kv.GetNodeID(page.Range.Membership.Voters[0]),
			})
			span = &earlier[len(earlier)-1]
		}
		window := windows.mergeWindows()
		span.CompleteTS, span.LastCommitTS, span.IsEmpty = window.CompleteTs, window.LastCommitTs, span.IsEmpty || window.IsEmpty
	}); err != nil {
		return err
	}
	report.Ranges = append(report.Ranges, earlier...)
	bounds := Bounds{report.RecoveryTS, report.RecoveryTS}.includeRanges(report.Ranges)
	search.bounds = bounds
	if plan.Unfinished != nil && search.windows.hasEpochAfter(search.firstEpoch) {
		// A span may have rolled back commits that an earlier rebuild had lost, before its own window was measured. No such commit is at
		// or below either bound.
		for index := range report.Ranges {
			report.Ranges[index].CompleteTS = min(report.Ranges[index].CompleteTS, max(plan.Unfinished.CompleteTS, bounds.CompleteTS))
		}
	}
	status, err := r.fetchStatus(ctx)
	if err != nil {
		return err
	}
	if err := search.searchRanges(ctx, r, status.ReadSafePoint); err != nil {
		return err
	}
	if status, err = r.fetchStatus(ctx); err != nil { // The safe point moves during the search if the limit on holds is reached.
		return err
	}
	report.CompleteTS, report.Ranges = bounds.CompleteTS, append(report.Ranges, search.listLiveSpans()...)
	// The plan's warning is void if the rebuild has raised the bound.
	report.Warnings = slices.DeleteFunc(slices.Clone(plan.Warnings), func(warning string) bool { return warning == collectedWindowWarning })
	if isWindowCollected(bounds.CompleteTS, status) {
		report.CompleteTS, report.IsAuditTruncated, report.AuditedAfterTS = 0, true, max(report.AuditedAfterTS, status.ReadSafePoint)
		report.Warnings = append(report.Warnings, collectedWindowWarning)
		// GC may have deleted every record of a partial transaction, and the rollback records that identify a live key.
		if !search.hasOmittedLiveKeys {
			report.Ranges = append(report.Ranges, search.newWholeLiveSpan())
		}
	}
	slices.SortStableFunc(report.Ranges, func(a, b PlannedRange) int { return bytes.Compare(a.StartKey, b.StartKey) })
	return nil
}

// isWindowCollected reports whether the safe point has passed a commit that may follow completeTS. It advances while a range has its majority,
// so a survivor may be older.
func isWindowCollected(completeTS kv.Timestamp, status *pb.GetStatusResponse) bool {
	return status.ReadSafePoint > max(completeTS, status.CreationTs)
}

// findOverlap returns the index of the first of the disjoint, ascending ranges that overlaps descriptor, or -1.
func findOverlap(ranges []PlannedRange, descriptor *pb.RangeDescriptor) int {
	index, _ := slices.BinarySearchFunc(ranges, descriptor.StartKey, func(planned PlannedRange, key []byte) int {
		return compareFlags(kv.IsBeforeEnd(key, planned.EndKey), true)
	})
	if index == len(ranges) || !kv.HasOverlap(ranges[index].getDescriptor(), descriptor) {
		return -1
	}
	return index
}
