package store_test

import (
	"testing"

	"github.com/perkv/perkv/internal/store"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestReadIsUnconfirmedOnlyIfItsViewOutlastsIt(t *testing.T) {
	key := []byte("k")
	for name, changeView := range map[string]func(s *scenario.Scenario, follower *testcluster.Node){
		"no change": nil,
		"split":     func(s *scenario.Scenario, _ *testcluster.Node) { s.Require(s.SplitRange(s.Context, []byte("b"))) },
		"transfer": func(s *scenario.Scenario, follower *testcluster.Node) {
			s.Require(s.TransferLeader(s.Context, key, s.FindNodeID(follower)))
		},
		"restart of a follower": func(s *scenario.Scenario, follower *testcluster.Node) {
			s.RestartNodes(follower)
			s.Require(s.WaitUntilHealthy(s.Context))
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader := s.FindLeader(string(key))
				isUnconfirmed, err := leader.GetServer().(*store.Server).RunAttestedRead(s.Context, key, s.GetTimestamp(), func() {
					if changeView != nil {
						changeView(s, scenario.ExcludeNodes(s.ListStores(), leader)[0])
					}
				})
				if expected := changeView == nil; isUnconfirmed != expected {
					t.Errorf("is_unconfirmed=%t error=%v: expected is_unconfirmed=%t", isUnconfirmed, err, expected)
				}
			})
		})
	}
}
