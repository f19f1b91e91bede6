package gateway_test

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/gateway"
	"github.com/perkv/perkv/internal/testutil/knownbug"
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
		{name: "deflate", newWriter: func(output io.Writer) io.WriteCloser {
			writer, _ := flate.NewWriter(output, flate.BestSpeed) // The level is valid.
			return writer
		}},
		{name: "br", newWriter: func(output io.Writer) io.WriteCloser { return brotli.NewWriterLevel(output, 2) }},
		{name: "lz4", newWriter: func(output io.Writer) io.WriteCloser { return lz4.NewWriter(output) }},
		{name: "snappy", newWriter: func(output io.Writer) io.WriteCloser {
			return s2.NewWriter(output, s2.WriterSnappyCompat(), s2.WriterConcurrency(1))
		}},
		{name: "zstd", newWriter: func(output io.Writer) io.WriteCloser {
			writer, _ := zstd.NewWriter(output, zstd.WithEncoderConcurrency(1)) // The option is valid.
			return writer
		}},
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

func TestCompressedRequestRollsBackItsTransaction(t *testing.T) {
	testtier.RequireIntegration(t)
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, compressor := range listCompressors() {
			for protocol, sendRequest := range h.listCompressingSenders(compressor) {
				for _, valueSize := range []int{1000, 3 << 20} {
					description := compressor.name + " over " + protocol
					unrelated, id := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
					mutations := slices.Repeat([]*pb.Mutation{newSetMutation("credit", strings.Repeat("v", valueSize))}, 3)
					if sendRequest(&pb.BufferMutationsRequest{TransactionId: id, Mutations: mutations}) == nil {
						t.Fatalf("%s succeeded: expected a refusal", description)
					}
					h.requireRolledBack(description, id)
					if err := h.commitWithMutations(unrelated.TransactionId); err != nil {
						t.Errorf("an unrelated commit after %s returned %v: expected success", description, err)
					}
				}
			}
		}
	})
}

// postEncoded sends body as a BufferMutations in JSON. An empty origin omits that header.
func (h *harness) postEncoded(body io.Reader, encoding, origin string) {
	request, err := http.NewRequest(http.MethodPost, "http://"+gatewayAddress+pb.GatewayBufferMutationsProcedure, body)
	requireSuccess(h.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}}
	if origin != "" {
		request.Header.Set("Origin", origin)
	}
	response, err := h.httpClient.Do(request)
	requireSuccess(h.t, err)
	response.Body.Close()
}

func TestReadableRequestWithAnEncodingRollsBackOnlyItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, test := range []struct {
			encoding, origin string
			isCompressed     bool
		}{{"GZIP", "", true}, {"gzip", "", false}, {"UTF-8", "", false}, {"br", "", false}, {"gzip", "http://example.test", true}} {
			unrelated, id := h.beginWithMutations(), h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
			content := fmt.Sprintf(`{"transactionId": %q%s}`, id, strings.Repeat(" ", 1000))
			body := bytes.NewBufferString(content)
			if test.isCompressed {
				body.Reset()
				writer := gzip.NewWriter(body)
				_, err := io.WriteString(writer, content)
				requireSuccess(t, errors.Join(err, writer.Close()))
			}
			h.postEncoded(body, test.encoding, test.origin)
			h.requireRolledBack(fmt.Sprint(test), id)
			requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
		}
	})
}

// The id repeats the halves that precede it, so no format contains it as a literal.
func TestCompressedRequestIsSearchedAfterDecompression(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, compressor := range listCompressors() {
			id, body := h.beginWithMutations(newSetMutation("debit", "1")).TransactionId, &bytes.Buffer{}
			content := fmt.Appendf(nil, `{"a": %q, "b": %q, "transactionId": %q%s}`, id[:17], id[17:], id, strings.Repeat(" ", 1000))
			requireSuccess(t, compressor.Do(body, content))
			h.postEncoded(body, compressor.name, "")
			h.requireRolledBack(compressor.name, id)
		}
	})
}

func TestZstandardRequestWithALargeWindowRollsBackItsTransaction(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for _, isSingleSegment := range []bool{false, true} { // The window of a single segment is its whole content.
			encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(32<<20), zstd.WithSingleSegment(isSingleSegment),
				zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
			requireSuccess(t, err)
			id := h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
			content := fmt.Appendf(nil, `{"a": %q, "b": %q, "transactionId": %q%s}`, id[:17], id[17:], id, strings.Repeat(" ", 20<<20))
			h.postEncoded(bytes.NewReader(encoder.EncodeAll(content, nil)), "zstd", "")
			h.requireRolledBack(fmt.Sprint("is_single_segment=", isSingleSegment), id)
		}
	})
}

func TestUnreadableRequestKeepsOtherTransactionsOpen(t *testing.T) {
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		unrelated := h.beginWithMutations(newSetMutation("a", "1"))
		for _, compressor := range listCompressors() {
			body := &bytes.Buffer{}
			requireSuccess(t, compressor.Do(body, []byte("content")))
			h.postEncoded(bytes.NewReader(append(body.Bytes()[:4], bytes.Repeat([]byte{0xff}, 100)...)), compressor.name, "")
			compressor.name = "private"
			for protocol, sendRequest := range h.listCompressingSenders(compressor) {
				if sendRequest(&pb.BufferMutationsRequest{TransactionId: "unknown"}) == nil {
					t.Errorf("an unknown encoding over %s succeeded: expected a refusal", protocol)
				}
			}
		}
		requireSuccess(t, h.commitWithMutations(unrelated.TransactionId))
	})
}

// The gateway cannot read the transaction id in an encoding that it does not know. The second request has a new
// connection, as it may behind a connection pool or a proxy.
func TestRequestInAPrivateEncodingRollsBackItsTransaction(t *testing.T) {
	testtier.RequireIntegration(t)
	var violation error
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		newConnection := *h
		newConnection.httpClient = newHTTP2Client(h.listener.dialPipe)
		defer newConnection.httpClient.CloseIdleConnections()
		for _, sender := range []*harness{h, &newConnection} {
			id := h.beginWithMutations(newSetMutation("debit", "1")).TransactionId
			body := fmt.Appendf(nil, `{"transactionId": %q}`, id)
			sender.postEncoded(strings.NewReader(hex.EncodeToString(body)), "hex", "")
			if h.commitWithMutations(id) == nil {
				violation = errors.Join(violation,
					fmt.Errorf("the transaction committed after a refused BufferMutations: is_new_connection=%t", sender != h))
			}
		}
	})
	knownbug.ExpectFailure(t, "a request in a private encoding leaves its transaction open", violation)
}
