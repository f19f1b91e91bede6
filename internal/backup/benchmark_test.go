package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
)

var (
	endpointsFlag = flag.String("endpoints", "", "Meta members of the cluster that TestFillCluster writes to.")
	rowSizeFlag   = flag.Int("row-size", 1016, "Bytes of a row, of which 16 are the key and the others are random.")
	dataSizeFlag  = flag.Int("data-mb", 1000, "Megabytes of all rows.")
)

// TestFillCluster writes the rows for a measurement of `perkv backup` and `perkv restore`.
func TestFillCluster(t *testing.T) {
	if *endpointsFlag == "" {
		t.Skip("set -endpoints to fill a running cluster")
	}
	const keySize, spanCount = 16, 12
	database, err := client.NewClient(t.Context(), client.Config{Endpoints: strings.Split(*endpointsFlag, ",")})
	requireSuccess(t, err)
	defer database.Close()
	formatRowKey := func(spanIndex, rowIndex int) []byte { return fmt.Appendf(nil, "row/%02d/%09d", spanIndex, rowIndex) }
	var splitKeys [][]byte
	for spanIndex := range spanCount {
		splitKeys = append(splitKeys, formatRowKey(spanIndex, 0))
	}
	requireSuccess(t, database.SplitRanges(t.Context(), splitKeys))
	rowCount, valueSize := *dataSizeFlag*1e6 / *rowSizeFlag / spanCount, *rowSizeFlag-keySize
	var workers errgroup.Group
	for spanIndex := range spanCount {
		workers.Go(func() (err error) {
			random := rand.NewChaCha8([32]byte{byte(spanIndex)})
			for rowIndex := 0; rowIndex < rowCount && err == nil; {
				rows := make([]client.KeyValue, min(4<<20 / *rowSizeFlag + 1, rowCount-rowIndex))
				values := make([]byte, len(rows)*valueSize)
				_, _ = random.Read(values) // It never fails.
				for index := range rows {
					rows[index].Key, rows[index].Value = formatRowKey(spanIndex, rowIndex), values[index*valueSize:][:valueSize]
					rowIndex++
				}
				err = database.LoadRows(t.Context(), rows, client.LoadOptions{})
			}
			return err
		})
	}
	requireSuccess(t, workers.Wait())
}
