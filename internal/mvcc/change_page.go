package mvcc

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// ChangePageSize is the size that a page of changes exceeds only if it has a single change.
	ChangePageSize = pageSize
	// maxVisitedRecordCount is the number of scanned records at which a page ends, whatever its size.
	maxVisitedRecordCount = 32 << 10
	// iteratorRecordCount is the number of records that a scan visits in the time that it takes to open an iterator.
	iteratorRecordCount = 64
	// maxSortedLogSize bounds the part of a change log that each page of a span decodes and sorts.
	maxSortedLogSize = 16 * ChangePageSize
)

// ErrScanRequired reports that ReadSpan has read nothing, because the span needs ChangePage.MayScan.
var ErrScanRequired = errors.New("the change log does not cover the span")

// errChangePageFull ends the read of a span. ChangePage.remainder then holds its unread part.
var errChangePageFull = errors.New("the page of changes is full")

// FindBlockingLocks returns the first of the locks in [startKey, endKey) that may commit at or before options.ReadTS.
// A read at that timestamp passes every key before them.
func (r *Range) FindBlockingLocks(startKey, endKey []byte, options ReadOptions) []*Lock {
	request := pb.ScanRequest{StartKey: startKey, EndKey: endKey}
	for {
		stopKey, locks := r.findBlockingLocks(&request, &options)
		if stopKey == nil || len(locks) > 0 {
			return locks
		}
		request.StartKey = stopKey
	}
}

// ChangePage collects the versions that one request selects, from any number of ranges.
//
// Before the first call of ReadSpan, the caller has established for every span that no lock can commit at or before
// Request.UntilTs. As for any read, it checks each range's bounds and the safe point afterwards.
type ChangePage struct {
	Request *pb.ReadChangesRequest
	MaxSize int  // It bounds the values of a single change, and is at least ChangePageSize.
	MayScan bool // The caller runs as background work, so a span that its change log does not cover is read from Pebble.

	Data                      []byte // A change block of package kv.
	LoggedCount, ScannedCount int    // The changes in Data, by source.

	reader                      *pointReader // It reads long and previous values, without a filter.
	arena                       byteArena
	readTime                    time.Time
	visitedCount, iteratorCount int
	remainder                   *pb.ChangeSpan

	// These are scratch memory.
	key     []byte
	chunks  [][]byte
	records []loggedRecord
}

type loggedRecord struct{ key, value []byte }

// Close releases the state of Pebble that p has captured. Data stays valid.
func (p *ChangePage) Close() {
	if p.reader != nil {
		p.reader.release()
		p.reader = nil
	}
}

// ReadSpan appends the changes of span, which lies inside r. If the page fills, it returns the unread part of span.
// A *SizeError reports that the first change of the page exceeds MaxSize.
func (p *ChangePage) ReadSpan(r *Range, span *pb.ChangeSpan) (remainder *pb.ChangeSpan, err error) {
	if p.reader == nil {
		p.reader, p.readTime = r.engine.acquireReader(), time.Now()
	}
	var isComplete bool
	p.chunks, isComplete = r.openChangeLog().appendChunks(p.chunks[:0], p.Request.AfterTs, p.Request.UntilTs, p.readTime)
	logSize := 0
	for _, chunk := range p.chunks {
		logSize += len(chunk)
	}
	switch {
	case (!isComplete || logSize > maxSortedLogSize) && !p.MayScan:
		return nil, ErrScanRequired
	case !isComplete || logSize > maxSortedLogSize:
		err = p.scanVersions(r.engine, span)
	case logSize > 0:
		err = p.readChunks(span)
	}
	if errors.Is(err, errChangePageFull) {
		p.remainder.EndKey = span.EndKey
		return p.remainder, nil
	}
	return nil, err
}

// getChangeBounds returns the engine keys that enclose the unread versions of span.
func getChangeBounds(span *pb.ChangeSpan) (lower, upper []byte) {
	lower, upper = getColumnBounds(columnWrite, span.StartKey, span.EndKey)
	if span.ResumeTs != 0 {
		lower = appendSuffix(lower, span.ResumeTs)
	}
	return lower, upper
}

