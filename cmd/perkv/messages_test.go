package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
)

func TestTimeoutAdviceNamesTheStatusCommandOnce(t *testing.T) {
	for _, cause := range []string{"no response", "too few witnesses: `perkv status` has the details"} {
		message := addTimeoutAdvice(errors.New(cause), time.Second).Error()
		if strings.Count(message, "`perkv status`") != 1 || !strings.Contains(message, "--timeout") {
			t.Errorf("cause=%q gave %q: expected `perkv status` once, and --timeout", cause, message)
		}
	}
}

func TestStatusOfANewClusterHasNoSafePoint(t *testing.T) {
	var output strings.Builder
	printStatus(&output, &admin.Status{})
	for _, expected := range []string{"Safe point:\tnone yet\n", "Outcome safe point:\tnone yet\n"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output=%q: expected it to contain %q", output.String(), expected)
		}
	}
}
