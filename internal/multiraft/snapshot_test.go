package multiraft

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRF4PowerLossAtEachSnapshotStep(t *testing.T) {
	for _, crashStep := range []string{"receive", "chunk", "finish", "install", "installed"} {
		t.Run(crashStep, func(t *testing.T) {
			runSeededCluster(t, 3, 1, 256<<10, func(t *testing.T, c *testCluster) {
				// The former leader gets an uncommitted log that runs past the snapshot.
				former := c.bootstrapGroup(1, 1, 2, 3)
				c.network.IsolateHost("node1")
				for range maxInflightCount {
					former.startProposal("uncommitted")
					time.Sleep(time.Millisecond)
				}
				leader, filler := c.waitForLeader(1, 2*time.Second, 1), c.bootstrapGroup(2, 2, 3)
				expected := c.fillLog(leader, 10)
				c.fillLog(filler, 100)

				isAtStep, hasCrashed := make(chan struct{}), make(chan struct{})
				signalStep := sync.OnceFunc(func() { close(isAtStep) })
				former.process.setStepHook(func(step string) {
					if step == crashStep {
						signalStep()
						<-hasCrashed
					}
				})
				c.network.HealPartitions()
				<-isAtStep
				time.AfterFunc(time.Millisecond, func() { close(hasCrashed) })
				c.nodes[1].crash(simnet.CrashSilently)
				c.startNodes(1)
				checkNoError(t, leader.proposeValue("last"))
				c.waitForConvergence(1, 3*time.Second)
				checkValues(t, c.findMachine(1, 1), append(expected, "last")...)
			})
		})
	}
}

func TestRF4ReplicaRemovedDuringASnapshotInstallsNothing(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2)
		isReceiving := make(chan struct{}, 1)
		c.getProcess(3).setStepHook(func(step string) {
			if step == "finish" {
				syncutil.SendSignal(isReceiving)
				time.Sleep(2 * time.Second)
			}
		})
		result := make(chan error)
		go func() { result <- leader.group.ChangeReplicas(t.Context(), 3, 0) }()
		<-isReceiving
		checkNoError(t, c.changeReplicas(1, 0, 3))
		if err := <-result; !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
			t.Errorf("error=%v: expected CODE_UNAVAILABLE", err)
		}
		time.Sleep(3 * time.Second)
		c.waitForVoters(1, 1, 2)
	})
}

func TestRF4DamagedSnapshotIsRejected(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		membership := kv.NewMembership(1, 2)
		start := &pb.RaftSnapshotStart{
			GroupId: 1, FromReplicaId: membership.Voters[0], ToReplicaId: membership.Voters[1], LeaderTerm: 7,
			AppliedIndex: 20, AppliedTerm: 7, Membership: membership,
		}
		connection := c.getProcess(1).pool.GetPeer(getAddress(2), transport.LaneBulk)
		for _, testCase := range []struct {
			damage       func(*pb.RaftSnapshotRequest)
			installCount int64
		}{
			{func(r *pb.RaftSnapshotRequest) { r.Data = []byte(`["other"]`) }, 0},
			{func(r *pb.RaftSnapshotRequest) { r.Sequence++ }, 0},
			{func(*pb.RaftSnapshotRequest) {}, 1},
		} {
			var err error
			for i, data := range []string{"header", `["value"]`, ""} {
				request := &pb.RaftSnapshotRequest{
					Sequence: uint64(i), Data: []byte(data), Checksum: xxhash.Sum64String(data), IsLast: i == 2,
				}
				switch i {
				case 0:
					request.Start = start
				case 1:
					testCase.damage(request)
				}
				err = connection.Call(t.Context(), methodSnapshot, request, &pb.RaftSnapshotResponse{}, 0)
			}
			if count := c.getProcess(2).installCount.Load(); count != testCase.installCount || (err == nil) != (count == 1) {
				t.Fatalf("install_count=%d error=%v: expected install_count=%d", count, err, testCase.installCount)
			}
		}
		checkValues(t, c.findMachine(1, 2), "value")
	})
}

