package mvcc

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/percolator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Effects is an encoded list of writes, which the leader replicates and every replica applies. Evaluate methods
// append to Data, so the caller may put a header there first; on an error or a returned lock they append nothing.
type Effects struct {
	Data             []byte
	memoryLocks      []Lock       // EvaluateOnePhaseCommit sets them, and ReleaseMemoryLocks removes them.
	onePhaseCommitTS kv.Timestamp // Valid while memoryLocks is set.
}

// An effect is a header, a list of keys, and an empty key. In a prewrite, a kind and a value follow each key.
// Checkpoints and snapshots store the lock column as prewrite effects.
const (
	operationPrewrite = iota + 1
	operationCommit
	operationRollback
	operationPush

	// flagLeaderTimed is added to operationPrewrite.
	flagLeaderTimed = 0x80
	// flagMarksSecondaries is added to operationCommit by a leader whose engine keeps outcomes. The log carries it, so that
	// all replicas write equal commit records.
	flagMarksSecondaries = 0x40
	// flagAfterFence is added to operationRollback if a recovery has ended the transaction. It is also the value of the rollback record.
	flagAfterFence = 0x20

	// kindLongPutWithValue is a kindLongPut that carries the value, where a checkpoint has only its size.
	kindLongPutWithValue = kindLock + 1
)

// effectHeader holds the fields that the keys of an effect share.
type effectHeader struct {
	operation byte
	startTS   kv.Timestamp
	timestamp kv.Timestamp // The commit timestamp or MinCommitTS. Equal to startTS in a rollback.

	marksSecondaries bool // Only in a commit: the records of leader-timed locks other than the primary get flagSecondary.
	isAfterFence     bool // Only in a rollback.

	// Only in a prewrite.
	isLeaderTimed bool
	ttlMS         uint32
	primaryKey    []byte
	isKeyCopied   bool // retainPrimaryKey has replaced primaryKey.
	batchIDs      []kv.Timestamp
}

func (h *effectHeader) appendTo(buffer []byte) []byte {
	operation := h.operation
	if h.isLeaderTimed {
		operation |= flagLeaderTimed
	}
	if h.marksSecondaries {
		operation |= flagMarksSecondaries
	}
	if h.isAfterFence {
		operation |= flagAfterFence
	}
	buffer = binary.AppendUvarint(appendUint64s(append(buffer, operation), h.startTS), h.timestamp-h.startTS)
	if h.operation == operationPrewrite {
		buffer = binary.AppendUvarint(buffer, uint64(h.ttlMS))
		buffer = appendTimestampList(appendBytes(buffer, h.primaryKey), h.batchIDs)
	}
	return buffer
}

// retainPrimaryKey returns a copy of the primary key, which the locks of the effect share.
func (h *effectHeader) retainPrimaryKey() []byte {
	if !h.isKeyCopied {
		h.primaryKey, h.isKeyCopied = bytes.Clone(h.primaryKey), true
	}
	return h.primaryKey
}

// readEffectHeader returns a header whose primaryKey aliases the decoder's data.
func (d *decoder) readEffectHeader() effectHeader {
	header := effectHeader{operation: d.readByte(), startTS: d.readUint64()}
	header.timestamp = header.startTS + d.readUvarint()
	switch header.operation {
	case operationPrewrite | flagLeaderTimed:
		header.operation, header.isLeaderTimed = operationPrewrite, true
	case operationCommit | flagMarksSecondaries:
		header.operation, header.marksSecondaries = operationCommit, true
	case operationRollback | flagAfterFence:
		header.operation, header.isAfterFence = operationRollback, true
	}
	if header.operation == operationPrewrite {
		header.ttlMS = uint32(d.readUvarint())
		header.primaryKey = d.readBytes()
		header.batchIDs = decodeTimestampList(d.readTimestampList())
	}
	if header.operation < operationPrewrite || header.operation > operationPush ||
		header.operation != operationRollback && header.timestamp <= header.startTS {
		d.reject()
	}
	return header
}

// keyEffect is the part of an effect that concerns one key. Its slices alias the encoded effect.
type keyEffect struct {
	header *effectHeader
	key    []byte

	// Only in a prewrite.
	kind                  recordKind
	longValueSize         uint32
	shortValue, longValue []byte // longValue is nil in a checkpoint.
}

// readKeyEffect decodes the next key of an effect with header. It returns false at the end of the effect.
func (d *decoder) readKeyEffect(header *effectHeader, effect *keyEffect) bool {
	*effect = keyEffect{header: header, key: d.readBytes()}
	if len(effect.key) == 0 || header.operation != operationPrewrite {
		return len(effect.key) > 0
	}
	switch effect.kind = d.readByte(); effect.kind {
	case kindShortPut:
		effect.shortValue = d.readBytes()
	case kindLongPut:
		effect.longValueSize = uint32(d.readUvarint())
	case kindLongPutWithValue:
		effect.longValue = d.readBytes()
		effect.kind, effect.longValueSize = kindLongPut, uint32(len(effect.longValue))
	case kindDelete, kindLock:
	default:
		d.reject()
	}
	return !d.isMalformed
}

