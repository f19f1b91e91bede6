package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// writeManyRows writes more rows with the prefix "j/" than one transaction of a deletion takes.
func (f *fixture) writeManyRows() client.Timestamp {
	keys := make([]string, coordinator.DeletionKeyCount+10)
	for index := range keys {
		keys[index] = fmt.Sprintf("j/%04d", index)
	}
	return f.commitWrites("old", keys...)
}

func (f *fixture) requireKeys(expected ...string) {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	f.requireReaderKeys(snapshot, expected...)
}

func (f *fixture) requireReaderKeys(reader client.Reader, expected ...string) {
	f.Helper()
	var keys []string
	for row, err := range reader.ScanRange(f.ctx, nil, nil, client.ScanOptions{KeysOnly: true}) {
		f.requireSuccess(err)
		if keys = append(keys, string(row.Key)); row.Value != nil {
			f.Errorf("key=%q has value=%q: expected nil with KeysOnly", row.Key, row.Value)
		}
	}
	if !reflect.DeepEqual(keys, expected) {
		f.Errorf("keys=%.20q: expected %q", keys, expected)
	}
}

func TestDeleteRangeDeletesOnlyItsSpanAtLowPriority(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		oldTS := f.commitWrites("old", "a", "b", "j", "q", "r")
		prewriteCount := f.filterFrames(transport.MethodPrewrite, func(frame simnet.FrameInfo) simnet.Action {
			if request := new(pb.PrewriteRequest); !frame.IsReply() && (request.UnmarshalVT(frame.Payload) != nil || !request.IsLowPriority) {
				f.Errorf("request=%v: expected a prewrite of low priority", request)
			}
			return simnet.Action{}
		})
		f.requireError(f.client.DeleteRange(f.ctx, []byte("r"), []byte("b")), client.ErrInvalidArgument)
		f.requireSuccess(f.client.DeleteRange(f.ctx, []byte("a"), []byte("a")))
		f.requireSuccess(f.client.DeleteRange(f.ctx, []byte("b"), []byte("r")))
		f.requireKeys("a", "r")
		f.requireSuccess(f.client.DeleteRange(f.ctx, []byte("b"), nil))
		f.requireKeys("a")
		snapshot, err := f.observer.OpenSnapshotAt(f.ctx, oldTS)
		f.requireSuccess(err)
		defer snapshot.Close()
		f.requireReaderKeys(snapshot, "a", "b", "j", "q", "r")
		if prewriteCount.Load() == 0 {
			f.Error("prewrite_count=0: expected the prewrites of the deletions")
		}
	})
}

func TestDeleteRangeSparesLaterCommitsAndOutlastsTheRetention(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		f.writeManyRows()
		ctx := coordinator.WithDeletionObserver(f.ctx, func(_ int, nextKey []byte) {
			if nextKey != nil {
				f.waitUntilCollected(f.commitWrites("new", "j/0000", "j/1030", "j/new"))
			}
		})
		start, end := client.GetPrefixRange([]byte("j/"))
		f.requireSuccess(f.client.DeleteRange(ctx, start, end))
		f.requireKeys("j/0000", "j/1030", "j/new")
	})
}

func TestDeleteRangeSparesACommitBetweenItsScanAndItsPrewrite(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "b", "c")
		requestCount := f.filterFrames(transport.MethodPrewrite, func(frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Hold: !frame.IsReply()}
		})
		result := make(chan error)
		go func() { result <- f.client.DeleteRange(f.ctx, nil, nil) }()
		for requestCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		f.commitWrites("new", "b")
		f.cluster.Network.SetFilter(nil)
		f.cluster.Network.ReleaseHeldFrames()
		f.requireSuccess(<-result)
		f.requireKeys("b")
	})
}

// A condition writes no version, so its key must still be deleted, but it conflicts with each transaction that overlaps it.
func TestDeleteRangeFinishesBesideSteadyConditionsOnItsKeys(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "b", "c", "d", "e")
		f.cluster.Network.SetFilter(func(_, _ string, _ simnet.FrameInfo) simnet.Action { return simnet.Action{Delay: 2 * time.Millisecond} })
		stopStream := f.startBatchStream(2*time.Millisecond, func(index int) []client.Operation {
			return []client.Operation{client.RequireKey([]byte{"bd"[index%2]}), client.SetValue([]byte("z"), nil)}
		}, func(err error) {
			if err != nil && !errors.Is(err, client.ErrConditionFailed) {
				f.Errorf("a batch beside the deletion failed: %v", err)
			}
		})
		defer stopStream()
		time.Sleep(100 * time.Millisecond)
		f.requireSuccess(f.client.DeleteRange(f.newDeadline(5*time.Second), nil, []byte("z")))
		f.requireKeys("z")
	})
}

