package recovery

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestCompleteTSIsReadableAfterAClockError(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 10_000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		leader.SetClockOffset(time.Hour)
		time.Sleep(time.Second)
		leader.SetClockOffset(0)
		for range 30 {
			s.SetValues("complete", "a")
			time.Sleep(time.Second)
		}
		lost := s.ListStores()[1:]
		report := s.RecoverRanges(destroyDisks(s, lost...)...)
		s.RequireValueAt("a", report.CompleteTS, "complete")
		startNodes(s, lost...)
	})
}
