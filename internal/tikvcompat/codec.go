package tikvcompat

import (
	"fmt"
	"reflect"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/perkv/perkv/internal/decodedsize"
)

// messageCodec calls the generated methods of TiKV's messages directly, without the default codec's reflection.
type messageCodec struct{}

func (messageCodec) Name() string { return "proto" }

func (messageCodec) Marshal(value any) (mem.BufferSlice, error) {
	data, err := encodeMessage(value)
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func encodeMessage(value any) ([]byte, error) {
	switch message := value.(type) {
	case interface{ Marshal() ([]byte, error) }:
		return message.Marshal()
	case proto.Message:
		return proto.Marshal(message)
	}
	return nil, fmt.Errorf("cannot encode %T: expected a protobuf message", value)
}

// layouts maps the reflect.Type of a large request to its *decodedsize.Layout.
var layouts sync.Map

// estimateDecodingOverhead refuses a request of so many empty elements that they would exceed maxMessageSize.
func estimateDecodingOverhead(data []byte, value any) (int64, error) {
	message, isMessage := value.(protoadapt.MessageV1)
	if !isMessage || len(data) < commandOverhead {
		return 0, nil
	}
	layout, isKnown := layouts.Load(reflect.TypeOf(value))
	if !isKnown {
		layout, _ = layouts.LoadOrStore(reflect.TypeOf(value), decodedsize.NewLayout(message))
	}
	size := layout.(*decodedsize.Layout).EstimateOverhead(data)
	if size > maxMessageSize {
		return 0, fmt.Errorf("the request has too many elements: decoding it needs %d bytes, and the limit is %d", size, maxMessageSize)
	}
	return size, nil
}

func (messageCodec) Unmarshal(buffers mem.BufferSlice, value any) error {
	return decodeMessage(buffers.Materialize(), value)
}

func decodeMessage(data []byte, value any) error {
	switch message := value.(type) {
	case interface{ Unmarshal([]byte) error }:
		return message.Unmarshal(data)
	case proto.Message:
		return proto.Unmarshal(data, message)
	}
	return fmt.Errorf("cannot decode %T: expected a protobuf message", value)
}
