package gateway_test

import (
	"compress/gzip"
	"compress/zlib"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

// streamCompressor is a grpc.Compressor and a connect.Compressor.
type streamCompressor struct {
	name      string
	newWriter func(io.Writer) io.WriteCloser
	io.WriteCloser
}

func (c *streamCompressor) Type() string           { return c.name }
func (c *streamCompressor) Reset(output io.Writer) { c.WriteCloser = c.newWriter(output) }

func (c *streamCompressor) Do(output io.Writer, data []byte) error {
	writer := c.newWriter(output)
	_, err := writer.Write(data)
	return errors.Join(err, writer.Close())
}

func listCompressors() []streamCompressor {
	return []streamCompressor{
		{name: "gzip", newWriter: func(output io.Writer) io.WriteCloser { return gzip.NewWriter(output) }},
		{name: "deflate", newWriter: func(output io.Writer) io.WriteCloser { return zlib.NewWriter(output) }},
		{name: "private", newWriter: func(output io.Writer) io.WriteCloser { return zlib.NewWriter(output) }},
	}
}

// listCompressingSenders returns, for each server and protocol, a function that sends a request through compressor.
func (h *harness) listCompressingSenders(compressor streamCompressor) map[string]func(*pb.BufferMutationsRequest) error {
	//nolint:staticcheck // The replacement of grpc.Compressor is global, so it would also affect the gateway.
	connection := h.dialGRPCGo(grpc.WithCompressor(&compressor))
	h.t.Cleanup(func() { connection.Close() })
	senders := map[string]func(*pb.BufferMutationsRequest) error{"grpc-go": func(request *pb.BufferMutationsRequest) error {
		return connection.Invoke(h.t.Context(), pb.GatewayBufferMutationsProcedure, request, &pb.Empty{})
	}}
	compression := connect.WithAcceptCompression(compressor.name,
		func() connect.Decompressor { return nil }, func() connect.Compressor { return new(compressor) })
	for name, protocol := range map[string]connect.ClientOption{
		"grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb(), "json": connect.WithProtoJSON(),
	} {
		caller := pb.NewGatewayClient(h.httpClient, "http://"+gatewayAddress,
			protocol, compression, connect.WithSendCompression(compressor.name))
		senders[name] = func(request *pb.BufferMutationsRequest) error {
			_, err := caller.BufferMutations(h.t.Context(), request)
			return err
		}
	}
	return senders
}

func TestCommitAfterACompressedRequestWritesNothing(t *testing.T) {
	checkCommitAfterCompressedRequests(t, strings.Repeat("v", 1000))
}

// The value is incompressible, so the gateway refuses each request while its sender still waits for flow control.
func TestCommitAfterALargeCompressedRequestWritesNothing(t *testing.T) {
	testtier.RequireIntegration(t)
	value := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	checkCommitAfterCompressedRequests(t, string(value))
}

func checkCommitAfterCompressedRequests(t *testing.T, value string) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, compressor := range listCompressors() {
			for protocol, sendRequest := range h.listCompressingSenders(compressor) {
				unrelated, begun := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1"))
				mutations := []*pb.Mutation{newSetMutation("credit", value)}
				h.countMutations(begun.TransactionId, mutations)
				err := sendRequest(&pb.BufferMutationsRequest{TransactionId: begun.TransactionId, Mutations: mutations})
				if connect.CodeOf(err) != connect.CodeUnimplemented && status.Code(err) != codes.Unimplemented {
					t.Fatalf("%s over %s returned %v: expected the code unimplemented", compressor.name, protocol, err)
				}
				h.requireNoCommit(begun, h.commitWithMutations(begun.TransactionId))
				requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
			}
		}
	})
}

// The gateway cannot read the transaction id in an encoding that it does not know. A wrong name of an encoding is refused too.
func TestCommitAfterARequestInAPrivateEncodingWritesNothing(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, encoding := range []string{"hex", "gzip", "GZIP", "UTF-8", "br"} {
			unrelated, begun := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1"))
			h.countMutations(begun.TransactionId, []*pb.Mutation{newSetMutation("credit", "1")})
			body := fmt.Sprintf(`{"transactionId": %q, "mutations": [{"key": "Y3JlZGl0", "setValue": "MQ=="}]}`, begun.TransactionId)
			if encoding == "hex" {
				body = hex.EncodeToString([]byte(body))
			}
			request, err := http.NewRequest(http.MethodPost, "http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure, strings.NewReader(body))
			requireSuccess(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}}
			response, err := h.httpClient.Do(request)
			requireSuccess(t, err)
			response.Body.Close()
			if response.StatusCode != http.StatusNotImplemented {
				t.Errorf("encoding=%s gave status=%d: expected %d", encoding, response.StatusCode, http.StatusNotImplemented)
			}
			h.requireNoCommit(begun, h.commitWithMutations(begun.TransactionId))
			requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
		}
	})
}
