package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestBatchesAndSnapshotReads(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		newAddition := func(delta int64, minimum *int64) *pb.Operation {
			return &pb.Operation{
				Key:    []byte("n"),
				Action: &pb.Operation_AddInt64{AddInt64: &pb.AddInt64{Delta: delta, Minimum: minimum}},
			}
		}
		largestValue := strings.Repeat("v", 4<<20)
		first, err := h.executeOperations(
			newSetOperation("empty", ""),
			newAddition(-2, nil),
			newSetOperation("large", largestValue),
		)
		requireSuccess(t, err)
		second, err := h.executeOperations(
			&pb.Operation{Key: []byte("empty"), Action: &pb.Operation_CompareValue{}},
			&pb.Operation{Key: []byte("empty"), Action: &pb.Operation_DeleteKey{}},
			&pb.Operation{Key: []byte("empty"), Action: &pb.Operation_RequireAbsent{}},
			&pb.Operation{Key: []byte("n"), Action: &pb.Operation_RequirePresent{}}, newAddition(7, new(int64(5))))
		requireSuccess(t, err)
		if values := second.Values; !values[0].Found || values[1].Found || values[4].Value[7] != 5 {
			t.Fatalf("the batch returned %v: expected an empty value, an absent one and the sum 5", values)
		}
		h.requireValue(&pb.GetValuesRequest{}, "empty", "absent")
		h.requireValue(&pb.GetValuesRequest{}, "large", largestValue)
		h.requireValue(&pb.GetValuesRequest{Source: &pb.GetValuesRequest_ReadTs{ReadTs: first.CommitTs}}, "empty", "")

		_, err = h.executeOperations(newSetOperation("a", "1"), newAddition(-6, new(int64(0))))
		failed := requireReason(t, err, pb.Reason_REASON_CONDITION_FAILED).FailedOperation
		if failed.Index != 1 || string(failed.Key) != "n" || failed.Value.Value[7] != 5 {
			t.Fatalf("the failed operation is %v: expected index 1, key n and value 5", failed)
		}
		_, err = h.executeOperations(&pb.Operation{Key: []byte("large"), Action: &pb.Operation_InsertValue{}})
		requireReason(t, err, pb.Reason_REASON_KEY_EXISTS)
		_, err = h.executeOperations(newSetOperation("a", "1"), &pb.Operation{Key: []byte("b")})
		requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		_, err = h.executeOperations(slices.Repeat([]*pb.Operation{newSetOperation("a", "1")}, 1025)...)
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		_, err = h.executeOperations(newSetOperation("a", largestValue), newSetOperation("b", largestValue))
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		h.requireValue(&pb.GetValuesRequest{}, "a", "absent")

		_, err = h.GetValues(t.Context(), &pb.GetValuesRequest{Keys: slices.Repeat([][]byte{[]byte("large")}, 5)})
		requireReason(t, err, pb.Reason_REASON_TOO_LARGE)
		_, err = h.GetValues(t.Context(), &pb.GetValuesRequest{Source: &pb.GetValuesRequest_ReadTs{ReadTs: 1 << 62}})
		requireReason(t, err, pb.Reason_REASON_FUTURE_TIMESTAMP)
	})
}

func TestScansReturnOneSnapshotWhileStoreIsKilled(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		var keys []string
		var operations []*pb.Operation
		for index := range 900 {
			keys = append(keys, fmt.Sprintf("%03d", index))
			operations = append(operations, newSetOperation(keys[index], strings.Repeat("v", 8000)))
		}
		requireSuccess(t, h.cluster.SplitRange(t.Context(), []byte("500")))
		loaded, err := h.executeOperations(operations...)
		requireSuccess(t, err)
		appendKeys := func(keys []string, page *pb.ScanResponse) []string {
			for _, row := range page.Rows {
				keys = append(keys, string(row.Key))
			}
			return keys
		}

		stream, err := h.ScanRange(t.Context(), &pb.ScanRequest{Limit: 899})
		requireSuccess(t, err)
		defer stream.Close()
		var streamedKeys []string
		for stream.Receive() {
			if streamedKeys == nil {
				_, err = h.executeOperations(newSetOperation("800a", "late"))
				requireSuccess(t, err)
				leader, err := h.cluster.FindRangeLeader(t.Context(), []byte("800"))
				requireSuccess(t, err)
				leader.Kill()
				time.Sleep(15 * time.Second) // A slow receiver does not use up the request timeout.
			}
			streamedKeys = appendKeys(streamedKeys, stream.Msg())
		}
		if requireSuccess(t, stream.Err()); !slices.Equal(streamedKeys, keys[:899]) {
			t.Fatalf("the stream has %d keys: expected the first 899", len(streamedKeys))
		}

		for _, request := range []*pb.ScanRequest{{}, {Reverse: true}, {Limit: 10}, {Limit: 7, Reverse: true}} {
			request.Source = &pb.ScanRequest_ReadTs{ReadTs: loaded.CommitTs}
			var pagedKeys []string
			for hasMore := true; hasMore; {
				page, err := h.ScanPage(t.Context(), request)
				requireSuccess(t, err)
				if len(page.Rows) == 0 || request.Limit > 0 && len(page.Rows) > int(request.Limit) {
					t.Fatalf("a page has %d rows: expected at least 1, within limit=%d", len(page.Rows), request.Limit)
				}
				if pagedKeys, hasMore = appendKeys(pagedKeys, page), len(page.ResumeKey) > 0; request.Reverse {
					request.EndKey = page.ResumeKey
				} else {
					request.StartKey = page.ResumeKey
				}
			}
			if request.Reverse {
				slices.Reverse(pagedKeys)
			}
			if !slices.Equal(pagedKeys, keys) {
				t.Fatalf("reverse=%t limit=%d: the pages have %d keys: expected all 900 in order",
					request.Reverse, request.Limit, len(pagedKeys))
			}
		}
	})
}

