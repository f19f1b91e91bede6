package mvcc

import (
	"bytes"

	"github.com/perkv/perkv/internal/kv"
)

// ListLockedKeys returns, in order, the keys with prefix that have a replicated lock of the transaction with startTS.
func (r *Range) ListLockedKeys(prefix []byte, startTS kv.Timestamp) (keys [][]byte) {
	r.locks.cloneTree().Ascend(newLockEntry(prefix, nil), func(entry lockEntry) bool {
		hasPrefix := bytes.HasPrefix(entry.Key, prefix)
		if hasPrefix && entry.lock.StartTS == startTS {
			keys = append(keys, entry.Key)
		}
		return hasPrefix
	})
	return keys
}
