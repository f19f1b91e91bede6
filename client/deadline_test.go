package client_test

import (
	"context"
	"testing"

	"github.com/perkv/perkv/client"
)

func TestDeadlineBeforeTheFirstAttemptOfABatchIsUnavailable(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		operation := client.AddInt64([]byte("a"), 1)
		f.executeBatch(operation) // Caches the route and further batch ids.
		_, err := f.client.ExecuteBatch(f.newDeadline(0), operation)
		f.requireError(err, client.ErrUnavailable)
		f.requireError(err, context.DeadlineExceeded)
	})
}
