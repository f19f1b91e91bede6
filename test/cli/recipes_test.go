package cli_test

import (
	"regexp"
	"strings"
	"testing"
)

func TestDocumentedRecipesAreTheTestedCode(t *testing.T) {
	function := regexp.MustCompile(`(?m)^func (.*\}|(?s:.*?)^\})$`)
	for documentPath, sourcePath := range map[string]string{
		"docs/payments.md": "client/example_payments_test.go",
		"docs/tikv.md":     "test/tikv/outcome_test.go",
	} {
		source := readFile(t, "../../"+sourcePath)
		functions := function.FindAllString(readFile(t, "../../"+documentPath), -1)
		if len(functions) == 0 {
			t.Errorf("%s has no function", documentPath)
		}
		for _, text := range functions {
			if !strings.Contains(source, text) {
				t.Errorf("%s has a function that is not in %s:\n%s", documentPath, sourcePath, text)
			}
		}
	}
}
