package mvcc

import (
	"bytes"

	"github.com/perkv/perkv/internal/kv"
)

// The commit of a secondary lock only repeats what its primary has durably recorded. A leader therefore marks the lock when it
// evaluates that commit, and point reads use the mark instead of waiting for the command, which may be deferred. The mark is local: a
// later leader asks the primary again. See journal/deferred-resolutions.md.

// markCommitted records that the transaction of l has committed at commitTS. It ignores a primary, whose own command is the commit point.
func (l *Lock) markCommitted(commitTS kv.Timestamp) {
	if !bytes.Equal(l.Key, l.PrimaryKey) {
		l.resolvedTS.Store(commitTS)
	}
}

// getCommittedVersion returns the version that l, which may be nil, is marked to become, if a read at readTS sees it and it is short. No
// later version is visible at readTS, because the next writer locks the key after this call.
func (l *Lock) getCommittedVersion(readTS kv.Timestamp) (committed version, isVisible bool) {
	if l == nil || l.storedKind != kindShortPut && l.storedKind != kindDelete {
		return version{}, false
	}
	commitTS := l.resolvedTS.Load()
	return version{l.shortValue, commitTS, l.storedKind == kindShortPut}, commitTS != 0 && commitTS <= readTS
}
