package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestReassignKeepsOnlyTheRecordsAndLocksOfItsParts(t *testing.T) {
	f := newFixture(t)
	for index, key := range []string{"a", "c", "e", "g", "i"} {
		f.write(10, newPut(key, "value"))
		f.prewrite(newPrewrite(kv.Timestamp(20+index), newPut(key+"-locked", "value")))
	}
	f.flushCheckpoint()
	if _, err := f.Reassign([]*pb.RangeState{newState(7, "f", "h", 0), newState(8, "b", "d", 0)}); err == nil {
		t.Fatal("descending parts were accepted")
	}
	_, err := f.Reassign([]*pb.RangeState{newState(7, "b", "d", 0), newState(8, "f", "h", 0)})
	requireNoError(t, err)
	requireNoError(t, f.engine.Flush())

	engine, ranges, err := OpenEngine(newConfig(f.memory.CrashClone(vfs.CrashCloneCfg{})))
	requireNoError(t, err)
	defer func() { requireNoError(t, engine.Close()) }()
	if len(ranges) != 2 {
		t.Fatalf("range_count=%d: expected the 2 parts", len(ranges))
	}
	for index, key := range []string{"c", "g"} {
		if r := ranges[index]; getValue(t, r, key, 15) != "value" || r.GetLockCount() != 1 || r.GetLock([]byte(key+"-locked")) == nil {
			t.Errorf("part %d has lock_count=%d: expected the value and the lock of %q", index, r.GetLockCount(), key)
		}
	}
	for index, span := range [][3]string{{"", "b", "a"}, {"d", "f", "e"}, {"h", "", "i"}} {
		gap, err := engine.CreateRange(newState(kv.RangeID(9+index), span[0], span[1], 0))
		requireNoError(t, err)
		if value := getValue(t, gap, span[2], 15); value != absentValue {
			t.Errorf("key=%q has value=%q: expected it to be deleted", span[2], value)
		}
	}
}

func TestCompleteTSPrecedesEveryLockAndTheLastSecond(t *testing.T) {
	const lead = kv.MaxUnvalidatedCommitLead
	f := newFixture(t)
	var idleMarkTS kv.Timestamp
	requireCompleteTS := func(expected kv.Timestamp) {
		t.Helper()
		if completeTS, err := f.GetCompleteTS(idleMarkTS); err != nil || completeTS != expected {
			t.Fatalf("complete_ts=%d err=%v: expected %d", completeTS, err, expected)
		}
	}
	requireCompleteTS(0)
	f.write(5*lead, newPut("a", "value"))
	requireCompleteTS(4 * lead)
	idleMarkTS = 7 * lead
	requireCompleteTS(6 * lead)
	f.prewrite(newPrewrite(2*lead, newPut("b", "value")))
	requireCompleteTS(2 * lead)
}

func TestPagesOfScanTransactionsListEachRecordOnce(t *testing.T) {
	const keyCount = 1200
	f := newFixture(t)
	var mutations []*pb.Mutation
	for index := range keyCount {
		mutations = append(mutations, newPut(fmt.Sprintf("%04000d", index), ""))
	}
	f.write(10, mutations...)
	f.rollback(9, "z")
	counts, pageCount := map[pb.TransactionRecordKind]int{}, 0
	for request := (&pb.ScanTransactionsRequest{StartTimestamps: []kv.Timestamp{9}}); pageCount == 0 || len(request.StartKey) > 0; pageCount++ {
		page := &pb.ScanTransactionsResponse{}
		requireNoError(t, f.ScanTransactions(t.Context(), request, page))
		for _, record := range page.Records {
			if kv.IsBeforeEnd(record.Key, page.ResumeKey) {
				counts[record.Kind]++
			}
		}
		request.StartKey = page.ResumeKey
	}
	if pageCount < 2 || counts[pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_COMMIT] != keyCount ||
		counts[pb.TransactionRecordKind_TRANSACTION_RECORD_KIND_ROLLBACK] != 1 {
		t.Errorf("page_count=%d counts=%v: expected several pages, %d commits and one rollback", pageCount, counts, keyCount)
	}
}
