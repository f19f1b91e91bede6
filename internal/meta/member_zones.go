package meta

import pb "github.com/perkv/perkv/proto/perkvpb"

// updateMemberRecord updates the record of the member that describes itself as reported, if it was restarted with another
// zone or HTTP address. Unlike a store, a member registers only once. Its next probe repeats an update that has failed.
func (l *leader) updateMemberRecord(reported *pb.NodeRecord) {
	current := l.getState()
	record := current.GetNode(reported.GetNodeId())
	isCurrent := record.GetZone() == reported.GetZone() && record.GetHttpAddress() == reported.GetHttpAddress()
	if isCurrent || current.CheckNode(reported.GetNodeId(), true) != nil ||
		record.Address != reported.Address || max(len(reported.Zone), len(reported.HttpAddress)) > maxNameSize {
		return
	}
	registration := &pb.NodeRegistration{Node: record.CloneVT()}
	registration.Node.Zone, registration.Node.HttpAddress = reported.Zone, reported.HttpAddress
	l.startProposal(&pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: registration}}, func(err error) {
		if err == nil {
			l.server.logger.Info("updated the record of a meta member", "node_id", record.NodeId, "zone", reported.Zone, "http_address", reported.HttpAddress)
		}
	})
}
