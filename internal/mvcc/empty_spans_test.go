package mvcc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// queueFixture is a queue whose rows are appended and scanned in ascending order of their keys, or in descending order.
type queueFixture struct {
	*fixture
	isReverse  bool
	head, tail int
	now        kv.Timestamp
}

func runQueueTest(t *testing.T, run func(*testing.T, *queueFixture)) {
	for _, isReverse := range []bool{false, true} {
		t.Run(fmt.Sprint("reverse=", isReverse), func(t *testing.T) {
			run(t, &queueFixture{fixture: newFixture(t), isReverse: isReverse})
		})
	}
}

func (q *queueFixture) getKey(index int) string {
	if q.isReverse {
		index = 999_999 - index
	}
	return fmt.Sprintf("q/%06d", index)
}

// writeRows commits one transaction, one millisecond after the previous one.
func (q *queueFixture) writeRows(first, count int, isDelete bool) {
	mutations := make([]*pb.Mutation, count)
	for index := range mutations {
		if mutations[index] = newPut(q.getKey(first+index), "v"); isDelete {
			mutations[index] = newDelete(q.getKey(first + index))
		}
	}
	q.now += 1 << kv.LogicalBits
	q.write(q.now, mutations...)
}

func (q *queueFixture) appendRows(count int) {
	q.writeRows(q.tail, count, false)
	q.tail += count
}

func (q *queueFixture) drainRows(count int) {
	q.writeRows(q.head, count, true)
	q.head += count
}

// expectPoll checks the rows at readTS, which are [head, tail) and laterRows, and returns the number of records that the scan met.
func (q *queueFixture) expectPoll(readTS kv.Timestamp, head, tail int, laterRows ...int) uint64 {
	q.t.Helper()
	var expected []string
	for index := head; index < tail; index++ {
		expected = append(expected, q.getKey(index))
	}
	for _, index := range laterRows {
		expected = append(expected, q.getKey(index))
	}
	before := q.engine.scannedCount.Load()
	if actual, _ := scanRows(q.t, q.Range, q.newRequest(), ReadOptions{ReadTS: readTS}); !slices.Equal(actual, expected) {
		q.t.Fatalf("rows at read_ts=%d are %q: expected %q", readTS, actual, expected)
	}
	return q.engine.scannedCount.Load() - before
}

func (q *queueFixture) newRequest() *pb.ScanRequest {
	return &pb.ScanRequest{StartKey: []byte("q/"), EndKey: []byte("q0"), IsReverse: q.isReverse, IsKeyOnly: true}
}

func expectRecordCount(t *testing.T, actual, minimum, maximum uint64) {
	t.Helper()
	if actual < minimum || actual > maximum {
		t.Fatalf("the scan met %d records: expected %d to %d", actual, minimum, maximum)
	}
}

func TestRepeatedPollSkipsDeletedRows(t *testing.T) {
	runQueueTest(t, func(t *testing.T, q *queueFixture) {
		const rowCount = maxSkippedKeyCount + 1000 // Two pages.
		q.tail = rowCount
		q.drainRows(rowCount)
		expectRecordCount(t, q.expectPoll(q.now, 0, 0), rowCount, 2*rowCount)
		expectRecordCount(t, q.expectPoll(q.now, 0, 0), 0, 0)
		q.isReverse = !q.isReverse
		expectRecordCount(t, q.expectPoll(q.now, 0, 0), 0, 0)
	})
}

func TestRepeatedPollSkipsCollectedRows(t *testing.T) {
	runQueueTest(t, func(t *testing.T, q *queueFixture) {
		q.appendRows(1002)
		q.writeRows(1, 1000, true)
		requireNoError(t, q.CollectGarbage(context.Background(), q.now))
		for _, limits := range [][2]uint64{{2000, 5000}, {2, 4}} {
			before := q.engine.scannedCount.Load()
			if rows, _ := scanRows(t, q.Range, q.newRequest(), ReadOptions{ReadTS: q.now}); !slices.Equal(rows, []string{q.getKey(0), q.getKey(1001)}) {
				t.Fatalf("rows are %q: expected the first and the last", rows)
			}
			expectRecordCount(t, q.engine.scannedCount.Load()-before, limits[0], limits[1])
		}
	})
}

