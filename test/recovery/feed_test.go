package recovery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// readFeed returns the changes of the keys from startKey on, in (afterTS, now], as a list such as "a=1 b=2".
func readFeed(s *scenario.Scenario, startKey string, afterTS kv.Timestamp) (string, error) {
	var changes []string
	options := client.WatchOptions{After: client.Timestamp(afterTS), Until: client.Timestamp(s.GetTimestamp())}
	for batch, err := range s.Client.WatchChanges(s.Context, []byte(startKey), nil, options) {
		if err != nil {
			return "", err
		}
		for _, change := range batch.Changes {
			changes = append(changes, string(change.Key)+"="+string(change.Value))
		}
	}
	return strings.Join(changes, " "), nil
}

func requireFeed(s *scenario.Scenario, afterTS kv.Timestamp, expected string) {
	s.T.Helper()
	if changes, err := readFeed(s, "", afterTS); err != nil || changes != expected {
		s.T.Fatalf("the feed after %d has %q and err=%v: expected %q", afterTS, changes, err, expected)
	}
}

func requireRejectedFeed(s *scenario.Scenario, err error) {
	s.T.Helper()
	if requireErrorText(s, err, "a recovery has rebuilt"); !errors.Is(err, client.ErrSnapshotTooOld) {
		s.T.Fatalf("error is %v: expected ErrSnapshotTooOld", err)
	}
}

func TestFeedThatHasDeliveredALostCommitEnds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, lost[0], "a")
		time.Sleep(replicationDelay)
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		s.SetValues("lost", "z")

		var cursor, completeTS, recoveryTS kv.Timestamp
		options := client.WatchOptions{After: client.NewTimestamp(time.Now().Add(-time.Second / 2))}
		for batch, err := range s.Client.WatchChanges(s.Context, nil, nil, options) {
			if cursor != 0 {
				requireRejectedFeed(s, err)
				break
			}
			if s.Require(err); len(batch.Changes) != 1 {
				s.T.Fatalf("changes=%v: expected the one of z", batch.Changes)
			}
			lostIDs := destroyDisks(s, lost...)
			s.Network.SetFilter(nil)
			report := s.RecoverRanges(lostIDs...)
			cursor, completeTS, recoveryTS = kv.Timestamp(batch.ResolvedTS), report.CompleteTS, report.RecoveryTS
		}
		s.ExpectValues(scenario.Absent, "z")
		s.SetValues("after", "y")
		requireFeed(s, completeTS, "a=before y=after")
		requireFeed(s, recoveryTS, "y=after")

		// The saved cursor stays invalid after a split, a restart and a second recovery from another store.
		startNodes(s, lost...)
		s.Require(s.WaitUntilHealthy(s.Context))
		s.SplitRanges("m")
		time.Sleep(replicationDelay)
		s.RestartNodes(lost[1])
		s.Require(retry.WaitUntil(s.Context, lost[1].CheckHealth))
		s.RecoverRanges(destroyDisks(s, survivor, lost[0])...)
		_, err := readFeed(s, "m", cursor)
		requireRejectedFeed(s, err)
		startNodes(s, survivor, lost[0])
	})
}
