package h2server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	readTimeout  = time.Minute
	writeTimeout = 2 * time.Minute
	idleTimeout  = 5 * time.Minute
)

// pipeListener connects callers to a server in memory.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error   { close(l.closed); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// fixture is a server in virtual time, with a client of net/http.
type fixture struct {
	*testing.T
	server   *Server
	listener pipeListener
	client   *http.Client
}

func runServer(t *testing.T, handler http.HandlerFunc, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, listener: pipeListener{make(chan net.Conn), make(chan struct{})}}
		f.server = NewServer(&http.Server{
			Handler: handler, ErrorLog: log.New(io.Discard, "", 0), MaxHeaderBytes: 64 << 10,
			ReadHeaderTimeout: time.Second, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		})
		go func() { _ = f.server.Serve(f.listener) }()
		transport := &http.Transport{
			Protocols: &http.Protocols{}, MaxConnsPerHost: 1,
			HTTP2:       &http.HTTP2Config{MaxReceiveBufferPerStream: 10_000}, // Makes the handlers wait for their windows.
			DialContext: func(context.Context, string, string) (net.Conn, error) { return f.dial(), nil },
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		f.client = &http.Client{Transport: transport}
		defer f.shutDown(time.Second)
		test(f)
	})
}

func (f *fixture) shutDown(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	f.server.Shutdown(ctx)
}

func (f *fixture) dial() net.Conn {
	callerEnd, serverEnd := net.Pipe()
	f.listener.connections <- serverEnd
	return callerEnd
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// postBody returns the body and the trailers of the response.
func (f *fixture) postBody(ctx context.Context, path string, body []byte) ([]byte, http.Header, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://server"+path, bytes.NewReader(body))
	response, err := f.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return received, response.Trailer, err
}

// frameClient writes single frames.
type frameClient struct {
	*fixture
	*http2.Framer
	socket net.Conn
}

func (f *fixture) newFrameClient() frameClient {
	socket := f.dial()
	f.Cleanup(func() { socket.Close() })
	_, err := io.WriteString(socket, http2.ClientPreface)
	f.requireSuccess(err)
	c := frameClient{f, http2.NewFramer(socket, socket), socket}
	f.requireSuccess(c.WriteSettings())
	return c
}

func (c frameClient) openStream(id uint32, isEnd bool, fields ...hpack.HeaderField) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/"},
	}, fields...) {
		c.requireSuccess(encoder.WriteField(field))
	}
	c.requireSuccess(c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnd,
	}))
}

// requireEnd reads up to the next RST_STREAM of id, or the next GOAWAY for id 0, and checks its code.
func (c frameClient) requireEnd(id uint32, expected http2.ErrCode) {
	c.Helper()
	for {
		frame, err := c.ReadFrame()
		c.requireSuccess(err)
		var code http2.ErrCode
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame:
			code = frame.ErrCode
		case *http2.GoAwayFrame:
			code = frame.ErrCode
		default:
			continue
		}
		if frame.Header().StreamID != id || code != expected {
			c.Fatalf("received %v with code %s: expected stream %d and code %s", frame, code, id, expected)
		}
		return
	}
}

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || request.URL.Path == "/panic" {
		panic(err)
	}
	split := rand.IntN(len(body) + 1)
	_, _ = writer.Write(body[:split])
	writer.(http.Flusher).Flush()
	_, _ = writer.Write(body[split:])
	writer.Header().Set(http.TrailerPrefix+"Path", request.URL.Path)
}

