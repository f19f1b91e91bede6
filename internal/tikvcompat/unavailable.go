package tikvcompat

import (
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxProbeCount bounds the commands that keep retrying a range whose replicas have all failed. The protocol has no
// cancellation, so abandoned commands would otherwise take the CPU time of all others.
const maxProbeCount = 128

// refusalDelay paces the other commands, because client-go repeats one after 2 ms.
const refusalDelay = 200 * time.Millisecond

var errRangeUnavailable = kv.NewError(pb.Code_CODE_UNAVAILABLE, "no replica of the range has answered as its leader")

// probeLimiter counts those commands. Its zero value is ready.
type probeLimiter struct {
	mutex         sync.Mutex
	probeCount    int
	countsByRange map[kv.RangeID]int
}

// addProbe always admits the first command for a range, because only a success shows that the range has recovered.
func (l *probeLimiter) addProbe(rangeID kv.RangeID) (isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.probeCount >= maxProbeCount && l.countsByRange[rangeID] > 0 {
		return false
	}
	if l.countsByRange == nil {
		l.countsByRange = map[kv.RangeID]int{}
	}
	l.probeCount++
	l.countsByRange[rangeID]++
	return true
}

func (l *probeLimiter) removeProbe(rangeID kv.RangeID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.probeCount--
	if l.countsByRange[rangeID]--; l.countsByRange[rangeID] == 0 {
		delete(l.countsByRange, rangeID)
	}
}

// admitCommand returns the answer to request if it is refused. Otherwise the caller calls release after the command.
func (l *probeLimiter) admitCommand(router *routing.Router, request *commandRequest) (release func(), refusal *commandResponse) {
	key := getFirstKey(request)
	route := router.GetCachedRoute(key)
	if key == nil || route == nil || !route.IsFailing() {
		return func() {}, nil
	}
	if l.addProbe(route.Range.RangeId) {
		return func() { l.removeProbe(route.Range.RangeId) }, nil
	}
	regionError, _ := convertError(nil, errRangeUnavailable)
	refusal = &commandResponse{}
	switch {
	case request.GetBatchGet() != nil:
		refusal.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{BatchGet: &kvrpcpb.BatchGetResponse{RegionError: regionError}}
	case request.GetPrewrite() != nil:
		refusal.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{Prewrite: &kvrpcpb.PrewriteResponse{RegionError: regionError}}
	case request.GetScan() != nil:
		refusal.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{Scan: &kvrpcpb.ScanResponse{RegionError: regionError}}
	default:
		refusal.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{Get: &kvrpcpb.GetResponse{RegionError: regionError}}
	}
	return nil, refusal
}

// getFirstKey returns a key of a read or a prewrite, and nil for the commands that finish a transaction.
func getFirstKey(request *commandRequest) []byte {
	switch {
	case len(request.GetBatchGet().GetKeys()) > 0:
		return request.GetBatchGet().Keys[0]
	case len(request.GetPrewrite().GetMutations()) > 0:
		return request.GetPrewrite().Mutations[0].Key
	case request.GetScan() != nil && !request.GetScan().Reverse:
		return request.GetScan().StartKey
	}
	return request.GetGet().GetKey()
}
