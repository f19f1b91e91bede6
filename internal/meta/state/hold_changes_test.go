package state

import (
	"strconv"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestDelayedHoldChangeHasNoEffectAfterItsSuccessorIsPruned(t *testing.T) {
	const oracleBound = 1 << 20
	current := State{&pb.MetaState{OracleBound: oracleBound}}
	changeHold := func(name string, requestTS kv.Timestamp, hold *pb.HoldRecord) error {
		draft := current.NewDraft(0, 0)
		current = draft.State
		return draft.changeHold(&pb.HoldChange{Name: name, RequestTs: requestTS, Hold: hold})
	}
	if err := changeHold("report", 2, &pb.HoldRecord{Name: "report"}); err != nil {
		t.Fatal(err)
	}
	for index := range maxHoldChangeCount {
		if err := changeHold(strconv.Itoa(index), kv.Timestamp(3+index), nil); err != nil {
			t.Fatal(err)
		}
	}
	if len(current.HoldChanges) != maxHoldChangeCount {
		t.Fatalf("the state has %d changes: expected %d", len(current.HoldChanges), maxHoldChangeCount)
	}
	for requestTS, code := range map[kv.Timestamp]pb.Code{
		1: pb.Code_CODE_WRITE_CONFLICT, oracleBound + 1: pb.Code_CODE_FUTURE_TIMESTAMP,
	} {
		if err := changeHold("report", requestTS, nil); !kv.HasCode(err, code) || len(current.Holds) != 1 {
			t.Errorf("request_ts=%d: error %v, holds=%v: expected %s and the hold", requestTS, err, current.Holds, code)
		}
	}
}