func TestConcurrentRequestsGetTheirOwnResponses(t *testing.T) {
	runServer(t, echoRequest, func(f *fixture) {
		var callers sync.WaitGroup
		for callerIndex := range 64 {
			callers.Go(func() {
				for range 40 { // Together they exceed the receive window many times.
					body := make([]byte, rand.IntN(1<<rand.IntN(19)))
					_, _ = rand.NewChaCha8([32]byte{byte(callerIndex)}).Read(body)
					path := fmt.Sprintf("/%d/%s", callerIndex, strings.Repeat("~", rand.IntN(2)*2*maxFrameSize))
					ctx, cancel := context.WithCancel(f.Context())
					isCancelled := rand.IntN(4) == 0
					if isCancelled {
						go cancel()
					}
					received, trailers, err := f.postBody(ctx, path, body)
					if cancel(); isCancelled && errors.Is(err, context.Canceled) {
						continue
					}
					if err != nil || !bytes.Equal(received, body) || trailers.Get("Path") != path {
						f.Errorf("%.20s: %d bytes, trailer %.20q and error %v: expected the %d sent bytes and the path",
							path, len(received), trailers.Get("Path"), err, len(body))
						return
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	runServer(t, echoRequest, func(f *fixture) {
		if _, _, err := f.postBody(f.Context(), "/panic", nil); err == nil {
			f.Fatal("the request succeeded: expected a reset")
		}
		_, _, err := f.postBody(f.Context(), "/", []byte("body"))
		f.requireSuccess(err)
	})
}

func TestUnreadBodiesReturnReceiveWindow(t *testing.T) {
	runServer(t, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }, func(f *fixture) {
		for range 3 {
			_, _, err := f.postBody(f.Context(), "/", make([]byte, 2*receiveWindow))
			f.requireSuccess(err)
		}
		c := f.newFrameClient()
		c.openStream(1, false)
		for range receiveWindow/maxFrameSize + 1 {
			f.requireSuccess(c.WriteData(1, false, make([]byte, maxFrameSize)))
		}
		c.requireEnd(0, http2.ErrCodeFlowControl)
	})
}

func TestIncompleteBodyNeverEndsWithEOF(t *testing.T) {
	for name, endRequest := range map[string]func(c frameClient) error{
		"short":      func(c frameClient) error { return c.WriteData(1, true, []byte("4")) },
		"long":       func(c frameClient) error { return c.WriteData(1, true, []byte("456")) },
		"reset":      func(c frameClient) error { return c.WriteRSTStream(1, http2.ErrCodeNo) },
		"disconnect": func(c frameClient) error { return c.socket.Close() },
		"timeout":    func(frameClient) error { time.Sleep(readTimeout + 2*timeoutInterval); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			readErrs := make(chan error, 1)
			runServer(t, func(_ http.ResponseWriter, request *http.Request) {
				_, err := io.ReadAll(request.Body)
				<-request.Context().Done()
				readErrs <- err
			}, func(f *fixture) {
				c := f.newFrameClient()
				c.openStream(1, false, hpack.HeaderField{Name: "content-length", Value: "5"})
				f.requireSuccess(c.WriteData(1, false, []byte("123")))
				f.requireSuccess(endRequest(c))
				if synctest.Wait(); len(readErrs) == 0 || !errors.Is(<-readErrs, errStreamClosed) {
					f.Fatal("the read did not fail with errStreamClosed, or the context was not cancelled")
				}
			})
		})
	}
}

func TestStreamsAndHandlersAreBounded(t *testing.T) {
	runServer(t, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }, func(f *fixture) {
		defer time.Sleep(2 * time.Second) // Lets the handlers return.
		for _, limit := range []uint32{maxStreamCount, maxHandlerCount} {
			c := f.newFrameClient()
			for index := range limit {
				if c.openStream(2*index+1, true); limit == maxHandlerCount {
					f.requireSuccess(c.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
				}
			}
			c.openStream(2*limit+1, true)
			c.requireEnd(2*limit+1, http2.ErrCodeRefusedStream)
		}
	})
}

func TestHandlerWaitsForCallerThatDoesNotRead(t *testing.T) {
	for _, window := range []uint32{initialWindowSize, 1 << 30} {
		writtenSizes := make(chan int, 1)
		runServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writtenSize := 0
			for size := 1; size > 0; writtenSize += size {
				size, _ = writer.Write(make([]byte, 10_000))
			}
			writtenSizes <- writtenSize
		}, func(f *fixture) {
			c := f.newFrameClient()
			f.requireSuccess(c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}))
			f.requireSuccess(c.WriteWindowUpdate(0, 1<<30))
			c.openStream(1, true)
			if time.Sleep(writeTimeout - time.Second); len(writtenSizes) > 0 {
				f.Fatal("the handler returned before the write timeout")
			}
			time.Sleep(3 * time.Second)
			if limit := min(int(window), 3*outputWaitSize); len(writtenSizes) == 0 || <-writtenSizes > limit {
				f.Fatalf("window=%d: expected that the handler returns after at most %d bytes", window, limit)
			}
		})
	}
}

func TestConnectionEndsAfterIdleTimeoutOrInvalidFrame(t *testing.T) {
	runServer(t, echoRequest, func(f *fixture) {
		c := f.newFrameClient()
		f.requireSuccess(c.WriteData(1, true, nil))
		c.requireEnd(0, http2.ErrCodeProtocol)

		c, startTime := f.newFrameClient(), time.Now()
		c.requireEnd(0, http2.ErrCodeNo)
		if _, err := c.ReadFrame(); err == nil || time.Since(startTime) != idleTimeout+closeTimeout {
			f.Fatalf("read error %v after %s: expected an error after %s", err, time.Since(startTime), idleTimeout+closeTimeout)
		}
	})
}

func TestShutdownWaitsForRequestsUntilItsTimeout(t *testing.T) {
	runServer(t, func(_ http.ResponseWriter, request *http.Request) {
		duration, _ := time.ParseDuration(request.URL.Path[1:])
		select {
		case <-time.After(duration):
		case <-request.Context().Done():
		}
	}, func(f *fixture) {
		var callers sync.WaitGroup
		for path, expectedSuccess := range map[string]bool{"/1s": true, "/1m": false} {
			callers.Go(func() {
				if _, _, err := f.postBody(f.Context(), path, nil); (err == nil) != expectedSuccess {
					f.Errorf("%s yields the error %v: expected success=%t", path, err, expectedSuccess)
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		f.shutDown(5 * time.Second)
		if callers.Wait(); time.Since(startTime) != 5*time.Second {
			f.Fatalf("the shutdown took %s: expected 5s", time.Since(startTime))
		}
	})
}
