package scenarios

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// stagingHookFS calls onStage before it creates a table of an incoming snapshot.
type stagingHookFS struct {
	vfs.FS
	onStage func()
}

func (fs stagingHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "staging") {
		fs.onStage()
	}
	return fs.FS.Create(name, category)
}

// A store without replicas writes nothing else, so only the snapshot reveals that its disk hangs.
func TestStatusReportsADiskThatHangsWhileItStagesASnapshot(t *testing.T) {
	t.Parallel()
	var onStage atomic.Pointer[func()]
	config := testcluster.Config{MetaCount: 1, StoreCount: 4, ConfigureNode: func(_ *testcluster.Node, nodeConfig *node.Config) {
		nodeConfig.FS = stagingHookFS{nodeConfig.FS, func() {
			if hook := onStage.Load(); hook != nil {
				(*hook)()
			}
		}}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		voters := s.ListReplicaStores("a")
		target := scenario.ExcludeNodes(s.ListStores(), voters...)[0]
		sourceID, targetID := s.FindNodeID(voters[0]), s.FindNodeID(target)
		resumed := make(chan struct{})
		resume := sync.OnceFunc(func() { close(resumed) })
		defer resume()
		onStage.Store(new(func() { <-resumed }))
		if err := s.MoveReplica(s.WithTimeout(time.Second), []byte("a"), sourceID, targetID); err == nil {
			s.T.Fatal("the move has succeeded: expected a timeout")
		}
		s.RequireDuration(15*time.Second, func() { s.WaitForProblem(target.Address + " is stalled") })
		if target.CheckHealth() == nil {
			s.T.Error("the store with the hung disk is healthy: expected an error")
		}
		resume()
		s.Require(retry.WaitUntil(s.Context, target.CheckHealth))
		waitForNoProblems(s)
	})
}
