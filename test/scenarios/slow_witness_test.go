package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// Once the lead of the bound has adapted, no commit waits for a witness. The next leader waits until that lead has passed.
func TestCommitsAndTheClockOutlastSlowWitnesses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, callDuration := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint("call_duration=", callDuration), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				leader, _ := findMetaRoles(s)
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					if frame.Method == transport.MethodGetMetaPositions && frame.IsReply() {
						return simnet.Action{Delay: callDuration}
					}
					return simnet.Action{}
				})
				time.Sleep(6 * callDuration)
				for deadline := time.Now().Add(4 * callDuration); time.Now().Before(deadline); time.Sleep(time.Second) {
					s.Require(s.WriteValues(s.WithTimeout(500*time.Millisecond), "new", "a"))
				}
				leader.Kill()
				s.Network.SetFilter(nil)
				ts, err := s.Admin.Meta.GetTimestamp(s.WithTimeout(35 * time.Second))
				s.Require(err)
				if lead := time.Until(kv.GetTime(ts)); lead > 0 {
					t.Errorf("ts=%d is ahead of the clock by %s: expected no lead", ts, lead)
				}
				s.RestartNodes(leader)
			})
		})
	}
}
