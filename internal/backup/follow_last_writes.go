package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Meta has no evidence of a loss if only stores return to an image, or if a recovery has replaced it too. Such a return loses the newest
// commits of a range first, so the uploader reads the keys of the newest logged changes before it accepts later ones: those of the
// whole log after each read of changes, and those of a range once it has another leader.

const (
	newestWriteCount = 8        // The writes of the whole log.
	rangeWriteCount  = 4        // The writes of each range, apart from its newest value.
	maxWriteSetSize  = 64 << 10 // No further write is added to either set once its values have this many bytes.
	// Beyond these bounds, the ranges that have been idle for longest have no writes.
	maxLastWriteCount = 4096
	maxLastWriteSize  = 4 << 20
	// maxRecordedWriteSize bounds the writes in the end record, each of which has up to encodedWriteOverhead bytes besides its key.
	maxRecordedWriteSize = 48 << 10
	encodedWriteOverhead = 176
	// maxUnrecordedObjectCount bounds the log objects that a resuming uploader reads because they follow the end record.
	maxUnrecordedObjectCount = 8
)

// lastWrite describes a logged change of Key.
type lastWrite struct {
	Key      []byte       `json:"key"`
	CommitTS kv.Timestamp `json:"commit_ts,string"`
	// RangeID only decides which writes are kept. It may be outdated, and is 0 if the range was unknown.
	RangeID    kv.RangeID `json:"range_id,string"`
	IsDeleted  bool       `json:"is_deleted,omitempty"`
	IsReplaced bool       `json:"is_replaced,omitempty"` // The log has a later change of Key.
	Size       int        `json:"size"`
	Checksum   uint64     `json:"checksum,string"`
}

func computeValueChecksum(value []byte) uint64 {
	return crc64.Checksum(value, crc64.MakeTable(crc64.ECMA))
}

// lastWrites has the newest changes up to one position of the log, the newest first. It is immutable.
type lastWrites []lastWrite

// writeSet measures some of the writes in a lastWrites.
type writeSet struct {
	count, size int
	hasValue    bool
}

func (s writeSet) hasCapacity(maxCount, maxSize int) bool {
	return s.count < maxCount && s.size < maxSize
}

func (s writeSet) addWrite(write *lastWrite) writeSet {
	return writeSet{s.count + 1, s.size + write.Size, s.hasValue || !write.IsDeleted}
}

// writeSelector builds a lastWrites from candidates that arrive from the newest to the oldest.
type writeSelector struct {
	writes   lastWrites
	total    writeSet
	ranges   map[kv.RangeID]writeSet
	newestTS map[string]kv.Timestamp // For each key of writes, the commit timestamp of its newest candidate.
}

// addCandidate reports whether it has appended write. Each range keeps its newest value even if that is deleted again, because an image
// from before the insertion of an outbox row agrees with its deletion.
func (s *writeSelector) addCandidate(write lastWrite) bool {
	rangeSet := s.ranges[write.RangeID]
	isSelected := !write.IsDeleted && !rangeSet.hasValue
	if !isSelected && (s.total.hasCapacity(newestWriteCount, maxWriteSetSize) || rangeSet.hasCapacity(rangeWriteCount, maxWriteSetSize)) {
		isSelected = !write.IsReplaced && s.newestTS[string(write.Key)] == 0
	}
	if !isSelected || !s.total.hasCapacity(maxLastWriteCount, maxLastWriteSize) {
		return false
	}
	s.newestTS[string(write.Key)] = max(s.newestTS[string(write.Key)], write.CommitTS)
	s.writes, s.total, s.ranges[write.RangeID] = append(s.writes, write), s.total.addWrite(&write), rangeSet.addWrite(&write)
	return true
}

// addChanges returns the writes at the position after changes, which are in commit order.
func (w lastWrites) addChanges(changes []kv.Change, findRangeID func(key []byte) kv.RangeID) lastWrites {
	if len(changes) == 0 {
		return w
	}
	s := writeSelector{writes: make(lastWrites, 0, len(w)), ranges: map[kv.RangeID]writeSet{}, newestTS: make(map[string]kv.Timestamp, len(w))}
	for _, change := range slices.Backward(changes) {
		if s.addCandidate(lastWrite{
			Key: change.Key, CommitTS: change.CommitTS, RangeID: findRangeID(change.Key), IsDeleted: change.Value == nil, Size: len(change.Value),
		}) {
			added := &s.writes[len(s.writes)-1]
			added.Key, added.Checksum = bytes.Clone(change.Key), computeValueChecksum(change.Value)
		}
	}
	for _, write := range w {
		s.addCandidate(write)
	}
	// The selection may have skipped the newest change of a key, so IsReplaced depends on all changes.
	for _, change := range changes {
		if newestTS, isSelected := s.newestTS[string(change.Key)]; isSelected && change.CommitTS > newestTS {
			s.newestTS[string(change.Key)] = change.CommitTS
		}
	}
	for index := range s.writes {
		write := &s.writes[index]
		write.IsReplaced = write.IsReplaced || s.newestTS[string(write.Key)] > write.CommitTS
	}
	return s.writes
}

