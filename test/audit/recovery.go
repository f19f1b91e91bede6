package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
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

// RunRecovery runs between two rounds. It inserts unique keys until recoverCluster returns, and checks them against its
// report. The next round shows that the earlier data has survived.
func (a *Audit) RunRecovery(loseMajority func(), recoverCluster func() (report []byte)) error {
	var splitKeys [][]byte
	for index := range uint64(recoveryRangeCount) {
		splitKeys = append(splitKeys, a.getUniqueKey(index*(math.MaxUint64/recoveryRangeCount)))
	}
	if err := retryCall(func(ctx context.Context) error { return a.database.SplitRanges(ctx, splitKeys) }); err != nil {
		return err
	}
	var encodedReport []byte
	writes := a.writeUniqueKeysDuring(func() {
		loseMajority()
		encodedReport = recoverCluster()
	})
	var report RecoveryReport
	if err := json.Unmarshal(encodedReport, &report); err != nil {
		return err
	}
	a.deleteHold(fmt.Sprint("recovery-", report.Epoch))
	if err := a.checkUniqueWrites(a.database, writes, &report); err != nil {
		return err
	}
	_, err := a.readAllKeys()
	return err
}

func (a *Audit) writeUniqueKeysDuring(action func()) (writes []RecoveryWrite) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	defer cancel() // A failed test can end inside action.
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
func (a *Audit) checkUniqueWrites(database *client.Client, writes []RecoveryWrite, report *RecoveryReport) error {
	var keys [][]byte
	for _, write := range writes {
		keys = append(keys, write.Keys...)
	}
	rows, err := retryGetValues(database, keys)
	for index := 0; index < len(writes) && err == nil; index++ {
		var damage string
		if damage, err = report.CheckWrite(writes[index], rows); damage != "" {
			a.incrementCount("recovery." + damage + "_writes")
		}
	}
	return err
}

func (w *worker) sendRecoveryWrite() (write RecoveryWrite) {
	ctx, cancel := context.WithTimeout(context.Background(), w.timeout)
	defer cancel()
	var operations []client.Operation
	for range 1 + w.random.IntN(maxRecoveryKeyCount) {
		key := w.getUniqueKey(w.random.Uint64())
		write.Keys, operations = append(write.Keys, key), append(operations, client.InsertValue(key, nil))
	}
	result, err := w.database.ExecuteBatch(ctx, operations...)
	write.CommitTS, write.IsFailed = uint64(result.CommitTS), err != nil && !errors.Is(err, client.ErrCommitUnknown)
	return write
}
