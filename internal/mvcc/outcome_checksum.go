package mvcc

import (
	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/kv"
)

// outcomeHasher hashes the outcomes that a replica has once it has collected its garbage. A replica may still have any of them
// as a commit record, in another position of the key order, so the result is a sum of the hashes of single outcomes.
type outcomeHasher struct {
	safePoint       kv.Timestamp // Commits at or below it are left out.
	engineSafePoint kv.Timestamp // No commit record above it has been collected.
	reader          *pointReader
	encoder         outcomeEncoder
	buffer          []byte
	sum             uint64
}

func (h *outcomeHasher) addToSum(recordKey, value []byte) {
	h.buffer = append(append(h.buffer[:0], recordKey...), value...)
	h.sum += xxhash.Sum64(h.buffer)
}

// addOutcomeRecord adds a record of columnOutcome.
func (h *outcomeHasher) addOutcomeRecord(recordKey, value []byte, _ bool) error {
	outcome, err := decodeOutcome(recordKey, value)
	if err == nil && outcome.CommitTS > h.safePoint {
		h.addToSum(recordKey, value)
	}
	return err
}

// addGarbageRecord adds the outcomes of a commit record that GC has yet to delete.
func (h *outcomeHasher) addGarbageRecord(recordKey, value []byte) error {
	prefix, commitTS := splitRecordKey(recordKey)
	if commitTS <= h.safePoint {
		return nil
	}
	var record commitRecord
	if err := record.decode(value, commitTS); err != nil || record.isSecondary {
		return err
	}
	if commitTS <= h.engineSafePoint { // Replay may have rewritten a collected record, whose outcomes count only once.
		if outcome, err := h.reader.findOutcome(getOutcomeBucket(commitTS), prefix, record.startTS); err != nil || outcome.CommitTS != 0 {
			return err
		}
	}
	h.encoder.visitOutcomes(prefix, &record, h.addToSum)
	return nil
}
