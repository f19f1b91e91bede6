package tikv

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestLargestTimestampBatchOfThePDClientIsServed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const count = 20_000
	f := newFixture(t, testcluster.Config{})
	stream, err := pdpb.NewPDClient(f.connectFrontEnd()).Tso(f.ctx)
	f.requireSuccess(err)
	previousTS := f.getTimestamp()
	f.requireSuccess(stream.Send(&pdpb.TsoRequest{Count: count}))
	response, err := stream.Recv()
	f.requireSuccess(err)
	lastTS, nextTS := oracle.ComposeTS(response.Timestamp.Physical, response.Timestamp.Logical), f.getTimestamp()
	if response.Timestamp.Logical < count-1 || lastTS-count < previousTS || nextTS <= lastTS {
		t.Fatalf("the response is %v: expected %d timestamps of one millisecond in (%d, %d)", response, count, previousTS, nextTS)
	}
}
