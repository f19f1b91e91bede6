package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// recoveryTimeout is the virtual time that a scenario allows for a recovery.
const recoveryTimeout = time.Minute

// checkKeyIsReadable returns an error unless key is read within recoveryTimeout. A value other than expected fails the test.
func checkKeyIsReadable(s *scenario.Scenario, key, expected string) error {
	s.T.Helper()
	ctx, readTS := s.WithTimeout(recoveryTimeout), s.GetTimestamp()
	for ; ; time.Sleep(time.Second) {
		if _, _, err := s.Admin.Coordinator.GetValue(ctx, readTS, []byte(key)); err == nil {
			s.RequireValueAt(key, readTS, expected)
			return nil
		} else if ctx.Err() != nil {
			return fmt.Errorf("key=%q is unreadable after timeout=%v: %w", key, recoveryTimeout, err)
		}
	}
}

// quarantineBesideALaggingStore calls advanceLog while one store is down. It then empties the tables of the second store
// and the disk of the third, and starts all three. The caller must call stop.
func quarantineBesideALaggingStore(s *scenario.Scenario, advanceLog func()) (stop func()) {
	for _, store := range s.ListStores() {
		store.SetDiskCapacity(64 << 20) // The capacity bounds the log size, as of the next start.
	}
	s.RestartNodes(s.ListStores()...)
	s.Require(s.WaitUntilHealthy(s.Context))
	s.SetValues("old", "a")
	time.Sleep(31 * time.Second) // A checkpoint is flushed.
	holder, follower, lagging := findReplicaStores(s)
	lagging.Kill()
	advanceLog()
	commitOnTwoStores(s, follower, lagging)
	holder.Kill()
	damageFiles(s, holder, ".sst", fileDamage{})
	follower.WipeDisk()
	s.Require(holder.Start())
	time.Sleep(time.Second)
	s.Require(errors.Join(follower.Start(), lagging.Start()))
	return testcluster.StartDeclaringLostStores(s.Admin.Meta) // The follower crashed together with the holder.
}

// TestQuarantinedReplicaWithTheLongestLogIsElected covers an intact replica that lags by ordinary entries.
func TestQuarantinedReplicaIsElectedDespiteALaggingPeer(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		defer quarantineBesideALaggingStore(s, func() {
			for _, key := range []string{"b", "c"} {
				s.SplitRanges(key)
				s.SetValues("new", key)
			}
		})()
		s.Require(checkKeyIsReadable(s, "a", "new"))
		s.CheckValues()
	})
}

// No disk has the write of "b" any more, so an election could only lose it.
func TestRangeStaysUnavailableIfOnlyAQuarantinedTableHadACommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		defer quarantineBesideALaggingStore(s, func() {
			s.SetValues("new", "b")
			for range 128 {
				s.SetValues(strings.Repeat("x", 64<<10), "a")
				time.Sleep(50 * time.Millisecond)
			}
		})()
		requireUnavailableKey(s, "b")
		s.T.SkipNow() // Ends only the synctest bubble, whose final checks require a healthy cluster.
	})
}