func TestTransactionsAreIsolatedAndEndOnce(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		winner, loser := h.beginWithMutations(newSetMutation("a", "winner")), h.beginWithMutations()
		h.requireValue(newTransactionRead(winner), "a", "winner")
		h.requireValue(&pb.GetValuesRequest{}, "a", "absent")
		requireSuccess(t, h.commitWithMutations(winner.TransactionId, newSetMutation("b", "winner")))
		requireReason(t, h.commitWithMutations(winner.TransactionId), pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		h.requireOutcome(winner.CommitToken, true)

		h.requireValue(newTransactionRead(loser), "b", "absent")
		buffered, err := h.BufferMutations(t.Context(), &pb.BufferMutationsRequest{
			TransactionId: loser.TransactionId, Mutations: []*pb.Mutation{{Key: []byte("b"), Action: &pb.Mutation_LockKey{}}},
		})
		requireSuccess(t, err)
		requireReason(t, h.commitWithMutations(loser.TransactionId), pb.Reason_REASON_CONFLICT)
		h.requireOutcome(buffered.CommitToken, false)

		// Resolution fences a commit request that is still on its way.
		delayed := h.beginWithMutations(newSetMutation("a", "delayed"))
		h.requireOutcome(delayed.CommitToken, false)
		requireReason(t, h.commitWithMutations(delayed.TransactionId), pb.Reason_REASON_CONFLICT)

		partial := h.beginWithMutations()
		_, err = h.BufferMutations(t.Context(), &pb.BufferMutationsRequest{
			TransactionId: partial.TransactionId,
			Mutations:     []*pb.Mutation{newSetMutation("a", "partial"), newSetMutation("", "")},
		})
		requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
		requireReason(t, h.commitWithMutations(partial.TransactionId), pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		h.requireValue(&pb.GetValuesRequest{}, "a", "winner")
		_, err = h.ResolveCommit(t.Context(), &pb.ResolveCommitRequest{CommitToken: winner.CommitToken[1:]})
		requireReason(t, err, pb.Reason_REASON_INVALID_ARGUMENT)
	})
}

func TestOpenTransactionsAreBoundedAndExpire(t *testing.T) {
	config := gateway.Config{IdleTimeout: 3 * time.Second, MaxTransactionCount: 2, MaxBufferedSize: 10_000}
	runGateway(t, config, func(t *testing.T, h *harness) {
		large := newSetMutation("a", strings.Repeat("v", 6000))
		idle := h.beginWithMutations(large)
		_, err := h.BeginTransaction(t.Context(), &pb.BeginTransactionRequest{Mutations: []*pb.Mutation{large}})
		requireReason(t, err, pb.Reason_REASON_OVERLOADED)
		active := h.beginWithMutations()
		_, err = h.BeginTransaction(t.Context(), &pb.BeginTransactionRequest{})
		requireReason(t, err, pb.Reason_REASON_OVERLOADED)
		for range 3 {
			time.Sleep(2 * time.Second)
			h.requireValue(newTransactionRead(active), "a", "absent")
		}
		requireReason(t, h.commitWithMutations(idle.TransactionId), pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		discardedID := h.beginWithMutations(large).TransactionId
		_, err = h.RollbackTransaction(t.Context(), &pb.RollbackTransactionRequest{TransactionId: discardedID})
		requireSuccess(t, err)
		requireSuccess(t, h.commitWithMutations(active.TransactionId, large))
	})
}

func TestUnknownOutcomeReachesCallerBeforeItsDeadline(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		begun := h.beginWithMutations(newSetMutation("transaction", "1"))
		h.cluster.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == "gateway" && slices.Contains([]transport.Method{
				transport.MethodCommit, transport.MethodCheckStatus, transport.MethodExecuteBatch, transport.MethodResolveBatch,
				transport.MethodCommitOnePhase, transport.MethodCommitOperations,
			}, frame.Method)}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := h.CommitTransaction(ctx, h.newCommitRequest(begun.TransactionId))
		if token := requireReason(t, err, pb.Reason_REASON_COMMIT_UNKNOWN).CommitToken; token != begun.CommitToken {
			t.Fatalf("the error has the token %q: expected %q", token, begun.CommitToken)
		}
		_, err = h.executeOperations(newSetOperation("batch", "1"))
		batchToken := requireReason(t, err, pb.Reason_REASON_COMMIT_UNKNOWN).CommitToken
		h.cluster.Network.SetFilter(nil)
		h.requireOutcome(begun.CommitToken, true)
		h.requireOutcome(batchToken, true)
	})
}