func TestActiveQueueHasBoundedPolls(t *testing.T) {
	for _, backlog := range []int{0, 10} {
		t.Run(fmt.Sprint("backlog=", backlog), func(t *testing.T) {
			runQueueTest(t, func(t *testing.T, q *queueFixture) {
				q.appendRows(backlog + 1)
				q.drainRows(1)
				for range 400 {
					previousTS, previousHead, previousTail := q.now, q.head, q.tail
					q.appendRows(10)
					expectRecordCount(t, q.expectPoll(q.now, q.head, q.tail), 0, 150)
					q.drainRows(10)
					expectRecordCount(t, q.expectPoll(q.now, q.head, q.tail), 0, 150)
					// A concurrent consumer reads below the newest deletes, and must still skip the older ones.
					expectRecordCount(t, q.expectPoll(previousTS, previousHead, previousTail), 0, 300)
				}
				if spanCount := len(q.emptySpans.spans); spanCount > 16 {
					t.Fatalf("span_count=%d: expected at most 16", spanCount)
				}
			})
		})
	}
}

func TestEmptySpanYieldsToOlderReadsLocksAndPuts(t *testing.T) {
	runQueueTest(t, func(t *testing.T, q *queueFixture) {
		q.appendRows(200)
		q.drainRows(200)
		q.expectPoll(q.now, 0, 0)
		q.expectPoll(q.now-1, 0, 200)
		expectRecordCount(t, q.expectPoll(q.now, 0, 0), 0, 0)
		request := newPrewrite(q.now+1, newPut(q.getKey(100), "v"))
		q.prewrite(request)
		if rows, _ := scanRows(t, q.Range, q.newRequest(), ReadOptions{ReadTS: q.now + 3}); !slices.Equal(rows, []string{q.getKey(100) + " is locked"}) {
			t.Fatalf("rows are %q: expected the lock", rows)
		}
		q.commit(listKeys(request.Mutations), q.now+1, q.now+2)
		expectRecordCount(t, q.expectPoll(q.now+3, 100, 101), 1, 4)
	})
}

func TestEmptySpansHaveBoundedMemory(t *testing.T) {
	runQueueTest(t, func(t *testing.T, q *queueFixture) {
		q.drainRows(5000)
		q.expectPoll(q.now, 0, 0)
		q.engine.emptySpanPolicy.minRecordCount = 1
		for index := range 200 {
			key := fmt.Sprint("other/", index, strings.Repeat("x", 200))
			q.now += 2
			q.write(q.now, newDelete(key))
			scanRows(t, q.Range, &pb.ScanRequest{StartKey: []byte(key), EndKey: []byte(key + "x")}, ReadOptions{ReadTS: q.now})
		}
		size := 0
		for _, span := range q.emptySpans.spans {
			size += span.getSize()
		}
		if size > maxEmptySpanSize || size < maxEmptySpanSize/2 {
			t.Fatalf("size=%d: expected a full table of at most %d bytes", size, maxEmptySpanSize)
		}
		expectRecordCount(t, q.expectPoll(q.now, 0, 0), 0, 0)
	})
}