func TestSnapshotsRunInParallelWithinTheLimit(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		var activeCount atomic.Int64
		observedCounts := make(chan int64, 100)
		c.getProcess(2).setStepHook(func(step string) {
			if step == "finish" {
				observedCounts <- activeCount.Add(1)
				time.Sleep(500 * time.Millisecond)
				activeCount.Add(-1)
			}
		})
		var changes sync.WaitGroup
		for i := range uint64(3 * maxSentSnapshotCount) {
			leader := c.bootstrapGroup(i+1, 1)
			changes.Go(func() {
				if err := leader.group.ChangeReplicas(t.Context(), 2, 0); err != nil {
					t.Error(err)
				}
			})
		}
		changes.Wait()
		var counts []int64
		for len(observedCounts) > 0 {
			counts = append(counts, <-observedCounts)
		}
		if slices.Max(counts) != maxSentSnapshotCount {
			t.Errorf("concurrent transfers=%v: expected a maximum of %d", counts, maxSentSnapshotCount)
		}
	})
}

func TestQueuedSnapshotsDoNotWaitForTicks(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		var leaders []*listMachine
		for i := range uint64(10 * maxSentSnapshotCount) {
			leaders = append(leaders, c.bootstrapGroup(i+1, 1))
		}
		start := time.Now()
		var changes sync.WaitGroup
		for _, leader := range leaders {
			changes.Go(func() {
				if err := leader.group.ChangeReplicas(t.Context(), 2, 0); err != nil {
					t.Error(err)
				}
			})
		}
		changes.Wait()
		if duration := time.Since(start); duration > 3*tickInterval {
			t.Errorf("duration=%v: expected at most 3 ticks", duration)
		}
	})
}

func TestTruncationSparesASnapshotInFlight(t *testing.T) {
	runSeededCluster(t, 2, 1, 1<<20, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1)
		c.getProcess(2).setStepHook(func(step string) {
			if step == "finish" {
				time.Sleep(2 * time.Second)
			}
		})
		result := make(chan error, 1)
		go func() { result <- leader.group.ChangeReplicas(t.Context(), 2, 0) }()
		c.fillLog(leader, 300)
		checkNoError(t, <-result)
		c.waitForVoters(1, 1, 2)
		if count := c.getProcess(2).installCount.Load(); count != 1 {
			t.Errorf("install_count=%d: expected 1", count)
		}
	})
}

func TestSnapshotYieldsToABusyNodeAndReportsItsProgress(t *testing.T) {
	const snapshotSize = 24 << 20
	for name, busyID := range map[string]kv.NodeID{"neither": 0, "sender": 1, "receiver": 2} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				leader := c.bootstrapGroup(1, 1)
				leader.process.snapshotPadding.Store(snapshotSize)
				if busyID != 0 {
					c.nodes[busyID].isBusy.Store(true)
				}
				startTime, reportCount := time.Now(), -1
				var err error
				for isCopying := true; isCopying; isCopying = kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
					ctx, cancel := context.WithTimeout(t.Context(), copyReportInterval+time.Second)
					err, reportCount = leader.group.ChangeReplicas(ctx, 2, 0), reportCount+1
					cancel()
				}
				checkNoError(t, err)
				duration, busyDuration := time.Since(startTime), snapshotSize/busySnapshotBytesPerSecond*time.Second
				if isSlow := busyID != 0; isSlow != (duration >= busyDuration) || isSlow != (reportCount > 0) {
					t.Fatalf("the copy took %v with %d reports: a busy node allows %v at least", duration, reportCount, busyDuration)
				}
				c.waitForVoters(1, 1, 2)
			})
		})
	}
}

func TestStalledSnapshotReportsNoProgress(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		leader, resumed := c.bootstrapGroup(1, 1), make(chan struct{})
		defer close(resumed)
		c.getProcess(2).setStepHook(func(string) { <-resumed })
		ctx, cancel := context.WithTimeout(t.Context(), 3*copyReportInterval)
		defer cancel()
		checkErrorIs(t, leader.group.ChangeReplicas(ctx, 2, 0), context.DeadlineExceeded)
	})
}

func TestSnapshotDoesNotYieldWhileItPinsTheLog(t *testing.T) {
	const maxLogSize = 256 << 10
	runSeededCluster(t, 2, 1, maxLogSize, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1)
		leader.process.snapshotPadding.Store(24 << 20)
		c.nodes[2].isBusy.Store(true)
		result := make(chan error)
		go func() { result <- leader.group.ChangeReplicas(t.Context(), 2, 0) }()
		for range 3 * maxLogSize / (4 << 10) {
			c.fillLog(leader, 1)
			time.Sleep(30 * time.Millisecond)
		}
		checkNoError(t, <-result)
		if count := c.getProcess(2).installCount.Load(); count != 1 {
			t.Fatalf("install_count=%d: expected 1", count)
		}
	})
}
