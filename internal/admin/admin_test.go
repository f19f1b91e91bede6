package admin

import (
	"strings"
	"testing"
)

func TestAmbiguousAddressIsRefusedWithBothIDs(t *testing.T) {
	const address = "store0:7400"
	nodes := []Node{{NodeID: 4, Address: address, State: StateReplaced}, {NodeID: 7, Address: address, State: StateUp}}
	if node, err := FindNode(nodes, address); err == nil || !strings.Contains(err.Error(), "4 (replaced), 7 (up)") {
		t.Errorf("node_id=%d, error=%v: expected a refusal with both ids", node.NodeID, err)
	}
	if node, err := FindNode(nodes, "4"); err != nil || node.NodeID != 4 {
		t.Errorf("node_id=%d, error=%v: expected node_id=4", node.NodeID, err)
	}
}
