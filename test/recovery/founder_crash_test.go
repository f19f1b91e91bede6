package recovery

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// The only surviving member loses power while it replaces its node id and its state.
func TestPowerLossInsideTheRebuildOfMetaKeepsTheSurvivorsHolds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for writeCount := 1; writeCount <= 36; writeCount += 2 {
		t.Run(fmt.Sprint("write_count=", writeCount), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				issued, members := issueValues(s), s.ListMetaMembers()
				survivor := members[0]
				destroyDisks(s, members[1:]...)
				startNodes(s, members...)
				ctx, cancel := context.WithCancel(s.Context)
				defer cancel()
				go func() {
					for survivor.IsRunning() && retry.Sleep(ctx, 10*time.Millisecond) == nil {
					}
					cancel()
				}()
				_, err := s.OpenMetaRecovery(0).Recover(ctx, func(description string) {
					if strings.HasPrefix(description, "Founding") {
						survivor.CutPowerAtWrite(writeCount, "", 0)
					}
				})
				if survivor.IsRunning() {
					s.T.Fatalf("the recovery has ended with the error %v: expected a power loss", err)
				}
				s.Require(survivor.Start())
				s.RecoverMeta()
				if status := issued.requireNoRegression(s); !hasReportHold(status) {
					s.T.Fatalf("holds=%v: expected the survivor's", status.Holds)
				}
			})
		})
	}
}