func TestIncrementsCountOnceWhileStoresAreKilled(t *testing.T) {
	testtier.RequireIntegration(t)
	runGateway(t, gateway.Config{RequestTimeout: 300 * time.Millisecond}, func(t *testing.T, h *harness) {
		key := []byte("counter")
		var committedCount atomic.Int64
		var isStopped atomic.Bool
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() {
				for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
					begun, err := h.BeginTransaction(t.Context(), &pb.BeginTransactionRequest{Keys: [][]byte{key}})
					if err != nil {
						continue
					}
					err = h.commitWithMutations(begun.TransactionId, newSetMutation("counter", string(begun.Values[0].Value)+"+"))
					isCommitted := err == nil
					for token := getDetail(err).GetCommitToken(); token != "" && err != nil; {
						var outcome *pb.ResolveCommitResponse
						outcome, err = h.ResolveCommit(t.Context(), &pb.ResolveCommitRequest{CommitToken: token})
						isCommitted = outcome.GetCommitted()
					}
					if isCommitted {
						committedCount.Add(1)
					}
				}
			})
		}
		for _, store := range h.cluster.ListStores() {
			time.Sleep(2 * time.Second)
			store.Kill()
			time.Sleep(2 * time.Second)
			requireSuccess(t, store.Start())
		}
		time.Sleep(2 * time.Second)
		isStopped.Store(true)
		workers.Wait()
		if committedCount.Load() == 0 {
			t.Fatal("no increment committed")
		}
		h.requireValue(&pb.GetValuesRequest{}, "counter", strings.Repeat("+", int(committedCount.Load())))
	})
}

func TestJSONRefusesBrowsersAndUnknownFields(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		const write = `{"operations": [{"key": "YQ==", "setValue": "MQ=="}]}`
		for _, call := range []struct {
			method, contentType, origin, body string
			expectedStatus                    int
			expectedValue                     string
		}{
			{"POST", "application/json", "http://page.example", write, http.StatusForbidden, "absent"},
			{"POST", "text/plain", "", write, http.StatusUnsupportedMediaType, "absent"},
			{"GET", "application/json", "", write, http.StatusMethodNotAllowed, "absent"},
			{"POST", "application/json", "", `{"operations": [{"key": "YQ==", "addInt64": {"minimun": 0}}]}`, 400, "absent"},
			{"POST", "application/json; charset=utf-8", "", `{"operations": [{"key": "YQ==", "addInt64": {"x": 0}}]}`,
				400, "absent"},
			{"POST", "application/json", "", write[:20], http.StatusBadRequest, "absent"},
			{"POST", "application/json", "", write, http.StatusOK, "1"},
		} {
			url := "http://" + gatewayAddress + pb.GatewayExecuteBatchProcedure
			request, err := http.NewRequest(call.method, url, strings.NewReader(call.body))
			requireSuccess(t, err)
			if request.Header.Set("Content-Type", call.contentType); call.origin != "" {
				request.Header.Set("Origin", call.origin)
			}
			response, err := h.httpClient.Do(request)
			requireSuccess(t, err)
			body, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode != call.expectedStatus {
				t.Fatalf("%+v: status is %d: %s", call, response.StatusCode, body)
			}
			h.requireValue(&pb.GetValuesRequest{}, "a", call.expectedValue)
		}
	})
}

func TestReflectionDescribesService(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		stream := grpcreflect.NewClient(h.httpClient, "http://"+gatewayAddress, connect.WithGRPC()).NewStream(t.Context())
		defer stream.Close()
		files, err := stream.FileContainingSymbol(pb.GatewayName)
		if requireSuccess(t, err); len(files) != 1 || len(files[0].Service) != 1 {
			t.Fatalf("reflection returned %d files: expected one with the service", len(files))
		}
	})
}
