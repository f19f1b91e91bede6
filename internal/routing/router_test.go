package routing

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type fixture struct {
	*fakecluster.Cluster
	t      *testing.T
	router *Router
	meta   *metaclient.Client
}

func formatKey(index int) string { return fmt.Sprintf("k%05d", index) }

// newRanges returns rangeCount ranges of one key each, led by the first of nodeIDs in term.
func newRanges(rangeCount int, term uint64, nodeIDs ...kv.NodeID) []*pb.RangeRoute {
	ranges := make([]*pb.RangeRoute, rangeCount)
	for i := range ranges {
		ranges[i] = fakecluster.NewRoute(kv.RangeID(i+1), formatKey(i), formatKey(i+1), nodeIDs...)
		ranges[i].Term = term
	}
	return ranges
}

func runWithRouter(t *testing.T, ranges []*pb.RangeRoute, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := fakecluster.Start(t, ranges...)
		pool := cluster.NewPool(t)
		meta, err := metaclient.Connect(t.Context(), pool, []string{fakecluster.GetMetaAddress(1)}, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(meta.Close)
		router := NewRouter(pool, meta)
		t.Cleanup(router.Close)
		test(&fixture{Cluster: cluster, t: t, router: router, meta: meta})
	})
}

func newGetCall(keys ...string) Call {
	request := &pb.GetRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return Call{
		Method: transport.MethodGet, Request: request, Response: &pb.GetResponse{},
		Key: request.Keys[0], LastKey: request.Keys[len(keys)-1],
	}
}

func (f *fixture) sendCall(call *Call, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.router.Send(ctx, call)
}

// readKeys reads the first keyCount keys concurrently, each within timeout.
func (f *fixture) readKeys(keyCount int, timeout time.Duration) {
	var readers sync.WaitGroup
	for i := range keyCount {
		readers.Go(func() {
			call := newGetCall(formatKey(i))
			err := f.sendCall(&call, timeout)
			if values := call.Response.(*pb.GetResponse).Values; err != nil || len(values) != 1 {
				f.t.Errorf("read %s: values=%q err=%v", formatKey(i), values, err)
			}
		})
	}
	readers.Wait()
}

func TestOP6ColdLookupsAreCoalesced(t *testing.T) {
	const rangeCount = 1000
	runWithRouter(t, newRanges(rangeCount, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(rangeCount, time.Minute)
		if count := f.GetState().LookupCount; count > rangeCount/10 {
			f.t.Errorf("%d look-ups for %d ranges", count, rangeCount)
		}
	})
}

func TestOP6aDeadStoreWithManyRanges(t *testing.T) {
	testtier.RequireIntegration(t)
	const rangeCount, electionTime = 2000, time.Second
	for _, mode := range []simnet.CrashMode{simnet.CrashWithResets, simnet.CrashSilently} {
		runWithRouter(t, newRanges(rangeCount, 1, 1, 2, 3), func(f *fixture) {
			f.readKeys(rangeCount, time.Minute)
			before := f.GetState()
			f.Network.CrashHost("store1", mode)
			var background sync.WaitGroup
			background.Go(func() {
				for startTime := time.Now(); time.Since(startTime) < electionTime; {
					ctx, cancel := context.WithTimeout(f.t.Context(), 2*fakecluster.RoundTripTime)
					if _, err := f.meta.GetTimestamp(ctx); err != nil {
						f.t.Errorf("a timestamp was delayed: %v", err)
					}
					cancel()
				}
				// The directory does not learn the result.
				f.UpdateState(func(state *fakecluster.State) { state.Ranges = newRanges(rangeCount, 2, 3, 1, 2) })
			})
			f.readKeys(rangeCount, electionTime+250*time.Millisecond)
			background.Wait()
			after := f.GetState()
			lookupCount, attemptCount := after.LookupCount-before.LookupCount, after.AttemptCount-before.AttemptCount
			if lookupCount > 400 || attemptCount > 30*rangeCount {
				f.t.Errorf("%d look-ups and %d attempts for %d ranges", lookupCount, attemptCount, rangeCount)
			}
		})
	}
}

func TestOP6bTimeoutKeepsTheCache(t *testing.T) {
	runWithRouter(t, newRanges(10, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(10, time.Minute)
		lookupCount := f.GetState().LookupCount
		var isDropped atomic.Bool
		f.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodGet && !isDropped.Swap(true)}
		})
		call := newGetCall(formatKey(0))
		if err := f.sendCall(&call, time.Minute); err != nil {
			f.t.Fatal(err)
		}
		f.readKeys(10, 2*fakecluster.RoundTripTime)
		if count := f.GetState().LookupCount; count != lookupCount {
			f.t.Errorf("one timeout caused %d look-ups", count-lookupCount)
		}
	})
}

func TestOP6cCachedRoutesWorkWithoutDirectory(t *testing.T) {
	runWithRouter(t, []*pb.RangeRoute{fakecluster.NewRoute(1, "", "", 1, 2, 3)}, func(f *fixture) {
		f.readKeys(1, time.Minute)
		f.UpdateState(func(state *fakecluster.State) {
			state.MetaLeader, state.Ranges = 0, newRanges(20, 2, 2, 3, 1)
			for _, route := range state.Ranges {
				route.Range.Version = 2
			}
		})
		call := newGetCall(formatKey(0), formatKey(1))
		if err := f.sendCall(&call, time.Minute); !errors.Is(err, ErrRangeSplit) || call.MayHaveApplied {
			f.t.Errorf("err=%v may_have_applied=%t: expected ErrRangeSplit without effect", err, call.MayHaveApplied)
		}
		f.readKeys(20, time.Second)
	})
}

