package localcluster

import (
	"context"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestProbeSelectsTheSuccessorOfAReplacedStore(t *testing.T) {
	testtier.RequireIntegration(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := testcluster.StartLoopback(t, testcluster.Config{MetaCount: 1, StoreCount: 3})
	store := cluster.ListStores()[0]
	replacedID, err := cluster.GetNodeID(ctx, store)
	if err != nil {
		t.Fatal(err)
	}
	if err := store.Stop(); err != nil {
		t.Fatal(err)
	}
	store.WipeDisk()
	store.SetDiskFull(true) // Blocks the rebuild, so that the status keeps listing replacedID.
	if err := store.Start(); err != nil {
		t.Fatal(err)
	}
	node := &Node{Name: store.Name, Address: store.Address}
	s := &starter{cluster: &Cluster{Endpoints: cluster.Endpoints, Nodes: []*Node{node}}}
	for err = s.probeCluster(ctx); err != nil || node.NodeID == replacedID; err = s.probeCluster(ctx) {
		if retry.Sleep(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("node_id=%d, error=%v: expected the successor of node_id=%d", node.NodeID, err, replacedID)
		}
	}
	if status, err := cluster.GetStatus(ctx); err != nil || len(status.Stores) != 4 {
		t.Errorf("stores=%v, error=%v: expected 4, including the replaced one", status.GetStores(), err)
	}
}
