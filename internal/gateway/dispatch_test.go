package gateway_test

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/perkv/perkv/internal/gateway"
	pb "github.com/perkv/perkv/proto/gateway"
)

// frameClient is an HTTP/2 connection that controls the order of its first frames.
type frameClient struct {
	t        *testing.T
	framer   *http2.Framer
	streamID uint32
	settings chan struct{}
	headers  chan *http2.MetaHeadersFrame
}

func (h *harness) newFrameClient() *frameClient {
	connection, _ := h.listener.dialPipe(h.t.Context(), "", "")
	c := &frameClient{
		h.t, http2.NewFramer(connection, connection), 1, make(chan struct{}, 2), make(chan *http2.MetaHeadersFrame, 4),
	}
	c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	go func() {
		defer connection.Close()
		defer close(c.headers)
		for {
			frame, err := c.framer.ReadFrame()
			if err != nil {
				return
			}
			if settings, isSettings := frame.(*http2.SettingsFrame); isSettings && !settings.IsAck() {
				c.settings <- struct{}{}
			} else if header, isHeader := frame.(*http2.MetaHeadersFrame); isHeader && header.PseudoValue("status") != "" {
				c.headers <- header
			}
		}
	}()
	_, err := io.WriteString(connection, http2.ClientPreface)
	requireSuccess(h.t, cmp.Or(err, c.framer.WriteSettings()))
	return c
}

func (c *frameClient) acknowledgeSettings() {
	<-c.settings
	requireSuccess(c.t, c.framer.WriteSettingsAck())
}

// sendRequest calls GetValues. fields holds names and values.
func (c *frameClient) sendRequest(body string, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	pseudoFields := []string{":method", "POST", ":scheme", "http", ":authority", "a", ":path", pb.GatewayGetValuesProcedure}
	for field := range slices.Chunk(append(pseudoFields, fields...), 2) {
		requireSuccess(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	header := http2.HeadersFrameParam{StreamID: c.streamID, BlockFragment: block.Bytes(), EndHeaders: true}
	requireSuccess(c.t, cmp.Or(c.framer.WriteHeaders(header), c.framer.WriteData(c.streamID, true, []byte(body))))
	c.streamID += 2
}

func (c *frameClient) requireStatus(name, expected string) {
	c.t.Helper()
	if header := <-c.headers; header == nil || header.PseudoValue("status") != expected {
		c.t.Fatalf("%s: the response header is %v: expected the status %s", name, header, expected)
	}
}

// Each connection sends a gRPC request and then a JSON one, which the server of grpc-go refuses with the status 415.
func TestOnlyConnectionsOfGRPCLibrariesLoseOtherProtocols(t *testing.T) {
	const library, emptyMessage = "grpc-go/1.86.0", "\x00\x00\x00\x00\x00"
	runGateway(t, gateway.Config{}, func(t *testing.T, h *harness) {
		for name, test := range map[string]struct {
			userAgent, contentType, proxyField string
			isPipelined, isGRPCOnly            bool
			delay                              time.Duration
		}{
			"Go":           {userAgent: library, isGRPCOnly: true},
			"Python":       {userAgent: "grpc-python/1.70.0 grpc-c/45.0.0 (linux; chttp2)", isGRPCOnly: true},
			"Java":         {userAgent: "wallet grpc-java-netty/1.70.0", isGRPCOnly: true},
			"Connect":      {userAgent: "grpc-go-connect/1.21.1 (go1.26.8)"},
			"gRPC-Web":     {userAgent: library, contentType: "application/grpc-web"},
			"marked proxy": {userAgent: library, proxyField: "x-forwarded-proto"},
			"silent proxy": {userAgent: library, isPipelined: true},
			"idle":         {userAgent: library, delay: time.Minute},
		} {
			c := h.newFrameClient()
			if !test.isPipelined {
				c.acknowledgeSettings()
			}
			time.Sleep(test.delay)
			c.sendRequest(emptyMessage, "content-type", cmp.Or(test.contentType, "application/grpc"),
				"user-agent", test.userAgent, cmp.Or(test.proxyField, "other"), "http")
			if test.isPipelined {
				c.acknowledgeSettings()
			}
			c.acknowledgeSettings() // Those of the chosen server.
			c.requireStatus(name, "200")
			if c.sendRequest("{}", "content-type", "application/json"); test.isGRPCOnly {
				c.requireStatus(name, "415")
			} else {
				c.requireStatus(name, "200")
			}
		}
		if header := <-h.newFrameClient().headers; header != nil {
			t.Fatalf("a caller that acknowledges no settings received %v: expected the end of its connection", header)
		}
	})
}