func TestOP6cLookupsBackOffWithoutDirectory(t *testing.T) {
	runWithRouter(t, newRanges(500, 1, 1, 2, 3), func(f *fixture) {
		f.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 0 })
		time.AfterFunc(time.Second, func() { f.UpdateState(func(state *fakecluster.State) { state.MetaLeader = 2 }) })
		f.readKeys(500, 1500*time.Millisecond)
		if count := f.GetState().LookupCount; count > 400 {
			f.t.Errorf("%d look-ups in a one-second election", count)
		}
	})
}

func TestDirectoryFindsARangeThatLeftItsReplicas(t *testing.T) {
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(1, time.Minute)
		f.UpdateState(func(state *fakecluster.State) {
			state.Ranges = newRanges(1, 2, 4)
			state.Ranges[0].Range.Membership.Version, state.Directory = 9, state.Ranges
		})
		f.readKeys(1, time.Second)
	})
}

func TestSendAllRetriesOnlyTheFailedCalls(t *testing.T) {
	runWithRouter(t, newRanges(3, 1, 1, 2, 3), func(f *fixture) {
		f.readKeys(3, time.Minute)
		f.UpdateState(func(state *fakecluster.State) {
			state.AttemptCount, state.Ranges = 0, append(newRanges(1, 2, 2, 1, 3), state.Ranges[1:]...)
		})
		calls := []Call{newGetCall(formatKey(0)), newGetCall(formatKey(1)), newGetCall(formatKey(1), formatKey(2))}
		err := f.router.SendAll(f.t.Context(), calls)
		if err != nil || calls[0].Err != nil || calls[1].Err != nil || !errors.Is(calls[2].Err, ErrRangeSplit) {
			f.t.Fatalf("err=%v results=%v, %v, %v", err, calls[0].Err, calls[1].Err, calls[2].Err)
		}
		if count := f.GetState().AttemptCount; count != 3 {
			f.t.Errorf("attempt_count=%d: expected 3", count)
		}
	})
}

func TestOP5OverloadBudgetShedsOnlyNewWork(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		f.UpdateState(func(state *fakecluster.State) { state.StoreError = kv.NewError(pb.Code_CODE_OVERLOADED, "busy") })
		const callerCount = 30_000 // Far above the 2,000 callers that may wait for the budget.
		var callers sync.WaitGroup
		var shedCount atomic.Int32
		for i := range callerCount {
			callers.Go(func() {
				call, isBackground := newGetCall(formatKey(0)), i%100 == 0
				call.Request.(*pb.GetRequest).IsBackground = isBackground
				err := f.sendCall(&call, time.Minute)
				if !isBackground && kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
					shedCount.Add(1)
				} else if err != nil {
					f.t.Errorf("is_background=%t: %v", isBackground, err)
				}
			})
		}
		time.Sleep(time.Second)
		f.UpdateState(func(state *fakecluster.State) { state.StoreError = nil })
		callers.Wait()
		if count := shedCount.Load(); count < callerCount*9/10 {
			f.t.Errorf("%d of %d requests were shed", count, callerCount)
		}
	})
}

func TestDiskFullIsNotRetried(t *testing.T) {
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		f.UpdateState(func(state *fakecluster.State) { state.StoreError = kv.NewError(pb.Code_CODE_DISK_FULL, "no space") })
		call := newGetCall(formatKey(0))
		if err := f.sendCall(&call, time.Minute); !kv.HasCode(err, pb.Code_CODE_DISK_FULL) || f.GetState().AttemptCount != 1 {
			f.t.Errorf("err=%v after %d attempts", err, f.GetState().AttemptCount)
		}
	})
}

func TestDeadlineErrorNamesTheLastCause(t *testing.T) {
	ranges := newRanges(1, 1, 1, 2, 3)
	ranges[0].LeaderNodeId = 0
	runWithRouter(t, ranges, func(f *fixture) {
		call := newGetCall(formatKey(0))
		err := f.sendCall(&call, time.Second)
		if !errors.Is(err, context.DeadlineExceeded) || !kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) ||
			!strings.Contains(err.Error(), "not the range leader") {
			f.t.Errorf("err=%v: expected the deadline, CODE_UNAVAILABLE and the cause", err)
		}
	})
}

func TestOP5FewCallersWaitForTheBudgetInsteadOfFailing(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithRouter(t, newRanges(1, 1, 1, 2, 3), func(f *fixture) {
		const callerCount, overloadTime = 1500, 5 * time.Second
		f.UpdateState(func(state *fakecluster.State) { state.StoreError = kv.NewError(pb.Code_CODE_OVERLOADED, "busy") })
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				call := newGetCall(formatKey(0))
				if err := f.sendCall(&call, time.Minute); err != nil {
					f.t.Error(err)
				}
			})
		}
		time.Sleep(overloadTime)
		if count := f.GetState().AttemptCount; count > callerCount+20_000+1000*int(overloadTime.Seconds()) {
			f.t.Errorf("attempt_count=%d: expected at most the first attempts and the budget", count)
		}
		f.UpdateState(func(state *fakecluster.State) { state.StoreError = nil })
		callers.Wait()
	})
}
