package tikvcompat

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// deletionFixture is a front end whose key space has three ranges.
type deletionFixture struct {
	*testing.T
	cluster  *testcluster.Cluster
	service  *storeService
	database *client.Client
}

func runDeletionTest(t *testing.T, config testcluster.Config, test func(*deletionFixture)) {
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &deletionFixture{t, cluster, startService(t, cluster, 10*time.Second), cluster.MustNewClient(t)}
		defer f.service.Cluster.Close()
		f.requireSuccess(f.service.Cluster.Coordinator.SplitAndScatterRanges(t.Context(), [][]byte{[]byte("h"), []byte("p")}))
		test(f)
	})
}

func (f *deletionFixture) requireSuccess(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *deletionFixture) setValues(keys ...string) error {
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.SetValue([]byte(key), []byte("1")))
	}
	_, err := f.database.ExecuteBatch(f.Context(), operations...)
	return err
}

// requireNoRowUpTo fails if the newest version of a row is at or below maxCommitTS.
func (f *deletionFixture) requireNoRowUpTo(maxCommitTS uint64) {
	f.Helper()
	readTS, err := f.service.fetchTimestamp(f.Context(), time.Second)
	f.requireSuccess(err)
	keys, err := listKeys(f.Context(), f.service, coordinator.Scan{ReadTS: readTS, MaxCommitTS: maxCommitTS})
	if err != nil || len(keys) > 0 {
		f.Fatalf("the rows %.10q precede the call and remain (error %v): expected none", keys, err)
	}
}

// callDeleteRange retries as client-go does, with roundTrip between each region look-up and the arrival of its request.
func (f *deletionFixture) callDeleteRange(roundTrip time.Duration) (errorText string, attemptCount int) {
	for attemptCount = 1; ; attemptCount++ {
		request := newFullDeletion(f.T, f.service)
		time.Sleep(roundTrip)
		sendTS, err := f.service.fetchTimestamp(f.Context(), time.Second)
		f.requireSuccess(err)
		response := f.service.deleteRange(f.Context(), request)
		if response.RegionError == nil {
			if response.Error == "" {
				f.requireNoRowUpTo(sendTS) // The epoch may be from a cache, and the call may have started at sendTS.
			}
			return response.Error, attemptCount
		}
		time.Sleep(roundTrip)
	}
}

// startWriters inserts new keys into every range, and overwrites a hot key, until stop is called. No write may fail.
func (f *deletionFixture) startWriters(interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var writers sync.WaitGroup
	for _, prefixes := range [][2]string{{"a/", "q/"}, {"i/", "b/"}} {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				if err := f.setValues("hot", fmt.Sprint(prefixes[0], index), fmt.Sprint(prefixes[1], index)); err != nil {
					f.Error(err)
				}
				time.Sleep(interval)
			}
		})
	}
	time.Sleep(10 * interval) // The writers have loaded their routes, in virtual time.
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestDeletionBesideSteadyWritesRemovesEveryEarlierRow(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(fmt.Sprint("round_trip=", roundTrip), func(t *testing.T) {
			runDeletionTest(t, testcluster.Config{}, func(f *deletionFixture) {
				defer f.startWriters(roundTrip / 5)()
				errorText, attemptCount := f.callDeleteRange(roundTrip)
				if errorText != "" {
					f.Fatalf("attempt %d failed with %q: expected a success", attemptCount, errorText)
				}
				f.Logf("attempt_count=%d", attemptCount)
			})
		})
	}
}

