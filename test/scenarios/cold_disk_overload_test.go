package scenarios

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Each call needs its own block, and they arrive three times as fast as the disk reads blocks.
func TestOverloadedDiskServesCallersThatStillWait(t *testing.T) {
	testtier.RequireIntegration(t)
	const (
		readDelay, timeout           = 400 * time.Millisecond, 2 * time.Second
		warmupDuration, loadDuration = 3 * time.Second, 5 * time.Second
		diskInterval                 = readDelay / engine.MaxRandomReadCount
		callCount                    = int(3 * loadDuration / diskInterval)
	)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "cold/%05d", index) }
	for name, call := range map[string]func(context.Context, *client.Client, []byte) error{
		"reads": func(ctx context.Context, database *client.Client, key []byte) error {
			snapshot, err := database.OpenSnapshot(ctx)
			if err == nil {
				defer snapshot.Close()
				_, _, err = snapshot.GetValue(ctx, key)
			}
			return err
		},
		"batches": func(ctx context.Context, database *client.Client, key []byte) error {
			_, err := database.ExecuteBatch(ctx, client.RequireKey(key))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var disk slowReads
			config := testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
			config.ConfigureNode = func(_ *testcluster.Node, nodeConfig *node.Config) {
				nodeConfig.FS, nodeConfig.MemoryLimit = errorfs.Wrap(nodeConfig.FS, errorfs.InjectorFunc(disk.delayRead)), 512<<20
			}
			scenario.Run(t, config, func(s *scenario.Scenario) {
				var rows []client.KeyValue
				value, padding := make([]byte, 2048), make([]byte, engine.DataBlockSize) // The version cache holds neither.
				for index := range callCount {
					rows = append(rows, client.KeyValue{Key: formatKey(index), Value: value},
						client.KeyValue{Key: append(formatKey(index), '+'), Value: padding})
				}
				s.Require(s.Client.LoadRows(s.Context, rows, client.LoadOptions{}))
				for index := 0; index < callCount; index += 50 { // This caches the indexes.
					s.RequireValueAt(string(formatKey(index))+"+", s.GetTimestamp(), string(padding))
				}
				disk.setDelay(readDelay)
				var callers sync.WaitGroup
				var successCount atomic.Int64
				startTime := time.Now()
				for index := range callCount {
					callers.Go(func() {
						ctx, cancel := context.WithTimeout(s.Context, timeout)
						defer cancel()
						err := call(ctx, s.Client, formatKey(index))
						if elapsed := time.Since(startTime); err == nil && elapsed > warmupDuration && elapsed <= loadDuration {
							successCount.Add(1)
						}
					})
					time.Sleep(diskInterval / 3)
				}
				callers.Wait()
				disk.setDelay(0)
				capacity := int64((loadDuration - warmupDuration) / diskInterval)
				s.T.Logf("success_count=%d capacity=%d", successCount.Load(), capacity)
				if successCount.Load() < capacity*85/100 {
					s.T.Errorf("success_count=%d: expected at least 85%% of capacity=%d", successCount.Load(), capacity)
				}
			})
		})
	}
}
