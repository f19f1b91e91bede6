package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// On a slow link, the upload between two failures takes longer than the timeout.
func TestOutageTimerRestartsWhileTheRangeHasALeader(t *testing.T) {
	newRedirect := func(leaderID kv.NodeID, term uint64) error {
		return &pb.Error{Code: pb.Code_CODE_NOT_LEADER, Routes: []*pb.RangeRoute{{LeaderNodeId: leaderID, Term: term}}}
	}
	for name, test := range map[string]struct {
		secondFailure error
		isOutage      bool
	}{
		"new leader":  {newRedirect(5, 8), false},
		"timeout":     {transport.ErrTimeout, false},
		"overload":    {kv.NewError(pb.Code_CODE_OVERLOADED, "overloaded"), false},
		"same leader": {newRedirect(4, 7), true},
		"no leader":   {newRedirect(0, 8), true},
		"unreachable": {kv.NewError(pb.Code_CODE_NOT_SENT, "connection refused"), true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx := WithOutageTimeout(t.Context(), time.Second)
			var timer outageTimer
			if err := timer.recordFailure(ctx, nil, newRedirect(4, 7)); err != nil {
				t.Fatalf("%s: the first failure yields %v: expected nil", name, err)
			}
			time.Sleep(2 * time.Second)
			if err := timer.recordFailure(ctx, nil, test.secondFailure); (err != nil) != test.isOutage {
				t.Errorf("%s: the second failure yields %v: expected is_outage=%t", name, err, test.isOutage)
			}
		})
	}
}
