package mvcc

import (
	"bytes"
	"cmp"
	"runtime"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxSkippedKeyCount   = 16 << 10 // Keys without a visible value after which a page ends.
	maxExaminedLockCount = 4 << 10  // Locks that one page examines, with the lock column's mutex held.
	maxReturnedLockCount = 256
	rowsPerYield         = 512 // A page takes milliseconds, for which other requests must not wait.
	maxStepCount         = 4   // Steps over the versions of a key before a seek is cheaper.
)

// Scan fills response with one page of request, whose span lies inside the range. HasMore and ResumeKey refer to that
// span. The work for a page is bounded. If locks that may commit at or before options.ReadTS cut the page short, Scan
// returns the rows before the first of them, and some of those locks, in scan order.
func (r *Range) Scan(request *pb.ScanRequest, options ReadOptions, response *ScanPage) ([]*Lock, error) {
	response.prepareRows(request)
	response.arena.maxSize = options.MaxSize
	if !kv.IsBeforeEnd(request.StartKey, request.EndKey) {
		return nil, nil
	}
	s := scanner{engine: r.engine, request: request, response: response, readTS: options.ReadTS, maxSkippedCount: maxSkippedKeyCount}
	startKey, endKey := request.StartKey, request.EndKey
	stopKey, locks := r.findBlockingLocks(request, &options)
	if stopKey != nil && request.IsReverse {
		stopKey = kv.GetNextKey(stopKey)
		startKey = stopKey
	} else if stopKey != nil {
		endKey = stopKey
	}
	if kv.IsBeforeEnd(startKey, endKey) {
		if err := s.scanSpan(r, startKey, endKey); err != nil {
			return nil, err
		}
		r.engine.scannedCount.Add(s.recordCount)
	}
	switch {
	case s.lastKey != nil && request.IsReverse:
		response.HasMore, response.ResumeKey = !bytes.Equal(s.lastKey, request.StartKey), s.lastKey
	case s.lastKey != nil:
		response.ResumeKey = kv.GetNextKey(s.lastKey)
		response.HasMore = kv.IsBeforeEnd(response.ResumeKey, request.EndKey)
	case stopKey != nil:
		response.HasMore, response.ResumeKey = true, stopKey
		return locks, nil
	}
	if !response.HasMore {
		response.ResumeKey = nil
	}
	return nil, nil
}

// findBlockingLocks returns the first key in scan order that the page must not reach, or nil: that of the first
// blocking lock or, if there are too many locks to examine, of the first one that was not examined.
func (r *Range) findBlockingLocks(request *pb.ScanRequest, options *ReadOptions) (stopKey []byte, locks []*Lock) {
	t := &r.locks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stopKey, locks = t.findBlockingLocksInTree(t.memoryTree, request, options)
	replicatedKey, replicatedLocks := t.findBlockingLocksInTree(t.tree, request, options)
	order := bytes.Compare(replicatedKey, stopKey)
	if replicatedKey != nil && (stopKey == nil || order < 0 && !request.IsReverse || order > 0 && request.IsReverse) {
		return replicatedKey, replicatedLocks
	}
	return stopKey, locks
}

// findBlockingLocksInTree is findBlockingLocks for one of the table's trees. The caller holds the mutex.
func (t *lockTable) findBlockingLocksInTree(tree *lockTree, request *pb.ScanRequest, options *ReadOptions) (
	stopKey []byte, locks []*Lock,
) {
	// For a short scan, adjacent locks of one transaction or round count once: a group of batches locks hundreds of new keys
	// next to a hot one, and a page that ended among them would cost another request.
	remainingCount, remainingRunCount := maxExaminedLockCount, maxExaminedLockCount
	if request.Limit != 0 {
		remainingRunCount = int(min(64+uint64(request.Limit), maxExaminedLockCount))
	}
	var previousRunID kv.Timestamp
	visit := func(entry lockEntry) bool {
		switch {
		case !kv.IsBeforeEnd(entry.Key, request.EndKey):
			return request.IsReverse // The pivot of a reverse scan is its exclusive bound.
		case request.IsReverse && bytes.Compare(entry.Key, request.StartKey) < 0:
			return false
		case options.isBlockedBy(entry.lock, t.findVisibleLock):
			locks = append(locks, entry.lock)
		case remainingCount == 0, remainingRunCount == 0:
			stopKey = entry.Key
		}
		runID := cmp.Or(entry.lock.commandNumber, entry.lock.StartTS)
		if remainingCount--; runID != previousRunID {
			previousRunID, remainingRunCount = runID, remainingRunCount-1
		}
		return stopKey == nil && remainingCount >= 0 && remainingRunCount >= 0 && len(locks) < maxReturnedLockCount
	}
	switch {
	case !request.IsReverse:
		tree.Ascend(newLockEntry(request.StartKey, nil), visit)
	case len(request.EndKey) == 0:
		tree.Reverse(visit)
	default:
		tree.Descend(newLockEntry(request.EndKey, nil), visit)
	}
	if len(locks) > 0 {
		stopKey = locks[0].Key
	}
	return stopKey, locks
}

