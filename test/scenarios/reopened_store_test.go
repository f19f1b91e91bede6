package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The leader reads the damaged block, and reopens, before it has fenced the crashed store.
func TestStoreThatReopensForADamagedTableWaitsForNoCrashedPeer(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		values := writeRandomValues(s)
		damaged, crashed, _ := findReplicaStores(s)
		damagedID := s.FindNodeID(damaged)
		flipBitInValue(s, damaged, values["a2"])
		s.Require(errors.Join(damaged.Start(), s.WaitUntilHealthy(s.Context)))
		s.Require(s.TransferLeader(s.Context, []byte("a"), damagedID))
		if time.Sleep(time.Second); corruptionReport.MatchString(s.GetLogs(1 << 20)) {
			t.Fatal("the store found the damage before the crash of its peer")
		}
		crashed.Kill()
		for _, key := range []string{"a2", "b1", "c1"} {
			s.Require(checkKeyIsReadable(s, key, string(values[key])))
		}
		if !corruptionReport.MatchString(s.GetLogs(1 << 20)) {
			t.Error("the store did not read the damaged block")
		}
		s.Require(crashed.Start())
	})
}
