package metaclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// successorWaitTimeout bounds the wait for the endpoints that are no members of the selected cluster, and may belong to its successor.
const successorWaitTimeout = 500 * time.Millisecond

// ClusterTally counts, for each cluster id, the addresses that answer with it. It has several ids if one of the addresses
// runs on the data directory of another cluster.
type ClusterTally map[uint64]int

// SelectCluster returns the most frequent id, or 0 if pendingCount further answers could give another one as many.
func (t ClusterTally) SelectCluster(pendingCount int) (selectedID uint64) {
	highestCount, secondCount := 0, 0
	for clusterID, count := range t {
		secondCount = max(secondCount, min(count, highestCount))
		if count > highestCount {
			selectedID, highestCount = clusterID, count
		}
	}
	if highestCount <= secondCount+pendingCount {
		return 0
	}
	return selectedID
}

// NotInitializedMessage describes an empty meta member that has found no cluster. It cannot tell a new cluster from one
// whose other members are down.
const NotInitializedMessage = "the meta member is not initialized: if the cluster already exists, start its other " +
	"members, or run `perkv recover meta` if their disks are lost; only for a new cluster, run `perkv init`"

type endpointAnswer struct {
	address string
	cluster *pb.GetClusterResponse
	err     error
}

// queryEndpoints returns a channel that receives one answer for each endpoint within connectTimeout.
func queryEndpoints(pool *transport.Pool, endpoints []string) <-chan endpointAnswer {
	pending := make(chan endpointAnswer, len(endpoints))
	for _, address := range endpoints {
		cluster := &pb.GetClusterResponse{}
		pool.GetPeer(address, transport.LaneRequest).StartCall(transport.MethodGetCluster, NewClusterRequest(), cluster,
			connectTimeout, func(err error) { pending <- endpointAnswer{address, cluster, err} })
	}
	return pending
}

// findCluster selects the answer of an endpoint of the cluster with expectedID or, if that is 0, of the cluster that most endpoints
// belong to. Endpoints that are silent for half of the time until ctx ends do not count, nor do those of a cluster that another has
// replaced. It also returns every answer without an error.
func findCluster(
	ctx context.Context, pool *transport.Pool, endpoints []string, expectedID uint64,
) (selected endpointAnswer, usable []endpointAnswer, err error) {
	pending := queryEndpoints(pool, endpoints)
	var answers []endpointAnswer
	var halfTime <-chan time.Time
	successorTimeout := time.After(successorWaitTimeout)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		halfTime = time.After(time.Until(deadline) / 2)
	}
	pendingAddresses := slices.Clone(endpoints)
	for countsPending := true; ; {
		pendingCount := len(pendingAddresses)
		if !countsPending {
			pendingCount = 0
		}
		selectedID := cmp.Or(expectedID, tallyClusters(usable).SelectCluster(pendingCount))
		if index := slices.IndexFunc(usable, func(answer endpointAnswer) bool { return answer.cluster.ClusterId == selectedID }); index >= 0 {
			isForeign := func(address string) bool { return !hasMemberAddress(usable[index].cluster, address) }
			if successorTimeout == nil || !countsPending || !slices.ContainsFunc(pendingAddresses, isForeign) {
				return usable[index], usable, nil
			}
		}
		if len(pendingAddresses) == 0 {
			return selected, nil, newDiscoveryError(answers)
		}
		var next endpointAnswer
		select {
		case next = <-pending:
		case <-halfTime:
			countsPending = false
			continue
		case <-successorTimeout:
			successorTimeout = nil
			continue
		case <-ctx.Done():
			return selected, nil, retry.NewError(ctx, fmt.Sprintf("connect to endpoints %q", endpoints), nil)
		}
		index := slices.Index(pendingAddresses, next.address)
		pendingAddresses = slices.Delete(pendingAddresses, index, index+1)
		switch {
		case next.err != nil:
		case next.cluster.ClusterId == 0:
			next.err = kv.NewError(pb.Code_CODE_NOT_INITIALIZED, NotInitializedMessage)
		default:
			if usable = append(usable, next); expectedID != 0 && next.cluster.ClusterId != expectedID {
				next.err = kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "it belongs to another cluster: cluster_id=%016x: expected %016x",
					next.cluster.ClusterId, expectedID)
			}
		}
		answers = append(answers, next)
	}
}

// hasMemberAddress reports whether address is or was that of a member of cluster.
func hasMemberAddress(cluster *pb.GetClusterResponse, address string) bool {
	return slices.Contains(cluster.FormerMemberAddresses, address) ||
		slices.ContainsFunc(cluster.Members, func(node *pb.NodeAddress) bool { return node.Address == address })
}

// tallyClusters counts answers, except those of a cluster that the cluster of another answer has replaced.
func tallyClusters(answers []endpointAnswer) ClusterTally {
	tally := ClusterTally{}
	for _, answer := range answers {
		tally[answer.cluster.ClusterId]++
	}
	for _, answer := range answers {
		if findSuccessor(answer.cluster, answers) != 0 {
			delete(tally, answer.cluster.ClusterId)
		}
	}
	return tally
}

// findSuccessor returns the id of a cluster in answers that has replaced cluster, or 0.
func findSuccessor(cluster *pb.GetClusterResponse, answers []endpointAnswer) uint64 {
	for _, answer := range answers {
		if kv.IsReplacedBy(cluster, answer.cluster) {
			return answer.cluster.ClusterId
		}
	}
	return 0
}

// newDiscoveryError has CODE_WRONG_CLUSTER only if the endpoints disagree, or most of them are of an unexpected cluster.
func newDiscoveryError(answers []endpointAnswer) error {
	code, summary, foreignCount := pb.Code_CODE_UNAVAILABLE, "no endpoint is a usable meta member", 0
	var details []string
	for _, answer := range answers {
		if answer.err == nil {
			summary, foreignCount = "the endpoints belong to different clusters", len(answers)
			details = append(details, fmt.Sprintf("%s: cluster_id=%016x", answer.address, answer.cluster.ClusterId))
			continue
		}
		prefix := answer.address + ": " // The errors of package transport already start with it.
		details = append(details, prefix+strings.TrimPrefix(answer.err.Error(), prefix))
		switch failureCode := kv.ConvertError(answer.err).Code; failureCode {
		case pb.Code_CODE_WRONG_CLUSTER:
			foreignCount++
		case pb.Code_CODE_PERMISSION_DENIED, pb.Code_CODE_NOT_INITIALIZED:
			code = failureCode
		}
	}
	if 2*foreignCount > len(answers) {
		code = pb.Code_CODE_WRONG_CLUSTER
	}
	slices.Sort(details)
	return kv.NewError(code, "%s: %s", summary, strings.Join(details, "; "))
}
