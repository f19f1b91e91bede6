package gateway

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/runtime/protoiface"
)

// strictJSONCodec is a connect.Codec whose value is its name. Unlike the default codec it refuses unknown fields,
// because ignoring a misspelt "minimum" would overdraw an account, and it prints zero values such as "found": false.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(data []byte, message any) error {
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	return checkJSONFields(data)
}

// messageWithDefaults is a proto.Message whose scalar fields are encoded even if they are zero, such as "index": 0.
// Connect prints the JSON of an error detail without the handler's codec.
type messageWithDefaults struct{ protoreflect.Message }

func (m messageWithDefaults) ProtoReflect() protoreflect.Message { return m }

// ProtoMethods disables the generated encoder, which accepts only the generated type.
func (messageWithDefaults) ProtoMethods() *protoiface.Methods { return nil }

func (m messageWithDefaults) Range(visit func(protoreflect.FieldDescriptor, protoreflect.Value) bool) {
	fields := m.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.HasPresence() && !m.Has(field) {
			continue
		}
		value := m.Get(field)
		if nested, isMessage := value.Interface().(protoreflect.Message); isMessage {
			value = protoreflect.ValueOfMessage(messageWithDefaults{nested})
		}
		if !visit(field, value) {
			return
		}
	}
}
