package client_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// A call that needs many stores must not detect their silence one after another.
func TestCallsAcrossASilentZoneWaitForItOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	const storeCount, rangeCount, rowsPerRange, maxDuration = 12, 24, 48, 2 * time.Second
	selectZone := func(n *testcluster.Node) string {
		index, _ := strconv.Atoi(strings.TrimLeft(n.Name, "abcdefghijklmnopqrstuvwxyz-"))
		return strconv.Itoa(index % 3)
	}
	config := testcluster.Config{StoreCount: storeCount, ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		config.Zone = selectZone(n)
	}}
	runWithCluster(t, config, func(f *fixture) {
		var splitKeys [][]byte
		var operations []client.Operation
		for rangeIndex := range rangeCount {
			splitKeys = append(splitKeys, fmt.Appendf(nil, "r%02d", rangeIndex))
			for rowIndex := range rowsPerRange {
				operations = append(operations, client.SetValue(fmt.Appendf(nil, "r%02d%04093d", rangeIndex, rowIndex), nil))
			}
		}
		f.requireSuccess(f.client.SplitRanges(f.ctx, splitKeys))
		time.Sleep(30 * time.Second) // Replicas and leaders spread.
		scanRows := func() { f.collectRows(f.openSnapshot(), "", "", client.ScanOptions{}) }
		scanRowsInReverse := func() {
			snapshot, err := f.client.OpenSnapshot(f.ctx)
			f.requireSuccess(err)
			defer snapshot.Close()
			f.collectRows(snapshot, "", "", client.ScanOptions{Reverse: true})
		}
		scanRows() // Each scan caches the leaders in its own client.
		scanRowsInReverse()
		for _, store := range f.cluster.ListStores() {
			if selectZone(store) == "0" {
				store.CutPower(100)
			}
		}
		time.Sleep(5 * time.Second)
		commitBatch := func() {
			newClient, err := f.cluster.NewClient(f.ctx, "new client")
			f.requireSuccess(err)
			_, err = newClient.ExecuteBatch(f.ctx, operations...)
			f.requireSuccess(err)
		}
		for _, call := range []struct {
			name string
			run  func()
		}{{"scan", scanRows}, {"reverse scan", scanRowsInReverse}, {"large commit", commitBatch}} {
			startTime := time.Now()
			call.run()
			if duration := time.Since(startTime); duration > maxDuration {
				f.Errorf("the %s took %v: expected at most %v", call.name, duration, maxDuration)
			}
		}
	})
}
