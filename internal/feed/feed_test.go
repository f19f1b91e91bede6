package feed_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBacklogBeyondTheSortSpaceIsReadInShorterIntervals(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, database := t.Context(), cluster.MustNewClient(t)
		requireNoError(t, database.SplitRanges(ctx, [][]byte{[]byte("010"), []byte("050")}))
		afterTS, err := cluster.Admin.Meta.GetTimestamps(ctx, 1000)
		requireNoError(t, err)
		afterTS += 999 // The lengths of the intervals then lead out of the band.
		var expected, actual []string
		var untilTS client.Timestamp
		for index := range 60 {
			keyCount := 5
			if index == 20 { // This commit alone exceeds the memory limit. A pause follows it.
				keyCount = 200
			}
			untilTS, err = database.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
				for keyIndex := range keyCount {
					err = errors.Join(err, transaction.SetValue(fmt.Appendf(nil, "%03d", index+keyIndex), make([]byte, 50)))
				}
				return err
			})
			requireNoError(t, err)
			for keyIndex := range keyCount {
				expected = append(expected, fmt.Sprintf("%03d@%d", index+keyIndex, untilTS))
			}
			if index == 20 {
				time.Sleep(5 * time.Second)
			}
		}

		changeFeed, err := feed.NewFeed(cluster.Admin.Router, cluster.Admin.Meta, feed.Config{MemoryLimit: 8 << 10, SpillLimit: -1})
		requireNoError(t, err)
		batchCount := 0
		requireNoError(t, changeFeed.Watch(ctx, afterTS, uint64(untilTS), func(batch feed.Batch) error {
			for _, change := range batch.Changes {
				actual = append(actual, fmt.Sprintf("%s@%d", change.Key, change.CommitTS))
			}
			if batchCount++; kv.IsForeignTimestamp(batch.ResolvedTS, kv.OriginalBand) {
				t.Errorf("resolved_ts=%#x: expected a cursor in the band of the cluster", batch.ResolvedTS)
			}
			return nil
		}))
		if !slices.Equal(actual, expected) || batchCount < 4 || batchCount > 60 {
			t.Fatalf("%d batches have %d changes: expected the %d changes in order, in 4 to 60 batches", batchCount, len(actual), len(expected))
		}
	})
}
