package meta

import (
	"errors"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestAliasesOfOneMemberConfirmItsClusterOnce(t *testing.T) {
	const clusterID, ownToken = 7, 1
	member := &pb.ProbeMemberResponse{ClusterId: clusterID, Member: &pb.NodeRecord{Address: "foreign:7400", RegistrationToken: 2}}
	cluster := &pb.GetClusterResponse{ClusterId: clusterID, Members: []*pb.NodeAddress{{Address: "foreign:7400"}}}
	aliases := []probe{{"alias:7400", member, nil}, {"foreign:7400", member, nil}}
	if err := checkJoinAddresses(cluster, aliases, ownToken); err != nil {
		t.Errorf("a join list of one member gave %v: expected a success", err)
	}
	if checkJoinAddresses(cluster, append(aliases, probe{"silent:7400", nil, errors.New("refused")}), ownToken) == nil {
		t.Error("two addresses of one member outvoted a silent address: expected an error")
	}
}
