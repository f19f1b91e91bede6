// Package h2server serves the HTTP/2 connections of an http.Server with less CPU time than net/http, which passes every
// frame through one goroutine's select. Here a handler queues its own frames, and the frames of many handlers share a
// system call. Package golang.org/x/net/http2 encodes and validates the frames. See journal/gateway.md.
//
// It has what RPC handlers use: request and response bodies as streams, response trailers, and the server's read,
// write and idle timeouts. It has no push, priorities, informational responses or request trailers, and adds no response
// header.
//
// Invariants:
//  1. A request body ends with io.EOF only if the caller ended its stream after the declared number of bytes.
//  2. A connection's handlers, unread request bytes and queued response bytes are bounded.
//  3. The goroutine that reads frames never waits for a handler or for a write.
package h2server

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http2"
)

// Server is an http.Server whose HTTP/2 connections this package serves.
type Server struct {
	config  *http.Server
	handler http.Handler

	mutex       sync.Mutex // Orders the start of a connection with Shutdown.
	connections sync.WaitGroup
	// The end of draining refuses new streams, and that of serving closes every connection.
	draining, serving     context.Context
	startDrain, stopServe context.CancelFunc
}

// NewServer takes ownership of config, which must have a handler, an error log, MaxHeaderBytes and all four timeouts.
// A TLS listener must offer the protocol "h2". A plaintext caller selects HTTP/2 by sending its preface.
func NewServer(config *http.Server) *Server {
	s := &Server{config: config, handler: config.Handler}
	s.draining, s.startDrain = context.WithCancel(context.Background())
	s.serving, s.stopServe = context.WithCancel(context.Background())
	config.Protocols = &http.Protocols{}
	config.Protocols.SetHTTP1(true)
	config.Handler = http.HandlerFunc(s.routeRequest)
	config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
			s.serveConnection(socket, socket, new(socket.ConnectionState()))
		},
	}
	return s
}

// Serve is http.Server.Serve.
func (s *Server) Serve(listener net.Listener) error { return s.config.Serve(listener) }

// Shutdown closes the listener, gives the requests in flight until ctx ends, and then closes every connection.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	s.startDrain()
	s.mutex.Unlock()
	defer s.stopServe()
	defer context.AfterFunc(ctx, s.stopServe)()
	if s.config.Shutdown(ctx) != nil {
		_ = s.config.Close() // It only repeats the listener's error.
	}
	s.connections.Wait()
}

// routeRequest receives the requests of HTTP/1.1 connections. net/http parses the first line of the preface as one.
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if request.Method != "PRI" || request.ProtoMajor != 2 || request.TLS != nil {
		s.handler.ServeHTTP(writer, request)
		return
	}
	if socket, buffered, err := http.NewResponseController(writer).Hijack(); err == nil {
		parsedPreface := strings.NewReader(strings.TrimSuffix(http2.ClientPreface, "SM\r\n\r\n"))
		unread := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
		s.serveConnection(socket, io.MultiReader(parsedPreface, unread, socket), nil)
	}
}

// serveConnection reads the preface and the frames of socket from input, and returns after it has closed socket.
func (s *Server) serveConnection(socket net.Conn, input io.Reader, tlsState *tls.ConnectionState) {
	s.mutex.Lock()
	isDraining := s.draining.Err() != nil
	if !isDraining {
		s.connections.Add(1)
		defer s.connections.Done()
	}
	s.mutex.Unlock()
	if isDraining {
		socket.Close()
		return
	}
	newConnection(s, socket, tlsState).serve(input)
}
