package history

import (
	"errors"
	"fmt"
	"time"
)

// Promise numbers the guarantees of the database.
type Promise int

// The promises. A Violation of WellFormedHistory is a defect of the test, not of the database.
const (
	WellFormedHistory     Promise = iota
	PromiseDurability             // A final read shows every committed write.
	PromiseSnapshot               // A read or batch at T sees exactly the commits up to T.
	PromiseFirstCommitter         // Of two concurrent writers of a key, at most one commits.
	PromiseRealTime               // A transaction sees every commit that was acknowledged before it started.
	PromiseSingleOutcome          // No service without a majority, and one result for every commit.
	PromiseTimestampOrder         // Timestamps are unique and follow real time.
	PromiseRangeChanges           // Splits, moves and elections lose nothing. A breach shows as one of the above.
	PromiseReadProgress           // Locks do not stall a reader.
)

// Violation is one breach of a promise.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) Error() string {
	return fmt.Sprintf("promise %d violated: %s", v.Promise, v.Message)
}

// Options configures Check.
type Options struct {
	// ClockUncertainty bounds the difference between the clocks of the recorders. It is 0 on one machine.
	ClockUncertainty time.Duration
	// MaxReadLatency, if positive, bounds every read that overlaps no recorded fault or outage.
	MaxReadLatency time.Duration
	// EndsWithDataLoss means that the last commits may be lost, as with a majority, so that no final read has to show them.
	EndsWithDataLoss bool
}

// Result is the verdict on a history, with counts that show how much it proves.
type Result struct {
	Violations        []Violation // The first maxViolationCount.
	ViolationCount    int
	CommitCount       int // Transactions and batches.
	BatchCommitCount  int
	LoadCount         int // Successful loads.
	AbortCount        int
	ResolvedCount     int // Unknown outcomes that a later call resolved.
	UnresolvedCount   int // Unknown outcomes that no call resolved.
	ReadCount         int // Successful gets, multi-gets and scans.
	ChangeCount       int // Changes that feeds delivered.
	SequencedRowCount int // Rows that statements listed.
	RevertedKeyCount  int // Keys that successful reverts reported.
	CheckedKeyCount   int // Results for one key that were compared with the committed versions.
	UncheckedKeyCount int // Results for one key that depend on an unresolved or unordered batch.
}

const maxViolationCount = 20

// GetError returns the violations as one error, or nil.
func (r *Result) GetError() error {
	errs := make([]error, len(r.Violations))
	for index, violation := range r.Violations {
		errs[index] = violation
	}
	return errors.Join(errs...)
}

func (r *Result) String() string {
	return fmt.Sprintf("violations=%d commits=%d batch_commits=%d loads=%d aborts=%d resolved=%d unresolved=%d reads=%d "+
		"changes=%d sequenced_rows=%d reverted_keys=%d checked_keys=%d unchecked_keys=%d", r.ViolationCount, r.CommitCount, r.BatchCommitCount, r.LoadCount,
		r.AbortCount, r.ResolvedCount, r.UnresolvedCount, r.ReadCount, r.ChangeCount, r.SequencedRowCount, r.RevertedKeyCount,
		r.CheckedKeyCount, r.UncheckedKeyCount)
}

type checker struct {
	options       Options
	result        Result
	records       map[Kind][]*Record
	writes        []*write
	finishedLoads []*write
	keys          map[Key]*keyHistory
	sortedKeys    []Key
	timeline      timeline
	feedReads     []*Record // See deriveFeedReads.
}

// Check verifies records, in O(n log n) time plus the written keys that the scans span.
func Check(records []Record, options Options) *Result {
	c := &checker{options: options, records: map[Kind][]*Record{}, keys: map[Key]*keyHistory{}}
	for index := range records {
		record := &records[index]
		if err := validateRecord(record); err != nil {
			c.reportViolation(WellFormedHistory, "record %d (kind=%q id=%q): %v", index, record.Kind, record.ID, err)
			continue
		}
		c.records[record.Kind] = append(c.records[record.Kind], record)
	}
	c.collectWrites()
	c.checkTimestamps()
	c.indexLoads()
	c.deriveFeedReads()
	c.inferCommits()
	c.checkWriteConflicts()
	c.replayCommits()
	c.checkFailures()
	c.checkReads()
	c.checkFeeds()
	c.checkStatements()
	c.checkReverts()
	c.checkFinalCoverage()
	c.checkOutages()
	c.checkReadLatency()
	return &c.result
}

func (c *checker) reportViolation(promise Promise, format string, arguments ...any) {
	if c.result.ViolationCount++; c.result.ViolationCount <= maxViolationCount {
		c.result.Violations = append(c.result.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func validateRecord(record *Record) error {
	needsTimestamp := false
	switch record.Kind {
	case KindHeader:
		return nil
	case KindTimestamp, KindRead, KindTransaction, KindLoad:
		needsTimestamp = true
	case KindOutcome:
		if record.Status != StatusCommitted && record.Status != StatusAborted && record.Status != StatusUnknown {
			return fmt.Errorf("unknown status %q", record.Status)
		}
	case KindRangeOutage, KindChanges:
		if record.Scan == nil {
			return errors.New("scan is missing")
		}
	case KindRevert:
		if needsTimestamp = !record.IsFinal; record.Scan == nil || record.Revert == nil {
			return errors.New("scan or revert is missing")
		}
	case KindBatch, KindOracleOutage, KindFault:
	default:
		return errors.New("unknown kind")
	}
	if record.Statement != nil && len(record.Keys) != 2 {
		return fmt.Errorf("statement has %d keys: expected the counter and the balance", len(record.Keys))
	}
	if needsTimestamp && record.Timestamp == 0 {
		return errors.New("ts is missing")
	}
	if record.InvokeTime == 0 || record.ReturnTime < record.InvokeTime {
		return fmt.Errorf("invoke=%d return=%d: expected 0 < invoke <= return", record.InvokeTime, record.ReturnTime)
	}
	for _, operation := range record.Operations {
		isValid := operation.isWrite() && operation.Kind != OperationAdd
		switch operation.Kind {
		case OperationLock:
			isValid = record.Kind != KindBatch
		case OperationCompare, OperationRequire, OperationAdd:
			isValid = record.Kind == KindBatch
		}
		if !isValid || record.Kind == KindLoad && operation.Kind != OperationInsert {
			return fmt.Errorf("invalid operation kind %q", operation.Kind)
		}
	}
	return nil
}
