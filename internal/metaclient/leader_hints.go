package metaclient

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A process that was cut off while every member moved knows only stores. A store rejects MethodGetCluster with an error that names the
// meta leader. One of an earlier release names none.

// hintQueryCount is the number of stores that one refresh of the members queries.
const hintQueryCount = 3

// ServeLeaderHints makes the server of a store respond to requestLeaderHints.
func (c *Client) ServeLeaderHints(server *transport.Server) {
	transport.HandleFunc(server, transport.MethodGetCluster, func(context.Context, *pb.GetClusterRequest, *pb.GetClusterResponse) error {
		err := kv.NewError(pb.Code_CODE_UNAVAILABLE, "a store is not the kind of node that the request needs: expected one of the meta members %v",
			c.listMemberAddresses())
		err.LeaderAddress = c.GetCluster().LeaderAddress
		return err
	})
}

// requestLeaderHints queries a random sample of the nodes that this process has called and that it does not know as members.
func (c *Client) requestLeaderHints() {
	knownAddresses := c.listAddresses()
	addresses := slices.DeleteFunc(c.pool.ListAddresses(), func(address string) bool { return slices.Contains(knownAddresses, address) })
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), hintQueryCount)] {
		peer := c.pool.GetPeer(addresses[index], transport.LaneRequest)
		peer.StartCall(transport.MethodGetCluster, NewClusterRequest(), &pb.GetClusterResponse{}, probeTimeout, func(err error) {
			if err != nil {
				c.adoptMembersOfLeader(kv.ConvertError(err).LeaderAddress)
			}
		})
	}
}
