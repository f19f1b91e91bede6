package main

import (
	"regexp"
	"strings"
)

var shellWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// quoteShellWord returns text as one argument of a command that is printed for a POSIX shell.
func quoteShellWord(text string) string {
	if shellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
