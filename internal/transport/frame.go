package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// FrameHeaderSize is the size of a frame header: payload size (4 bytes), kind (1), method (1) and id (8), all little
// endian.
const FrameHeaderSize = 14

const frameKindOffset, frameMethodOffset = 4, 5

// FrameKind is the type of a frame. The values are part of the wire format.
type FrameKind uint8

// The frame kinds. Those up to FrameMessage carry a payload; the others control the connection.
const (
	FrameRequest   FrameKind = 1
	FrameReply     FrameKind = 2
	FrameError     FrameKind = 3 // A reply whose payload is a pb.Error.
	FrameMessage   FrameKind = 4 // A one-way message.
	FramePing      FrameKind = 5
	FramePong      FrameKind = 6 // Has the ID of its ping, or 0. See congestionMark for its Method.
	FrameClusterID FrameKind = 7 // ID replaces the cluster id that the caller presented in the handshake.
)

// FrameHeader precedes every payload. A reply repeats the Method and the ID of its request.
type FrameHeader struct {
	PayloadSize int
	Kind        FrameKind
	Method      Method
	ID          uint64
}

// ParseFrameHeader decodes and validates the first FrameHeaderSize bytes of data.
func ParseFrameHeader(data []byte) (FrameHeader, error) {
	size, kind := binary.LittleEndian.Uint32(data), FrameKind(data[frameKindOffset])
	switch {
	case kind < FrameRequest || kind > FrameClusterID:
		return FrameHeader{}, fmt.Errorf("malformed frame: unknown kind %d", kind)
	case size > MaxMessageSize:
		return FrameHeader{}, fmt.Errorf("malformed frame: payload has %d bytes: the limit is %d", size, MaxMessageSize)
	case kind > FrameMessage && size != 0:
		return FrameHeader{}, fmt.Errorf("malformed frame: control frame of kind %d has %d payload bytes", kind, size)
	}
	return FrameHeader{int(size), kind, Method(data[frameMethodOffset]), binary.LittleEndian.Uint64(data[6:])}, nil
}

// appendFrame encodes header and message, whose size is header.PayloadSize. On an error, it appends nothing.
func appendFrame(buffer []byte, header FrameHeader, message Message) ([]byte, error) {
	start, size := len(buffer), FrameHeaderSize+header.PayloadSize
	buffer = slices.Grow(buffer, size)[:start+size]
	frame := buffer[start:]
	binary.LittleEndian.PutUint32(frame, uint32(header.PayloadSize))
	frame[frameKindOffset], frame[frameMethodOffset] = byte(header.Kind), byte(header.Method)
	binary.LittleEndian.PutUint64(frame[6:], header.ID)
	if header.PayloadSize == 0 {
		return buffer, nil
	}
	written, err := message.MarshalToSizedBufferVT(frame[FrameHeaderSize:])
	if err != nil || written != header.PayloadSize {
		return buffer[:start], kv.NewError(pb.Code_CODE_INTERNAL,
			"encode message of method %d: wrote %d of %d bytes: error %v",
			header.Method, written, header.PayloadSize, err)
	}
	return buffer, nil
}

// measureMessage returns the encoded size of message, which may be nil, or CODE_TOO_LARGE.
func measureMessage(method Method, message Message) (int, error) {
	if message == nil {
		return 0, nil
	}
	size := message.SizeVT()
	if size > MaxMessageSize {
		return 0, kv.NewError(pb.Code_CODE_TOO_LARGE,
			"message of method %d has %d bytes: the limit is %d bytes (16 MiB)", method, size, MaxMessageSize)
	}
	return size, nil
}

// readFrame returns the next frame, with its payload in a new allocation of the exact size. It passes the received part of
// an incomplete payload to onPartialFrame, unless that is nil.
func readFrame(reader *bufio.Reader, onPartialFrame func(FrameHeader, []byte)) (FrameHeader, []byte, error) {
	data, err := reader.Peek(FrameHeaderSize)
	if err != nil {
		return FrameHeader{}, nil, err
	}
	header, err := ParseFrameHeader(data)
	if err != nil {
		return FrameHeader{}, nil, err
	}
	// Peek and Discard cannot fail within the buffered bytes.
	if frameSize := FrameHeaderSize + header.PayloadSize; frameSize <= reader.Buffered() {
		data, _ = reader.Peek(frameSize)
		data = data[FrameHeaderSize:]
		payload := make([]byte, len(data)) // The compiler omits zeroing when a copy follows.
		copy(payload, data)
		_, _ = reader.Discard(frameSize)
		return header, payload, nil
	}
	_, _ = reader.Discard(FrameHeaderSize)
	payload := make([]byte, header.PayloadSize)
	for size := 0; size < len(payload); {
		if size > 0 && onPartialFrame != nil {
			onPartialFrame(header, payload[:size])
		}
		count, err := io.ReadAtLeast(reader, payload[size:], 1)
		if err != nil {
			return FrameHeader{}, nil, err
		}
		size += count
	}
	return header, payload, nil
}

// frameReceiver holds the callbacks of readFrames.
type frameReceiver struct {
	onDrained      func()                    // Precedes each read. It may be nil.
	onProgress     func()                    // Follows each read that returns bytes.
	onPartialFrame func(FrameHeader, []byte) // See readFrame.
	handleFrame    func(FrameHeader, []byte) error
}

// observedReader reports the reads of source to a frameReceiver.
type observedReader struct {
	frameReceiver
	source          io.Reader
	hasFilledBuffer bool
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	if r.onDrained != nil {
		r.onDrained()
	}
	count, err := r.source.Read(buffer)
	r.hasFilledBuffer = r.hasFilledBuffer || count == len(buffer)
	if count > 0 {
		r.onProgress()
	}
	return count, err
}

// readFrames passes each frame of source to receiver until either fails. bufferBudget may be nil.
func readFrames(source io.Reader, bufferBudget *admission.MemoryBudget, receiver frameReceiver) error {
	observed := &observedReader{frameReceiver: receiver, source: source}
	reader := bufio.NewReaderSize(observed, initialReadBufferBytes)
	retained := retainedBuffer{budget: bufferBudget}
	defer retained.setSize(0)
	for {
		if observed.hasFilledBuffer && reader.Size() < readBufferBytes && retained.setSize(readBufferBytes) {
			reader = bufio.NewReaderSize(reader, readBufferBytes) // Its reads bypass the initial buffer once that is empty.
		}
		header, payload, err := readFrame(reader, receiver.onPartialFrame)
		if err == nil {
			err = receiver.handleFrame(header, payload)
		}
		if err != nil {
			return err
		}
	}
}
