package meta

import pb "github.com/perkv/perkv/proto/perkvpb"

// recordMemberZone updates the record of the member that describes itself as reported, if it was restarted with another
// zone. Unlike a store, a member registers only once. Its next probe repeats an update that has failed.
func (l *leader) recordMemberZone(reported *pb.NodeRecord) {
	current := l.getState()
	record := current.GetNode(reported.GetNodeId())
	if record.GetZone() == reported.GetZone() || current.CheckNode(reported.GetNodeId(), true) != nil ||
		record.Address != reported.Address || len(reported.Zone) > maxNameSize {
		return
	}
	registration := &pb.NodeRegistration{Node: record.CloneVT()}
	registration.Node.Zone = reported.Zone
	l.startProposal(&pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: registration}}, func(err error) {
		if err == nil {
			l.server.logger.Info("changed the zone of a meta member", "node_id", record.NodeId, "zone", reported.Zone)
		}
	})
}
