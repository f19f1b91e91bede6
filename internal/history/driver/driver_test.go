package driver_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFilesOfTwoDriversPassTogetherAndRevealAForeignWrite(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var paths []string
		var drivers []*driver.Driver
		var recorders []*history.Recorder
		var group errgroup.Group
		for index := range uint64(2) {
			file, err := os.Create(filepath.Join(t.TempDir(), "history.jsonl"))
			requireNoError(t, err)
			defer file.Close()
			recorders = append(recorders, history.NewRecorder(file, fmt.Sprint("process", index)))
			workload := driver.NewDriver(c.MustNewClient(t), recorders[index],
				driver.Config{Seed: index, MeanThinkTime: 5 * time.Millisecond, CrashRate: 0.1, BatchRate: 0.5})
			paths, drivers = append(paths, file.Name()), append(drivers, workload)
			group.Go(func() error { return errors.Join(workload.Run(ctx), workload.ResolveOutcomes(t.Context())) })
		}
		requireNoError(t, group.Wait())
		checkFinalState := func() *history.Result {
			requireNoError(t, drivers[0].ReadFinalState(t.Context()))
			records, err := history.ReadFiles(paths...)
			requireNoError(t, err)
			return history.Check(records, history.Options{})
		}

		result := checkFinalState()
		requireNoError(t, result.GetError())
		if min(result.BatchCommitCount, result.CommitCount-result.BatchCommitCount, result.ResolvedCount) == 0 {
			t.Fatalf("expected batches, transactions and resolved outcomes: %v", result)
		}
		// The checker cannot know a value that unordered batches left, so a recorded write precedes the foreign one.
		database, key := c.MustNewClient(t), drivers[0].GetKey(0)
		id := recorders[0].AppendWrite(history.KindBatch, 0, []history.Operation{
			{Kind: history.OperationSet, Key: history.Key(key), Value: history.NewValue([]byte("recorded"))},
		})
		invokeTime := recorders[0].GetTime()
		recorded, err := database.ExecuteBatch(t.Context(), client.SetValue(key, []byte("recorded")))
		requireNoError(t, err)
		recorders[0].Append(history.Record{
			Kind: history.KindOutcome, ID: id, InvokeTime: invokeTime, Status: history.StatusCommitted,
			Timestamp: uint64(recorded.CommitTS), Sequence: &recorded.Sequence,
		})
		_, err = database.ExecuteBatch(t.Context(), client.SetValue(key, []byte("foreign")))
		requireNoError(t, err)
		if result := checkFinalState(); result.ViolationCount != 1 {
			t.Fatalf("expected one violation after a write that is not recorded: %v", result)
		}
	})
}

func TestLoadsOverUnresolvedLocksPass(t *testing.T) {
	testtier.RequireIntegration(t)
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		var output bytes.Buffer
		database := c.MustNewClient(t)
		workload := driver.NewDriver(database, history.NewRecorder(&output, "process"),
			driver.Config{KeyCount: 20, WorkerCount: 2, MeanThinkTime: 5 * time.Millisecond, LoadRate: 0.8})
		requireNoError(t, database.SplitRanges(t.Context(), [][]byte{workload.GetKey(3), workload.GetKey(10)}))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		requireNoError(t, errors.Join(workload.Run(ctx), workload.ResolveOutcomes(t.Context()), workload.ReadFinalState(t.Context())))
		records, err := history.ReadRecords(&output)
		requireNoError(t, err)
		result := history.Check(records, history.Options{})
		requireNoError(t, result.GetError())
		if result.LoadCount == 0 {
			t.Fatalf("expected loads: %v", result)
		}
	})
}