// scanner reads the versions of one page.
type scanner struct {
	engine          *Engine
	request         *pb.ScanRequest
	response        *ScanPage
	readTS          kv.Timestamp
	maxSkippedCount int // Keys without a visible value after which the page ends.

	state              *scanState
	iterator           *pebble.Iterator
	keyPosition        uint64       // The result of getPosition when the iterator reached the current key.
	reader             *pointReader // Supplies the key buffer, and reads long values from a clone of iterator.
	size, skippedCount int
	recordCount        uint64 // The records that the page has met. It is set at the end.
	lastKey            []byte // Set when the page is full.
}

// scanState is the part of a scanner whose memory is reused.
type scanState struct {
	scan     spanScan
	finder   emptySpanFinder
	segments []scanSegment
}

var scanStatePool syncutil.Pool[scanState]

// scanSpan follows the check of the locks, because the empty spans and the iterator must be newer than that.
func (s *scanner) scanSpan(r *Range, startKey, endKey []byte) error {
	state := scanStatePool.Get()
	defer scanStatePool.Put(state)
	s.state, state.scan = state, spanScan{}
	state.scan.lower, state.scan.upper = getColumnBounds(columnWrite, startKey, endKey)
	state.finder.isReverse, state.finder.minRecordCount = s.request.IsReverse, s.engine.emptySpanPolicy.minRecordCount
	err := s.scanSegments(r, r.emptySpans.beginScan(&state.scan, s.readTS))
	r.emptySpans.endScan(&state.scan, state.finder.takeSpans(), s.readTS)
	return err
}

// scanSegments reads the scan's bounds except for skipped.
func (s *scanner) scanSegments(r *Range, skipped []keyBounds) (err error) {
	state := s.state
	if s.iterator, err = s.engine.openIterator(state.scan.keyBounds); err != nil {
		return err
	}
	defer closeIterator(s.iterator, &err)
	s.reader = s.engine.acquireReader()
	defer s.reader.release()
	state.segments = listSegments(state.segments[:0], state.scan.keyBounds, skipped, s.request.IsReverse)
	for _, segment := range state.segments {
		if len(skipped) > 0 {
			s.iterator.SetBounds(segment.lower, segment.upper)
		}
		if err := s.scanSegment(segment); err != nil {
			return err
		}
		if s.lastKey != nil {
			break
		}
	}
	s.recordCount = s.getPosition()
	if s.engine.emptySpanPolicy.isVerified {
		return s.verifySkippedSpans(r, skipped)
	}
	return nil
}

func (s *scanner) scanSegment(segment scanSegment) (err error) {
	finder := &s.state.finder
	if finder.beginSegment(segment, s.getPosition()); s.request.IsReverse {
		err = s.scanBackward()
	} else {
		err = s.scanForward()
	}
	switch {
	case err != nil:
		return err
	case s.iterator.Error() != nil: // The rest of the segment is not known to be empty, and the next seek would clear the error.
		return engine.ClassifyError(s.iterator.Error())
	case s.lastKey != nil:
		finder.endPage()
	default:
		finder.endRun(nil, s.getPosition())
	}
	return nil
}

// getPosition returns the number of records that the iterator has met, with Pebble's tombstones.
func (s *scanner) getPosition() uint64 { return s.iterator.Stats().InternalStats.PointCount }

func (s *scanner) scanForward() error {
	var previous []byte // The prefix of the key whose versions are all above readTS so far.
	stepCount := 0
	for s.iterator.First(); s.iterator.Valid(); {
		prefix, commitTS := splitRecordKey(s.iterator.Key())
		if stepCount > 0 && !bytes.Equal(prefix, previous) {
			if stepCount = 0; s.skipNewerKey(previous) {
				return nil
			}
		}
		if stepCount == 0 {
			s.keyPosition = s.getPosition()
		}
		switch {
		case commitTS <= s.readTS:
			isNewest := stepCount == 0
			stepCount = 0
			encoded, err := readValue(s.iterator)
			if err != nil {
				return err
			}
			if err := s.addVersion(prefix, encoded, commitTS, isNewest); err != nil || s.lastKey != nil {
				return err
			}
			s.iterator.NextPrefix()
		case stepCount < maxStepCount:
			previous = append(previous[:0], prefix...)
			stepCount++
			s.iterator.Next()
		default:
			s.reader.key = appendSuffix(append(s.reader.key[:0], prefix...), s.readTS)
			s.iterator.SeekGE(s.reader.key)
		}
	}
	if stepCount > 0 {
		s.state.finder.visitKey(previous, 0, s.keyPosition)
	}
	return nil
}

