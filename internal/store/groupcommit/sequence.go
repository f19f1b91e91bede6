package groupcommit

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The rows of sequenced inserts are known only while a group is evaluated, so a first attempt neither reserves nor reads them. The
// reservation of a counter orders the writers of its rows. The group assumes that each row is absent, and its prewrite verifies that.
// A member that derives a suspect row retries, and first reserves and reads its rows, so that an existing or locked one affects only itself.

var (
	errRowUnread = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the key of a sequenced insert may exist or be locked, and has not been read")
	errGroupFull = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the appended results of earlier batches have filled the group")
)

// conflictingRows has the hashes of rows that were not absent, or may have stalled a group. A failed insert leaves its counter unchanged, so every
// later batch derives the same key. It reads that key first, instead of aborting a group. The table is advisory, and needs no expiry:
// once a counter has passed a key, no batch derives it again.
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
		m.postponeAttempt(errGroupFull)
		return false
	}
	g.rows.readCells, g.rows.hasConflict = m.inlineRowCells[:0], false
	isSuccess = m.Evaluate(values, g, m.response)
	m.rowCells = g.rows.readCells
	if g.rows.hasConflict {
		m.readsRows = true
		m.postponeAttempt(errRowUnread)
		return false
	}
	g.rows.appendedSize += m.AppendedSize
	return isSuccess
}

// postponeAttempt makes m leave its group without an effect, and retry.
func (m *member) postponeAttempt(cause *pb.Error) {
	*m.response, m.retryCause = pb.ExecuteBatchResponse{Failure: cause}, cause
}

// selectRowsToRead precedes an attempt of m. It appends to m.Keys the rows of the previous evaluation, if they may be an obstacle.
func (m *member) selectRowsToRead() error {
	if !m.readsRows {
		return nil
	}
	m.Keys = m.Keys[:m.namedKeyCount]
	for _, row := range m.Rows {
		if !bytes.Equal(row.Key, m.getHomeKey()) {
			m.Keys = append(m.Keys, batch.PlanKey{Key: row.Key, IsRead: true})
		}
	}
	if len(m.Keys) > batch.MaxOperationCount {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "batch has %d keys with its sequenced rows: the limit of one reservation is %d",
			len(m.Keys), batch.MaxOperationCount)
	}
	return nil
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
			m.unvalidated = append(m.unvalidated, keyValue{c.mutation.Key, c.value})
		}
	}
}

// recordRowConflict adds the rows that may have caused err, the failure of g, to g.conflictingRows. It returns the failure of the members.
func (g *group) recordRowConflict(err error) error {
	if kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) {
		key := kv.ConvertError(err).Key
		g.conflictingRows.addKey(key)
		return kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "key=%.64q of a sequenced insert has a value", key)
	}
	if key := kv.ConvertError(err).Key; len(key) > 0 {
		if index, hasCell := g.rows.cellIndexes[string(key)]; hasCell && g.cells[index].mutation.RequireAbsent {
			g.conflictingRows.addKey(key)
		}
		return err
	}
	if g.rows.cellIndexes == nil || time.Since(g.startTime) < minPrewriteTimeout && g.transaction.AttemptCount == 0 {
		return err
	}
	// A timeout names no key. Only the first row of each prefix is recorded, because each suspect row delays the rows behind it by a group.
	prefixes := map[string]bool{}
	for _, m := range g.members {
		for _, row := range m.Rows {
			if prefix := viewAsString(row.GetKeyPrefix()); !prefixes[prefix] {
				prefixes[prefix] = true
				g.conflictingRows.addKey(row.Key)
			}
		}
	}
	return err
}
