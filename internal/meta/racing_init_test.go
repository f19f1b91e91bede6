package meta

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A member closes its connections when it joins a cluster. The slow link keeps a probe of the first founder, and the call that waits
// for that probe, in flight at that time.
func TestInitThatLosesRaceReportsExistingCluster(t *testing.T) {
	for delay := time.Duration(0); delay <= 400*time.Millisecond; delay += 80 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 4, func(c *testCluster) {
				c.network.SetLink("meta3", "meta0", simnet.Link{Latency: 250 * time.Millisecond})
				time.Sleep(time.Second)
				results := make(chan error)
				for _, m := range c.members[1:3] {
					go func() { results <- m.callMethod(transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}) }()
					time.Sleep(delay)
				}
				firstError, secondError := <-results, <-results
				if firstError != nil {
					firstError, secondError = secondError, firstError
				}
				if firstError != nil || !kv.HasCode(secondError, pb.Code_CODE_KEY_EXISTS) {
					c.Errorf("errors=(%v, %v), expected nil and CODE_KEY_EXISTS", firstError, secondError)
				}
			})
		})
	}
}
