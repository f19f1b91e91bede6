package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// smallVersionCount is the number of versions that can be read in about a millisecond.
	smallVersionCount = 4096
	maxBoundaryCount  = 512
	// recordsPerMeasurementCheck is the number of records that a measurement visits between two readings of the clock.
	recordsPerMeasurementCheck = 64
)

var errTooManyVersions = errors.New("range has too many versions to measure synchronously")

// EstimateSize returns the approximate uncompressed size of the range's versions, unflushed ones included. It is
// cheap: after a split it measures a small range at once, and a large one in the background.
func (r *Range) EstimateSize() (uint64, error) {
	statistics := r.getStatistics()
	if statistics.isEstimate && statistics.versions.count <= smallVersionCount {
		if _, err := r.measureVersions(smallVersionCount); err != nil && !errors.Is(err, errTooManyVersions) {
			return 0, err
		}
		statistics = r.getStatistics()
	}
	if e := r.engine; statistics.isEstimate && e.isMeasuring.CompareAndSwap(false, true) {
		e.background.Go(func() {
			defer e.isMeasuring.Store(false)
			if _, err := r.measureVersions(math.MaxInt64); err != nil && e.lifetime.Err() == nil {
				e.config.Logger.Warn("cannot measure a range", "range_id", r.getRangeID(), "error", err)
			}
		})
	}
	return uint64(max(statistics.versions.size, 0)), nil
}

// EstimateDiskSize returns the approximate disk space of a copy of span without its outcomes, at most uncompressedSize.
// It errs upward: it includes uncompacted garbage, and every unflushed write of the engine. It may read index blocks.
func (e *Engine) EstimateDiskSize(span *pb.KeySpan, uncompressedSize uint64) uint64 {
	size := uint64(max(e.GetUnflushedSize(), 0)) // Read first, so that a concurrent flush hides no bytes.
	for _, column := range []byte(recordColumns) {
		if size >= uncompressedSize {
			break
		}
		tableSize, err := e.db.EstimateDiskUsage(getColumnBounds(column, span.StartKey, span.EndKey))
		if err != nil {
			return uncompressedSize
		}
		size += tableSize
	}
	return min(size, uncompressedSize)
}

// GetLockedSize returns the size of the prewritten long values, which EstimateSize omits.
func (r *Range) GetLockedSize() (size int64) {
	for _, lock := range r.ListLocks(r.GetLockCount(), func(lock *Lock) bool { return lock.longValueSize > 0 }) {
		size += int64(lock.longValueSize)
	}
	return size
}

func (r *Range) getStatistics() rangeStatistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statistics
}

// FindSplitKey returns a key above the start key that divides the range's data about evenly, or nil if there is none.
// It reads the whole write column, unless that holds a single key.
func (r *Range) FindSplitKey() ([]byte, error) {
	if hasSeveralKeys, err := r.hasSeveralKeys(); !hasSeveralKeys || err != nil {
		return nil, err
	}
	m, err := r.measureVersions(math.MaxInt64)
	if err != nil || len(m.boundaries) == 0 {
		return nil, err
	}
	getImbalance := func(b keyBoundary) int64 { return max(b.precedingSize, m.totals.size-b.precedingSize) }
	return slices.MinFunc(m.boundaries, func(a, b keyBoundary) int {
		return cmp.Compare(getImbalance(a), getImbalance(b))
	}).key, nil
}

// rangeCapture is a range's state at one instant.
type rangeCapture struct {
	iterator   *pebble.Iterator // Bounded to the write column.
	span       *pb.KeySpan
	statistics rangeStatistics
}

// capture returns the range's current state. The iterator is nil if the range is closed.
func (r *Range) capture() (rangeCapture, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.captureLocked()
}

func (r *Range) captureLocked() (rangeCapture, error) {
	if r.span == nil {
		return rangeCapture{}, nil
	}
	lower, upper := getColumnBounds(columnWrite, r.span.StartKey, r.span.EndKey)
	iterator, err := r.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return rangeCapture{iterator, r.span, r.exportStatistics()}, engine.ClassifyError(err)
}

// selectSection positions the iterator at the first record in bounds.
func (c *rangeCapture) selectSection(bounds keyBounds) {
	c.iterator.SetBounds(bounds.lower, bounds.upper)
	c.iterator.First()
}

