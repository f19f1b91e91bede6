package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	jobKeyCount = 1024
	// minPacedJobTime is below the time that the pacer of a store with any number of processors gives such a job.
	minPacedJobTime = 40 * time.Millisecond
)

// formatJobKey returns a key in the range that starts at "p".
func formatJobKey(index int) string { return fmt.Sprintf("row/%04d", index) }

func listJobKeys() (keys []string) {
	for index := range jobKeyCount {
		keys = append(keys, formatJobKey(index))
	}
	return keys
}

// startPayments writes to the first range, whose leader is not that of the job's keys, until the test ends.
func (f *fixture) startPayments() {
	ctx, cancel := context.WithCancel(f.ctx)
	var payments sync.WaitGroup
	f.Cleanup(func() { cancel(); payments.Wait() })
	payments.Go(func() {
		for retry.Sleep(ctx, 10*time.Millisecond) == nil {
			_, _ = f.observer.ExecuteBatch(ctx, client.AddInt64([]byte("balance"), 1))
		}
	})
	time.Sleep(500 * time.Millisecond)
}

func deleteJobKeys(transaction *client.Transaction) (err error) {
	for _, key := range listJobKeys() {
		err = errors.Join(err, transaction.DeleteKey([]byte(key)))
	}
	return err
}

// recordLargestWrite returns the size of the largest request of f.client that locks, commits or resolves keys.
func (f *fixture) recordLargestWrite() *atomic.Int64 {
	var largestSize atomic.Int64
	f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
		switch frame.Method {
		case transport.MethodPrewrite, transport.MethodCommit, transport.MethodResolveLocks, transport.MethodExecuteBatch:
			if size := int64(len(frame.Payload)); from == "client" && size > largestSize.Load() {
				largestSize.Store(size)
			}
		}
		return simnet.Action{}
	})
	return &largestSize
}

func TestDeleteJobIsPacedOnlyBesideOtherWork(t *testing.T) {
	const maxUnitSize = admission.PacedWriteKeyCount * 20
	deleteInTransaction := func(ctx context.Context, c *client.Client) error {
		_, err := c.RunTransaction(ctx, deleteJobKeys)
		return err
	}
	deleteInBatch := func(ctx context.Context, c *client.Client) error {
		var operations []client.Operation
		for _, key := range listJobKeys() {
			operations = append(operations, client.DeleteKey([]byte(key)))
		}
		_, err := c.ExecuteBatch(ctx, operations...)
		return err
	}
	for name, test := range map[string]struct {
		runJob               func(context.Context, *client.Client) error
		priority             *client.Priority
		hasPayments, isPaced bool
	}{
		"low transaction":     {deleteInTransaction, new(client.PriorityLow), true, true},
		"low batch":           {deleteInBatch, new(client.PriorityLow), true, true},
		"default transaction": {deleteInTransaction, nil, true, true},
		"default batch":       {deleteInBatch, nil, true, true},
		"normal transaction":  {deleteInTransaction, new(client.PriorityNormal), true, false},
		"idle cluster":        {deleteInTransaction, new(client.PriorityLow), false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.commitWrites("old", listJobKeys()...)
				if test.hasPayments {
					f.startPayments()
				}
				ctx, largestSize, startTime := f.ctx, f.recordLargestWrite(), time.Now()
				if test.priority != nil {
					ctx = client.WithPriority(ctx, *test.priority)
				}
				f.requireSuccess(test.runJob(ctx, f.client))
				duration := time.Since(startTime)
				if isDivided := largestSize.Load() <= maxUnitSize; isDivided != test.isPaced || test.isPaced && duration < minPacedJobTime {
					f.Errorf("largest request has %d bytes, duration=%v: expected is_paced=%t", largestSize.Load(), duration, test.isPaced)
				}
				f.requireValues("", formatJobKey(0), formatJobKey(jobKeyCount/2), formatJobKey(jobKeyCount-1))
			})
		})
	}
}

// Each store that leads one of the two ranges follows the other, and applies the small prewrites of its primaries.
func TestDeleteJobOnSeveralRangesDoesNotYieldToItself(t *testing.T) {
	const transactionCount, keyCount = 60, 3 * admission.PacedWriteKeyCount
	runWithDefaults(t, func(f *fixture) {
		f.requireReaderValues(f.beginWrites(f.client, ""), "", "a", "z")
		prewriteCount := f.filterFrames(transport.MethodPrewrite, nil)
		for transactionIndex := range transactionCount {
			transaction, prefix := f.beginWrites(f.client, ""), []string{"account", "row"}[transactionIndex%2]
			for index := range keyCount {
				f.requireSuccess(transaction.DeleteKey(fmt.Appendf(nil, "%s/%04d/%04d", prefix, transactionIndex, index)))
			}
			f.requireSuccess(getError(transaction.Commit(f.ctx)))
		}
		if count := prewriteCount.Load(); count != 2*transactionCount {
			f.Errorf("prewrite_count=%d: expected %d, one for each primary and one for the other keys", count, 2*transactionCount)
		}
	})
}

