package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const bucketInterval = kv.Timestamp(1) << outcomeBucketShift

func newOutcomeFixture(t testing.TB) *fixture {
	f := newFixture(t)
	requireNoError(t, f.engine.enableOutcomes())
	return f
}

func (f *fixture) deleteGarbageAt(safePoint kv.Timestamp) {
	f.t.Helper()
	_, err := f.DeleteGarbage(f.t.Context(), safePoint)
	requireNoError(f.t, err)
}

func (f *fixture) expectOutcome(key string, id kv.Timestamp, expected Outcome) {
	f.t.Helper()
	actual, err := f.FindOutcome([]byte(key), id)
	if err != nil || actual != expected {
		f.t.Fatalf("key=%q id=%d has outcome=%v error=%v: expected %v", key, id, actual, err, expected)
	}
}

func (f *fixture) expectOutcomeCount(expected int) {
	f.t.Helper()
	if count := countRecords(f.t, f.engine, columnOutcome); count != expected {
		f.t.Fatalf("the outcome column has %d records: expected %d", count, expected)
	}
}

func (f *fixture) expectFormatVersion(expected uint64) {
	f.t.Helper()
	if identity, err := f.engine.readUint64s(identityKey, 2); err != nil || identity[0] != expected {
		f.t.Fatalf("identity=%v error=%v: expected format version %d", identity, err, expected)
	}
}

func getOutcomeChecksum(t failer, r *Range, safePoint, outcomeSafePoint kv.Timestamp) uint64 {
	t.Helper()
	checksum, err := r.OpenChecksum(safePoint, outcomeSafePoint)(r.engine.lifetime)
	requireNoError(t, err)
	return checksum
}

// buildIngestion returns the command of a bulk load of rowCount rows of 1 KiB, which commits at commitTS.
func (f *fixture) buildIngestion(rowCount int, commitTS kv.Timestamp) []byte {
	var rows []byte
	for index := range rowCount {
		rows = kv.AppendRow(rows, fmt.Appendf(nil, "load%04d", index), make([]byte, 1<<10))
	}
	var effects Effects
	_, _, err := f.EvaluateIngestion(&effects, rows, IngestionOptions{ReadTS: commitTS - 2, StartTS: commitTS - 1, CommitTS: commitTS})
	requireNoError(f.t, err)
	return effects.Data
}

func TestGCSavesOutcomesOfPrimariesOnly(t *testing.T) {
	f := newOutcomeFixture(t)
	f.write(10, newPut("a", "short"), newPut("b", "secondary"))
	f.write(20, newPut("a", strings.Repeat("long", 100)), newDelete("b"))
	f.write(30, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_LOCK, Key: []byte("a")})
	f.rollback(35, "a")
	requireNoError(t, f.ApplyIngestion(f.buildIngestion(1, 38)))
	f.write(40, newDelete("a"), newDelete("load0000"))
	f.commitGroup(pb.MutationKind_MUTATION_KIND_LOCK, 50, 42, 41)
	f.commitGroup(pb.MutationKind_MUTATION_KIND_DELETE, 60, 51, 59) // The second id is also the start timestamp.
	f.deleteGarbageAt(100)
	if count := countRecords(t, f.engine, columnWrite) + countRecords(t, f.engine, columnLockRecord); count != 0 {
		t.Fatalf("%d commit records remain: expected 0", count)
	}
	for commitTS := kv.Timestamp(10); commitTS <= 40; commitTS += 10 {
		f.expectOutcome("a", commitTS-1, Outcome{CommitTS: commitTS})
	}
	for id, expected := range map[kv.Timestamp]Outcome{42: {50, 0}, 41: {50, 1}, 49: {50, 0}, 51: {60, 0}, 59: {60, 1}, 43: {}, 9: {}} {
		f.expectOutcome(testAnchor, id, expected)
	}
	f.expectOutcome("a", 35, Outcome{})
	f.expectOutcomeCount(9)
}