// recordVisitor receives records in key order. isNewKey is true for the newest record of a key.
type recordVisitor func(recordKey, value []byte, isNewKey bool) error

// visitColumn calls visit with each record of column.
func (c *rangeCapture) visitColumn(ctx context.Context, column byte, visit recordVisitor) error {
	return c.visitSection(ctx, getColumnSection(column, c.span), visit)
}

// visitSection calls visit with each record in bounds.
func (c *rangeCapture) visitSection(ctx context.Context, bounds keyBounds, visit recordVisitor) error {
	var previousPrefix []byte
	c.selectSection(bounds)
	for count := 0; c.iterator.Valid(); c.iterator.Next() {
		if count++; count%1024 == 1 && ctx.Err() != nil {
			return ctx.Err()
		}
		prefix, _ := splitRecordKey(c.iterator.Key())
		isNewKey := !bytes.Equal(prefix, previousPrefix)
		if isNewKey {
			previousPrefix = append(previousPrefix[:0], prefix...)
		}
		value, err := readValue(c.iterator)
		if err != nil {
			return err
		}
		if err := visit(c.iterator.Key(), value, isNewKey); err != nil {
			return err
		}
	}
	return engine.ClassifyError(c.iterator.Error())
}

func (r *Range) hasSeveralKeys() (_ bool, err error) {
	captured, err := r.capture()
	if captured.iterator == nil {
		return false, err
	}
	defer closeIterator(captured.iterator, &err)
	return captured.iterator.First() && captured.iterator.NextPrefix(), nil
}

// keyBoundary is a candidate for a split key.
type keyBoundary struct {
	key           []byte
	precedingSize int64
}

// measurement holds the totals of a write column, and boundaries at intervals of at least stride bytes.
type measurement struct {
	totals     versionTotals
	boundaries []keyBoundary
	stride     int64
}

func (m *measurement) addVersion(recordKey, value []byte, isNewKey bool) error {
	prefix, commitTS := splitRecordKey(recordKey)
	if count := len(m.boundaries); isNewKey && m.totals.count > 0 &&
		(count == 0 || m.totals.size-m.boundaries[count-1].precedingSize >= m.stride) {
		if count == maxBoundaryCount {
			for index := range count / 2 {
				m.boundaries[index] = m.boundaries[2*index+1]
			}
			m.boundaries, m.stride = m.boundaries[:count/2], 2*m.totals.size/maxBoundaryCount
		}
		m.boundaries = append(m.boundaries, keyBoundary{appendUserKey(nil, prefix), m.totals.size})
	}
	var record commitRecord
	err := record.decode(value, commitTS)
	m.totals.addVersion(recordKey, value, record.longValueSize)
	return err
}

// measureVersions reads the write column and corrects the range's totals.
func (r *Range) measureVersions(maxVersionCount int64) (m measurement, err error) {
	if maxVersionCount > smallVersionCount { // Ranges that grow evenly reach their split size together.
		r.engine.measurementMutex.Lock()
		defer r.engine.measurementMutex.Unlock()
	}
	captured, err := r.capture()
	if captured.iterator == nil {
		return m, err
	}
	defer closeIterator(captured.iterator, &err)
	pacer := r.engine.db.NewMeasurementPacer()
	err = captured.visitColumn(r.engine.lifetime, columnWrite, func(recordKey, value []byte, isNewKey bool) error {
		if m.totals.count > maxVersionCount {
			return errTooManyVersions
		}
		// Under overload each pause would cost a pass through a long run queue, and ranges would outgrow their splits.
		if m.totals.count%recordsPerMeasurementCheck == 0 && maxVersionCount > smallVersionCount && !r.engine.config.WasOverloaded() {
			pacer.CheckPause()
		}
		return m.addVersion(recordKey, value, isNewKey)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch s := &r.statistics; {
	case r.span != captured.span:
		m.boundaries = nil
	case errors.Is(err, errTooManyVersions):
		s.versions.count = max(s.versions.count, m.totals.count)
	case err == nil && s.measurementCount == captured.statistics.measurementCount:
		// Writes and garbage collection since the capture have already adjusted the totals.
		s.versions.subtractTotals(captured.statistics.versions)
		s.versions.addTotals(m.totals)
		s.isEstimate = false
		s.measurementCount++
	}
	return m, err
}
