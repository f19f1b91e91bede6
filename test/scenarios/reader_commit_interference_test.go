package scenarios

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// splitOverTwoLeaders makes different stores lead the keys below "m" and the others, and returns the first of them.
func splitOverTwoLeaders(s *scenario.Scenario) *testcluster.Node {
	s.SplitRanges("m")
	stores := s.ListStores()
	s.Require(s.TransferLeader(s.Context, []byte("a"), s.FindNodeID(stores[0])))
	s.Require(s.TransferLeader(s.Context, []byte("z"), s.FindNodeID(stores[1])))
	s.SetValues("old", "a", "z")
	return s.FindLeader("a")
}

func beginWriteOfTwoKeys(s *scenario.Scenario, primaryKey, secondaryKey string) *client.Transaction {
	transaction, err := s.Client.BeginTransaction(s.Context)
	s.Require(err)
	s.Require(errors.Join(transaction.SetValue([]byte(primaryKey), []byte("old")), transaction.SetValue([]byte(secondaryKey), []byte("old"))))
	return transaction
}

// countAbortsOverASlowLink runs commitCount sequential commits, whose primary key is behind a link of 40 ms. hasReader adds a client
// that reads the secondary key every 5 ms.
func countAbortsOverASlowLink(t *testing.T, commitCount int, hasReader bool) (abortCount int) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, link := splitOverTwoLeaders(s), simnet.Link{Latency: 40 * time.Millisecond}
		s.Network.SetLink(scenario.ClientHost, leader.Name, link)
		s.Network.SetLink(leader.Name, scenario.ClientHost, link)
		var reader sync.WaitGroup
		defer reader.Wait()
		stopReader := make(chan struct{})
		defer close(stopReader)
		reader.Go(func() {
			for hasReader {
				select {
				case <-stopReader:
					return
				case <-time.After(5 * time.Millisecond):
					s.RequireValueAt("z", s.GetTimestamp(), "old")
				}
			}
		})
		for range commitCount {
			if _, err := beginWriteOfTwoKeys(s, "a", "z").Commit(s.Context); errors.Is(err, client.ErrConflict) {
				abortCount++
			} else {
				s.Require(err)
			}
		}
	})
	return abortCount
}

func TestReaderAbortsFewCommitsOfAWriterWithASlowLink(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const commitCount, maxAbortCount = 20, 5
	if abortCount := countAbortsOverASlowLink(t, commitCount, false); abortCount > 0 {
		t.Fatalf("abort_count=%d without a reader: expected 0", abortCount)
	}
	if abortCount := countAbortsOverASlowLink(t, commitCount, true); abortCount > maxAbortCount {
		t.Fatalf("abort_count=%d of commit_count=%d: expected at most %d", abortCount, commitCount, maxAbortCount)
	}
}

// Most commits of the client are fast, so their average says nothing about the slow link.
func TestWriterRollsBackFewCommitsOfAWriterWithASlowLink(t *testing.T) {
	t.Parallel()
	const commitCount, maxRollbackCount = 10, 2
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, link := splitOverTwoLeaders(s), simnet.Link{Latency: 40 * time.Millisecond}
		otherClient, err := s.NewClient(s.Context, "other-client")
		s.Require(err)
		s.Network.SetLink(scenario.ClientHost, leader.Name, link)
		s.Network.SetLink(leader.Name, scenario.ClientHost, link)
		rollbackCount := 0
		for range commitCount {
			for range 32 {
				s.SetValues("old", "y")
			}
			otherResult := make(chan error, 1)
			time.AfterFunc(20*time.Millisecond, func() {
				_, err := otherClient.RunTransaction(s.Context, func(transaction *client.Transaction) error {
					return transaction.SetValue([]byte("z"), []byte("old"))
				})
				otherResult <- err
			})
			if _, err := beginWriteOfTwoKeys(s, "a", "z").Commit(s.Context); errors.Is(err, client.ErrConflict) {
				rollbackCount++
			} else {
				s.Require(err)
			}
			s.Require(<-otherResult)
		}
		if rollbackCount > maxRollbackCount {
			s.T.Fatalf("rollback_count=%d of commit_count=%d: expected at most %d", rollbackCount, commitCount, maxRollbackCount)
		}
	})
}

// measureReadsBesideCommitsWithoutMeta commits 16 transactions after meta has lost its majority. It returns the time in which an open
// snapshot then reads their secondary keys concurrently.
func measureReadsBesideCommitsWithoutMeta(t *testing.T, isPrimaryKeyShared bool) (readDuration time.Duration) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		splitOverTwoLeaders(s)
		transactions := map[string]*client.Transaction{} // By secondary key.
		for index := range 16 {
			primaryKey, secondaryKey := fmt.Sprint("a", index), fmt.Sprint("z", index)
			if isPrimaryKeyShared {
				primaryKey = "a"
			}
			transactions[secondaryKey] = beginWriteOfTwoKeys(s, primaryKey, secondaryKey)
		}
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		members := s.ListMetaMembers()[:2]
		for _, member := range members {
			member.Kill()
		}
		time.Sleep(time.Second) // The lease of the meta leader expires.
		var writers, readers sync.WaitGroup
		ctx := s.WithTimeout(3 * time.Second)
		for _, transaction := range transactions {
			writers.Go(func() { _, _ = transaction.Commit(ctx) })
		}
		time.Sleep(500 * time.Millisecond)
		startTime := time.Now()
		for key := range transactions {
			readers.Go(func() {
				if _, isFound, err := snapshot.GetValue(s.Context, []byte(key)); err != nil || isFound {
					s.T.Errorf("key=%s has is_found=%t error=%v: expected no value", key, isFound, err)
				}
			})
		}
		readers.Wait()
		readDuration = time.Since(startTime)
		writers.Wait()
		s.RestartNodes(members...)
	})
	return readDuration
}

func TestReadsWithoutMetaDoNotWaitForEachQueuedCommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const maxReadDuration = 2 * scenario.FailoverBound
	if readDuration := measureReadsBesideCommitsWithoutMeta(t, false); readDuration > maxReadDuration {
		t.Fatalf("read_duration=%v with distinct primary keys: expected at most %v", readDuration, maxReadDuration)
	}
	if readDuration := measureReadsBesideCommitsWithoutMeta(t, true); readDuration > maxReadDuration {
		t.Fatalf("read_duration=%v with one primary key: expected at most %v", readDuration, maxReadDuration)
	}
}