// IsPrimaryPrewrite reports whether the encoded effects lock the primary key of one transaction, and do nothing else.
func IsPrimaryPrewrite(effects []byte) bool {
	d, scratch := decoder{data: effects}, applyScratchPool.Get()
	defer releaseApplyScratch(scratch)
	scratch.header = d.readEffectHeader()
	header, effect := &scratch.header, keyEffect{}
	return header.operation == operationPrewrite && d.readKeyEffect(header, &effect) && bytes.Equal(effect.key, header.primaryKey) &&
		!d.readKeyEffect(header, &effect) && len(d.data) == 0
}

// fillLock overwrites lock with that of a prewrite. The lock aliases the encoded effect.
func (e *keyEffect) fillLock(lock *Lock, now time.Time) {
	header := e.header
	*lock = Lock{
		Lock: percolator.Lock{
			Key: e.key, PrimaryKey: header.primaryKey, StartTS: header.startTS, MinCommitTS: header.timestamp,
			IsLeaderTimed: header.isLeaderTimed,
		},
		shortValue: e.shortValue, keyHash: hashKey(e.key), longValueSize: e.longValueSize, storedKind: e.kind,
		ttlMS: header.ttlMS, appliedAt: now,
	}
	switch e.kind {
	case kindDelete:
		lock.Kind = pb.MutationKind_MUTATION_KIND_DELETE
	case kindLock:
		lock.Kind = pb.MutationKind_MUTATION_KIND_LOCK
	}
	if len(header.batchIDs) > 0 && bytes.Equal(e.key, header.primaryKey) {
		lock.BatchIDs = header.batchIDs
	}
}

// newLock returns the lock of a prewrite. It owns its memory, so it pins no log entry.
func (e *keyEffect) newLock(now time.Time) *Lock {
	lock := new(Lock)
	e.fillLock(lock, now)
	lock.copyBytes()
	lock.PrimaryKey = e.header.retainPrimaryKey()
	return lock
}

// effectWriter appends one effect. It leaves Effects unchanged unless finish follows at least one key.
type effectWriter struct {
	header  effectHeader
	data    []byte
	hasKeys bool
}

func newEffectWriter(effects *Effects, operation byte, startTS, timestamp kv.Timestamp) effectWriter {
	return effectWriter{header: effectHeader{operation: operation, startTS: startTS, timestamp: timestamp},
		data: effects.Data}
}

func (r *Range) newCommitWriter(effects *Effects, startTS, commitTS kv.Timestamp) effectWriter {
	r.commitOrder.recordCommit(commitTS)
	writer := newEffectWriter(effects, operationCommit, startTS, commitTS)
	writer.header.marksSecondaries = r.engine.keepsOutcomes()
	return writer
}

func (r *Range) newRollbackWriter(effects *Effects, startTS kv.Timestamp) effectWriter {
	writer := newEffectWriter(effects, operationRollback, startTS, startTS)
	writer.header.isAfterFence = r.engine.config.GetFenceTS != nil && startTS <= r.engine.config.GetFenceTS()
	return writer
}

func (w *effectWriter) addKey(key []byte) {
	if !w.hasKeys {
		w.data, w.hasKeys = w.header.appendTo(w.data), true
	}
	w.data = appendBytes(w.data, key)
}

func (w *effectWriter) addMutation(mutation *pb.Mutation) {
	w.addKey(mutation.Key)
	switch {
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_DELETE:
		w.data = append(w.data, kindDelete)
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_LOCK:
		w.data = append(w.data, kindLock)
	case len(mutation.Value) > maxShortValueSize:
		w.data = appendBytes(append(w.data, kindLongPutWithValue), mutation.Value)
	default:
		w.data = appendBytes(append(w.data, kindShortPut), mutation.Value)
	}
}

func (w *effectWriter) addLock(lock *Lock) {
	w.addKey(lock.Key)
	switch w.data = append(w.data, lock.storedKind); lock.storedKind {
	case kindShortPut:
		w.data = appendBytes(w.data, lock.shortValue)
	case kindLongPut:
		w.data = binary.AppendUvarint(w.data, uint64(lock.longValueSize))
	}
}

func (w *effectWriter) finish(effects *Effects) {
	if w.hasKeys {
		effects.Data = append(w.data, 0)
	}
}

// appendKeyEffect appends an effect on a single key.
func appendKeyEffect(effects *Effects, operation byte, key []byte, startTS, timestamp kv.Timestamp) {
	writer := newEffectWriter(effects, operation, startTS, timestamp)
	writer.addKey(key)
	writer.finish(effects)
}