// delayPrewrites makes each prewrite of f.client take delay.
func (f *fixture) delayPrewrites(delay time.Duration) {
	f.filterFrames(transport.MethodPrewrite, func(frame simnet.FrameInfo) simnet.Action {
		if frame.IsReply() {
			return simnet.Action{Delay: delay}
		}
		return simnet.Action{}
	})
}

func TestNormalWriterPreemptsLowPriorityLock(t *testing.T) {
	for name, write := range map[string]func(f *fixture, key string){
		"transaction": func(f *fixture, key string) { f.commitWrites("payment", key) },
		"batch": func(f *fixture, key string) {
			_, err := f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte(key), []byte("payment")))
			f.requireSuccess(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.startPayments()
				f.delayPrewrites(200 * time.Millisecond)
				transaction := f.beginWrites(f.client, "job", listJobKeys()...)
				result := make(chan error, 1)
				go func() {
					_, err := transaction.Commit(client.WithPriority(f.ctx, client.PriorityLow))
					result <- err
				}()
				time.Sleep(500 * time.Millisecond) // The first chunk is locked, and most others are not.
				startTime := time.Now()
				if write(f, formatJobKey(1)); time.Since(startTime) > 100*time.Millisecond {
					f.Errorf("the normal write took %v: expected it not to wait for the lock", time.Since(startTime))
				}
				f.requireError(<-result, client.ErrConflict)
				f.requireValues("payment", formatJobKey(1))
				f.requireValues("", formatJobKey(0), formatJobKey(2), formatJobKey(jobKeyCount-1))
			})
		})
	}
}

func TestLowPriorityTransactionCommitsOnKeyOfSteadyPayments(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.startPayments()
		ctx, attemptCount := client.WithPriority(f.newDeadline(10*time.Second), client.PriorityLow), 0
		_, err := f.client.RunTransaction(ctx, func(transaction *client.Transaction) error {
			attemptCount++
			return errors.Join(transaction.LockKey([]byte("balance")), deleteJobKeys(transaction))
		})
		if err != nil || attemptCount < 2 {
			f.Fatalf("err=%v attempt_count=%d: expected a commit after a preemption", err, attemptCount)
		}
	})
}

func TestDefaultPriorityOfBulkDeleteEndsBeforeTheDeadline(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.startPayments()
		f.delayPrewrites(100 * time.Millisecond) // The nine sequential prewrites would miss the deadline.
		_, err := f.client.RunTransaction(f.newDeadline(700*time.Millisecond), deleteJobKeys)
		f.requireSuccess(err)
	})
}

func TestPacedReadsReturnEveryRow(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const rowCount = admission.PacedScanRowCount + 2*jobKeyCount
		var keys []string
		var encodedKeys [][]byte
		for index := range rowCount {
			keys, encodedKeys = append(keys, formatJobKey(index)), append(encodedKeys, []byte(formatJobKey(index)))
		}
		f.commitWrites("value", keys...)
		f.startPayments()
		snapshot, err := f.client.OpenSnapshot(client.WithPriority(f.ctx, client.PriorityLow))
		f.requireSuccess(err)
		defer snapshot.Close()
		values, err := snapshot.GetValues(f.ctx, encodedKeys)
		if err != nil || len(values) != rowCount {
			f.Fatalf("GetValues returned %d values, err=%v: expected %d", len(values), err, rowCount)
		}
		requestCount, scannedCount := f.filterFrames(transport.MethodScan, nil), 0
		for row, err := range snapshot.ScanRange(f.ctx, []byte("row/"), nil, client.ScanOptions{}) {
			if err != nil || string(row.Key) != keys[scannedCount] {
				f.Fatalf("row %d has key=%q err=%v: expected %q", scannedCount, row.Key, err, keys[scannedCount])
			}
			scannedCount++
		}
		if scannedCount != rowCount || requestCount.Load() < 4 { // Two short pages, one unit, and the remainder.
			f.Errorf("scanned %d rows in %d requests: expected %d in at least 4", scannedCount, requestCount.Load(), rowCount)
		}
	})
}

