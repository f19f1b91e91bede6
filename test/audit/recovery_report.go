package audit

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/recovery"
)

// RecoveryReport has the documented fields of `perkv recover apply --json`. It is empty after a recovery of meta, which loses no commit.
type RecoveryReport struct {
	Epoch  int
	Ranges []struct {
		StartKey   recovery.Key `json:"start_key"`
		EndKey     recovery.Key `json:"end_key"`
		CompleteTS uint64       `json:"complete_ts,string"`
	}
	Incomplete  []reportedTransaction `json:"incomplete_transactions"`
	Unverified  []reportedTransaction `json:"unverified_transactions"`
	Unconfirmed []reportedTransaction `json:"unconfirmed_transactions"`
}

type reportedTransaction struct {
	CommitTS          uint64   `json:"commit_ts,string"`
	CommittedKeyCount int      `json:"committed_key_count"`
	CommittedKeys     []string `json:"committed_keys"`
}

// RecoveryWrite is a transaction that inserts keys which no other one writes.
type RecoveryWrite struct {
	Keys     [][]byte
	CommitTS uint64 // Not 0 if it was acknowledged.
	IsFailed bool   // It failed definitely.
}

// getCompleteTS returns the timestamp up to which key has every commit.
func (r *RecoveryReport) getCompleteTS(key []byte) uint64 {
	completeTS := uint64(math.MaxUint64)
	for _, span := range r.Ranges {
		if bytes.Compare(key, span.StartKey) >= 0 && (len(span.EndKey) == 0 || bytes.Compare(key, span.EndKey) < 0) {
			completeTS = min(completeTS, span.CompleteTS)
		}
	}
	return completeTS
}

// CheckWrite returns an error if rows, the state after the recovery, has damaged write in a way that r does not report. damage is "lost",
// "partial", "unconfirmed" or empty.
func (r *RecoveryReport) CheckWrite(write RecoveryWrite, rows map[string][]byte) (damage string, err error) {
	var presentKeys []string
	for _, key := range write.Keys {
		if _, isPresent := rows[string(key)]; isPresent {
			presentKeys = append(presentKeys, string(key))
		} else if completeTS := r.getCompleteTS(key); write.CommitTS != 0 && write.CommitTS <= completeTS {
			return "", fmt.Errorf("key=%q of %q with commit_ts=%d is lost, but is reported complete up to %d", key, write.Keys, write.CommitTS, completeTS)
		}
	}
	// The report shows only some keys of a large group of batches, whose commit timestamp then identifies it.
	isWrite := func(listed reportedTransaction) bool {
		return listed.CommittedKeyCount > len(listed.CommittedKeys) && listed.CommitTS == write.CommitTS ||
			!slices.ContainsFunc(presentKeys, func(key string) bool { return !slices.Contains(listed.CommittedKeys, key) })
	}
	isPartial := len(presentKeys) < len(write.Keys)
	switch {
	case len(presentKeys) == 0 && write.CommitTS != 0:
		return "lost", nil
	case len(presentKeys) == 0:
		return "", nil
	case write.IsFailed && !slices.ContainsFunc(r.Unconfirmed, isWrite):
		return "", fmt.Errorf("the keys %q exist, but their write has failed: expected the report to list it as unconfirmed", presentKeys)
	case isPartial && !slices.ContainsFunc(r.Incomplete, isWrite) && !slices.ContainsFunc(r.Unverified, isWrite):
		return "", fmt.Errorf("only %q of %q with commit_ts=%d exist: expected the report to list each of them", presentKeys, write.Keys, write.CommitTS)
	case write.IsFailed:
		return "unconfirmed", nil
	case isPartial:
		return "partial", nil
	}
	return "", nil
}
