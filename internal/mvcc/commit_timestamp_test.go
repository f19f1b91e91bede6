package mvcc

import (
	"errors"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestLeaderTimedLockBlocksOnlyReadsThatMayFollowItsCommitTimestamp(t *testing.T) {
	f := newFixture(t)
	request := newPrewrite(10, newPut("primary", "new"), newPut("secondary", "new"))
	request.IsLeaderTimed = true
	f.prewrite(request)
	f.flushCheckpoint()
	f = f.crashAndReplay() // The checkpoint keeps the flag.
	requireBlocking := func(readTS kv.Timestamp, expected bool) {
		t.Helper()
		for _, key := range listKeys(request.Mutations) {
			lock, err := f.GetValues([][]byte{key}, ReadOptions{ReadTS: readTS}, new(pb.GetResponse))
			requireNoError(t, err)
			locks, err := f.Scan(&pb.ScanRequest{StartKey: key}, ReadOptions{ReadTS: readTS}, new(ScanPage))
			requireNoError(t, err)
			_, _, isHit := f.GetCachedValue(key, readTS, nil)
			if (lock != nil) != expected || (len(locks) > 0) != expected || isHit == expected {
				t.Fatalf("key=%q read_ts=%d get_lock=%v scan_lock_count=%d is_hit=%v: expected is_blocked=%v",
					key, readTS, lock, len(locks), isHit, expected)
			}
		}
	}
	requireBlocking(100, false)
	primary, oracleError := f.GetLock([]byte("primary")), errors.New("the oracle is unavailable")
	if _, err := f.SelectCommitTS(primary, func(*Lock) (kv.Timestamp, error) { return 0, oracleError }); err == nil {
		t.Fatal("SelectCommitTS succeeded: expected the oracle's error")
	}
	requireBlocking(100, false)
	_, err := f.SelectCommitTS(primary, func(*Lock) (kv.Timestamp, error) {
		requireBlocking(11, true)
		return 200, nil
	})
	requireNoError(t, err)
	requireBlocking(199, false)
	requireBlocking(200, true)

	var effects Effects
	_, err = f.EvaluateCommit(&effects, [][]byte{primary.Key}, 10, 200)
	requireNoError(t, err)
	f.applyEffects(&effects)
	successor := newPrewrite(300, newPut("primary", "newer"))
	successor.IsLeaderTimed = true
	f.prewrite(successor)
	if lock, _ := f.GetValues([][]byte{[]byte("secondary")}, ReadOptions{ReadTS: 400}, new(pb.GetResponse)); lock == nil {
		t.Fatal("a committed secondary was ignored because of another transaction's lock on its primary key")
	}
}

// The latches of the two ranges do not exclude each other, so a retry can overtake a commit that waits for the oracle.
func TestCommitAttemptFromBeforeASplitCannotUnblockReaders(t *testing.T) {
	f, key := newFixture(t), []byte("primary")
	request := newPrewrite(10, newPut("primary", "new"))
	request.IsLeaderTimed = true
	f.prewrite(request)
	var right *Range
	_, _ = f.SelectCommitTS(f.GetLock(key), func(*Lock) (kv.Timestamp, error) {
		parts, err := f.Split(newState(1, "", "m", 0), []*pb.RangeState{newState(2, "m", "", 0)})
		requireNoError(t, err)
		right = parts[0]
		_, err = right.SelectCommitTS(right.GetLock(key), func(*Lock) (kv.Timestamp, error) { return 200, nil })
		requireNoError(t, err)
		return 0, errors.New("the oracle is unavailable")
	})
	lock, err := right.GetValues([][]byte{key}, ReadOptions{ReadTS: 200}, new(pb.GetResponse))
	if requireNoError(t, err); lock == nil {
		t.Fatal("read_ts=200 ignored a lock that is being committed at commit_ts=200")
	}
}
