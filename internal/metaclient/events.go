package metaclient

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// finalReportTimeout bounds the delay that the report of slow calls adds to Close.
const finalReportTimeout = 200 * time.Millisecond

// SetName sets the name under which the client reports its load and its slow calls.
func (c *Client) SetName(name string) { c.name.Store(&name) }

// recordOracleWait records the wait for timestamps of leader since start.
func (c *Client) recordOracleWait(ctx context.Context, leader *member, start event.Instant) {
	c.pool.Events.RecordWait(ctx, event.StageOracle, event.Node{Address: leader.address}, start)
}

// takeReport returns the events and the load since its previous call, or nil. A store reports with its heartbeats instead.
func (c *Client) takeReport() *pb.EventReport {
	c.pool.Events.RecordRoundTrip(c.GetRoundTripTime())
	if c.pool.Events.GetNode() != (event.Node{}) {
		return nil
	}
	report, calls := c.pool.Events.TakeReport(), c.Load.TakeCounts()
	if report == nil && len(calls) == 0 {
		return nil
	}
	if report == nil {
		report = &pb.EventReport{}
	}
	report.Load = &pb.ClientLoad{Calls: calls}
	if name := c.name.Load(); name != nil {
		report.Load.Name = *name
	}
	return report
}

// queryWithReport sends report, which may be nil, to the member at address with a request for the cluster. After a failure the events
// are sent again later. The load is not, because the member may have counted it.
func (c *Client) queryWithReport(
	ctx context.Context, address string, report *pb.EventReport, cluster *pb.GetClusterResponse,
) error {
	request := NewClusterRequest()
	request.EventReport = report
	err := c.newMember(address).peer.Call(ctx, transport.MethodGetCluster, request, cluster, probeTimeout)
	if err != nil {
		c.pool.Events.RestoreReport(report)
	}
	return err
}

// SendFinalReport ends the recording of events, and makes one short attempt to report those that are left, if any.
func (c *Client) SendFinalReport() {
	c.pool.Events.Close()
	if report := c.takeReport(); len(report.GetEvents()) > 0 {
		ctx, cancel := context.WithTimeout(c.lifetime, finalReportTimeout)
		defer cancel()
		_ = c.queryWithReport(ctx, c.leader.Load().address, report, &pb.GetClusterResponse{}) // Only history is lost.
	}
}

// CallAnyMember sends a request that every member serves. It tries the presumed leader, and then the others, until ctx ends.
func (c *Client) CallAnyMember(ctx context.Context, method transport.Method, request, response transport.Message) error {
	for {
		var err error
		for _, address := range append([]string{c.leader.Load().address}, c.listAddresses()...) {
			retry.ResetResponse(response)
			if err = c.pool.GetPeer(address, transport.LaneBulk).Call(ctx, method, request, response, callTimeout); err == nil || !IsTransient(err) {
				return err
			}
		}
		if retry.Sleep(ctx, maximumBackoff) != nil {
			return retry.NewError(ctx, "call a meta member", err)
		}
	}
}
