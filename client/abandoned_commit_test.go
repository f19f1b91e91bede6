package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

func TestCommitPastItsDeadlineReleasesItsLocksBeforeTheirTTL(t *testing.T) {
	for name, isApplied := range map[string]bool{"request is lost": false, "reply is lost": true} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				keys := []string{"primary", string(f.findForeignKey("primary", "secondary"))}
				f.commitWrites("old", keys...)
				f.filterFrames(transport.MethodCommit, func(frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.IsReply() == isApplied}
				})
				_, err := f.beginWrites(f.client, "new", keys...).Commit(f.newDeadline(1500 * time.Millisecond))
				unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err)
				if !isUnknown {
					f.Fatalf("error=%v: expected a CommitUnknownError", err)
				}
				f.cluster.Network.SetFilter(nil)
				f.requireValues(map[bool]string{false: "old", true: "new"}[isApplied], keys...)
				for _, key := range keys {
					_, err := f.observer.ExecuteBatch(f.newDeadline(500*time.Millisecond), client.SetValue([]byte(key), nil))
					f.requireSuccess(err)
				}
				f.requireOutcome(unknown.Token, isApplied)
			})
		})
	}
}