func TestGCSavesOutcomesOfEveryKeyOfAnExternalTransaction(t *testing.T) {
	f := newOutcomeFixture(t)
	request := newPrewrite(9, newPut("a", "primary"), newPut("b", "secondary"))
	f.prewrite(request)
	f.commit(listKeys(request.Mutations), 9, 10)
	f.write(20, newPut("a", "newer"), newPut("b", "newer"))
	f.deleteGarbageAt(100)
	f.expectOutcome("a", 9, Outcome{CommitTS: 10})
	f.expectOutcome("b", 9, Outcome{CommitTS: 10})
}

func TestPowerLossDuringAPassLosesNoOutcome(t *testing.T) {
	const versionCount = 100
	f, key := newOutcomeFixture(t), strings.Repeat("k", 500)
	f.writeVersions(key, versionCount, 10, getIndexValue)
	f.flushCheckpoint()
	checksum := getOutcomeChecksum(t, f.Range, 1000, 1)
	pass, err := f.beginPass(1000)
	requireNoError(t, err)
	batchCount := 0
	requireNoError(t, visitVersionsWithHook(t, pass, func() {
		batchCount++
		requireNoError(t, f.engine.Flush())
		recovered := f.crashAndReplay()
		recordCount := countRecords(t, recovered.engine, columnWrite) + countRecords(t, recovered.engine, columnOutcome)
		if recordCount != versionCount || getOutcomeChecksum(t, recovered.Range, 1000, 1) != checksum {
			t.Fatalf("%d versions and outcomes remain: expected %d and an unchanged checksum", recordCount, versionCount)
		}
	}))
	if batchCount < 5 {
		t.Fatalf("the pass had %d batches: expected at least 5", batchCount)
	}
}

func TestOutcomeSafePointCoversCollectionsBeforeTheConversion(t *testing.T) {
	f := newFixture(t)
	f.writeVersions("a", 10, 10, getIndexValue)
	f.deleteGarbageAt(20)
	f.flushCheckpoint()
	f.crashAndReplay().expectFormatVersion(baseFormatVersion)
	f.expectOutcomeCount(0)
	header, chunks := readSnapshot(t, f.Range, newState(1, "", "", 0))
	receiver := newOutcomeFixture(t)
	requireNoError(t, receiver.engine.Flush())
	_, err := installSnapshot(receiver.engine, header, chunks, receiver.Range)
	requireNoError(t, errors.Join(err, f.engine.RaiseOutcomeSafePoint(5)))
	if safePoint := f.engine.GetOutcomeSafePoint(); safePoint != 20 {
		t.Fatalf("outcome_safe_point=%d after the conversion: expected 20", safePoint)
	}
	f.deleteGarbageAt(100)
	f.expectOutcome("a", 21, Outcome{CommitTS: 22}) // Its record is from before the conversion.
	requireNoError(t, f.engine.Flush())
	for name, recovered := range map[string]*fixture{"sender": f.crashAndReplay(), "receiver": receiver.crashAndReplay()} {
		recovered.expectFormatVersion(FormatVersion)
		if safePoint := recovered.engine.GetOutcomeSafePoint(); safePoint != 20 {
			t.Errorf("the %s has outcome_safe_point=%d: expected 20", name, safePoint)
		}
	}
}

func TestNewFormatFromAPeerConvertsTheEngineFirst(t *testing.T) {
	for name, send := range map[string]func(sender, receiver *fixture) error{
		"effects": func(sender, receiver *fixture) error {
			return errors.Join(receiver.DeferEffects(sender.log), receiver.FinishDeferredEffects(), receiver.engine.Flush())
		},
		"ingestion": func(sender, receiver *fixture) error {
			return errors.Join(receiver.DeferIngestion(sender.buildIngestion(300, 20)), receiver.FinishDeferredEffects())
		},
		"snapshot": func(sender, receiver *fixture) error {
			header, chunks := readSnapshot(t, sender.Range, newState(1, "", "", 0))
			_, err := installSnapshot(receiver.engine, header, chunks, receiver.Range)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := newOutcomeFixture(t), newFixture(t)
			sender.write(10, newPut("a", "1"), newPut("b", "1"))
			requireNoError(t, send(sender, receiver))
			recovered := receiver.crashAndReplay()
			if countRecords(t, recovered.engine, columnWrite) == 0 {
				t.Fatal("the power loss has dropped the received records: expected them to be durable")
			}
			recovered.expectFormatVersion(FormatVersion)
		})
	}
}

