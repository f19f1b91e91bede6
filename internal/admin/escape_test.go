package admin

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestEscapedBytesArePrintableAndRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := append(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"), rapid.String().Draw(t, "text")...)
		text := EscapeBytes(data)
		decoded, err := UnescapeBytes(text)
		if err != nil || !bytes.Equal(decoded, data) || strings.ContainsFunc(text, func(r rune) bool {
			return !strconv.IsPrint(r)
		}) {
			t.Fatalf("%q is escaped as %q and decoded as %q (error %v)", data, text, decoded, err)
		}
	})
}
