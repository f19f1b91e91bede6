package mvcc

import (
	"io"
	"iter"
	"runtime"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A snapshot's header is the format version, the cluster id and a checkpointHeader. Its chunks are the lock pages, the
// records in key order, and an end marker. A chunk is a type byte, a payload, and the hash of the header and of all
// types and payloads so far, which reveals a damaged, lost or reordered chunk.
const (
	chunkLocks = iota + 1
	chunkRecords
	chunkEnd

	snapshotChunkSize = 256 << 10
)

// SnapshotSource streams a captured range. It implements multiraft.SnapshotSource.
type SnapshotSource struct {
	captured rangeCapture
	header   []byte
	digest   *xxhash.Digest
	chunk    []byte

	readLockPage  func() ([]byte, bool)
	stopLockPages func()
	sections      []keyBounds // Those that the iterator has not reached.
	isFinished    bool
}

// OpenSnapshot captures the range, whose applied state is state.
func (r *Range) OpenSnapshot(state *pb.RangeState) (*SnapshotSource, error) {
	if err := r.FinishDeferredEffects(); err != nil {
		return nil, err
	}
	captured, err := r.captureOpenRange()
	if err != nil {
		return nil, err
	}
	// The safe points are loaded last, so they cover every deletion that the iterator sees and every bucket that is not listed.
	sections := r.engine.listSections(captured.span)
	header := r.engine.newCheckpointHeader(state, captured.statistics)
	identity := r.engine.appendIdentity(nil, getFormatVersion(header.outcomeSafePoint))
	source := &SnapshotSource{captured: captured, header: header.appendTo(identity), digest: xxhash.New(), sections: sections}
	_, _ = source.digest.Write(source.header) // A hash accepts every write.
	source.readLockPage, source.stopLockPages = iter.Pull(encodeLockPages(groupLocks(r.locks.cloneTree())))
	return source, nil
}

// GetHeader returns the argument for Engine.ReceiveSnapshot.
func (s *SnapshotSource) GetHeader() []byte { return s.header }

// ReadChunk returns the next chunk, valid until the next call, or io.EOF.
func (s *SnapshotSource) ReadChunk() ([]byte, error) {
	if s.isFinished {
		return nil, io.EOF
	}
	if page, hasPage := s.readLockPage(); hasPage {
		s.chunk = append(append(s.chunk[:0], chunkLocks), page...)
	} else if err := s.readRecords(); err != nil {
		return nil, err
	} else if len(s.chunk) == 1 {
		s.chunk[0], s.isFinished = chunkEnd, true
	}
	_, _ = s.digest.Write(s.chunk)
	s.chunk = appendUint64s(s.chunk, s.digest.Sum64())
	return s.chunk, nil
}

func (s *SnapshotSource) readRecords() error {
	s.chunk = append(s.chunk[:0], chunkRecords)
	for iterator, count := s.captured.iterator, 1; len(s.chunk) < snapshotChunkSize; count++ {
		if count%(4*recordsPerYield) == 0 { // Reading a record costs a quarter of staging it.
			runtime.Gosched()
		}
		if iterator.Valid() {
			value, err := readValue(iterator)
			if err != nil {
				return err
			}
			s.chunk = appendBytes(appendBytes(s.chunk, iterator.Key()), value)
			iterator.Next()
			continue
		}
		if err := iterator.Error(); err != nil || len(s.sections) == 0 {
			return engine.ClassifyError(err)
		}
		s.captured.selectSection(s.sections[0])
		s.sections = s.sections[1:]
	}
	return nil
}

// Close releases the captured state. It may be called more than once.
func (s *SnapshotSource) Close() {
	if s.captured.iterator != nil {
		s.stopLockPages()
		_ = s.captured.iterator.Close() // ReadChunk has reported any error.
		s.captured.iterator = nil
	}
}
