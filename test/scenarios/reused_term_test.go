package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// dropRaftMessagesOf lets members exchange probes and positions, but no votes or entries.
func dropRaftMessagesOf(s *scenario.Scenario, members ...*testcluster.Node) {
	names := listHostNames(members)
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.FirstRaftMethod && (slices.Contains(names, from) || slices.Contains(names, to))}
	})
}

// Two members resume on images, and acknowledge a hold without the third. On the same images, they then write a second history with the
// third, in the same term. The witnesses' positions are those of resumed members, as they are if no entry has followed a resumption.
func TestSecondHistoryOnImagesFromBeforeAResumptionProvesNothing(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second) // Meta records the stores' positions.
		members := s.ListMetaMembers()
		lagging, rolledBack := members[0], members[1:]
		dropRaftMessagesOf(s, members...)
		time.Sleep(100 * time.Millisecond)
		cutPowerOfNodes(members...)
		restoreImages := copyDisks(rolledBack...)
		s.RestartNodes(members...)
		time.Sleep(2 * time.Second) // The lagging member learns the incarnations that the images lack.
		restoreImages()
		s.RestartNodes(rolledBack...)
		time.Sleep(2 * time.Second)
		dropRaftMessagesOf(s, lagging)
		createReportHold(s)
		cutPowerOfNodes(members...)
		restoreNewestDisks := copyDisks(rolledBack...)
		s.Network.SetFilter(nil)
		runSecondHistoryOnImages(s, restoreImages)
		s.RestartNodes(members...)
		if status, err := s.GetStatus(s.WithTimeout(6 * time.Second)); err == nil {
			t.Fatalf("meta has a leader with holds=%v: expected none without a newest disk", status.Holds)
		}
		recoverFromNewestDisks(s, lagging, restoreNewestDisks)
	})
}
