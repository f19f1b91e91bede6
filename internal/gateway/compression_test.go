package gateway_test

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/knownbug"
	pb "github.com/perkv/perkv/proto/gateway"
)

// deflateCompressor is a grpc.Compressor for an encoding that the gateway cannot read.
type deflateCompressor struct{}

func (deflateCompressor) Type() string { return "deflate" }

func (deflateCompressor) Do(output io.Writer, data []byte) error {
	writer := zlib.NewWriter(output)
	_, err := writer.Write(data)
	return errors.Join(err, writer.Close())
}

// listCompressingSenders returns, for each server and protocol, a function that sends a request through compressor.
//
//nolint:staticcheck // The replacement of grpc.Compressor is global, so it would also affect the gateway.
func (h *harness) listCompressingSenders(compressor grpc.Compressor) map[string]func(*pb.BufferMutationsRequest) error {
	connection := h.dialGRPCGo(grpc.WithCompressor(compressor))
	h.t.Cleanup(func() { connection.Close() })
	senders := map[string]func(*pb.BufferMutationsRequest) error{"grpc-go": func(request *pb.BufferMutationsRequest) error {
		return connection.Invoke(h.t.Context(), pb.GatewayBufferMutationsProcedure, request, &pb.Empty{})
	}}
	deflate := connect.WithAcceptCompression("deflate",
		func() connect.Decompressor { return nil }, func() connect.Compressor { return zlib.NewWriter(nil) })
	for name, protocol := range map[string]connect.ClientOption{
		"grpc": connect.WithGRPC(), "grpc-web": connect.WithGRPCWeb(), "json": connect.WithProtoJSON(),
	} {
		caller := pb.NewGatewayClient(h.httpClient, "http://"+gatewayAddress,
			protocol, deflate, connect.WithSendCompression(compressor.Type()))
		senders[name] = func(request *pb.BufferMutationsRequest) error {
			_, err := caller.BufferMutations(h.t.Context(), request)
			return err
		}
	}
	return senders
}

//nolint:staticcheck // See listCompressingSenders.
func TestCompressedRequestRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, compressor := range []grpc.Compressor{grpc.NewGZIPCompressor(), deflateCompressor{}} {
			for protocol, sendRequest := range h.listCompressingSenders(compressor) {
				for _, valueSize := range []int{1000, 3 << 20} {
					description := compressor.Type() + " over " + protocol
					unrelated, id := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
					mutations := slices.Repeat([]*pb.Mutation{newSetMutation("credit", strings.Repeat("v", valueSize))}, 3)
					if sendRequest(&pb.BufferMutationsRequest{TransactionId: id, Mutations: mutations}) == nil {
						t.Fatalf("%s succeeded: expected a refusal", description)
					}
					h.requireRolledBack(description, id)
					if compressor.Type() == "gzip" {
						requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
					}
				}
			}
		}
	})
}

func TestReadableRequestWithAnEncodingRollsBackOnlyItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, test := range []struct {
			encoding, origin string
			isCompressed     bool
		}{{"GZIP", "", true}, {"gzip", "", false}, {"UTF-8", "", false}, {"gzip", "http://example.test", true}} {
			unrelated, id := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
			content := fmt.Sprintf(`{"transactionId": %q%s}`, id, strings.Repeat(" ", 1000))
			body := bytes.NewBufferString(content)
			if test.isCompressed {
				body.Reset()
				writer := gzip.NewWriter(body)
				_, err := io.WriteString(writer, content)
				requireSuccess(t, errors.Join(err, writer.Close()))
			}
			request, err := http.NewRequest(http.MethodPost, "http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure, body)
			requireSuccess(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {test.encoding}}
			if test.origin != "" {
				request.Header.Set("Origin", test.origin)
			}
			response, err := h.httpClient.Do(request)
			requireSuccess(t, err)
			response.Body.Close()
			h.requireRolledBack(fmt.Sprint(test), id)
			requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
		}
	})
}

func TestDeflateRequestKeepsOtherTransactionsOpen(t *testing.T) {
	var violation error
	runGateway(t, gateway.Config{}, func(_ *testing.T, h *harness) {
		unrelated, id := h.beginWithMutations(), h.beginWithMutations().TransactionId
		_ = h.listCompressingSenders(deflateCompressor{})["grpc-go"](&pb.BufferMutationsRequest{TransactionId: id})
		violation = h.commitWithMutations(unrelated.TransactionId)
	})
	knownbug.ExpectFailure(t, "an unreadable request ends every open transaction", violation)
}
