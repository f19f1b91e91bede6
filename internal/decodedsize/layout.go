// Package decodedsize predicts the memory of a protobuf message before it is decoded.
package decodedsize

import (
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	fieldOverhead     = 48 // A slice header in a list that is being doubled, or a pointer and the wrapper of a oneof.
	listedNumberSize  = 16 // A 64-bit number in a list that is being doubled.
	maxEstimatedDepth = 64 // Beyond it, every two bytes count as a message.
)

// Layout predicts the memory that decoding a type of message takes. Two encoded bytes can become a struct of hundreds.
type Layout struct {
	structSize int64
	fields     map[protowire.Number]fieldLayout
}

type fieldLayout struct {
	message      *Layout
	isNumberList bool
}

// NewLayout returns the Layout of the type of message.
func NewLayout(message protoadapt.MessageV1) *Layout {
	return buildLayout(protoadapt.MessageV2Of(message).ProtoReflect(), map[protoreflect.FullName]*Layout{})
}

func buildLayout(message protoreflect.Message, layouts map[protoreflect.FullName]*Layout) *Layout {
	descriptor := message.Descriptor()
	if layout := layouts[descriptor.FullName()]; layout != nil {
		return layout
	}
	structType := reflect.TypeOf(protoadapt.MessageV1Of(message.Interface())).Elem()
	layout := &Layout{structSize: int64(structType.Size()), fields: map[protowire.Number]fieldLayout{}}
	layouts[descriptor.FullName()] = layout
	for index := range descriptor.Fields().Len() {
		switch field := descriptor.Fields().Get(index); {
		case field.IsMap():
			layout.fields[field.Number()] = fieldLayout{message: &Layout{structSize: layout.structSize}}
		case field.Message() != nil:
			value := message.NewField(field)
			if field.IsList() {
				value = value.List().NewElement()
			}
			layout.fields[field.Number()] = fieldLayout{message: buildLayout(value.Message(), layouts)}
		case field.IsList() && field.Kind() != protoreflect.BytesKind && field.Kind() != protoreflect.StringKind:
			layout.fields[field.Number()] = fieldLayout{isNumberList: true}
		}
	}
	return layout
}

// EstimateOverhead returns about the bytes that decoding data allocates, apart from copies of its strings.
func (l *Layout) EstimateOverhead(data []byte) int64 { return l.estimateFields(data, 0) }

func (l *Layout) estimateFields(data []byte, depth int) (size int64) {
	if depth > maxEstimatedDepth {
		return int64(len(data)) / 2 * (l.structSize + fieldOverhead)
	}
	for len(data) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 { // The decoder stops here too.
			return size
		}
		var content []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			content, _ = protowire.ConsumeBytes(data[tagSize:])
			size += fieldOverhead
		}
		if field := l.fields[number]; field.message != nil {
			size += field.message.structSize + field.message.estimateFields(content, depth+1)
		} else if field.isNumberList {
			size += int64(max(len(content), 1)) * listedNumberSize
		}
		data = data[fieldSize:]
	}
	return size
}
