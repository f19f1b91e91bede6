package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startLoaders starts callerCount callers of LoadRows, which load one row of valueSize bytes at a time, in ascending order and with
// callTimeout. stopLoaders requires that every call has succeeded.
func startLoaders(s *scenario.Scenario, callerCount, valueSize int, callTimeout time.Duration) (stopLoaders func()) {
	s.Network.SetDefaultLink(simnet.Link{Latency: 5 * time.Millisecond})
	value := make([]byte, valueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var isStopped atomic.Bool
	var rowCount atomic.Int64
	var callers errgroup.Group
	for range callerCount {
		callers.Go(func() error {
			for !isStopped.Load() {
				key := fmt.Sprintf("row/%06d", rowCount.Add(1))
				ctx, cancel := context.WithTimeout(s.Context, callTimeout)
				err := s.Client.LoadRows(ctx, []client.KeyValue{{Key: []byte(key), Value: value}}, client.LoadOptions{})
				if cancel(); err != nil {
					return fmt.Errorf("load key=%q: %w", key, err)
				}
				s.ExpectValues(string(value), key)
			}
			return nil
		})
	}
	return func() {
		isStopped.Store(true)
		s.Require(callers.Wait())
	}
}

func TestRangeSplitsBySizeDuringLoads(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{Settings: &pb.ClusterSettings{RangeSizeBytes: 1 << 20}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		defer startLoaders(s, 4, 16<<10, time.Minute)()
		time.Sleep(10 * time.Second) // The loads write over 3 MiB.
		status := s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true })
		if status.RangeCount < 3 {
			s.T.Errorf("range_count=%d: expected at least 3", status.RangeCount)
		}
	})
}

func TestRequestedSplitPrecedesQueuedLoads(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		defer startLoaders(s, 32, 10, time.Minute)()
		time.Sleep(time.Second)
		request := &pb.SplitRangeRequest{Keys: [][]byte{[]byte("z")}}
		s.Require(s.CallNode(s.WithTimeout(500*time.Millisecond), s.FindLeader("z"), transport.MethodSplitRange, request, &pb.Empty{}))
	})
}

// One load takes about 60 ms, so a call that waits for each other caller once takes about 2 s.
func TestConcurrentLoadsRunInArrivalOrder(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		defer startLoaders(s, 32, 10, 4*time.Second)()
		time.Sleep(6 * time.Second)
	})
}

func TestSafePointAdvancesDuringLoads(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 2000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		defer startLoaders(s, 4, 10, time.Minute)()
		for range 3 {
			ts := s.GetTimestamp()
			s.RequireDuration(10*time.Second, func() {
				s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.GcSafePoint >= ts })
			})
		}
	})
}

// The abandoned loads would take about 15 s.
func TestQueueOfAbandonedLoadsDrainsWithinSeconds(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Network.SetDefaultLink(simnet.Link{Latency: 5 * time.Millisecond})
		loadRow := func(timeout time.Duration, key string) error {
			return s.Client.LoadRows(s.WithTimeout(timeout), []client.KeyValue{{Key: []byte(key), Value: []byte("1")}}, client.LoadOptions{})
		}
		s.Require(loadRow(time.Minute, "first"))
		var callers errgroup.Group
		for index := range 256 {
			callers.Go(func() error { return loadRow(500*time.Millisecond, fmt.Sprint("abandoned/", index)) })
		}
		if callers.Wait() == nil {
			s.T.Fatal("every load has succeeded: expected an overload")
		}
		s.Require(loadRow(5*time.Second, "last"))
	})
}
