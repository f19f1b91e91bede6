package meta

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// After an unverified start, the disks of all members may be old. The leader then issues no timestamp, hold or id, and sends
// the stores no safe point and no log position, until as many stores as a range's quorum have found its log current. No range
// serves with fewer. An empty store has no record to compare, and cannot count, because it gets no id until then.

// listUnconfirmingStores returns nil once the start is confirmed, and otherwise the stores that may still confirm it. A start
// counts as confirmed too if no such store is left.
func (m *member) listUnconfirmingStores() (nodeIDs []kv.NodeID) {
	if len(m.listUnverifiedStarts()) == 0 {
		return nil
	}
	current, answerCount := m.getNewestState(), 0
	for store := range current.ListStores() {
		if m.isConfirmedByStore(store.NodeId) {
			if answerCount++; answerCount >= current.GetWitnessQuorum(len(current.Nodes)) {
				return nil
			}
		} else if current.GetPosition(store.NodeId) != nil && !current.IsNodeLost(store.NodeId) {
			nodeIDs = append(nodeIDs, store.NodeId)
		}
	}
	return nodeIDs
}

// checkStartConfirmation returns a transient error until the start is confirmed.
func (m *member) checkStartConfirmation() error {
	nodeIDs := m.listUnconfirmingStores()
	if len(nodeIDs) == 0 {
		return nil
	}
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no transaction can start and no node can join, because too few stores have "+
		"confirmed that the disk of the restarted meta member %d is current: start the stores %v with their data directories, "+
		"or run `perkv node declare-lost` for each whose disk is lost for good", m.nodeID, nodeIDs[:min(len(nodeIDs), maxNamedCount)])
}

func (m *member) waitForStartConfirmation(ctx context.Context) error {
	for len(m.listUnconfirmingStores()) > 0 {
		if err := retry.Sleep(ctx, maxWitnessInterval); err != nil {
			return err
		}
	}
	return nil
}

// requireConfirmedStart is requireWitnesses for a request whose effect an old state would repeat or contradict.
func requireConfirmedStart[Request, Response any](
	s *Server, serve func(*leader, context.Context, *Request, *Response) error,
) serveFunc[Request, Response] {
	return requireWitnesses(s, func(l *leader, ctx context.Context, request *Request, response *Response) error {
		if err := l.checkStartConfirmation(); err != nil {
			return err
		}
		return serve(l, ctx, request, response)
	})
}
