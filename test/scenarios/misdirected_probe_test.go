package scenarios

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// misdirectedNetwork dials the address that targets has for the requested one, as a stale host name does.
type misdirectedNetwork struct {
	transport.Network
	targets *sync.Map
}

func (n misdirectedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if target, isStale := n.targets.Load(address); isStale {
		address = target.(string)
	}
	return n.Network.Dial(ctx, address)
}

// The absent member may be valid, so the old disk must not resume.
func TestOldMetaDiskTakesNoResponseForThatOfAnotherMember(t *testing.T) {
	t.Parallel()
	var targets sync.Map
	config := testcluster.Config{ConfigureNode: func(_ *testcluster.Node, config *node.Config) {
		config.Network = misdirectedNetwork{config.Network, &targets}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		running, followers := findMetaRoles(s)
		rolledBack, absent := followers[0], followers[1]
		restoreDisk := copyDisks(rolledBack)
		createReportHold(s)
		time.Sleep(2 * time.Second) // The stores save the members' positions.
		cutPowerOfNodes(rolledBack, absent)
		restoreDisk()
		time.Sleep(2 * time.Second) // The leader steps down.
		targets.Store(absent.Address, running.Address)
		s.Require(rolledBack.Start())
		if _, err := s.GetStatus(s.WithTimeout(5 * time.Second)); err == nil {
			t.Error("meta has a leader: expected none before the absent member has responded")
		}
		targets.Clear()
		s.RestartNodes(s.ListNodes()...)
		waitForReportHold(s)
	})
}

func TestJoiningMemberOutlastsAHostNameThatResolvesToAnotherMember(t *testing.T) {
	t.Parallel()
	var targets sync.Map
	config := testcluster.Config{ConfigureNode: func(_ *testcluster.Node, config *node.Config) {
		config.Network = misdirectedNetwork{config.Network, &targets}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		leader, followers := findMetaRoles(s)
		targets.Store(strings.Replace(leader.Address, leader.Name, "meta3", 1), followers[0].Address)
		added, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
		time.Sleep(2 * time.Second)
		if !added.IsRunning() {
			t.Fatalf("%s has exited with %v: expected it to wait", added.Name, added.TakeExitError())
		}
		if err := added.CheckHealth(); !strings.Contains(fmt.Sprint(err), followers[0].Address) {
			t.Errorf("health=%v: expected the member that responds at address=%s", err, added.Address)
		}
		targets.Clear()
		s.Network.ResetConnections(leader.Name, followers[0].Name)
		s.Require(retry.WaitUntil(s.Context, added.CheckHealth))
	})
}
