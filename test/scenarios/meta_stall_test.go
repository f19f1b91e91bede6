package scenarios

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The stall outlasts a store's attempt to commit a batch, so the store abandons that commit.
func TestBatchesResumeAfterAMetaLeaderCrashThatFollowsAStall(t *testing.T) {
	t.Parallel()
	const stallDuration, recoveryTimeout = 1500 * time.Millisecond, 2 * time.Second
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		native := s.MustNewClient(s.T)
		ctx, cancel := context.WithCancel(s.Context)
		defer cancel()
		var workers errgroup.Group
		for index := range 3 {
			workers.Go(func() (err error) {
				for ; err == nil && ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
					_, err = native.ExecuteBatch(s.Context, client.AddInt64(fmt.Append(nil, index), 1))
				}
				return err
			})
		}
		time.Sleep(time.Second)
		for _, member := range s.ListMetaMembers() {
			s.Network.PauseHost(member.Name)
		}
		time.Sleep(stallDuration)
		for _, member := range s.ListMetaMembers() {
			s.Network.ResumeHost(member.Name)
		}
		time.Sleep(100 * time.Millisecond)
		leader.Kill()
		cancel()
		s.RequireDuration(recoveryTimeout, func() { s.Require(workers.Wait()) })
		s.RestartNodes(leader)
	})
}
