package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestWatchEndsOnceItsClusterIsReplaced(t *testing.T) {
	for expectedText, replaceCluster := range map[string]func(*fixture){
		"`perkv promote` has replaced": func(f *fixture) {
			f.requireSuccess(f.cluster.Admin.Meta.Call(f.ctx, transport.MethodRecordLineage, &pb.Lineage{SuccessorClusterId: 1}, &pb.Empty{}))
		},
		"differs from cluster id": func(f *fixture) { // A new cluster starts at the same addresses.
			for _, n := range f.cluster.ListNodes() {
				n.WipeDisk()
			}
			for _, n := range f.cluster.ListMetaMembers() {
				f.requireSuccess(n.Start())
			}
			pool := transport.NewPool(transport.PoolConfig{Network: f.cluster.GetHostNetwork("operator")})
			defer pool.Close()
			peer := pool.GetPeer(f.cluster.Endpoints[0], transport.LaneRequest)
			f.requireSuccess(retry.WaitUntil(f.ctx, func() error {
				return peer.Call(f.ctx, transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}, 0)
			}))
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				running := f.startWatcher("", "", client.WatchOptions{HoldName: "fraud", HoldTTL: time.Hour})
				time.Sleep(time.Second)
				replaceCluster(f)
				time.Sleep(10 * time.Second)
				later := f.startWatcher("", "", client.WatchOptions{})
				time.Sleep(10 * time.Second)
				for _, w := range []*watcher{running, later} {
					if _, _, err := w.getProgress(); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), expectedText) {
						f.Errorf("the feed has the error %v: expected ErrUnavailable with %q", err, expectedText)
					}
				}
			})
		})
	}
}