// writeBuckets commits 10 versions of key in each of bucketCount buckets, from bucket 1 on, and collects all of them.
func (f *fixture) writeBuckets(bucketCount uint64, keys ...string) (safePoint kv.Timestamp) {
	safePoint = (bucketCount + 1) * bucketInterval
	for _, key := range keys {
		for bucket := range bucketCount {
			f.writeVersions(key, 10, (bucket+1)*bucketInterval, getIndexValue)
		}
		f.write(safePoint, newPut(key, "last"))
	}
	f.deleteGarbageAt(safePoint)
	return safePoint
}

func (f *fixture) expireOutcomes(safePoint kv.Timestamp) {
	f.t.Helper()
	requireNoError(f.t, errors.Join(f.engine.RaiseOutcomeSafePoint(safePoint), f.engine.DeleteExpiredOutcomes(f.t.Context())))
}

func TestExpiryDeletesWholeBucketsWithoutReadingThem(t *testing.T) {
	f := newOutcomeFixture(t)
	f.writeBuckets(4, "a", "b")
	f.expectOutcome("a", 2*bucketInterval-1, Outcome{CommitTS: 2 * bucketInterval}) // It started in the previous bucket.
	requireNoError(t, errors.Join(f.engine.Flush(), f.engine.Flush(), f.engine.Flush()))
	f.expireOutcomes(3*bucketInterval + 5)
	if size := f.engine.GetUnflushedSize(); size > 500 || f.engine.memTableFilter.generations.Load().current.hasRangeDeletion.Load() {
		t.Errorf("the expiry wrote %d bytes: expected one range deletion that leaves the memtable filter in use", size)
	}
	f.expectOutcomeCount(40)
	f.flushCheckpoint()
	recovered := f.crashAndReplay()
	recovered.expectOutcome("b", 3*bucketInterval+5, Outcome{CommitTS: 3*bucketInterval + 6})
	recovered.expireOutcomes(1) // A longer retention.
	if safePoint := recovered.engine.GetOutcomeSafePoint(); safePoint != 3*bucketInterval+5 {
		t.Errorf("outcome_safe_point=%d: expected %d", safePoint, 3*bucketInterval+5)
	}
}

func TestShortRetentionExpiresPartOfABucket(t *testing.T) {
	f := newOutcomeFixture(t)
	f.writeVersions("a", 51, 2, getIndexValue)
	f.deleteGarbageAt(102)
	f.expireOutcomes(20)
	f.expectOutcomeCount(50)
	f.expireOutcomes(80)
	f.expectOutcomeCount(10)
	f.expectOutcome("a", 81, Outcome{CommitTS: 82})
}

func TestOutcomesFollowTheirRange(t *testing.T) {
	sender, receiver := newOutcomeFixture(t), newOutcomeFixture(t)
	safePoint := sender.writeBuckets(2, "a", "z")
	receiver.writeBuckets(3, "a", "b", "z") // A diverged replica, with another bucket and from before the split.
	left := newState(1, "", "m", 0)
	right, err := sender.Split(left, []*pb.RangeState{newState(2, "m", "", 0)})
	requireNoError(t, err)
	header, chunks := readSnapshot(t, sender.Range, left)
	receiver.Range, err = installSnapshot(receiver.engine, header, chunks, receiver.Range)
	requireNoError(t, err)
	receiver.expectOutcomeCount(20)
	receiver.expectOutcome("a", bucketInterval+1, Outcome{CommitTS: bucketInterval + 2})
	if getOutcomeChecksum(t, receiver.Range, 2*safePoint, 1) != getOutcomeChecksum(t, sender.Range, 2*safePoint, 1) {
		t.Error("the checksums of the sender and the receiver differ")
	}
	if size := receiver.engine.EstimateOutcomeDiskSize(receiver.span); size == 0 {
		t.Error("the outcomes have a disk size of 0")
	}
	requireNoError(t, sender.Destroy())
	sender.Range = right[0]
	sender.expectOutcomeCount(20)
	sender.expectOutcome("z", bucketInterval+1, Outcome{CommitTS: bucketInterval + 2})
}

