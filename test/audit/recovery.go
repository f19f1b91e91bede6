package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
)

const (
	recoveryWriterCount, maxRecoveryKeyCount = 32, 3
	recoveryRangeCount                       = 24 // Enough that some have their majority, and their leader, on the lost stores.
	// recoveryWriteTimeout keeps the ranges without a majority from blocking the writers of the others.
	recoveryWriteTimeout = 100 * time.Millisecond
)

// recoveryReport has the documented fields of `perkv recover apply --json`. It is empty after a recovery of meta, which loses no commit.
type recoveryReport struct {
	Epoch  int
	Ranges []struct {
		StartKey   string `json:"start_key"`
		EndKey     string `json:"end_key"`
		CompleteTS uint64 `json:"complete_ts,string"`
	}
	Incomplete []reportedTransaction `json:"incomplete_transactions"`
	Unverified []reportedTransaction `json:"unverified_transactions"`
}

type reportedTransaction struct {
	CommittedKeys []string `json:"committed_keys"`
}

// recoveryWrite is a batch of inserts that was acknowledged at commitTS, or has an unknown outcome if that is 0.
type recoveryWrite struct {
	keys     [][]byte
	commitTS uint64
}

// RunRecovery runs between two rounds. It inserts unique keys until loseMajority returns, and checks them against the report that
// recoverCluster returns. The next round shows that the earlier data has survived.
func (a *Audit) RunRecovery(loseMajority func(), recoverCluster func() (report []byte)) error {
	var splitKeys [][]byte
	for index := range uint64(recoveryRangeCount) {
		splitKeys = append(splitKeys, a.getUniqueKey(index*(math.MaxUint64/recoveryRangeCount)))
	}
	if err := retryCall(func(ctx context.Context) error { return a.database.SplitRanges(ctx, splitKeys) }); err != nil {
		return err
	}
	writes := a.writeUniqueKeysDuring(loseMajority)
	var report recoveryReport
	if err := json.Unmarshal(recoverCluster(), &report); err != nil {
		return err
	}
	a.deleteHold(fmt.Sprint("recovery-", report.Epoch))
	if err := a.checkUniqueWrites(a.database, writes, &report); err != nil {
		return err
	}
	_, err := a.readAllKeys()
	return err
}

func (a *Audit) writeUniqueKeysDuring(action func()) (writes []recoveryWrite) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for range recoveryWriterCount {
		w := a.workers[0].forkWorker(recoveryWriteTimeout)
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(recoveryWriteTimeout / 10) {
				appendRecord(&a.recorder, &writes, w.sendRecoveryWrite(), "recovery.writes")
			}
		})
	}
	action()
	cancel()
	writers.Wait()
	return writes
}

// checkUniqueWrites checks that database has writes, except for the losses that report permits.
func (a *Audit) checkUniqueWrites(database *client.Client, writes []recoveryWrite, report *recoveryReport) error {
	var keys [][]byte
	for _, write := range writes {
		keys = append(keys, write.keys...)
	}
	rows, err := retryGetValues(database, keys)
	for index := 0; index < len(writes) && err == nil; index++ {
		err = a.checkRecoveryWrite(writes[index], rows, report)
	}
	return err
}

func (w *worker) sendRecoveryWrite() (write recoveryWrite) {
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout)
	defer cancel()
	var operations []client.Operation
	for range 1 + w.random.IntN(maxRecoveryKeyCount) {
		key := w.getUniqueKey(w.random.Uint64())
		write.keys, operations = append(write.keys, key), append(operations, client.InsertValue(key, nil))
	}
	result, err := w.database.ExecuteBatch(ctx, operations...)
	if err != nil && !errors.Is(err, client.ErrCommitUnknown) {
		return recoveryWrite{}
	}
	write.commitTS = uint64(result.CommitTS)
	return write
}

// getCompleteTS returns the timestamp up to which key has every commit.
func (r *recoveryReport) getCompleteTS(key string) uint64 {
	for _, span := range r.Ranges {
		if key >= span.StartKey && (span.EndKey == "" || key < span.EndKey) {
			return span.CompleteTS
		}
	}
	return math.MaxUint64
}

func (a *Audit) checkRecoveryWrite(write recoveryWrite, rows map[string][]byte, report *recoveryReport) error {
	var presentKeys []string
	for _, key := range write.keys {
		if _, isPresent := rows[string(key)]; isPresent {
			presentKeys = append(presentKeys, string(key))
		} else if completeTS := report.getCompleteTS(string(key)); write.commitTS != 0 && write.commitTS <= completeTS {
			return fmt.Errorf("key=%q with commit_ts=%d is lost, but is reported complete up to %d", key, write.commitTS, completeTS)
		}
	}
	if len(presentKeys) == 0 && write.commitTS != 0 {
		a.incrementCount("recovery.lost_writes")
	}
	if len(presentKeys) == 0 || len(presentKeys) == len(write.keys) {
		return nil
	}
	a.incrementCount("recovery.partial_writes")
	// The report omits a key that still had its lock, which the read has resolved since. Each key belongs to one write.
	isListed := func(listed reportedTransaction) bool {
		return slices.ContainsFunc(presentKeys, func(key string) bool { return slices.Contains(listed.CommittedKeys, key) })
	}
	if !slices.ContainsFunc(report.Incomplete, isListed) && !slices.ContainsFunc(report.Unverified, isListed) {
		return fmt.Errorf("only %q of %q with commit_ts=%d exist: expected the report to list that transaction", presentKeys, write.keys, write.commitTS)
	}
	return nil
}
