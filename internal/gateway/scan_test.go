package gateway_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestDocumentedScanPageContinuationReadsOwnWrites(t *testing.T) {
	documentation, err := os.ReadFile("../../docs/gateway.md")
	requireSuccess(t, err)
	repeatsTransactionID := regexp.MustCompile("(?m)^. `ScanPage` .*`transaction_id`").Match(documentation)
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		_, err := h.executeOperations(newSetOperation("a", "100"), newSetOperation("b", "100"))
		requireSuccess(t, err)
		begun := h.beginWithMutations(newSetMutation("a", "70"), newSetMutation("b", "130"))
		request := &pb.ScanRequest{Limit: 1, Source: &pb.ScanRequest_TransactionId{TransactionId: begun.TransactionId}}
		var values []string
		for hasMore := true; hasMore; hasMore = len(request.StartKey) > 0 {
			page, err := h.ScanPage(t.Context(), request)
			requireSuccess(t, err)
			values, request.StartKey = append(values, string(page.Rows[0].Value)), page.ResumeKey
			if !repeatsTransactionID {
				request.Source = &pb.ScanRequest_ReadTs{ReadTs: page.ReadTs}
			}
		}
		if expected := []string{"70", "130"}; !slices.Equal(values, expected) {
			t.Fatalf("the pages have the values %v: expected %v", values, expected)
		}
	})
}

// largeRowCount rows of 1 MiB exceed the flow-control window of a stream.
const largeRowCount = 12

func (h *harness) writeLargeRows() {
	for index := range largeRowCount {
		_, err := h.executeOperations(newSetOperation(fmt.Sprint("row/", index), strings.Repeat("v", 1<<20)))
		requireSuccess(h.t, err)
	}
}

func TestTransactionWritesAndCommitsDuringItsScan(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		h.writeLargeRows()
		id := h.beginWithMutations(newSetMutation("z/before", "1")).TransactionId
		request := &pb.ScanRequest{Source: &pb.ScanRequest_TransactionId{TransactionId: id}}
		stream, err := h.ScanRange(t.Context(), request)
		requireSuccess(t, err)
		defer stream.Close()
		rowCount := 0
		for stream.Receive() {
			rowCount += len(stream.Msg().Rows)
			mutations := []*pb.Mutation{newSetMutation(fmt.Sprint("z/", rowCount), "1")}
			_, err := h.BufferMutations(t.Context(), &pb.BufferMutationsRequest{TransactionId: id, Mutations: mutations})
			requireSuccess(t, err)
		}
		if requireSuccess(t, stream.Err()); rowCount != largeRowCount+1 {
			t.Fatalf("the scan returned %d rows: expected %d", rowCount, largeRowCount+1)
		}

		stream, err = h.ScanRange(t.Context(), request)
		requireSuccess(t, err)
		defer stream.Close()
		stream.Receive()
		requireSuccess(t, h.commitWithMutations(id))
		for stream.Receive() {
		}
		requireReason(t, stream.Err(), pb.Reason_REASON_TRANSACTION_NOT_FOUND)
		h.requireValue(&pb.GetValuesRequest{}, "z/1", "1")
	})
}

// stallingConnection stops reading after remainingSize bytes, until ctx ends.
type stallingConnection struct {
	net.Conn
	ctx           context.Context
	remainingSize int
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	if c.remainingSize <= 0 {
		<-c.ctx.Done()
		return 0, net.ErrClosed
	}
	size, err := c.Conn.Read(buffer)
	c.remainingSize -= size
	return size, err
}

func TestHTTP2CallerThatStopsReadingLosesItsHold(t *testing.T) {
	testtier.RequireIntegration(t)
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		h.writeLargeRows()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		httpClient := newHTTP2Client(func(context.Context, string, string) (net.Conn, error) {
			connection, err := h.listener.dialPipe(ctx, "", "")
			return &stallingConnection{connection, ctx, 64 << 10}, err
		})
		_, err := pb.NewGatewayClient(httpClient, "http://"+gatewayAddress).ScanRange(ctx, &pb.ScanRequest{})
		requireSuccess(t, err)
		time.Sleep(5 * time.Minute)
		status, err := h.cluster.GetStatus(ctx)
		if requireSuccess(t, err); len(status.Holds) != 0 {
			t.Fatalf("the cluster has the holds %v: expected none", status.Holds)
		}
	})
}
