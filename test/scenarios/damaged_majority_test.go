package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/knownbug"
	"github.com/perkv/perkv/internal/scenario"
	"github.com/perkv/perkv/internal/testcluster"
)

// recoveryTimeout is the virtual time that the scenario of an open bug allows for a recovery.
const recoveryTimeout = time.Minute

// runKnownBug reports the result of script as an expected failure. It omits the final checks of scenario.Run, which
// require a healthy cluster.
func runKnownBug(t *testing.T, config testcluster.Config, description string, script func(*scenario.Scenario) error) {
	t.Helper()
	var violation error
	scenario.Run(t, config, func(s *scenario.Scenario) {
		violation = script(s)
		s.T.SkipNow() // Ends only the synctest bubble.
	})
	knownbug.ExpectFailure(t, description, violation)
}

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

// The damaged frames hold entries of the first and the last range. The middle range has three intact replicas.
func TestDamagedLogFramesOnTwoStoresLeaveOtherRangesAvailable(t *testing.T) {
	const description = "a damaged log frame retires its store without a quorum proof"
	runKnownBug(t, testcluster.Config{StoreCount: 3}, description, func(s *scenario.Scenario) error {
		values, stores := writeRandomValues(s), s.ListStores()
		for index, key := range []string{"a2", "c2"} {
			stores[index].Kill()
			flipBitInFiles(s, stores[index], ".wal", values[key])
		}
		s.Require(errors.Join(stores[0].Start(), stores[1].Start()))
		return checkKeyIsReadable(s, "b1", string(values["b1"]))
	})
}

// TestQuarantinedReplicaWithTheLongestLogIsElected covers an intact replica that lags by ordinary entries.
func TestQuarantinedReplicaIsElectedDespiteALaggingPeer(t *testing.T) {
	const description = "a quarantined replica with the longest log gets no usable snapshot from a lagging peer"
	for name, advanceLog := range map[string]func(*scenario.Scenario){
		"behind_split": func(s *scenario.Scenario) { s.SplitRanges("b") },
		"behind_log_start": func(s *scenario.Scenario) {
			for range 128 {
				s.SetValues(strings.Repeat("x", 64<<10), "a")
				time.Sleep(50 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runKnownBug(t, testcluster.Config{StoreCount: 3}, description, func(s *scenario.Scenario) error {
				for _, store := range s.ListStores() {
					store.SetDiskCapacity(64 << 20) // The capacity bounds the log size, as of the next start.
				}
				s.RestartNodes(s.ListStores()...)
				s.Require(s.WaitUntilHealthy(s.Context))
				s.SetValues("old", "a")
				time.Sleep(31 * time.Second) // A checkpoint is flushed.
				holder, follower, lagging := findReplicaStores(s)
				lagging.Kill()
				advanceLog(s)
				commitOnTwoStores(s, follower, lagging)
				holder.Kill()
				damageFiles(s, holder, ".sst", fileDamage{})
				follower.WipeDisk()
				defer testcluster.StartDeclaringLostStores(s.Admin.Meta)() // The follower crashed together with the holder.
				s.Require(holder.Start())
				time.Sleep(time.Second)
				s.Require(errors.Join(follower.Start(), lagging.Start()))
				return checkKeyIsReadable(s, "a", "new")
			})
		})
	}
}
