package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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

// slowReads delays each read of a table, and records the highest number of concurrent ones.
type slowReads struct {
	mutex                         sync.Mutex
	delay                         time.Duration
	runningCount, maxRunningCount int
}

func (r *slowReads) setDelay(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.delay = delay
}

func (r *slowReads) addRunningReads(delta int) (delay time.Duration, maxRunningCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount += delta
	r.maxRunningCount = max(r.maxRunningCount, r.runningCount)
	return r.delay, r.maxRunningCount
}

func (r *slowReads) delayRead(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt && engine.IsTableFile(operation.Path) {
		delay, _ := r.addRunningReads(1)
		time.Sleep(delay)
		r.addRunningReads(-1)
	}
	return nil
}

// More reads arrive than a store admits requests, and each needs its own block from a disk that takes 200 ms.
func TestDiskReadsAreBoundedAndDelayNoCachedReadOrWrite(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const rowCount, readerCount, burstCount = 5000, 4, 50
	var disk slowReads
	config := testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	config.ConfigureNode = func(_ *testcluster.Node, nodeConfig *node.Config) {
		nodeConfig.FS, nodeConfig.MemoryLimit = errorfs.Wrap(nodeConfig.FS, errorfs.InjectorFunc(disk.delayRead)), 512<<20
	}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		rows := make([]client.KeyValue, rowCount)
		for index := range rows {
			key := fmt.Appendf(nil, "cold/%05d", index)
			rows[index] = client.KeyValue{Key: key, Value: bytes.Repeat(key, engine.DataBlockSize/len(key))}
		}
		s.Require(s.Client.LoadRows(s.Context, rows, client.LoadOptions{}))
		s.SetValues("value", "cached")
		snapshots := make([]*client.Snapshot, readerCount)
		for index := range snapshots {
			snapshot, err := s.MustNewClient(s.T).OpenSnapshot(s.Context)
			s.Require(err)
			defer snapshot.Close()
			snapshots[index] = snapshot
		}
		// This caches the commit records and the indexes, which the readers would otherwise wait for together.
		for index := 0; index < rowCount; index += 50 {
			_, _, err := snapshots[0].GetValue(s.Context, rows[index].Key)
			s.Require(err)
		}

		disk.setDelay(200 * time.Millisecond)
		var readers sync.WaitGroup
		var readCount atomic.Int64
		for burst := range slices.Chunk(rows, rowCount/burstCount) {
			for index, row := range burst {
				readers.Go(func() {
					switch value, _, err := snapshots[index%readerCount].GetValue(s.Context, row.Key); {
					case err == nil && bytes.Equal(value, row.Value):
						readCount.Add(1)
					case !errors.Is(err, client.ErrOverloaded):
						s.T.Errorf("key=%q has value=%.20q err=%v: expected its value or ErrOverloaded", row.Key, value, err)
					}
				})
			}
			s.RequireDuration(50*time.Millisecond, func() {
				s.SetValues(string(burst[0].Key), "cached")
				s.CheckValues()
			})
		}
		readers.Wait()
		disk.setDelay(0)
		if _, count := disk.addRunningReads(0); count < engine.MaxRandomReadCount || count > 2*engine.MaxRandomReadCount {
			s.T.Errorf("max_running_count=%d: expected about %d", count, engine.MaxRandomReadCount)
		}
		if readCount.Load() < 2048 {
			s.T.Errorf("read_count=%d: expected at least the 2,048 reads that may wait", readCount.Load())
		}
	})
}
