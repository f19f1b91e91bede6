package mvcc

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// directSearchRecordCount is the number of commit records that a search reads before it uses a batchIndex.
	directSearchRecordCount = 256
	runRecordCount          = 64
	maxBatchIndexCount      = 256
)

// anchorColumns lists the columns whose commit records can list batch ids.
var anchorColumns = [...]byte{columnWrite, columnLockRecord}

// BatchSearch is the progress of the search for the commit record that lists a batch id. The commit records of a key
// are written in the order of their timestamps, so it stays valid across latches, splits and leader changes.
type BatchSearch struct {
	// searchedTS has, for each of anchorColumns, a timestamp at or below which no record lists the id.
	searchedTS [len(anchorColumns)]kv.Timestamp
}

// recordRun summarizes consecutive commit records.
type recordRun struct {
	minID       kv.Timestamp // The lowest id that this run or a later one lists.
	endTS       kv.Timestamp // The commit timestamp of its last record.
	recordCount int
}

// batchIndex bounds the commit records of one anchor and column that can list an id. An id commits soon after it was
// issued or never, so the bound is close to the id. That affects only the cost: the index is built from the records.
type batchIndex struct {
	mutex          syncutil.IOMutex
	startTS, endTS kv.Timestamp // It covers the records in (startTS, endTS] that have not been collected.
	runs           []recordRun  // Ascending in both minID and endTS.
	safePoint      kv.Timestamp // The engine's safe point at the last removal of collected runs.
}

// batchIndexKey includes the range's generation, because a snapshot can bring back records that were collected.
type batchIndexKey struct {
	prefix     string
	generation uint32
}

// batchIndexCache holds the indexes of the anchors with recent long searches.
type batchIndexCache struct {
	mutex   sync.Mutex
	indexes map[batchIndexKey]*batchIndex
}

func (c *batchIndexCache) getIndex(column byte, key []byte, generation uint32) *batchIndex {
	indexKey := batchIndexKey{string(appendPrefix(nil, column, key)), generation}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexes[indexKey] == nil {
		if c.indexes == nil || len(c.indexes) >= maxBatchIndexCount {
			c.indexes = make(map[batchIndexKey]*batchIndex)
		}
		c.indexes[indexKey] = &batchIndex{mutex: syncutil.NewIOMutex(), startTS: maxTimestamp}
	}
	return c.indexes[indexKey]
}

func (x *batchIndex) addRecord(record *commitRecord) {
	if x.endTS = record.commitTS; len(record.batchIDs) == 0 {
		return
	}
	run := recordRun{minID: slices.Min(decodeTimestampList(record.batchIDs)), endTS: record.commitTS, recordCount: 1}
	for len(x.runs) > 0 {
		last := x.runs[len(x.runs)-1]
		if last.minID < run.minID && last.recordCount >= runRecordCount {
			break
		}
		run.minID, run.recordCount = min(run.minID, last.minID), run.recordCount+last.recordCount
		x.runs = x.runs[:len(x.runs)-1]
	}
	x.runs = append(x.runs, run)
}

// removeCollectedRuns removes the runs before key's oldest record, once for each safe point. Records below the safe point may
// await their pass, and the outcome column does not have them until then.
func (x *batchIndex) removeCollectedRuns(reader *pointReader, column byte, key []byte) error {
	safePoint := reader.engine.GetSafePoint()
	if safePoint == x.safePoint || len(x.runs) == 0 || x.runs[0].endTS > safePoint {
		return nil
	}
	x.safePoint = safePoint
	return reader.visitAllRecordsAfter(column, key, 0, func() bool {
		x.runs = x.runs[sort.Search(len(x.runs), func(index int) bool { return x.runs[index].endTS >= reader.record.commitTS }):]
		return false
	})
}

// findLimit extends the index to the records of reader, and returns a timestamp above which none of them lists batchID.
func (x *batchIndex) findLimit(reader *pointReader, column byte, key []byte, batchID kv.Timestamp) (kv.Timestamp, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if batchID < x.startTS {
		// Each rebuild at least doubles the covered time, so ids in descending order cost a bounded number of passes.
		x.startTS = batchID - min(max(x.endTS, batchID)-batchID, batchID)
		x.endTS, x.runs = x.startTS, nil
	}
	if err := x.removeCollectedRuns(reader, column, key); err != nil {
		return 0, err
	}
	err := reader.visitAllRecordsAfter(column, key, x.endTS, func() bool {
		x.addRecord(&reader.record)
		return true
	})
	if runCount := sort.Search(len(x.runs), func(index int) bool { return x.runs[index].minID > batchID }); runCount > 0 {
		return x.runs[runCount-1].endTS, err
	}
	return batchID, err
}

// SearchBatchCommit fills response if a commit record or an outcome of the anchor has request.BatchId. It needs no latch.
// Otherwise its result spares EvaluateBatchResolution the records that exist by now, if the replica held the anchor throughout.
// The searches of one anchor share a single pass over its records.
func (r *Range) SearchBatchCommit(request *pb.ResolveBatchRequest, response *pb.ResolveBatchResponse) (
	search BatchSearch, err error,
) {
	if err := kv.ValidateKey(request.AnchorKey); err != nil {
		return search, err
	}
	generation, reader := r.generation.Load(), r.engine.acquireReader()
	defer reader.release()
	for index, column := range anchorColumns {
		search.searchedTS[index], err = reader.searchColumn(column, request.AnchorKey, generation, request.BatchId, response)
		if err != nil || response.CommitTs != 0 {
			return BatchSearch{}, err
		}
	}
	outcome, err := r.FindOutcome(request.AnchorKey, request.BatchId)
	response.CommitTs, response.Sequence = outcome.CommitTS, outcome.Sequence
	return search, err
}

// searchColumn returns the timestamp of key's newest record in column, or 0.
func (p *pointReader) searchColumn(column byte, key []byte, generation uint32, batchID kv.Timestamp,
	response *pb.ResolveBatchResponse,
) (newestTS kv.Timestamp, err error) {
	if err := p.findCommitRecord(column, key, maxTimestamp); err != nil || p.record.commitTS <= batchID {
		return p.record.commitTS, err
	}
	newestTS, recordCount := p.record.commitTS, 0
	err = p.visitRecordsAfter(column, key, batchID, func() bool {
		recordCount++
		return !p.record.matchBatch(batchID, response) && recordCount < directSearchRecordCount
	})
	searchedTS := p.record.commitTS
	if err != nil || response.CommitTs != 0 || searchedTS == newestTS {
		return newestTS, err
	}
	limitTS, err := p.engine.batchIndexes.getIndex(column, key, generation).findLimit(p, column, key, batchID)
	if err != nil || limitTS <= searchedTS {
		return newestTS, err
	}
	return newestTS, p.visitAllRecordsAfter(column, key, searchedTS, func() bool {
		return !p.record.matchBatch(batchID, response) && p.record.commitTS < limitTS
	})
}

// matchBatch fills response and returns true if the record lists batchID.
func (c *commitRecord) matchBatch(batchID kv.Timestamp, response *pb.ResolveBatchResponse) bool {
	for offset := 0; offset < len(c.batchIDs); offset += 8 {
		if binary.LittleEndian.Uint64(c.batchIDs[offset:]) == batchID {
			response.CommitTs, response.Sequence = c.commitTS, uint32(offset/8)
			return true
		}
	}
	return false
}
