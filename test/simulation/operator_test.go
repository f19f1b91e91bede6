package simulation

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// awaitedMemberPattern matches the id and the address in the health error of a member that waits for another.
var awaitedMemberPattern = regexp.MustCompile(`waits for member (\d+) at (\S+),`)

// wipeNode empties the disk of n, which the operator may then declare lost.
func (s *simulation) wipeNode(n *testcluster.Node) {
	s.updateNode(n, func(state *nodeFaults) { state.nodeID, state.wasWiped = 0, true })
	n.WipeDisk()
}

// declareWipedMembersLost runs the command that a member's health error names, if it is for a member with a wiped disk.
func (s *simulation) declareWipedMembersLost() {
	members := s.cluster.ListMetaMembers()
	for _, waiting := range members {
		match := awaitedMemberPattern.FindStringSubmatch(fmt.Sprint(waiting.CheckHealth()))
		for _, awaited := range members {
			var wasWiped bool
			s.updateNode(awaited, func(state *nodeFaults) { wasWiped = state.wasWiped })
			if match == nil || awaited.Address != match[2] || !wasWiped {
				continue
			}
			nodeID, _ := strconv.ParseUint(match[1], 10, 32) // The pattern admits only digits.
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			err := (&admin.Session{Connection: s.cluster.Admin}).DeclareMemberLost(ctx, kv.NodeID(nodeID))
			cancel()
			s.cluster.Logger.Warn("simulation: declare a member lost", "node_id", nodeID, "error", err)
		}
	}
}

// declareCorruptStoresLost runs the command that the status names for a store whose corrupt disk keeps it from serving.
func (s *simulation) declareCorruptStoresLost() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := s.cluster.GetStatus(ctx)
	if err != nil {
		return
	}
	problems := strings.Join(status.Problems, "\n")
	for _, n := range s.cluster.ListStores() {
		var hasBadDisk bool
		s.updateNode(n, func(state *nodeFaults) { hasBadDisk = state.hasBadDisk })
		for _, store := range status.Stores {
			if hasBadDisk && store.Address == n.Address && strings.Contains(problems, fmt.Sprintf("declare-lost %d`", store.NodeId)) {
				err := (&admin.Session{Connection: s.cluster.Admin}).DeclareNodeLost(ctx, store.NodeId)
				s.cluster.Logger.Warn("simulation: declare a store lost", "node_id", store.NodeId, "error", err)
			}
		}
	}
}