// scanBackward meets the versions of each key oldest first, so it copies a version before it looks for a newer one.
func (s *scanner) scanBackward() error {
	var prefix, encoded []byte
	for s.iterator.Last(); s.iterator.Valid() && s.lastKey == nil; {
		currentPrefix, _ := splitRecordKey(s.iterator.Key())
		prefix = append(prefix[:0], currentPrefix...)
		s.keyPosition = s.getPosition()
		var visibleTS, newestTS kv.Timestamp
		for stepCount := 0; s.iterator.Valid() && bytes.HasPrefix(s.iterator.Key(), prefix); stepCount++ {
			_, commitTS := splitRecordKey(s.iterator.Key())
			if newestTS = commitTS; commitTS <= s.readTS && stepCount == maxStepCount {
				if newestTS = s.seekVersion(prefix, maxTimestamp); newestTS > s.readTS {
					commitTS = s.seekVersion(prefix, s.readTS)
				} else {
					commitTS = newestTS
				}
				if commitTS == 0 {
					return nil // The seeks cannot miss, so the iterator has an error.
				}
			}
			if commitTS <= s.readTS {
				value, err := readValue(s.iterator)
				if err != nil {
					return err
				}
				visibleTS, encoded = commitTS, append(encoded[:0], value...)
			}
			if stepCount == maxStepCount {
				s.iterator.SeekLT(prefix)
			} else {
				s.iterator.Prev()
			}
		}
		if visibleTS == 0 {
			s.skipNewerKey(prefix)
		} else if err := s.addVersion(prefix, encoded, visibleTS, visibleTS == newestTS); err != nil {
			return err
		}
	}
	return nil
}

// seekVersion moves to the newest version at or below timestamp of the key with prefix, which has one. It returns that
// version's timestamp, or 0 after an error.
func (s *scanner) seekVersion(prefix []byte, timestamp kv.Timestamp) kv.Timestamp {
	if s.reader.key = appendSuffix(append(s.reader.key[:0], prefix...), timestamp); !s.iterator.SeekGE(s.reader.key) {
		return 0
	}
	_, commitTS := splitRecordKey(s.iterator.Key())
	return commitTS
}

// skipNewerKey is skipKey for a key whose versions are all above readTS.
func (s *scanner) skipNewerKey(prefix []byte) bool {
	s.state.finder.visitKey(prefix, 0, s.keyPosition)
	return s.skipKey(prefix)
}

// skipKey accounts for a key without a visible value, and reports whether the page is full.
func (s *scanner) skipKey(prefix []byte) bool {
	if s.skippedCount++; s.skippedCount >= s.maxSkippedCount {
		s.lastKey = appendUserKey(nil, prefix)
	}
	return s.lastKey != nil
}

// addVersion handles the visible version of the key with prefix. isNewest means that the key has no later version.
func (s *scanner) addVersion(prefix, encoded []byte, commitTS kv.Timestamp, isNewest bool) error {
	var record commitRecord
	if err := record.decode(encoded, commitTS); err != nil {
		return err
	}
	var deleteTS kv.Timestamp
	if isNewest && !record.hasValue() {
		deleteTS = commitTS
	}
	s.state.finder.visitKey(prefix, deleteTS, s.keyPosition)
	if !record.hasValue() || s.request.MaxCommitTs != 0 && commitTS > s.request.MaxCommitTs {
		s.skipKey(prefix)
		return nil
	}
	response := s.response
	if len(response.Keys)%rowsPerYield == rowsPerYield-1 {
		runtime.Gosched()
	}
	key := appendUserKey(response.arena.reserve(len(prefix)-3), prefix)
	response.Keys = append(response.Keys, key)
	s.size += len(key) + rowOverhead
	if !s.request.IsKeyOnly {
		value, err := s.readValue(key, &record)
		if err != nil {
			return err
		}
		response.Values = append(response.Values, value)
		s.size += len(value)
	}
	if s.size >= pageSize || len(response.Keys) == int(s.request.Limit) {
		s.lastKey = key
	}
	return checkPageSize(s.size, 0, response.arena.maxSize)
}

func (s *scanner) readValue(key []byte, record *commitRecord) ([]byte, error) {
	if record.kind == kindShortPut {
		return s.response.arena.copyBytes(record.shortValue), nil
	}
	if s.reader.iterator == nil {
		var err error
		if s.reader.iterator, err = s.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}}); err != nil {
			return nil, engine.ClassifyError(err)
		}
	}
	return s.reader.readLongValue(key, record, &s.response.arena)
}
