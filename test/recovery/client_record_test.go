package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/test/audit"
)

const (
	uniqueWriterCount = 24
	uniqueKeyPrefixes = "abcdefgh" // Each has its own range.
)

// sendUniqueWrite inserts up to three new keys. Half of the batches also add to a hot key, so that they commit in rounds and groups.
func sendUniqueWrite(ctx context.Context, database *client.Client, random *rand.Rand) (write audit.RecoveryWrite) {
	ctx, cancel := context.WithTimeout(ctx, []time.Duration{200 * time.Millisecond, time.Minute}[random.IntN(2)])
	defer cancel()
	var operations []client.Operation
	for range 1 + random.IntN(3) {
		key := fmt.Appendf(nil, "%c/%016x", uniqueKeyPrefixes[random.IntN(len(uniqueKeyPrefixes))], random.Uint64())
		write.Keys, operations = append(write.Keys, key), append(operations, client.InsertValue(key, nil))
	}
	var commitTS client.Timestamp
	transaction, err := database.BeginTransaction(ctx)
	if kind := random.IntN(3); err == nil && kind == 0 {
		for _, key := range write.Keys {
			err = errors.Join(err, transaction.InsertValue(key, nil))
		}
		if err == nil {
			commitTS, err = transaction.Commit(ctx)
		}
	} else if err == nil {
		if transaction.Rollback(); kind == 1 {
			operations = append(operations, client.AddInt64(fmt.Appendf(nil, "%c/hot", uniqueKeyPrefixes[random.IntN(2)*4]), 1))
		}
		var result client.BatchResult
		result, err = database.ExecuteBatch(ctx, operations...)
		commitTS = result.CommitTS
	}
	write.CommitTS, write.IsFailed = uint64(commitTS), err != nil && !errors.Is(err, client.ErrCommitUnknown)
	return write
}

// startUniqueWriters returns a function that stops them, and returns their record.
func (r *randomRun) startUniqueWriters() (stop func() []audit.RecoveryWrite) {
	ctx, cancel := context.WithCancel(r.Context)
	var writers sync.WaitGroup
	records := make([][]audit.RecoveryWrite, uniqueWriterCount)
	for index := range records {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(r.seed, uint64(index))); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				records[index] = append(records[index], sendUniqueWrite(r.Context, r.Client, random))
			}
		})
	}
	stop = func() []audit.RecoveryWrite {
		cancel()
		writers.Wait()
		return slices.Concat(records...)
	}
	r.T.Cleanup(func() { stop() })
	return stop
}

// The survivors lag or lead in a minority when the others are lost. The writers continue, except that in half of the runs their commits and
// resolutions arrive only after the report.
func TestReportCoversTheRecordOfTheClients(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		for _, prefix := range uniqueKeyPrefixes[1:] {
			r.SplitRanges(string(prefix))
		}
		stores := r.ListStores()
		lost := r.drawNodes(stores, len(stores)/2+1)
		lostIDs, survivors := listNodeIDs(r.Scenario, lost...), scenario.ExcludeNodes(stores, lost...)
		stopWriters := r.startUniqueWriters()
		time.Sleep(2 * time.Second)
		r.Network.PartitionHosts(listNames(survivors...), listNames(lost...))
		time.Sleep(r.drawDuration(2 * time.Second))
		if r.random.IntN(2) == 0 {
			delayed := []transport.Method{transport.MethodCommit, transport.MethodCommitOnePhase, transport.MethodCommitOperations, transport.MethodResolveLocks}
			r.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Hold: from == scenario.ClientHost && slices.Contains(delayed, frame.Method)}
			})
			time.Sleep(r.drawDuration(100 * time.Millisecond))
		}
		destroyDisks(r.Scenario, lost...)
		r.Network.HealPartitions()
		ranges, report := r.OpenRangeRecovery(), &recovery.Report{}
		plan, err := ranges.CreatePlan(r.Context, lostIDs)
		if errors.Is(err, recovery.ErrNothingToRecover) {
			r.repeatDespiteFaults(func(ctx context.Context) error { return r.declareLost(ctx, lostIDs) })
		} else {
			r.Require(err)
			report, err = ranges.ApplyPlan(r.Context, plan, r.LogStep)
			r.Require(err)
		}
		r.Network.SetFilter(nil)
		r.Network.ReleaseHeldFrames()
		time.Sleep(time.Second)
		r.checkUniqueWrites(stopWriters(), report)
		startNodes(r.Scenario, lost...)
	})
}

func (r *randomRun) checkUniqueWrites(writes []audit.RecoveryWrite, report *recovery.Report) {
	encoded, err := json.Marshal(report)
	r.Require(err)
	var decoded audit.RecoveryReport
	r.Require(json.Unmarshal(encoded, &decoded))
	snapshot, err := r.Client.OpenSnapshot(r.Context)
	r.Require(err)
	defer snapshot.Close()
	rows, damageCounts := map[string][]byte{}, map[string]int{}
	for row, err := range snapshot.ScanRange(r.Context, nil, nil, client.ScanOptions{}) {
		r.Require(err)
		rows[string(row.Key)] = nil
	}
	for _, write := range writes {
		damage, err := decoded.CheckWrite(write, rows)
		r.Require(err)
		damageCounts[damage]++
	}
	if r.T.Logf("damage_counts=%v", damageCounts); !slices.ContainsFunc(writes, func(write audit.RecoveryWrite) bool { return write.CommitTS > report.RecoveryTS }) {
		r.T.Fatalf("none of %d writes has committed after recovery_ts=%d", len(writes), report.RecoveryTS)
	}
}
