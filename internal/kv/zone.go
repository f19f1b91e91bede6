package kv

import (
	"strings"
	"unicode"
)

// NormalizeZone returns the form in which zones are compared: the runs of letters and digits, in lowercase and joined by hyphens. Another
// spelling of a zone would otherwise count as a further failure domain, and let one real zone hold a majority.
func NormalizeZone(zone string) string {
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(zone), isSeparator), "-")
}
