package meta

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/oracle"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestClusterOfDataFormat1HasACreationTime(t *testing.T) {
	const bound, newerTS, olderTS, safePoint = 1 << 58, 1 << 57, 1 << 56, 1 << 55
	samples := []*pb.TimestampSample{{Timestamp: olderTS}, {Timestamp: newerTS}}
	for expected, current := range map[kv.Timestamp]*pb.MetaState{
		oracle.GetCreationTimestamp(bound): {OracleBound: bound},
		olderTS:                            {OracleBound: bound, Samples: samples},
		safePoint:                          {OracleBound: bound, Samples: samples, ReadSafePoint: safePoint},
	} {
		if creationTS := estimateCreationTimestamp(state.State{MetaState: current}); creationTS != expected {
			t.Errorf("state={%v} has creation_ts=%d: expected its oldest timestamp, %d", current, creationTS, expected)
		}
	}
}
