package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/perkv/perkv/proto/gateway"
)

// getBytesFieldNames returns both JSON names of every bytes field. No field of another type may have one of them.
var getBytesFieldNames = sync.OnceValue(func() map[string]bool {
	names, messages := map[string]bool{}, (&pb.Empty{}).ProtoReflect().Descriptor().ParentFile().Messages()
	for messageIndex := range messages.Len() {
		fields := messages.Get(messageIndex).Fields()
		for index := range fields.Len() {
			if field := fields.Get(index); field.Kind() == protoreflect.BytesKind {
				names[field.JSONName()], names[field.TextName()] = true, true
			}
		}
	}
	return names
})

// nonNullFieldNames are the amounts whose omission changes a payment.
var nonNullFieldNames = map[string]bool{"minimum": true, "delta": true}

// checkJSONFields refuses what protojson would discard: some null fields, and the trailing bits of a bytes field, without
// which "user01" and "user02" are one key. data is valid JSON.
func checkJSONFields(data []byte) error {
	var fieldName []byte
	for {
		text, remainder, isFound := cutJSONString(data)
		switch data = bytes.TrimSpace(remainder); {
		case !isFound:
			return nil
		case len(data) > 0 && data[0] == ':':
			if fieldName = text; nonNullFieldNames[string(text)] && bytes.HasPrefix(bytes.TrimSpace(data[1:]), []byte("null")) {
				return fmt.Errorf("%s is null: expected a value, or no such field", text)
			}
		case getBytesFieldNames()[string(fieldName)] && hasTrailingBits(text):
			return fmt.Errorf("%s=%.64q has trailing bits that are not zero: expected base64", fieldName, text)
		}
	}
}

// cutJSONString returns the first string in data, unescaped, and the bytes after it. data is a suffix of valid JSON.
func cutJSONString(data []byte) (text, remainder []byte, isFound bool) {
	start := bytes.IndexByte(data, '"')
	if start < 0 {
		return nil, nil, false
	}
	end, hasEscape := start+1, false
	for ; data[end] != '"'; end++ {
		if data[end] == '\\' {
			end, hasEscape = end+1, true
		}
	}
	if !hasEscape {
		return data[start+1 : end], data[end+1:], true
	}
	var unescaped string
	_ = json.Unmarshal(data[start:end+1], &unescaped) // It is valid.
	return []byte(unescaped), data[end+1:], true
}

// hasTrailingBits reports whether the last character of encoded has a 1 among the bits that belong to no byte.
func hasTrailingBits(encoded []byte) bool {
	encoded = bytes.TrimRight(encoded, "=\r\n")
	switch (len(encoded) - bytes.Count(encoded, []byte("\r")) - bytes.Count(encoded, []byte("\n"))) % 4 {
	case 2:
		return strings.IndexByte("AQgw", encoded[len(encoded)-1]) < 0
	case 3:
		return strings.IndexByte("AEIMQUYcgkosw048", encoded[len(encoded)-1]) < 0
	}
	return false
}