// The scan's iterator may lack a put that overlaps it in time, so the span that the scan has found must not cover that key.
func TestConcurrentPutCutsFoundSpan(t *testing.T) {
	var updates []cacheUpdate
	for index := range 2 * maxWrittenBoundsCount {
		updates = append(updates, cacheUpdate{key: cacheKey{key: fmt.Appendf(nil, "%02d", (index*37+5)%64)}, written: version{hasValue: true}})
	}
	for _, steps := range []string{"begin_write begin_scan end_write end_scan", "begin_write begin_scan end_scan end_write",
		"begin_scan begin_write end_write end_scan", "begin_scan begin_write end_scan end_write"} {
		var table emptySpanTable
		scan := &spanScan{keyBounds: getColumnSection(columnWrite, &pb.KeySpan{})}
		for step := range strings.FieldsSeq(steps) {
			map[string]func(){
				"begin_write": func() { table.beginWrite(pendingVersions{updates: updates}) },
				"end_write":   table.endWrite,
				"begin_scan":  func() { table.beginScan(scan, 1) },
				"end_scan":    func() { table.endScan(scan, []emptySpan{{scan.keyBounds, 1, 1, 1 << 40}}, 1) },
			}[step]()
		}
		if len(table.spans) == 0 || len(scan.written) > maxWrittenBoundsCount {
			t.Fatalf("%s: span_count=%d written_count=%d", steps, len(table.spans), len(scan.written))
		}
		for _, update := range updates {
			recordKey := appendRecordKey(nil, columnWrite, update.key.key, 2)
			if slices.ContainsFunc(table.spans, func(span emptySpan) bool { return span.containsKey(recordKey) }) {
				t.Fatalf("%s: a span covers key=%q", steps, update.key.key)
			}
		}
	}
}

func TestConcurrentScansLoseNoRow(t *testing.T) {
	runQueueTest(t, func(t *testing.T, q *queueFixture) {
		q.engine.emptySpanPolicy = verifiedEmptySpanPolicy
		q.drainRows(50)
		var readTS atomic.Uint64
		var isDone atomic.Bool
		var scanners sync.WaitGroup
		defer scanners.Wait()
		defer isDone.Store(true)
		scanners.Go(func() {
			for !isDone.Load() {
				if _, err := q.Scan(q.newRequest(), ReadOptions{ReadTS: readTS.Load()}, new(ScanPage)); err != nil {
					t.Errorf("unexpected error: %v", err)
				}
			}
		})
		for round := range 300 {
			index := round * 7 % 50
			q.writeRows(index, 1, false)
			q.expectPoll(q.now, index, index+1)
			q.writeRows(index, 1, true)
			readTS.Store(q.now)
		}
	})
}

func BenchmarkDrainedQueue(b *testing.B) {
	for _, isReverse := range []bool{false, true} {
		q := &queueFixture{fixture: newFixture(b), isReverse: isReverse}
		for range 100 {
			q.appendRows(3000)
			q.drainRows(3000)
		}
		for _, isRepeated := range []bool{false, true} {
			b.Run(fmt.Sprintf("reverse=%t/repeated=%t", isReverse, isRepeated), func(b *testing.B) {
				var recordCount uint64
				for b.Loop() {
					if !isRepeated {
						q.emptySpans.spans = nil
					}
					recordCount = q.expectPoll(q.now, 0, 0)
				}
				b.ReportMetric(float64(recordCount), "records/op")
			})
		}
	}
}

func TestFailedScanCreatesNoSpanOverUnreadRows(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		f, errRead := newHookedFixture(t), errors.New("injected read error")
		q := &queueFixture{fixture: f.fixture, isReverse: isReverse}
		// The segment before the span of rows [3001, 3100) has one row, at its end.
		q.appendRows(3100)
		q.writeRows(3001, 99, true)
		scanRows(t, q.Range, q.newRequest(), ReadOptions{ReadTS: q.now})
		q.drainRows(3000)
		requireNoError(t, f.engine.Flush())
		var remainingReadCount atomic.Int64
		f.setHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && engine.IsTableFile(operation.Path) && remainingReadCount.Add(-1) < 0 {
				return errRead
			}
			return nil
		})
		failureCount := 0
		for ; ; failureCount++ {
			remainingReadCount.Store(int64(failureCount))
			_, err := q.Scan(q.newRequest(), ReadOptions{ReadTS: q.now}, new(ScanPage))
			if !errors.Is(err, errRead) {
				requireNoError(t, err)
				break
			}
		}
		remainingReadCount.Store(math.MaxInt64)
		if q.expectPoll(q.now, 3000, 3001); failureCount == 0 {
			t.Fatal("failure_count=0: expected a scan to fail")
		}
	}
}
