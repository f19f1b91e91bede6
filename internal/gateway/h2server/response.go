package h2server

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxPendingSize bounds the bytes that wait for a flush, so that small writes share a frame.
const maxPendingSize = 4 << 10

// response is what the handler has not sent yet.
type response struct {
	header        http.Header
	status        int
	pending       []byte
	hasSentHeader bool
}

func (s *stream) Header() http.Header {
	if s.response.header == nil {
		s.response.header = http.Header{}
	}
	return s.response.header
}

func (s *stream) WriteHeader(status int) {
	if s.response.status == 0 {
		s.response.status = status
	}
}

func (s *stream) Write(data []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	if len(s.response.pending)+len(data) <= maxPendingSize {
		s.response.pending = append(s.response.pending, data...)
		return len(data), nil
	}
	c := s.connection
	c.mutex.Lock()
	defer c.unlock()
	if !s.sendPending() || !s.sendData(data) {
		return 0, errStreamClosed
	}
	return len(data), nil
}

// Flush implements http.Flusher. After a failure the request's context is cancelled.
func (s *stream) Flush() {
	if c := s.connection; !s.response.hasSentHeader || len(s.response.pending) > 0 {
		c.mutex.Lock()
		defer c.unlock()
		s.sendPending()
	}
}

// SetWriteDeadline serves http.ResponseController. The stream is reset within timeoutInterval after deadline.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.writeDeadline = deadline
	return nil
}

// The methods below require the connection's mutex. Those with a result report whether the stream is still open.

func (s *stream) getSendWindow() int64 { return s.connection.streamSendWindow + s.sendCredit }

// sendPending sends the header, unless it was sent, and the pending bytes.
func (s *stream) sendPending() bool {
	if c := s.connection; !s.response.hasSentHeader && !s.isClosed {
		s.WriteHeader(http.StatusOK)
		s.response.hasSentHeader = true
		_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(s.response.status)})
		s.encodeFields(false)
		s.sendHeaderBlock(false)
	}
	data := s.response.pending
	s.response.pending = data[:0]
	return s.sendData(data)
}

// sendData releases the mutex while it waits for the send windows, or for space in the output.
func (s *stream) sendData(data []byte) bool {
	for c := s.connection; len(data) > 0 && !s.isClosed && s.request.Method != http.MethodHead; {
		size := min(int64(len(data)), maxFrameSize, c.sendWindow, s.getSendWindow())
		if size <= 0 || c.output.Len() >= outputWaitSize {
			c.hasOutput.Signal()
			c.canSend.Wait()
			continue
		}
		_ = c.framer.WriteData(s.id, false, data[:size])
		c.sendWindow, s.sendCredit, data = c.sendWindow-size, s.sendCredit-size, data[size:]
	}
	return !s.isClosed
}

// encodeFields adds the trailers or the other fields of the response to the header block. The block changes the
// compression state of the connection, so the caller must send it before it releases the mutex.
func (s *stream) encodeFields(areTrailers bool) {
	var declaredTrailers []string
	for _, list := range s.response.header["Trailer"] {
		for key := range strings.SplitSeq(list, ",") {
			declaredTrailers = append(declaredTrailers, http.CanonicalHeaderKey(strings.TrimSpace(key)))
		}
	}
	for key, values := range s.response.header {
		name, hasPrefix := strings.CutPrefix(key, http.TrailerPrefix)
		if isTrailer := hasPrefix || slices.Contains(declaredTrailers, key); isTrailer == areTrailers {
			for _, value := range values {
				_ = s.connection.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value})
			}
		}
	}
}

func (s *stream) sendHeaderBlock(isEnd bool) {
	framer, block := s.connection.framer, &s.connection.headerBlock
	fragment := block.Next(maxFrameSize)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: s.id, BlockFragment: fragment, EndStream: isEnd, EndHeaders: block.Len() == 0,
	})
	for block.Len() > 0 {
		fragment = block.Next(maxFrameSize)
		_ = framer.WriteContinuation(s.id, block.Len() == 0, fragment)
	}
}

// endResponse sends the rest of the response, and closes the stream.
func (s *stream) endResponse() {
	if !s.sendPending() {
		return
	}
	c := s.connection
	if s.encodeFields(true); c.headerBlock.Len() > 0 {
		s.sendHeaderBlock(true)
	} else {
		_ = c.framer.WriteData(s.id, true, nil)
	}
	if s.hasRequestEnded {
		c.closeStream(s)
	} else {
		c.resetStream(s.id, http2.ErrCodeNo) // Asks the caller to stop sending.
	}
}
