package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// setOracleClockOffset sets the offset of the meta leader's clock, and returns that leader a second later.
func setOracleClockOffset(s *scenario.Scenario, offset time.Duration) *testcluster.Node {
	leader, err := s.FindMetaLeader(s.Context)
	s.Require(err)
	leader.SetClockOffset(offset)
	time.Sleep(time.Second)
	return leader
}

func TestTimestampsAdvanceAtHalfSpeedUntilTheClockCatchesUp(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		setOracleClockOffset(s, 5*time.Second).SetClockOffset(0)
		startTime := kv.GetTime(s.GetTimestamp())
		time.Sleep(6 * time.Second)
		if difference := kv.GetTime(s.GetTimestamp()).Sub(startTime); (difference - 3*time.Second).Abs() > 300*time.Millisecond {
			s.T.Errorf("difference=%v after 6s: expected about 3s", difference)
		}
		time.Sleep(5 * time.Second)
		if lead := time.Until(kv.GetTime(s.GetTimestamp())); lead > 0 {
			s.T.Errorf("lead=%v after twice the error: expected none", lead)
		}
	})
}

func TestLeaderWithALateClockServesWithinTheFailoverBound(t *testing.T) {
	t.Parallel()
	for _, isCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("is_crash=", isCrash), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader := setOracleClockOffset(s, 2300*time.Millisecond)
				previousTS, limit, stopLeader := s.GetTimestamp(), 400*time.Millisecond, func() { s.Require(leader.Stop()) }
				if isCrash {
					limit, stopLeader = scenario.FailoverBound, leader.Kill
				}
				stopLeader()
				s.RequireDuration(limit, func() {
					if ts := s.GetTimestamp(); ts <= previousTS {
						s.T.Errorf("timestamp=%d: expected more than %d", ts, previousTS)
					}
				})
				s.RestartNodes(leader)
			})
		})
	}
}

func TestHoldOfAFutureTimeOutlastsAClockError(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, offset := range []time.Duration{13 * time.Second, 16 * time.Second} { // The oracle is before or after the held time.
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 2000}}
			scenario.Run(t, config, func(s *scenario.Scenario) {
				setOracleClockOffset(s, offset).SetClockOffset(0)
				heldTime := time.Now().Add(15 * time.Second)
				s.Require(s.Client.CreateHold(s.Context, "report", client.NewTimestamp(heldTime), 4*time.Second))
				time.Sleep(time.Until(heldTime.Add(3 * time.Second)))
				snapshot, err := s.Client.OpenSnapshotAt(s.Context, client.NewTimestamp(heldTime))
				s.Require(err)
				snapshot.Close()
			})
		})
	}
}