func TestConfigSetsDefaultPriorityAndName(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		ctx := connection.WithNetwork(f.ctx, f.cluster.GetHostNetwork("client"))
		for _, config := range []client.Config{{Priority: 2}, {Name: "two\nlines"}, {Name: strings.Repeat("n", 65)}} {
			config.Endpoints = f.cluster.Endpoints
			_, err := client.NewClient(ctx, config)
			f.requireError(err, client.ErrInvalidArgument)
		}
		job, err := client.NewClient(ctx, client.Config{Endpoints: f.cluster.Endpoints, Name: "nightly job", Priority: client.PriorityLow})
		f.requireSuccess(err)
		defer job.Close()
		f.startPayments()
		for priorityContext, isPaced := range map[context.Context]bool{f.ctx: true, client.WithPriority(f.ctx, client.PriorityNormal): false} {
			largestSize := f.recordLargestWrite()
			_, err = f.beginWrites(job, "job", listJobKeys()...).Commit(priorityContext)
			if f.requireSuccess(err); largestSize.Load() < jobKeyCount*8 != isPaced {
				f.Errorf("largest request has %d bytes: expected is_paced=%t", largestSize.Load(), isPaced)
			}
			f.requireValues("job", formatJobKey(jobKeyCount-1))
			time.Sleep(100 * time.Millisecond) // The background resolutions end.
		}

		snapshot, err := job.OpenSnapshotAt(f.ctx, f.commitWrites("value", "a"))
		f.requireSuccess(err)
		defer snapshot.Close()
		var status pb.GetStatusResponse
		f.requireSuccess(f.cluster.Admin.Meta.Call(f.ctx, transport.MethodGetStatus, &pb.Empty{}, &status))
		if len(status.Holds) != 1 || !strings.HasSuffix(status.Holds[0].Name, "@nightly job") {
			f.Errorf("holds=%v: expected one with the client's name", status.Holds)
		}
	})
}

// TestPreemptionAgreesWithTheOutcome writes a locked key at each step of a low-priority transaction, up to its resolution.
func TestPreemptionAgreesWithTheOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		method      transport.Method
		isReply     bool
		isCommitted bool
	}{
		"before the commit":     {transport.MethodCommit, false, false},
		"before the reply":      {transport.MethodCommit, true, true},
		"before the resolution": {transport.MethodResolveLocks, false, true},
	} {
		for _, keyIndex := range []int{0, jobKeyCount - 1} {
			t.Run(fmt.Sprint(name, " key ", keyIndex), func(t *testing.T) {
				runWithDefaults(t, func(f *fixture) {
					f.startPayments()
					isDelayed, result := make(chan struct{}), make(chan error, 1)
					signalDelay := sync.OnceFunc(func() { close(isDelayed) })
					f.filterFrames(test.method, func(frame simnet.FrameInfo) simnet.Action {
						if frame.IsReply() != test.isReply {
							return simnet.Action{}
						}
						signalDelay()
						return simnet.Action{Delay: 200 * time.Millisecond}
					})
					transaction := f.beginWrites(f.client, "job", listJobKeys()...)
					go func() {
						_, err := transaction.Commit(client.WithPriority(f.ctx, client.PriorityLow))
						result <- err
					}()
					<-isDelayed
					_, err := f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte(formatJobKey(keyIndex)), []byte("payment")))
					f.requireSuccess(err)
					if err := <-result; test.isCommitted {
						f.requireSuccess(err)
						f.requireValues("job", formatJobKey(1), formatJobKey(jobKeyCount/2), formatJobKey(jobKeyCount-2))
					} else {
						f.requireError(err, client.ErrConflict)
						f.requireValues("", formatJobKey(1), formatJobKey(jobKeyCount/2), formatJobKey(jobKeyCount-2))
					}
					f.requireValues("payment", formatJobKey(keyIndex))
				})
			})
		}
	}
}

func TestUndefinedPriorityFailsCallsAndWritesNothing(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		ctx := client.WithPriority(f.ctx, client.PriorityLow+1)
		transaction, err := f.client.BeginTransaction(f.ctx)
		if err != nil {
			f.Fatal(err)
		}
		_, _, readError := transaction.GetValue(ctx, []byte("a"))
		if err := transaction.SetValue([]byte("a"), []byte("new")); err != nil {
			f.Fatal(err)
		}
		_, commitError := transaction.Commit(ctx)
		_, batchError := f.client.ExecuteBatch(ctx, client.SetValue([]byte("a"), []byte("new")))
		_, snapshotError := f.client.OpenSnapshot(ctx)
		for index, err := range []error{readError, commitError, batchError, snapshotError} {
			if !errors.Is(err, client.ErrInvalidArgument) || !strings.Contains(err.Error(), "priority=2") {
				f.Errorf("call %d: err=%v: expected ErrInvalidArgument with the priority", index, err)
			}
		}
		f.requireValues("", "a")
	})
}
