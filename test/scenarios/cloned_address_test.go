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
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// redirectedNetwork dials the value of an address in redirects instead of that address.
type redirectedNetwork struct {
	transport.Network
	redirects *sync.Map
}

func (n redirectedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if target, isRedirected := n.redirects.Load(address); isRedirected {
		address = target.(string)
	}
	return n.Network.Dial(ctx, address)
}

// New connections to the address of the original reach the clone, as on a second machine with the same IP address.
func TestCloneThatTakesTheAddressOfItsOriginalDoesNotRetireIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a clone that its address leads to counts as a restart", func() (violation error) {
		var redirects sync.Map
		var clonedAddress string
		config := testcluster.Config{MetaCount: 1, ConfigureNode: func(_ *testcluster.Node, nodeConfig *node.Config) {
			if nodeConfig.Network = (redirectedNetwork{nodeConfig.Network, &redirects}); clonedAddress != "" {
				nodeConfig.AdvertiseAddress = clonedAddress
			}
		}}
		scenario.Run(t, config, func(s *scenario.Scenario) {
			s.SetValues("value", "a")
			original := s.ListStores()[0]
			clonedAddress = original.Address
			clone, err := s.AddNode(testcluster.RoleStore)
			s.Require(err)
			clone.Kill()
			time.Sleep(4 * time.Second)
			clone.RestoreDisk(original.CopyDisk())
			redirects.Store(original.Address, clone.Address)
			s.Network.ResetConnections(s.ListMetaMembers()[0].Name, original.Name)
			s.Require(clone.Start())
			time.Sleep(10 * time.Second)
			if strings.Contains(s.GetLogs(1<<20), `"rejoining under a new node id" host=`+original.Name) {
				violation = fmt.Errorf("%s has retired its node id: expected that its clone exits", original.Name)
			}
			s.CheckValues()
			clone.Kill()
			redirects.Clear()
			s.RestartNodes(original)
			defer testcluster.StartDeclaringLostStores(s.Admin.Meta)()
			s.Require(s.WaitUntilHealthy(s.Context))
		})
		return violation
	})
}
