package store_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/store"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func loadRow(s *scenario.Scenario, key string) error {
	return s.Client.LoadRows(s.Context, []client.KeyValue{{Key: []byte(key), Value: []byte("loaded")}}, client.LoadOptions{})
}

// The prewrite has found no conflict, but the load commits the key above its start timestamp.
func TestLoadBarrierRejectsAPrewriteThatIsProposedAfterTheLoad(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, writer := s.FindLeader("a"), s.BeginTransaction("a", "written", longTTL)
		proposeEffects, err := leader.GetServer().(*store.Server).EvaluatePrewrite(s.Context, &pb.PrewriteRequest{
			StartTs: writer.StartTS, PrimaryKey: writer.PrimaryKey, LockTtlMs: 60_000,
			Mutations: []*pb.Mutation{{Key: writer.PrimaryKey, Value: []byte(writer.Value)}},
		})
		s.Require(err)
		s.Require(loadRow(s, "a"))
		if proposeEffects() == nil {
			s.T.Fatalf("the prewrite of start_ts=%d has locked a key with a later commit: expected a rejection", writer.StartTS)
		}
		_, err = writer.PrewriteKeys("a")
		s.RequireCode(err, pb.Code_CODE_WRITE_CONFLICT)
		s.ExpectValues("loaded", "a")
	})
}

// The prewrite is in the log, but no store has synced it when the load arrives.
func TestLoadBarrierWaitsForAProposedPrewrite(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "b")
		writer := s.BeginTransaction("a", "written", longTTL)
		for _, n := range s.ListStores() {
			n.HangSyncs()
		}
		var calls sync.WaitGroup
		var writeErr, loadErr error
		calls.Go(func() {
			if _, writeErr = writer.PrewriteKeys("a"); writeErr == nil {
				_, writeErr = writer.CommitPrimary(0)
			}
		})
		time.Sleep(50 * time.Millisecond)
		calls.Go(func() { loadErr = loadRow(s, "a") })
		time.Sleep(50 * time.Millisecond)
		for _, n := range s.ListStores() {
			n.ResumeSyncs()
		}
		calls.Wait()
		s.Require(errors.Join(writeErr, loadErr))
		s.ExpectValues("written", "a")
		var values []string
		options := client.WatchOptions{After: client.Timestamp(writer.StartTS), Until: client.Timestamp(s.GetTimestamp())}
		for batch, err := range s.Client.WatchChanges(s.Context, []byte("a"), []byte("b"), options) {
			s.Require(err)
			for _, change := range batch.Changes {
				values = append(values, string(change.Value))
			}
		}
		if !slices.Equal(values, []string{"written"}) {
			s.T.Fatalf("key \"a\" has the versions %q: expected only the transaction's, and the load to skip the row", values)
		}
	})
}