func TestDeletionFailsIfNoStorePausesSteadyWrites(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, isUnfinalized := range map[string]bool{"lost pauses": false, "unfinalized cluster": true} {
		t.Run(name, func(t *testing.T) {
			runDeletionTest(t, testcluster.Config{IsUnfinalized: isUnfinalized}, func(f *deletionFixture) {
				var hasPause atomic.Bool
				f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					if frame.Method != transport.MethodPauseWrites {
						return simnet.Action{}
					}
					hasPause.Store(true)
					return simnet.Action{Drop: true}
				})
				stopWriters := sync.OnceFunc(f.startWriters(200 * time.Millisecond))
				defer stopWriters()
				errorText, _ := f.callDeleteRange(400 * time.Millisecond)
				if !strings.Contains(errorText, "rows remain") || strings.Contains(errorText, "upgrade finalize") != isUnfinalized {
					f.Errorf("the call returned %q: expected an error with its remedy", errorText)
				}
				if hasPause.Load() == isUnfinalized {
					f.Errorf("has_pause=%t: expected a pause only after the finalization", hasPause.Load())
				}
				stopWriters()
				if errorText, _ := f.callDeleteRange(0); errorText != "" {
					f.Errorf("a call without concurrent writes returned %q: expected a success", errorText)
				}
			})
		})
	}
}

// Each request may be the first of a new call, which has cached the epoch of an abandoned one.
func TestDeletionWithACachedEpochNeverKeepsAnEarlierRow(t *testing.T) {
	testtier.RequireIntegration(t)
	const limit = maxSuccessiveRefusalCount
	runDeletionTest(t, testcluster.Config{}, func(f *deletionFixture) {
		for _, staleRequestCount := range []int{1, minPausingRefusalCount, limit, limit + 1, 2 * limit} {
			for requestIndex := range staleRequestCount {
				request := newFullDeletion(f.T, f.service)
				f.requireSuccess(f.setValues("a"))
				response, expectsError := f.service.deleteRange(f.Context(), request), requestIndex == limit
				if strings.Contains(response.Error, "rows remain") != expectsError || (response.RegionError.GetEpochNotMatch() == nil) != expectsError {
					f.Fatalf("request %d gave {%v} beside a row that follows its epoch: expected an error at request %d, and otherwise a refusal",
						requestIndex, response, limit)
				}
				f.requireSuccess(getError(f.database.ExecuteBatch(f.Context(), client.RequireKey([]byte("a")))))
			}
			if errorText, attemptCount := f.callDeleteRange(0); errorText != "" || attemptCount != 1 {
				f.Fatalf("after %d stale requests, attempt %d with a current epoch gave %q: expected a success at the first",
					staleRequestCount, attemptCount, errorText)
			}
		}
	})
}

func getError[Result any](_ Result, err error) error { return err }

func TestWritePauseDelaysOnlyNewRowsOfItsSpan(t *testing.T) {
	runDeletionTest(t, testcluster.Config{}, func(f *deletionFixture) {
		f.requireSuccess(f.setValues("a", "i", "q")) // It loads the routes.
		writes := map[string]struct {
			run       func() error
			isDelayed bool
		}{
			"the start key":    {func() error { return f.setValues("b") }, true},
			"the second range": {func() error { return f.setValues("i") }, true},
			"a load": {func() error {
				return f.database.LoadRows(f.Context(), []client.KeyValue{{Key: []byte("c")}}, client.LoadOptions{})
			}, true},
			"a lower key": {func() error { return f.setValues("a") }, false},
			"the end key": {func() error { return f.setValues("j") }, false},
			"a delete":    {func() error { return getError(f.database.ExecuteBatch(f.Context(), client.DeleteKey([]byte("d")))) }, false},
		}
		for pauseID, isResumed := range []bool{false, true} {
			span := &pb.KeySpan{StartKey: []byte("b"), EndKey: []byte("j")}
			resume, err := f.service.Cluster.Coordinator.PauseWrites(f.Context(), uint64(pauseID), span)
			if f.requireSuccess(err); isResumed {
				time.Sleep(minDrainDelay)
				resume()
			}
			time.Sleep(minDrainDelay)
			var calls sync.WaitGroup
			for name, write := range writes {
				calls.Go(func() {
					startTime := time.Now()
					err := write.run()
					if duration := time.Since(startTime); err != nil || (duration > coordinator.MaxWritePause/2) != (write.isDelayed && !isResumed) {
						f.Errorf("%s took %s with error %v: expected is_delayed=%t", name, duration, err, write.isDelayed && !isResumed)
					}
				})
			}
			calls.Wait()
		}
	})
}