// readChunks adds the selected versions of p.chunks in the order of a scan, so that either source can continue a span.
func (p *ChangePage) readChunks(span *pb.ChangeSpan) error {
	lower, upper := getChangeBounds(span)
	p.records = p.records[:0]
	for _, chunk := range p.chunks {
		for d := (decoder{data: chunk}); len(d.data) > 0; {
			record := loggedRecord{d.readBytes(), d.readBytes()}
			_, commitTS := splitRecordKey(record.key)
			if commitTS > p.Request.AfterTs && commitTS <= p.Request.UntilTs &&
				bytes.Compare(record.key, lower) >= 0 && bytes.Compare(record.key, upper) < 0 {
				p.records = append(p.records, record)
			}
		}
	}
	slices.SortFunc(p.records, func(a, b loggedRecord) int { return bytes.Compare(a.key, b.key) })
	for _, record := range p.records {
		if err := p.addVersion(record.key, record.value); err != nil {
			return err
		}
		p.LoggedCount++
	}
	return nil
}

func (p *ChangePage) scanVersions(e *Engine, span *pb.ChangeSpan) (err error) {
	if p.visitedCount+p.iteratorCount*iteratorRecordCount > maxVisitedRecordCount {
		p.remainder = span.CloneVT()
		return errChangePageFull
	}
	p.iteratorCount++
	afterTS, untilTS := p.Request.AfterTs, p.Request.UntilTs
	options := pebble.IterOptions{PointKeyFilters: newCommitTimeFilters(afterTS, untilTS)}
	options.LowerBound, options.UpperBound = getChangeBounds(span)
	iterator, err := e.db.NewIter(&options)
	if err != nil {
		return engine.ClassifyError(err)
	}
	defer closeIterator(iterator, &err)
	var seekKey []byte
	stepCount := 0 // Consecutive versions above untilTS.
	for iterator.First(); iterator.Valid(); {
		p.visitedCount++
		if p.visitedCount > maxVisitedRecordCount {
			return p.endPage(iterator.Key())
		}
		if p.visitedCount%rowsPerYield == 0 {
			runtime.Gosched()
		}
		switch prefix, commitTS := splitRecordKey(iterator.Key()); {
		case commitTS <= afterTS:
			stepCount = 0
			iterator.NextPrefix()
		case commitTS <= untilTS:
			encoded, err := readValue(iterator)
			if err != nil {
				return err
			}
			if err := p.addVersion(iterator.Key(), encoded); err != nil {
				return err
			}
			stepCount = 0
			p.ScannedCount++
			iterator.Next()
		case stepCount < maxStepCount:
			stepCount++
			iterator.Next()
		default:
			stepCount, seekKey = 0, appendSuffix(append(seekKey[:0], prefix...), untilTS)
			iterator.SeekGE(seekKey)
		}
	}
	return nil
}

// endPage makes recordKey the first record of the next page.
func (p *ChangePage) endPage(recordKey []byte) error {
	prefix, commitTS := splitRecordKey(recordKey)
	p.remainder = &pb.ChangeSpan{StartKey: appendUserKey(nil, prefix), ResumeTs: commitTS}
	return errChangePageFull
}

func (p *ChangePage) addVersion(recordKey, encoded []byte) (err error) {
	prefix, commitTS := splitRecordKey(recordKey)
	var record commitRecord
	if err := record.decode(encoded, commitTS); err != nil {
		return err
	}
	p.key = appendUserKey(p.key[:0], prefix)
	size := len(record.shortValue) + int(record.longValueSize)
	if p.Request.IncludesPreviousValue {
		if err := p.reader.findCommitRecord(columnWrite, p.key, commitTS-1); err != nil {
			return err
		}
		size += len(p.reader.record.shortValue) + int(p.reader.record.longValueSize)
	}
	switch {
	case len(p.Data) > 0 && len(p.Data)+len(p.key)+size+2*rowOverhead > ChangePageSize:
		return p.endPage(recordKey)
	case size > p.MaxSize:
		return &SizeError{size}
	}
	p.arena.reuseMemory()
	change := kv.Change{Key: p.key, CommitTS: commitTS}
	if p.Request.IncludesPreviousValue {
		previous, err := p.reader.loadVersion(p.key, &p.arena)
		if err != nil {
			return err
		}
		change.PreviousValue = previous.value
	}
	switch record.kind {
	case kindShortPut:
		change.Value = record.shortValue
	case kindLongPut:
		change.Value, err = p.reader.readLongValue(p.key, &record, &p.arena)
		if err != nil {
			return err
		}
	}
	p.Data = kv.AppendChange(p.Data, &change)
	return nil
}
