package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"

	"github.com/perkv/perkv/internal/retry"
)

const (
	datasetKey              = "bench/wallet"
	datasetVersion          = 1
	deepDatasetVersion      = 2 // A data set with a history, which a benchmark that ignores HistoryDepth must reject.
	sequencedDatasetVersion = 3 // A data set whose every transfer uses APISequenced.
	walletsPerLoadChunk     = 100_000
	bulkWorkerCount         = 16
	bulkTimeout             = time.Minute // Limit on a time without progress while loading or verifying.
	bulkRetryDelay          = 200 * time.Millisecond
	splitTimeoutPerRange    = 200 * time.Millisecond
)

// dataset is the record under datasetKey, through which the runs on one cluster agree.
type dataset struct {
	Version        int   `json:"version"`
	InitialBalance int64 `json:"initial_balance"`
	// HistoryDepth is set before the first row is loaded, and never changes.
	HistoryDepth int64 `json:"history_depth,omitempty"`
	// WalletCount rises only after the added wallets are loaded, and before any transfer uses them. At any snapshot,
	// the wallets below it therefore hold all the money that was ever moved.
	WalletCount int64  `json:"wallet_count"`
	RunCount    uint32 `json:"run_count"`
}

// readDataset returns a zero dataset if the record is absent.
func readDataset(ctx context.Context, reader client.Reader) (record dataset, err error) {
	value, isFound, err := reader.GetValue(ctx, []byte(datasetKey))
	if err != nil || !isFound {
		return dataset{}, err
	}
	if json.Unmarshal(value, &record) != nil || record.Version < datasetVersion || record.Version > sequencedDatasetVersion {
		return dataset{}, fmt.Errorf("key %q holds %q: expected a data set record of version %d to %d",
			datasetKey, value, datasetVersion, sequencedDatasetVersion)
	}
	return record, nil
}

// retryBulkStep repeats an idempotent step while it fails for a temporary reason, for at most timeout.
func retryBulkStep(ctx context.Context, timeout time.Duration, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := step(ctx)
		isTemporary := errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) ||
			errors.Is(err, client.ErrCommitUnknown) || errors.Is(err, client.ErrConflict)
		if !isTemporary || retry.Sleep(ctx, bulkRetryDelay) != nil {
			return err
		}
	}
}

// processInParallel calls process for every index in [0, count), and stops at the first error.
func processInParallel(ctx context.Context, workerCount, count int, process func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return process(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// updateDataset applies update to the record, which it creates if absent. update may take effect more than once.
func updateDataset(ctx context.Context, database database, config Config, update func(*dataset)) (dataset, error) {
	var record dataset
	err := retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
		_, err := database.RunTransaction(ctx, func(transaction transaction) (err error) {
			if record, err = readDataset(ctx, transaction); err != nil {
				return err
			}
			if record.Version == 0 {
				record = dataset{Version: datasetVersion, InitialBalance: config.InitialBalance}
				if config.HistoryDepth > 0 {
					record.Version, record.HistoryDepth = deepDatasetVersion, config.HistoryDepth
				} else if config.API == APISequenced {
					record.Version = sequencedDatasetVersion
				}
				startKey, endKey := newWalletSpan(0, maxWalletCount)
				for row, err := range transaction.ScanRange(ctx, startKey, endKey, client.ScanOptions{Limit: 1}) {
					if err == nil {
						err = fmt.Errorf("key %q was not written by this benchmark: use a cluster without wallets", row.Key)
					}
					return err
				}
			}
			if config.HistoryDepth != 0 && config.HistoryDepth != record.HistoryDepth {
				return fmt.Errorf("--history-depth is %d, but the data set of this cluster has depth %d, and its balances depend "+
					"on that: omit the flag, or use a cluster without wallets", config.HistoryDepth, record.HistoryDepth)
			}
			if isSequenced := record.Version == sequencedDatasetVersion; isSequenced != (config.API == APISequenced) {
				return fmt.Errorf("--api is %s, but the wallets of this cluster were loaded %s --api sequenced, which has its own "+
					"keys: use a cluster without wallets", config.API, map[bool]string{true: "for", false: "without"}[isSequenced])
			}
			update(&record)
			value, err := json.Marshal(record)
			if err != nil {
				return err
			}
			return transaction.SetValue([]byte(datasetKey), value)
		})
		return err
	})
	return record, err
}