func (u *uploader) findRangeID(key []byte) kv.RangeID {
	if route := u.session.Router.GetCachedRoute(key); route != nil {
		return route.Range.RangeId
	}
	return 0
}

// selectWrites returns the newest writes of the whole log, and those in spans.
func (w lastWrites) selectWrites(spans feed.KeySpans) (selected lastWrites) {
	var newest writeSet
	for _, write := range w {
		if !write.IsReplaced && newest.hasCapacity(newestWriteCount, maxWriteSetSize) {
			selected, newest = append(selected, write), newest.addWrite(&write)
		} else if spans.ContainsKey(write.Key) {
			selected = append(selected, write)
		}
	}
	return selected
}

// trimForRecord returns the newest writes that fit the end record.
func (w lastWrites) trimForRecord() lastWrites {
	size := 0
	for index, write := range w {
		if size += encodedWriteOverhead + len(write.Key)*4/3; size > maxRecordedWriteSize {
			return w[:index]
		}
	}
	return w
}

// checkLastWrites returns errHistoryChanged unless the cluster shows writes, whose position is cursorTS. It skips a replaced write that GC has passed.
func (u *uploader) checkLastWrites(ctx context.Context, writes lastWrites, cursorTS kv.Timestamp) error {
	writesByReadTS := map[kv.Timestamp]lastWrites{}
	for _, write := range writes {
		readTS := cursorTS
		if write.IsReplaced {
			readTS = write.CommitTS
		}
		writesByReadTS[readTS] = append(writesByReadTS[readTS], write)
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxDefaultWorkers)
	for readTS, writes := range writesByReadTS {
		readers.Go(func() error {
			if err := u.checkSnapshot(ctx, writes, readTS); readTS == cursorTS || !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
				return err
			}
			return nil
		})
	}
	return readers.Wait()
}

// checkSnapshot returns errHistoryChanged unless the snapshot at readTS shows writes.
func (u *uploader) checkSnapshot(ctx context.Context, writes lastWrites, readTS kv.Timestamp) error {
	keys, checksums := make([][]byte, len(writes)), map[string]uint64{}
	for index, write := range writes {
		keys[index] = write.Key
	}
	for backoff := routing.NewBackoff(); ; {
		err := u.session.Coordinator.GetValues(ctx, readTS, keys, func(key, value []byte) { checksums[string(key)] = computeValueChecksum(value) })
		if err == nil {
			break
		} else if !routing.IsTransient(err) { // An overload must not end the feed.
			return err
		} else if backoff.Wait(ctx) != nil {
			return retry.NewError(ctx, "read the newest keys of the log", err)
		}
	}
	for _, write := range writes {
		if checksum, isFound := checksums[string(write.Key)]; isFound == write.IsDeleted || isFound && checksum != write.Checksum {
			return fmt.Errorf("%w: at %s, it differs from the log in a recently written key", errHistoryChanged, FormatTimestamp(readTS))
		}
	}
	return nil
}

// loadLastWrites returns the writes at cursorTS, which record may not have reached. It returns nil if the log does not show them.
func (c *catalog) loadLastWrites(ctx context.Context, record endRecord, cursorTS kv.Timestamp) (lastWrites, error) {
	if record.EndTS == cursorTS || record.EndTS == 0 {
		return record.LastWrites, nil
	}
	chain, err := c.listChain(ctx, record.EndTS, cursorTS)
	if err != nil || chain.endTS != cursorTS || len(chain.entries) > maxUnrecordedObjectCount {
		return nil, err
	}
	writes := record.LastWrites
	for _, entry := range chain.entries {
		block, err := c.readLogBlock(ctx, entry)
		if errors.Is(err, ErrDamaged) { // The audit handles that.
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		writes = writes.addChanges(block.listChanges(), func([]byte) kv.RangeID { return 0 })
	}
	return writes, nil
}
