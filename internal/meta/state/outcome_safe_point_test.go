package state

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// tickedState is a state whose timestamps equal its uptime in minutes, with a GC retention of 10 minutes.
type tickedState struct {
	State
	t *testing.T
}

func newTickedState(t *testing.T, initial version.Version) *tickedState {
	settings := &pb.ClusterSettings{GcRetentionMs: uint64((10 * time.Minute).Milliseconds())}
	return &tickedState{NewInitialState(&pb.Genesis{Settings: settings, ClusterVersion: uint32(initial)}, 1, 1), t}
}

// runTicks applies a tick for each minute of duration, and checks the invariants of the outcome safe points.
func (s *tickedState) runTicks(duration time.Duration, isPaused bool) {
	const minuteMs = 60_000
	for range duration / time.Minute {
		previous, draft := s.State, s.NewDraft(0, 0)
		sample := &pb.TimestampSample{UptimeMs: s.UptimeMs + minuteMs, Timestamp: s.UptimeMs/minuteMs + 1}
		draft.applyTick(&pb.MetaTick{Sample: sample, SettledTs: s.ReadSafePoint, PausesRetention: isPaused})
		s.State = draft.State
		if s.OutcomeSafePoint < previous.OutcomeSafePoint || s.OutcomeSafePoint > max(s.ReadSafePoint, InitialOutcomeSafePoint) ||
			previous.OutcomeSafePoint != 0 && s.OutcomeGcSafePoint > previous.OutcomeSafePoint || len(s.OutcomeSamples) > 3*samplesPerRetention {
			s.t.Fatalf("the state changed from {%v} to {%v}", previous, s.State)
		}
	}
}

func (s *tickedState) setOutcomeRetention(retention time.Duration) {
	s.State = State{s.CloneVT()}
	s.GetSettings().OutcomeRetentionMs = uint64(retention.Milliseconds())
}

func (s *tickedState) expectAge(minAge, maxAge time.Duration) {
	s.t.Helper()
	age := time.Duration(s.UptimeMs)*time.Millisecond - time.Duration(s.OutcomeSafePoint)*time.Minute
	if age < minAge || age > maxAge {
		s.t.Fatalf("the outcome safe point is %s old: expected %s to %s", age, minAge, maxAge)
	}
}

func TestOutcomeSafePointFollowsTheRetentionWithoutOutages(t *testing.T) {
	s := newTickedState(t, version.Latest)
	s.runTicks(24*time.Hour, false)
	if s.OutcomeSafePoint != InitialOutcomeSafePoint {
		t.Fatalf("outcome_safe_point=%d: expected no expiry within the default retention", s.OutcomeSafePoint)
	}
	s.runTicks(3*time.Hour, false)
	s.expectAge(24*time.Hour, 25*time.Hour)
	s.runTicks(5*time.Hour, true)
	s.runTicks(time.Hour, false)
	s.expectAge(29*time.Hour, 30*time.Hour)
}

func TestChangedOutcomeRetentionNeverLowersTheSafePoint(t *testing.T) {
	s := newTickedState(t, version.Latest)
	s.runTicks(5*time.Hour, false)
	s.setOutcomeRetention(time.Hour)
	s.runTicks(5*time.Minute, false)
	s.expectAge(time.Hour, 2*time.Hour)
	s.setOutcomeRetention(time.Millisecond)
	s.runTicks(5*time.Minute, false)
	s.expectAge(10*time.Minute, 15*time.Minute) // The GC retention.
	s.setOutcomeRetention(8 * time.Hour)
	s.runTicks(time.Hour, false)
	s.expectAge(70*time.Minute, 75*time.Minute)
	s.runTicks(9*time.Hour, false)
	s.expectAge(8*time.Hour, 9*time.Hour)
}

func TestOutcomeSafePointStartsAtTheFinalization(t *testing.T) {
	s := newTickedState(t, version.Version1)
	s.runTicks(time.Hour, false)
	draft := s.NewDraft(0, 0)
	restoreBackup := func(safePoint uint64) {
		if err := draft.ApplyCommand(&pb.MetaCommand{Command: &pb.MetaCommand_RaiseReadSafePoint{RaiseReadSafePoint: safePoint}}); err != nil {
			t.Fatal(err)
		}
	}
	restoreBackup(55)
	if draft.OutcomeSafePoint != 0 || draft.OutcomeGcSafePoint != 0 || draft.OutcomeSamples != nil {
		t.Fatalf("an unfinalized cluster has the state {%v}: expected no field of outcomes", draft)
	}
	draft.raiseClusterVersion(version.NewPair(version.Latest).Encode())
	s.State = draft.State
	s.runTicks(time.Hour, false)
	if s.OutcomeSafePoint != 55 || s.OutcomeGcSafePoint != 55 {
		t.Fatalf("the outcome safe points are %d and %d: expected 55", s.OutcomeSafePoint, s.OutcomeGcSafePoint)
	}
	draft = s.NewDraft(0, 0)
	restoreBackup(119)
	if draft.OutcomeSafePoint != 119 || draft.OutcomeGcSafePoint != 119 {
		t.Fatalf("the outcome safe points are %d and %d after a restore: expected 119", draft.OutcomeSafePoint, draft.OutcomeGcSafePoint)
	}
}

func TestMergedStateExpiresOnlyTheOutcomesThatItHadLost(t *testing.T) {
	survivor, discarded := newTickedState(t, version.Latest), newTickedState(t, version.Latest)
	survivor.runTicks(time.Hour, false)
	discarded.runTicks(26*time.Hour, false)
	draft := survivor.NewDraft(0, 0)
	draft.mergeDiscardedState(discarded.ExtractDiscardedState(survivor.State))
	if draft.OutcomeSafePoint != discarded.OutcomeSafePoint || draft.OutcomeGcSafePoint != discarded.OutcomeSafePoint {
		t.Fatalf("the outcome safe points are %d and %d: expected %d", draft.OutcomeSafePoint, draft.OutcomeGcSafePoint, discarded.OutcomeSafePoint)
	}
}
