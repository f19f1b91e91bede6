package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// updateFenceRecord returns the record of the store nodeID, after an update with record unless that is nil.
func updateFenceRecord(s *scenario.Scenario, nodeID kv.NodeID, record *pb.FenceRecord) *pb.FenceRecord {
	response := &pb.UpdateFencesResponse{}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodUpdateFences, &pb.UpdateFencesRequest{NodeId: nodeID, Record: record}, response))
	return response.Record
}

// A stop record stays on the disk, and only the version of the fence record invalidates it. A recovery deletes the fence records.
func TestStopRecordFromBeforeARecoveryOfMetaProvesNothing(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		holder, damaged, lagging := findReplicaStores(s)
		holderID, damagedID := s.FindNodeID(holder), s.FindNodeID(damaged)
		s.Require(damaged.Stop())
		stoppedVersion := updateFenceRecord(s, damagedID, nil).Version
		s.Require(damaged.Start())
		s.Require(s.WaitUntilHealthy(s.Context))
		for _, member := range s.ListMetaMembers()[:2] {
			member.WipeDisk()
		}
		s.RestartNodes(s.ListMetaMembers()[:2]...)
		s.RecoverMeta()
		s.Require(s.WaitUntilHealthy(s.Context))

		s.Require(s.TransferLeader(s.Context, []byte("a"), holderID))
		lagging.Kill()
		time.Sleep(2 * time.Second) // The other stores fence it.
		dropHeartbeats(s)
		// These updates stand for later fences and restarts. The low 32 bits of a version count the updates since the recovery.
		for record := updateFenceRecord(s, damagedID, nil); uint64(uint32(record.GetVersion())) < stoppedVersion; {
			record = updateFenceRecord(s, damagedID, record)
		}
		oldDisk := damaged.CopyDisk()
		s.SetValues("new", "a")
		holder.Kill()
		damaged.RestoreDisk(oldDisk)
		s.Network.SetFilter(nil)
		s.RestartNodes(damaged, lagging)
		requireUnavailableKey(s, "a")
		s.Require(holder.Start())
	})
}

// The next start of a store takes its pending peers from its fence record, which a recovery deletes.
func TestStoreRecordsItsPendingPeersAgainAfterARecoveryOfMeta(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		absent, restarted, _ := findReplicaStores(s)
		absentID, restartedID := s.FindNodeID(absent), s.FindNodeID(restarted)
		absent.Kill()
		s.RestartNodes(restarted)
		waitForPendingPeer := func() {
			s.Require(retry.WaitUntil(s.Context, func() error {
				if record := updateFenceRecord(s, restartedID, nil); !slices.Contains(record.GetPendingNodeIds(), absentID) {
					return fmt.Errorf("record=%v: expected %d in pending_node_ids", record, absentID)
				}
				return nil
			}))
		}
		waitForPendingPeer()
		time.Sleep(15 * time.Second) // The store fences the absent one, after which its record no longer changes.
		for _, member := range s.ListMetaMembers()[:2] {
			member.WipeDisk()
		}
		s.RestartNodes(s.ListMetaMembers()[:2]...)
		s.RecoverMeta()
		waitForPendingPeer()
		s.Require(absent.Start())
	})
}
