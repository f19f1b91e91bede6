package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/scenario"
	"github.com/perkv/perkv/internal/testcluster"
)

// flipBitInValue stops n, which flushes, and flips a bit of value in each table that holds it.
func flipBitInValue(s *scenario.Scenario, n *testcluster.Node, value []byte) {
	s.Require(n.Stop())
	disk := n.CopyDisk()
	for _, entry := range listDamages(s, disk, "/data") {
		if entry.isRemoval && path.Ext(entry.path) == ".sst" {
			content, err := disk.UnsafeGetFileDataBuffer(entry.path)
			s.Require(err)
			if offset := bytes.Index(content, value[100:132]); offset >= 0 {
				file, err := disk.OpenReadWrite(entry.path, "")
				s.Require(err)
				_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
				s.Require(errors.Join(err, file.Sync(), file.Close()))
			}
		}
	}
	n.RestoreDisk(disk)
}

func TestBitFlipsInTwoRangesOnTwoStoresRetireNoNodeID(t *testing.T) {
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SplitRanges("b", "c")
		values, random := map[string][]byte{}, rand.NewChaCha8([32]byte{})
		for _, key := range []string{"a1", "a2", "a3", "b1", "c1", "c2", "c3"} {
			values[key] = make([]byte, 64<<10)
			_, _ = random.Read(values[key])
			s.SetValues(string(values[key]), key)
		}
		s.Require(s.CheckAllRanges(s.Context))
		stores := s.ListStores()
		listNodeIDs := func() []uint32 { return []uint32{s.FindNodeID(stores[0]), s.FindNodeID(stores[1])} }
		expectedIDs := listNodeIDs()
		flipBitInValue(s, stores[0], values["a2"])
		flipBitInValue(s, stores[1], values["c2"])
		s.Require(errors.Join(stores[0].Start(), stores[1].Start(), s.WaitUntilHealthy(s.Context)))
		for s.CheckAllRanges(s.WithTimeout(20*time.Second)) != nil { // It reads the damaged blocks.
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		if nodeIDs := listNodeIDs(); !slices.Equal(nodeIDs, expectedIDs) || !corruptionReport.MatchString(s.GetLogs(1<<20)) {
			s.T.Fatalf("node_ids=%v: expected %v, and a report of corruption", nodeIDs, expectedIDs)
		}
	})
}

func TestFullDiskReleasesTheDataOfARetiredID(t *testing.T) {
	scenario.Run(t, testcluster.Config{StoreCount: 3}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		damaged := s.ListStores()[0]
		formerPath := fmt.Sprint("/data/node-", s.FindNodeID(damaged))
		s.Require(damaged.Stop())
		damaged.RestoreDisk(copyWithDamage(s, damaged.CopyDisk(), fileDamage{path: formerPath + "/engine", isRemoval: true}))
		damaged.SetDiskFull(true)
		s.Require(damaged.Start())
		for err := error(nil); err == nil; _, err = damaged.CopyDisk().Stat(formerPath) {
			s.Require(s.Context.Err())
			time.Sleep(time.Second)
		}
		damaged.SetDiskFull(false)
	})
}
