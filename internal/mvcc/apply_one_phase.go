package mvcc

import (
	"bytes"
	"time"

	"github.com/perkv/perkv/internal/syncutil"
)

// The command of a one-phase commit is a prewrite followed by the commit of the same keys. The leader's memory locks exclude readers
// until Apply has returned, so the locks of that prewrite need not enter the lock column.

// applyScratch holds the values of one Apply that would otherwise be allocated for each effect.
type applyScratch struct {
	header, commitHeader effectHeader
	lock                 Lock
}

var applyScratchPool syncutil.Pool[applyScratch]

func releaseApplyScratch(scratch *applyScratch) {
	*scratch = applyScratch{}
	applyScratchPool.Put(scratch)
}

// findOnePhaseCommit reports whether keys, the keys of an effect with scratch.header, are those of a prewrite that the next effect
// commits, in the same order, and whether none of them is locked. It then sets scratch.commitHeader, and remainder follows the commit.
func (r *Range) findOnePhaseCommit(keys decoder, scratch *applyScratch) (remainder decoder, isFound bool) {
	header, commitHeader := &scratch.header, &scratch.commitHeader
	if header.operation != operationPrewrite || !header.isLeaderTimed {
		return decoder{}, false
	}
	var prewrite, commit keyEffect
	for remainder = keys; remainder.readKeyEffect(header, &prewrite); {
	}
	if len(remainder.data) == 0 {
		return decoder{}, false
	}
	if *commitHeader = remainder.readEffectHeader(); commitHeader.operation != operationCommit || commitHeader.startTS != header.startTS {
		return decoder{}, false
	}
	for keys.readKeyEffect(header, &prewrite) {
		if !remainder.readKeyEffect(commitHeader, &commit) || !bytes.Equal(commit.key, prewrite.key) || r.locks.findLockAsWriter(commit.key) != nil {
			return decoder{}, false
		}
	}
	return remainder, !remainder.readKeyEffect(commitHeader, &commit) && !remainder.isMalformed
}

// applyOnePhaseCommit writes the records of the effects that findOnePhaseCommit has found.
func (r *Range) applyOnePhaseCommit(keys decoder, scratch *applyScratch, now time.Time) error {
	for prewrite := (keyEffect{}); keys.readKeyEffect(&scratch.header, &prewrite); {
		prewrite.fillLock(&scratch.lock, now)
		lock, err := r.applyKeyEffect(&prewrite, nil, &scratch.lock)
		if err == nil {
			_, err = r.applyKeyEffect(&keyEffect{header: &scratch.commitHeader, key: prewrite.key}, lock, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
