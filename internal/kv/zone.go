package kv

import (
	"strings"
	"unicode"
)

// NormalizeZone returns the form in which zones are compared: the letters and digits in lowercase, with a hyphen only where two numbers
// were separated. Another spelling of a zone would otherwise count as a further failure domain, and let one real zone hold a majority.
func NormalizeZone(zone string) string {
	var normalized strings.Builder
	isAfterDigit, isSeparated := false, false
	for _, character := range strings.ToLower(zone) {
		isDigit := unicode.IsDigit(character)
		if !isDigit && !unicode.IsLetter(character) {
			isSeparated = true
			continue
		}
		if isDigit && isAfterDigit && isSeparated {
			normalized.WriteByte('-')
		}
		normalized.WriteRune(character)
		isAfterDigit, isSeparated = isDigit, false
	}
	return normalized.String()
}
