package scenarios

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// singleListenNetwork fails each Listen after the first.
type singleListenNetwork struct {
	transport.Network
	listenCount int
}

func (n *singleListenNetwork) Listen(address string) (net.Listener, error) {
	if n.listenCount++; n.listenCount > 1 {
		return nil, syscall.EADDRINUSE
	}
	return n.Network.Listen(address)
}

func TestStoreThatCannotListenAgainExitsWithTheCause(t *testing.T) {
	t.Parallel()
	wrapNetwork := func(_ *testcluster.Node, config *node.Config) {
		config.Network = &singleListenNetwork{Network: config.Network}
	}
	scenario.Run(t, testcluster.Config{ConfigureNode: wrapNetwork}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		s.Require(store.Stop())
		intactDisk := store.CopyDisk()
		damageFiles(s, store, "MANIFEST", fileDamage{isRemoval: true}) // The repair reopens the listener.
		s.Require(store.Start())
		for !errors.Is(store.TakeExitError(), syscall.EADDRINUSE) {
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		store.RestoreDisk(intactDisk)
		s.Require(store.Start())
	})
}
