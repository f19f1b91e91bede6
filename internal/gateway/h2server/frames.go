package h2server

import (
	"math"

	"golang.org/x/net/http2"
)

// This file applies the caller's frames. Its methods require the connection's mutex, and return an http2.StreamError or
// an http2.ConnectionError for a frame that violates RFC 9113.

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

func (c *connection) handleFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	s := c.streams[id]
	switch frame.(type) {
	case *http2.DataFrame, *http2.WindowUpdateFrame, *http2.RSTStreamFrame:
		if id > c.lastStreamID { // The stream was never opened.
			return errProtocol
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(s, frame)
	case *http2.DataFrame:
		return c.handleData(s, frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(s, frame)
	case *http2.RSTStreamFrame:
		if s != nil {
			c.closeStream(s)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			if err := frame.ForeachSetting(c.applySetting); err != nil {
				return err
			}
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = c.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) handleHeaders(s *stream, frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	switch {
	case id%2 == 0:
		return errProtocol
	case s != nil && (!frame.StreamEnded() || len(frame.PseudoFields()) > 0): // They are not valid trailers.
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case s != nil:
		return s.receiveBytes(nil, true)
	case id <= c.lastStreamID:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
	}
	c.lastStreamID = id
	if c.isDraining || c.isClosing || len(c.streams) >= maxStreamCount || c.handlerCount >= maxHandlerCount {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream} // The caller may safely repeat it.
	}
	s = c.newStream(frame)
	if s == nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	c.streams[id] = s
	if err := s.receiveBytes(nil, frame.StreamEnded()); err != nil {
		return err
	}
	c.handlerCount++
	go s.runHandler()
	return nil
}

// handleData discards the data of a closed stream, which the caller may have sent before it learnt of the reset.
func (c *connection) handleData(s *stream, frame *http2.DataFrame) (err error) {
	discardedSize := int(frame.Length) // It includes the padding.
	if c.receivedSize += discardedSize; c.receivedSize > receiveWindow {
		return errFlowControl
	}
	if s != nil {
		if err = s.receiveBytes(frame.Data(), frame.StreamEnded()); err == nil {
			discardedSize -= len(frame.Data())
		}
	}
	c.consumeBytes(discardedSize)
	return err
}

func (c *connection) handleWindowUpdate(s *stream, frame *http2.WindowUpdateFrame) error {
	c.canSend.Broadcast()
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	} else if s != nil {
		if s.sendCredit += int64(frame.Increment); s.getSendWindow() > math.MaxInt32 {
			return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *connection) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	case http2.SettingInitialWindowSize:
		c.streamSendWindow = int64(setting.Val)
		c.canSend.Broadcast()
	}
	return nil
}
