package groupcommit

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The rows of sequenced inserts are known only while a group is evaluated, so they are neither reserved nor read. The reservation of
// a counter orders the writers of its rows. The group assumes that each row is absent, and its prewrite verifies that.

// minBlockedAttemptCount is the number of earlier aborts from which a locked row counts as an obstacle. Before that, the lock
// probably belongs to the previous attempt, whose rollback is in flight.
const minBlockedAttemptCount = 2

var (
	// errRowConflict makes the client evaluate the batch in a transaction, which reads the row.
	errRowConflict = kv.NewError(pb.Code_CODE_TOO_LARGE, "the key of a sequenced insert has aborted a group: evaluate the batch in a transaction")
	errGroupFull   = errors.New("the appended results of earlier batches have filled the group")
)

// conflictingRows has the hashes of rows that were not absent, or stayed locked. A failed insert leaves its counter unchanged, so every
// later batch derives the same key, and would abort the group of unrelated batches. The table is advisory, and needs no expiry: once a
// counter has passed a key, no batch derives it again.
type conflictingRows [1024]atomic.Uint64

func (r *conflictingRows) addKey(key []byte) {
	hash := uint64(reservation.HashKey(key))
	r[hash%uint64(len(r))].Store(hash)
}

func (r *conflictingRows) containsKey(key []byte) bool {
	hash := uint64(reservation.HashKey(key))
	return r[hash%uint64(len(r))].Load() == hash
}

// groupRows is the state of the sequenced inserts and appended results of a group.
type groupRows struct {
	cellIndexes  map[string]int // Has every cell. Nil until the first row.
	appendedSize int
	// These describe the member that is being evaluated.
	readCells   []int
	hasConflict bool
}

// GetRowValue implements batch.RowReader. It gives key a cell, which has no claim unless a member names the key.
func (g *group) GetRowValue(key []byte) batch.Value {
	if g.rows.cellIndexes == nil {
		g.rows.cellIndexes = make(map[string]int, cap(g.cells))
		for index := range g.cells {
			g.rows.cellIndexes[viewAsString(g.cells[index].mutation.Key)] = index
		}
	}
	index, hasCell := g.rows.cellIndexes[string(key)]
	if !hasCell {
		index, g.cells = len(g.cells), append(g.cells, cell{})
		g.cells[index].mutation.Key, g.rows.cellIndexes[viewAsString(key)] = key, index
	}
	c := &g.cells[index]
	if c.read == nil && !c.isWritten {
		if g.conflictingRows.containsKey(key) {
			g.rows.hasConflict = true
		} else {
			c.mutation.RequireAbsent = true
		}
	}
	g.rows.readCells = append(g.rows.readCells, index)
	return c.value
}

// evaluateMember is m.Evaluate within the limits of g. It sets m.rowCells.
func (g *group) evaluateMember(m *member, values []batch.Value) (isSuccess bool) {
	if g.rows.appendedSize > batch.MaxSize {
		m.response.Failure, m.retryCause = kv.ConvertError(errGroupFull), errGroupFull
		return false
	}
	g.rows.readCells, g.rows.hasConflict = m.inlineRowCells[:0], false
	isSuccess = m.Evaluate(values, g, m.response)
	m.rowCells = g.rows.readCells
	if g.rows.hasConflict {
		m.setFailure(errRowConflict)
		return false
	}
	g.rows.appendedSize += m.AppendedSize
	return isSuccess
}

// writeRows applies the rows of m, which has succeeded, to their cells.
func (g *group) writeRows(m *member) {
	for index, row := range m.Rows {
		c := &g.cells[m.rowCells[index]]
		c.value, c.isUsed, c.isWritten = batch.Value{Bytes: row.Value, Found: true}, true, true
	}
}

// listUnvalidatedRows adds to m.unvalidated the rows on which its failure depends, unless prewrite has validated them.
func (g *group) listUnvalidatedRows(m *member) {
	for _, index := range m.rowCells {
		if c := &g.cells[index]; !c.isUsed {
			m.unvalidated = append(m.unvalidated, keyValue{key: c.mutation.Key, value: c.value, isAssumed: c.read == nil})
		}
	}
}

// recordRowConflict returns the failure of g for its members. If a row has caused err, they all retry, and the batches that derive
// that row then leave their groups.
func (g *group) recordRowConflict(err error) error {
	coded := kv.ConvertError(err)
	index, hasCell := g.rows.cellIndexes[string(coded.Key)]
	switch {
	case !hasCell || !g.cells[index].mutation.RequireAbsent:
	case coded.Code == pb.Code_CODE_KEY_EXISTS:
		g.conflictingRows.addKey(coded.Key)
		return kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "key=%.64q of a sequenced insert has a value", coded.Key)
	case coded.Code == pb.Code_CODE_KEY_LOCKED && g.transaction.AttemptCount >= minBlockedAttemptCount:
		g.conflictingRows.addKey(coded.Key)
	}
	return err
}

// hasFailingRow reports whether a row of m is expected in a range that may refuse its prewrite.
func (m *member) hasFailingRow(router *routing.Router) bool {
	return slices.ContainsFunc(m.ListExpectedRows(), func(row batch.SequencedRow) bool { return mayRefuseKey(router, row.Key) })
}
