package h2server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

var errStreamClosed = errors.New("the HTTP/2 stream was reset, timed out or lost its connection")

// stream is one request. It is the handler's request body and its http.ResponseWriter.
type stream struct {
	connection *connection
	id         uint32
	request    *http.Request
	cancel     context.CancelFunc
	response   response // Belongs to the handler.

	// The connection's mutex guards the fields below.
	canRead                     sync.Cond
	body                        bytes.Buffer // Received and unread.
	remainingSize               int64        // Of the declared Content-Length. It is negative without one.
	hasRequestEnded, isClosed   bool
	sendCredit                  int64 // The caller's window updates less the bytes sent.
	readDeadline, writeDeadline time.Time
}

// newStream returns nil if frame is not a valid request.
func (c *connection) newStream(frame *http2.MetaHeadersFrame) *stream {
	request := http.Request{
		Proto: "HTTP/2.0", ProtoMajor: 2, TLS: c.tlsState, RemoteAddr: c.remoteAddress, ContentLength: -1,
		Method: frame.PseudoValue("method"), Host: frame.PseudoValue("authority"), RequestURI: frame.PseudoValue("path"),
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	if err != nil || frame.Truncated || request.Method == "" || frame.PseudoValue("scheme") == "" {
		return nil
	}
	fields := frame.RegularFields()
	request.Header = make(http.Header, len(fields))
	for _, field := range fields {
		if request.Header.Add(field.Name, field.Value); field.Name == "content-length" {
			size, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || request.ContentLength >= 0 {
				return nil
			}
			request.ContentLength = int64(size)
		}
	}
	now, config := time.Now(), c.server.config
	s := &stream{
		connection: c, id: frame.StreamID, remainingSize: request.ContentLength,
		readDeadline: now.Add(config.ReadTimeout), writeDeadline: now.Add(config.WriteTimeout),
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.canRead.L, request.Body = &c.mutex, s
	s.request = request.WithContext(ctx)
	return s
}

// receiveBytes appends data to the body, or nothing if it fails. It requires the connection's mutex.
func (s *stream) receiveBytes(data []byte, isEnd bool) error {
	if s.hasRequestEnded {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	}
	if s.remainingSize >= 0 {
		if s.remainingSize -= int64(len(data)); s.remainingSize < 0 || isEnd && s.remainingSize > 0 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
		}
	}
	s.body.Write(data)
	s.hasRequestEnded = isEnd
	s.canRead.Broadcast()
	return nil
}

func (s *stream) Read(buffer []byte) (int, error) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlock()
	for s.body.Len() == 0 && !s.hasRequestEnded && !s.isClosed {
		s.canRead.Wait()
	}
	if s.isClosed {
		return 0, errStreamClosed
	}
	if s.body.Len() == 0 {
		return 0, io.EOF
	}
	size, _ := s.body.Read(buffer) // It is not empty.
	c.consumeBytes(size)
	return size, nil
}

// Close does nothing: the rest of the body is discarded when the handler returns.
func (s *stream) Close() error { return nil }

// runHandler ends the stream after the handler. As in net/http, a panic fails only this request.
func (s *stream) runHandler() {
	c := s.connection
	defer func() {
		failure := recover()
		if failure != nil {
			c.server.config.ErrorLog.Printf("panic serving %s: %v\n%s", c.remoteAddress, failure, debug.Stack())
		}
		c.mutex.Lock()
		defer c.unlock()
		c.handlerCount--
		if failure == nil {
			s.endResponse()
		} else if !s.isClosed {
			c.resetStream(s.id, http2.ErrCodeInternal)
		}
	}()
	c.server.handler.ServeHTTP(s, s.request)
}