// Each condition begins after the deletion has locked its key, and so aborts that transaction of low priority.
func TestDeleteRangeFinishesIfConditionsAbortItsTransactions(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "j", "q")
		var conditions sync.WaitGroup
		defer conditions.Wait()
		f.filterFrames(transport.MethodPrewrite, func(frame simnet.FrameInfo) simnet.Action {
			request := new(pb.PrewriteRequest)
			if frame.IsReply() || request.UnmarshalVT(frame.Payload) != nil || string(request.PrimaryKey) != "a" || string(request.Mutations[0].Key) == "a" {
				return simnet.Action{}
			}
			conditions.Go(func() {
				time.Sleep(10 * time.Millisecond)
				_, _ = f.observer.ExecuteBatch(f.ctx, client.RequireKey([]byte("a")), client.SetValue([]byte("b"), nil)) // It fails after the deletion.
			})
			return simnet.Action{Delay: 30 * time.Millisecond}
		})
		f.requireSuccess(f.client.DeleteRange(f.newDeadline(5*time.Second), nil, nil))
		conditions.Wait()
		f.requireKeys("b")
	})
}

func TestRepeatedDeleteRangeFinishesAnInterruptedOne(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.writeManyRows()
		ctx, cancel := context.WithCancel(f.ctx)
		ctx = coordinator.WithDeletionObserver(ctx, func(int, []byte) { cancel() })
		f.requireError(f.client.DeleteRange(ctx, nil, nil), context.Canceled)
		f.requireValues("old", "j/1030")
		f.requireSuccess(f.client.DeleteRange(f.ctx, nil, nil))
		f.requireKeys()
	})
}

func TestScanOfKeysShowsTheWritesOfItsTransaction(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.commitWrites("old", "a", "j", "q")
		transaction := f.beginWrites(f.client, "new", "b", "q")
		defer transaction.Rollback()
		f.requireSuccess(transaction.DeleteKey([]byte("j")))
		f.requireReaderKeys(transaction, "a", "b", "q")
	})
}

func TestHoldForAFutureTimeLastsItsTTLFromThatTime(t *testing.T) {
	runWithShortRetention(t, func(f *fixture) {
		const lead, ttl = 4 * testRetention, 3 * testRetention
		cutOffTS := client.NewTimestamp(time.Now().Add(lead))
		f.requireSuccess(f.client.CreateHold(f.ctx, "midnight", cutOffTS, ttl))
		f.waitUntilCollected(f.commitWrites("old", "a")) // The hold does not stop GC before its time.
		_, err := f.observer.OpenSnapshotAt(f.ctx, cutOffTS)
		f.requireError(err, client.ErrFutureTimestamp)

		time.Sleep(time.Until(cutOffTS.GetTime()) + time.Millisecond)
		lastTS := f.commitWrites("new", "a")
		time.Sleep(ttl - testRetention/4)
		snapshot, err := f.observer.OpenSnapshotAt(f.ctx, cutOffTS)
		f.requireSuccess(err)
		f.requireReaderValues(snapshot, "old", "a")
		snapshot.Close()
		f.waitUntilCollected(lastTS)
		f.requireSuccess(f.client.CreateHold(f.ctx, "longest", client.NewTimestamp(time.Now().Add(lead)), math.MaxInt64))
	})
}

func TestGetPrefixRangeReturnsTheBoundsOfThePrefix(t *testing.T) {
	for prefix, expectedEnd := range map[string]string{"": "", "a/": "a0", "a\xff\xff": "b", "\xff": "", "\xc3\xa9": "\xc3\xaa"} {
		input := []byte(prefix)
		start, end := client.GetPrefixRange(input)
		if clear(input); string(start) != prefix || string(end) != expectedEnd {
			t.Errorf("prefix=%q has start=%q end=%q: expected end=%q", prefix, start, end, expectedEnd)
		}
	}
}

func TestDecodeInt64InvertsEncodeInt64(t *testing.T) {
	for _, value := range []int64{math.MinInt64, -1, 0, 258, math.MaxInt64} {
		encoded := client.EncodeInt64(value)
		if decoded, err := client.DecodeInt64(encoded); decoded != value || err != nil || !bytes.Equal(encoded, encodeInt64(value)) {
			t.Errorf("value=%d has encoded=%x decoded=%d err=%v", value, encoded, decoded, err)
		}
	}
	if decoded, err := client.DecodeInt64(nil); decoded != 0 || err != nil {
		t.Errorf("an absent value has decoded=%d err=%v: expected 0", decoded, err)
	}
	for _, value := range []string{"", "100", "123456789"} {
		if _, err := client.DecodeInt64([]byte(value)); err == nil {
			t.Errorf("value=%q has no error: expected one for its length", value)
		}
	}
}
