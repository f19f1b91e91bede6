package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// countLocks returns the number of locks that the range leaders have reported.
func (f *fixture) countLocks() int {
	status, err := f.cluster.GetStatus(f.ctx)
	f.requireSuccess(err)
	return int(status.LockCount)
}

func TestCrashedBatchLeavesLocksThatResolveToOneOutcome(t *testing.T) {
	for point, expectedLockCount := range map[coordinator.CrashPoint]int{
		coordinator.CrashAfterReservation: 0, coordinator.CrashAfterSecondaryPrewrite: 2, coordinator.CrashAfterPrimaryPrewrite: 1,
		coordinator.CrashAfterPrewrite: 3, coordinator.CrashAfterPrimaryCommit: 2,
	} {
		t.Run(fmt.Sprint("crash point ", point), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				keys := []string{"a", "j", "z"}
				var operations []client.Operation
				for _, key := range keys {
					operations = append(operations, client.SetValue([]byte(key), []byte("new")))
				}
				_, err := f.client.ExecuteBatch(coordinator.WithCrashPoint(f.ctx, point), operations...)
				token := f.requireUnknown(err)
				// In virtual time, this exceeds the heartbeat interval, and is below the lock TTL plus the delay of the sweep.
				time.Sleep(270 * time.Millisecond)
				if lockCount := f.countLocks(); lockCount != expectedLockCount {
					f.Fatalf("lock_count=%d after the crash: expected %d", lockCount, expectedLockCount)
				}
				for f.countLocks() > 0 { // No client touches the keys, so the stores resolve the locks.
					time.Sleep(100 * time.Millisecond)
				}
				isCommitted := point == coordinator.CrashAfterPrimaryCommit
				f.requireValues(map[bool]string{false: "", true: "new"}[isCommitted], keys...)
				f.requireOutcome(token, isCommitted)
			})
		})
	}
}

func TestCrashedBatchLeavesItsReservationsToExpire(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		operation := client.AddInt64([]byte("a"), 1)
		f.executeBatch(operation)
		requestCount := f.filterFrames(transport.MethodReserveKeys, func(simnet.FrameInfo) simnet.Action { return simnet.Action{} })
		startTime := time.Now()
		_, err := f.client.ExecuteBatch(coordinator.WithCrashPoint(f.ctx, coordinator.CrashAfterReservation), operation)
		token := f.requireUnknown(err)
		f.executeBatch(operation)
		if elapsed := time.Since(startTime); requestCount.Load() == 0 || elapsed < 50*time.Millisecond || elapsed > time.Second {
			f.Fatalf("the next batch committed after %s and %d reservation requests: expected it to wait for the TTL of 50ms",
				elapsed, requestCount.Load())
		}
		f.requireOutcome(token, false)
	})
}

func TestCrashAfterAConflictReleasesNoReservation(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		releaseCount := f.filterFrames(transport.MethodReleaseKeys, func(simnet.FrameInfo) simnet.Action { return simnet.Action{} })
		ctx, attemptCount := coordinator.WithCrashPoint(f.ctx, coordinator.CrashAfterPrewrite), 0
		_, err := f.client.RunTransaction(ctx, func(transaction *client.Transaction) error {
			if err := incrementCounter(ctx, transaction, "a"); err != nil {
				return err
			}
			if attemptCount++; attemptCount > 1 {
				return nil
			}
			_, err := f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte("a"), []byte("1")))
			return err
		})
		f.requireOutcome(f.requireUnknown(err), false)
		if attemptCount != 2 || releaseCount.Load() != 0 {
			f.Fatalf("attempt_count=%d release_count=%d: expected 2 and 0", attemptCount, releaseCount.Load())
		}
	})
}
