package scenarios

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// installHookFS calls onInstall before the engine links a staged table, which it does on an event loop.
type installHookFS struct {
	vfs.FS
	onInstall func()
}

func (f installHookFS) Link(oldName, newName string) error {
	if strings.Contains(oldName, "/staging/") {
		f.onInstall()
	}
	return f.FS.Link(oldName, newName)
}

func TestLeadershipLeavesADiskThatHangsInASnapshotInstallation(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	var onInstall atomic.Pointer[func(*testcluster.Node)]
	config := testcluster.Config{MetaCount: 1, StoreCount: 4, ConfigureNode: func(n *testcluster.Node, nodeConfig *node.Config) {
		nodeConfig.FS = installHookFS{nodeConfig.FS, func() {
			if hook := onInstall.Swap(nil); hook != nil {
				(*hook)(n)
			}
		}}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		keys := strings.Split("abcdefghijklmnopqrstuvwxyz012345", "")
		s.SplitRanges(keys...)
		s.SetValues("old", keys...)
		time.Sleep(time.Minute) // The balancer distributes the replicas and the leaders.
		voters := s.ListReplicaStores("a")
		sourceID, targetID := s.FindNodeID(voters[0]), s.FindNodeID(scenario.ExcludeNodes(s.ListStores(), voters...)[0])
		hung, resumed := make(chan *testcluster.Node), make(chan struct{})
		defer close(resumed)
		onInstall.Store(new(func(n *testcluster.Node) {
			n.HangSyncs()
			hung <- n
			<-resumed
		}))
		var mover sync.WaitGroup
		defer mover.Wait()
		mover.Go(func() { _ = s.MoveReplica(s.WithTimeout(time.Second), []byte("a"), sourceID, targetID) }) // It times out.
		target := <-hung
		defer target.ResumeSyncs()
		// Only the second attempt of a request that the blocked loop holds can succeed, and only on another leader.
		const requestTimeout = 2 * time.Second
		s.RequireDuration(requestTimeout+time.Second/4, func() { s.SetValues("new", keys...) })
	})
}
