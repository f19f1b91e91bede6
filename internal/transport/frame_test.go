package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
	"testing/iotest"
)

// FuzzReadFrames checks that the accepted frames are exactly a prefix of the input, however the reads divide it.
func FuzzReadFrames(f *testing.F) {
	ping := EncodeFrame(FrameHeader{Kind: FramePing})
	f.Add(ping)
	f.Add(append([]byte("\x03\x00\x00\x00\x01\x02identityabc"), ping...))
	f.Add([]byte("\x09\x00\x00\x00\x02\x02identityabc"))
	f.Add([]byte("\x01\x00\x00\x01\x04\x80identity"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var whole, bytewise []byte
		newCollector := func(output *[]byte) func(FrameHeader, []byte) error {
			return func(header FrameHeader, payload []byte) error {
				if len(payload) != header.PayloadSize || cap(payload) != len(payload) {
					t.Fatalf("payload has length %d and capacity %d: expected %d",
						len(payload), cap(payload), header.PayloadSize)
				}
				size := header.PayloadSize
				header.PayloadSize = 0
				encoded := EncodeFrame(header)
				binary.LittleEndian.PutUint32(encoded, uint32(size))
				*output = append(append(*output, encoded...), payload...)
				return nil
			}
		}
		_ = readFrames(bytes.NewReader(input), nil, frameReceiver{onProgress: func() {}, handleFrame: newCollector(&whole)})
		_ = readFrames(iotest.OneByteReader(bytes.NewReader(input)), nil, frameReceiver{onProgress: func() {}, handleFrame: newCollector(&bytewise)})
		if !bytes.HasPrefix(input, whole) || !bytes.Equal(whole, bytewise) {
			t.Fatalf("input %q decodes to %q, and to %q with one-byte reads", input, whole, bytewise)
		}
	})
}
