package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// No store can request a status here, as during an outage of the primary's range, so only the client removes locks.
func TestClientResolvesTheSequencedRowsOfASecondaryRange(t *testing.T) {
	for name, test := range map[string]struct {
		payeeOperation client.Operation
		isReplyLost    bool
		expectedError  error
		expectedRows   []string
	}{
		"commit":           {payeeOperation: client.AddInt64([]byte("q"), 1), expectedRows: []string{"first", "second"}},
		"failed operation": {payeeOperation: client.AddInt64WithMinimum([]byte("q"), -11, 0), expectedError: client.ErrConditionFailed},
		"lost reply":       {payeeOperation: client.AddInt64([]byte("q"), 1), isReplyLost: true, expectedError: context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.prepareCounters()
				f.separateLeaders("a", "q")
				f.warmUp(client.RequireKey([]byte("q")))
				hasPrewritten := make(chan bool, 8)
				f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
					if frame.Method == transport.MethodPrewriteOperations && frame.Kind == transport.FrameReply {
						hasPrewritten <- true
						return simnet.Action{Drop: test.isReplyLost}
					}
					return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus && !frame.IsReply() && strings.HasPrefix(from, "store")}
				})
				operations := []client.Operation{insertRow("a", "first"), insertRow("a", "second"), test.payeeOperation}
				_, err := f.client.ExecuteBatch(f.newDeadline(100*time.Millisecond), operations...)
				if f.requireError(err, test.expectedError); len(hasPrewritten) != 1 {
					f.Fatalf("prewrite_count=%d: expected 1 on the fast path", len(hasPrewritten))
				}
				time.Sleep(3 * time.Second) // The stores report their locks.
				if lockCount := f.countLocks(); lockCount != 0 {
					f.Fatalf("lock_count=%d: expected 0", lockCount)
				}
				f.requireSequence("a", test.expectedRows...)
			})
		})
	}
}