func TestChecksumCoversOutcomesAboveItsSafePoint(t *testing.T) {
	f := newOutcomeFixture(t)
	f.writeVersions("a", 10, 10, getIndexValue)
	f.commitGroup(pb.MutationKind_MUTATION_KIND_LOCK, 50, 41, 42)
	checksum := getOutcomeChecksum(t, f.Range, 100, 14)
	f.deleteGarbageAt(100)
	requireNoError(t, f.engine.Flush())
	if replayed := f.crashAndReplay(); getOutcomeChecksum(t, replayed.Range, 100, 14) != checksum {
		t.Error("the checksum has changed after replay rewrote the collected records")
	}
	for _, test := range []struct {
		id          kv.Timestamp
		isUnchanged bool
	}{{13, true}, {15, false}} {
		outcomeKey := outcomeBucket(0).appendKey(nil, appendPrefix(nil, columnWrite, []byte("a")), test.id)
		requireNoError(t, f.engine.db.Delete(outcomeKey, pebble.NoSync))
		if isUnchanged := getOutcomeChecksum(t, f.Range, 100, 14) == checksum; isUnchanged != test.isUnchanged {
			t.Errorf("is_unchanged=%t without the outcome of id=%d: expected %t", isUnchanged, test.id, test.isUnchanged)
		}
	}
	f.expireOutcomes(20)
	if _, err := f.OpenChecksum(100, 14)(t.Context()); !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
		t.Errorf("a checksum below the outcome safe point returned %v: expected CODE_SNAPSHOT_TOO_OLD", err)
	}
}

// The batch commits after more groups than a search reads directly.
func TestOldBatchOfAHotKeyResolvesBeforeAndAfterItsPass(t *testing.T) {
	const groupCount, lateID, lateCommitTS = 4 * directSearchRecordCount, 5, 2 * directSearchRecordCount * groupInterval
	const safePoint = 3 * directSearchRecordCount * groupInterval
	f := newOutcomeFixture(t)
	for commitTS := kv.Timestamp(groupInterval); commitTS <= groupCount*groupInterval; commitTS += groupInterval {
		batchIDs := []kv.Timestamp{commitTS - 2}
		if commitTS == lateCommitTS {
			batchIDs = append(batchIDs, lateID)
		}
		f.commitGroup(pb.MutationKind_MUTATION_KIND_LOCK, commitTS, batchIDs...)
	}
	header, chunks := readSnapshot(t, f.Range, f.getState())
	for step, change := range []func(){
		func() { requireNoError(t, f.engine.RaiseSafePoint(safePoint)) }, // The pass of another range.
		func() { requireNoError(t, f.engine.RaiseSafePoint(safePoint+1)) },
		func() {
			f.deleteGarbageAt(safePoint - 10*groupInterval)
			requireNoError(t, f.engine.RaiseSafePoint(safePoint+2))
		},
		func() { // The snapshot has the records again, and no outcomes.
			var err error
			f.Range, err = installSnapshot(f.engine, header, chunks, f.Range)
			requireNoError(t, err)
		},
	} {
		change()
		late, absent := f.resolveBatch(lateID, func() {}), f.resolveBatch(lateID+1, func() {})
		if late.CommitTs != lateCommitTS || late.Sequence != 1 || absent.CommitTs != 0 {
			t.Fatalf("step=%d: the batches have {%v} and {%v}: expected commit_ts=%d sequence=1, and no commit", step, late, absent, lateCommitTS)
		}
	}
}

func TestLateRollbackForcesNoPass(t *testing.T) {
	const safePoint = 3 * maxGarbageAge
	// Without memory for the queue, only a full pass could delete the rollback record.
	for queueBudgetSize, maxVisitedCount := range map[int64]int{maxQueueSize: 1, 0: 0} {
		f := newOutcomeFixture(t)
		f.engine.queueBudget.availableSize.Store(queueBudgetSize)
		var mutations []*pb.Mutation
		for index := range 2 * smallVersionCount {
			mutations = append(mutations, newPut(fmt.Sprint(index), "1"))
		}
		f.write(10, mutations...)
		f.deleteGarbageAt(safePoint)
		f.write(2*safePoint, newPut("recent", "1"))
		f.rollback(20, "a")
		if visitedCount := f.countPassRecords(safePoint + 1); visitedCount > maxVisitedCount {
			t.Fatalf("queue_budget_size=%d visited_count=%d: expected no pass over %d versions for one record",
				queueBudgetSize, visitedCount, len(mutations))
		}
	}
}

