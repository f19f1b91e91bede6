package admin

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// EscapeBytes returns data as one line of printable text. A backslash is doubled, and each byte of anything else that
// is not printable UTF-8 becomes \xNN.
func EscapeBytes(data []byte) string {
	const hexDigits = "0123456789abcdef"
	var text strings.Builder
	text.Grow(len(data))
	for len(data) > 0 {
		character, size := utf8.DecodeRune(data)
		switch {
		case character == '\\':
			text.WriteString(`\\`)
		case character != utf8.RuneError && strconv.IsPrint(character):
			text.WriteRune(character)
		default:
			size = 1
			text.Write([]byte{'\\', 'x', hexDigits[data[0]>>4], hexDigits[data[0]&15]})
		}
		data = data[size:]
	}
	return text.String()
}

// UnescapeBytes is the inverse of EscapeBytes. It also accepts Go's other escape sequences, such as \n.
func UnescapeBytes(text string) ([]byte, error) {
	data := make([]byte, 0, len(text))
	for remainder := text; remainder != ""; {
		if remainder[0] != '\\' {
			data, remainder = append(data, remainder[0]), remainder[1:]
			continue
		}
		character, isMultibyte, tail, err := strconv.UnquoteChar(remainder, 0)
		if err != nil {
			return nil, fmt.Errorf(`invalid escape sequence at offset %d: expected \xNN or \\`, len(text)-len(remainder))
		}
		if remainder = tail; isMultibyte {
			data = utf8.AppendRune(data, character)
		} else {
			data = append(data, byte(character))
		}
	}
	return data, nil
}
