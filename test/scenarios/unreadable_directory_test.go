package scenarios

import (
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestUnreadableDirectoryRetiresNoNode(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"log", "engine"} {
		t.Run(name, func(t *testing.T) {
			var isUnreadable atomic.Bool
			var failureCount atomic.Int64
			failListing := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isUnreadable.Load() && operation.Kind == errorfs.OpList && path.Base(operation.Path) == name {
					failureCount.Add(1)
					return syscall.EACCES
				}
				return nil
			})
			wrapDisk := func(_ *testcluster.Node, config *node.Config) { config.FS = errorfs.Wrap(config.FS, failListing) }
			scenario.Run(t, testcluster.Config{ConfigureNode: wrapDisk}, func(s *scenario.Scenario) {
				s.SetValues("value", "key")
				for _, store := range s.ListStores() {
					nodeID := s.FindNodeID(store)
					s.Require(store.Stop())
					isUnreadable.Store(true)
					previousCount := failureCount.Load()
					s.Require(store.Start())
					s.Require(retry.WaitUntil(s.Context, func() error {
						if failureCount.Load() == previousCount {
							return syscall.EAGAIN
						}
						return nil
					}))
					_ = store.Stop() // It may have exited with the injected error.
					_ = store.TakeExitError()
					isUnreadable.Store(false)
					s.Require(store.Start()) // The next store needs a second witness for its registration.
					s.Require(s.WaitUntilHealthy(s.Context))
					if newID := s.FindNodeID(store); newID != nodeID {
						t.Errorf("node_id=%d: expected %d", newID, nodeID)
					}
				}
				s.CheckValues()
			})
		})
	}
}