// LoadDataset loads the wallets of config that are absent, as Run does first.
func LoadDataset(ctx context.Context, database *client.Client, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if _, err := prepareDataset(ctx, clientDatabase{database}, config.applyDefaults()); err != nil {
		return fmt.Errorf("load wallets: %w", err)
	}
	return nil
}

// prepareDataset allocates a run id, which is the RunCount of the result, and loads the wallets that are absent.
func prepareDataset(ctx context.Context, database database, config Config) (dataset, error) {
	record, err := updateDataset(ctx, database, config, func(record *dataset) { record.RunCount++ })
	if err != nil || record.WalletCount >= config.WalletCount {
		return record, err
	}
	if config.RangeCount == 0 && config.StoreCount > 0 {
		config.RangeCount = ChooseRangeCount(config.WalletCount, record.HistoryDepth, config.StoreCount, config.RangeSize)
	}
	if record.HistoryDepth == 0 {
		config.OnPhaseProgress(PhaseLoad, 0, config.WalletCount) // The splits may take a while.
	} else {
		config.OnPhaseProgress(PhaseLoadHistory, 0, (config.WalletCount-record.WalletCount)*record.HistoryDepth)
	}
	if err := splitWalletRanges(ctx, database, config); err != nil {
		return record, fmt.Errorf("split into %d ranges: %w", config.RangeCount, err)
	}
	if err := loadHistory(ctx, database, config, record); err != nil {
		return record, fmt.Errorf("load ledger entries: %w", err)
	}
	// A random order spreads the workers over the ranges, and concurrent runs over the chunks.
	chunkCount := int((config.WalletCount + walletsPerLoadChunk - 1) / walletsPerLoadChunk)
	chunkIndexes := rand.New(rand.NewPCG(config.Seed, uint64(record.RunCount))).Perm(chunkCount)
	var loadedCount atomic.Int64
	err = processInParallel(ctx, bulkWorkerCount, chunkCount, func(ctx context.Context, index int) error {
		startID := int64(chunkIndexes[index]) * walletsPerLoadChunk
		endID := min(startID+walletsPerLoadChunk, config.WalletCount)
		err := retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
			return loadChunk(ctx, database, max(startID, record.WalletCount), endID, record)
		})
		if err == nil {
			config.OnPhaseProgress(PhaseLoad, loadedCount.Add(endID-startID), config.WalletCount)
		}
		return err
	})
	if err == nil {
		_, err = updateDataset(ctx, database, config, func(record *dataset) {
			record.WalletCount = max(record.WalletCount, config.WalletCount)
		})
	}
	return record, err
}

func splitWalletRanges(ctx context.Context, database database, config Config) error {
	var keys [][]byte
	for index := int64(1); index < int64(config.RangeCount); index++ {
		keys = append(keys, appendWalletPrefix(nil, index*config.WalletCount/int64(config.RangeCount)))
	}
	if len(keys) == 0 {
		return nil
	}
	timeout := bulkTimeout + time.Duration(len(keys))*splitTimeoutPerRange
	return retryBulkStep(ctx, timeout, func(ctx context.Context) error { return database.SplitRanges(ctx, keys) })
}

// loadChunk creates the absent wallets of [startID, endID), which lies within one chunk. The present wallets of a
// chunk are always a prefix of it, so the last one shows whether a concurrent run has loaded them all.
func loadChunk(ctx context.Context, database database, startID, endID int64, record dataset) error {
	if startID >= endID {
		return nil
	}
	isLoaded, err := hasKey(ctx, database, newBalanceKey(endID-1))
	if isLoaded || err != nil {
		return err
	}
	rows := make([]client.KeyValue, 0, endID-startID)
	for index, key := range newBalanceKeys(startID, endID) {
		balance := record.InitialBalance + sumHistoryAmounts(startID+int64(index), record.HistoryDepth)
		rows = append(rows, client.KeyValue{Key: key, Value: encodeBalance(balance)})
		if record.Version == sequencedDatasetVersion { // A wallet that is in use has a counter.
			rows = append(rows, client.KeyValue{Key: append(appendWalletPrefix(nil, startID+int64(index)), counterMark), Value: encodeBalance(0)})
		}
	}
	return database.LoadRows(ctx, rows, client.LoadOptions{FillCache: true})
}

func hasKey(ctx context.Context, database database, key []byte) (isFound bool, err error) {
	_, err = database.RunTransaction(ctx, func(transaction transaction) (err error) {
		_, isFound, err = transaction.GetValue(ctx, key)
		return err
	})
	return isFound, err
}
