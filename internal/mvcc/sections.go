package mvcc

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// keyBounds holds the engine keys in [lower, upper). The records of a span lie in several such sections.
type keyBounds struct{ lower, upper []byte }

func (b keyBounds) cloneBounds() keyBounds {
	return keyBounds{bytes.Clone(b.lower), bytes.Clone(b.upper)}
}

func (b keyBounds) containsKey(engineKey []byte) bool {
	return bytes.Compare(b.lower, engineKey) <= 0 && bytes.Compare(engineKey, b.upper) < 0
}

func (b keyBounds) hasOverlap(other keyBounds) bool {
	return bytes.Compare(b.lower, other.upper) < 0 && bytes.Compare(other.lower, b.upper) < 0
}

// intersectBounds returns the part of b inside other, which overlaps it.
func (b keyBounds) intersectBounds(other keyBounds) keyBounds {
	return keyBounds{slices.MaxFunc([][]byte{b.lower, other.lower}, bytes.Compare), slices.MinFunc([][]byte{b.upper, other.upper}, bytes.Compare)}
}

// subtractBounds returns the parts of b that are outside other.
func (b keyBounds) subtractBounds(other keyBounds) []keyBounds {
	return slices.DeleteFunc([]keyBounds{
		{b.lower, slices.MinFunc([][]byte{b.upper, other.lower}, bytes.Compare)},
		{slices.MaxFunc([][]byte{b.lower, other.upper}, bytes.Compare), b.upper},
	}, func(part keyBounds) bool { return bytes.Compare(part.lower, part.upper) >= 0 })
}

func getColumnSection(column byte, span *pb.KeySpan) keyBounds {
	lower, upper := getColumnBounds(column, span.StartKey, span.EndKey)
	return keyBounds{lower, upper}
}

// listColumnSections returns the sections of span in recordColumns, in key order.
func listColumnSections(span *pb.KeySpan) (sections []keyBounds) {
	for _, column := range []byte(recordColumns) {
		sections = append(sections, getColumnSection(column, span))
	}
	return sections
}

// listSections returns all sections of span, in key order.
func (e *Engine) listSections(span *pb.KeySpan) []keyBounds {
	return append(listColumnSections(span), e.listOutcomeBounds(span)...)
}

func (e *Engine) openIterator(bounds keyBounds) (*pebble.Iterator, error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: bounds.lower, UpperBound: bounds.upper})
	return iterator, engine.ClassifyError(err)
}

func (e *Engine) hasRecords(bounds keyBounds) (_ bool, err error) {
	iterator, err := e.openIterator(bounds)
	if err != nil {
		return false, err
	}
	defer closeIterator(iterator, &err)
	return iterator.First(), nil
}

// deleteKeys adds the deletion of every key in sections to batch.
func deleteKeys(batch *pebble.Batch, sections ...keyBounds) {
	for _, bounds := range sections {
		_ = batch.DeleteRange(bounds.lower, bounds.upper, nil) // See setKey.
	}
}