func TestOutcomesAreCompleteOrQuarantinedAfterDamageToAnyTable(t *testing.T) {
	testtier.RequireIntegration(t)
	const outcomeSafePoint = 7
	synctest.Test(t, func(t *testing.T) {
		f := newOutcomeFixture(t)
		requireNoError(t, f.engine.RaiseOutcomeSafePoint(outcomeSafePoint))
		safePoint := f.writeBuckets(3, "a", "z")
		right, err := f.Split(newState(1, "", "m", 0), []*pb.RangeState{newState(2, "m", "", 0)})
		requireNoError(t, errors.Join(err, f.engine.Flush()))
		checksums := map[kv.RangeID]uint64{
			1: getOutcomeChecksum(t, f.Range, safePoint, outcomeSafePoint), 2: getOutcomeChecksum(t, right[0], safePoint, outcomeSafePoint),
		}
		r := &repairFixture{t: t, disk: f.memory.CrashClone(vfs.CrashCloneCfg{})}
		config := newConfig(r.disk)
		config.setDefaults()
		live, err := engine.ListLiveTables(config.Config)
		requireNoError(t, err)
		rangeCounts := map[byte]int{}
		for _, table := range live.Tables {
			image := r.copyWithDamage(&table, func([]byte) []byte { return []byte{} })
			requireNoError(t, RepairTables(newConfig(image), ErrCorrupt, safePoint, outcomeSafePoint))
			repaired, ranges, err := OpenEngine(newConfig(image))
			requireNoError(t, err)
			for _, columns := range ranges {
				if getOutcomeChecksum(t, columns, safePoint, outcomeSafePoint) != checksums[columns.getRangeID()] {
					t.Errorf("range_id=%d is not quarantined, and its checksum has changed", columns.getRangeID())
				}
			}
			(&fixture{Range: &Range{engine: repaired}, t: t}).expectFormatVersion(FormatVersion)
			rangeCounts[table.Smallest.UserKey[0]] = len(ranges)
			requireNoError(t, repaired.ReleaseQuarantine([]*pb.RangeDescriptor{{}}))
			if count := countRecords(t, repaired, columnOutcome); count != 0 {
				t.Errorf("%d outcomes remain after the release of all keys: expected 0", count)
			}
			requireNoError(t, repaired.Close())
		}
		if count, hasTable := rangeCounts[columnOutcome]; !hasTable || count != 0 || rangeCounts[columnEngine] != 2 {
			t.Errorf("the range counts by damaged column are %v: expected 0 for the outcomes, and 2 for the engine's records", rangeCounts)
		}
	})
}

func TestLostSpanOverlapsOnlyTheRangesOfItsOutcomes(t *testing.T) {
	getKey := func(bucket outcomeBucket, key string) []byte {
		return bucket.appendKey(nil, appendPrefix(nil, columnWrite, []byte(key)), 1)
	}
	spans := []*pb.KeySpan{{EndKey: []byte("h")}, {StartKey: []byte("h"), EndKey: []byte("p")}, {StartKey: []byte("p")}}
	for _, test := range []struct {
		lost     lostSpan
		expected []bool
	}{
		{lostSpan{getKey(63, "i"), getKey(63, "j")}, []bool{false, true, false}},
		{lostSpan{getKey(63, "q"), getKey(64, "b")}, []bool{true, false, true}},
		{lostSpan{getKey(63, "q"), getKey(65, "b")}, []bool{true, true, true}},
		{lostSpan{getKey(outcomeBucketCount-1, "q"), []byte{0xff}}, []bool{false, false, true}},
		{lostSpan{[]byte{columnWrite}, getColumnSection(columnWrite, &pb.KeySpan{}).upper}, []bool{false, false, false}},
	} {
		var actual []bool
		for _, span := range spans {
			actual = append(actual, test.lost.hasOutcomeOverlap(span))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("[%q, %q) has the overlaps %v: expected %v", test.lost.lower, test.lost.upper, actual, test.expected)
		}
	}
}
