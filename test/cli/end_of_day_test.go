package cli_test

import (
	"regexp"
	"strings"
	"testing"
)

// A hold replaces the one of the same name, so a fixed name would release the previous day before its report has run.
func TestEndOfDayRecipesNameEachDay(t *testing.T) {
	for _, path := range []string{"../../docs/payments.md", "../../docs/gateway.md"} {
		names := regexp.MustCompile(`"end-of-day.{0,12}`).FindAllString(readFile(t, path), -1)
		if len(names) != 1 || !strings.Contains(names[0], "midnight") {
			t.Errorf("%s has the hold names %q: expected one that is derived from its midnight", path, names)
		}
	}
}
