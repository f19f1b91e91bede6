package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// A forwarded call takes one more round trip. That justifies moving a store's leaders only if most of its calls are forwarded.
func TestLeadersLeaveAStoreOnlyIfMostClientsCannotReachIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, directReadCount := range map[string]int{"every call": 0, "a third of the calls": 2} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				leader := s.FindLeader("a")
				s.Network.PartitionHosts([]string{"blocked"}, []string{leader.Name})
				blocked, err := s.NewClient(s.Context, "blocked")
				s.Require(err)
				readKey := func(database *client.Client) {
					snapshot, err := database.OpenSnapshot(s.Context)
					s.Require(err)
					defer snapshot.Close()
					_, _, err = snapshot.GetValue(s.Context, []byte("a"))
					s.Require(err)
				}
				direct := s.MustNewClient(s.T)
				for endTime := time.Now().Add(slowNodeBound + time.Second); time.Now().Before(endTime); {
					readKey(blocked)
					for range directReadCount {
						readKey(direct)
					}
				}
				hasMoved, cause := s.FindLeader("a") != leader, fetchNodeStatus(s, leader).Health.GetCause()
				if expected := directReadCount == 0; hasMoved != expected || cause == "clients" != expected {
					s.T.Errorf("has_moved=%t cause=%q: expected has_moved=%t", hasMoved, cause, expected)
				}
			})
		})
	}
}
