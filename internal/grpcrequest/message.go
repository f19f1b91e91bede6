// Package grpcrequest reads a request from grpc-go's transport. RecvMsg allocates a whole message before its caller can
// charge it, and hides one that it refuses.
package grpcrequest

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// HeaderSize is the size of the compression flag and the length that precede a message.
const HeaderSize = 5

// ErrEndOfStream reports that the caller has closed its side of the stream.
var ErrEndOfStream = status.Error(codes.Canceled, "the stream has no further request")

// transportStream is the part of grpc-go's stream that RecvMsg uses.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// Message is an io.Reader of one message, as it was sent. Each error but io.EOF has the status codes.Canceled.
type Message struct {
	Size         int
	IsCompressed bool

	stream   transportStream
	readSize int
}

// OpenMessage reads the header of the next message on the server stream of ctx.
func OpenMessage(ctx context.Context) (*Message, error) {
	stream := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	var header [HeaderSize]byte
	if err := stream.ReadMessageHeader(header[:]); errors.Is(err, io.EOF) {
		return nil, ErrEndOfStream
	} else if err != nil {
		return nil, status.Errorf(codes.Canceled, "receive the header of the request: %v", err)
	}
	return &Message{Size: int(binary.BigEndian.Uint32(header[1:])), IsCompressed: header[0] != 0, stream: stream}, nil
}

// Read fills buffer, unless the message ends first.
func (m *Message) Read(buffer []byte) (int, error) {
	if m.readSize == m.Size {
		return 0, io.EOF
	}
	frames, err := m.stream.Read(min(m.Size-m.readSize, len(buffer)))
	if err != nil {
		return 0, status.Errorf(codes.Canceled, "receive a request of %d bytes: %v", m.Size, err)
	}
	defer frames.Free()
	m.readSize += frames.Len()
	return frames.CopyTo(buffer), nil
}
