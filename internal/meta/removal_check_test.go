package meta

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRemovalCheckNeedsCurrentAnswersForEveryKey(t *testing.T) {
	var check removalCheck
	records := []*pb.NodeRecord{{NodeId: 7}}
	check.checkStores(records)
	checkID := check.recordHeartbeat(&pb.StoreHeartbeatRequest{}).Id
	checkAnswer := func(id uint64, span *pb.KeySpan, expected bool) {
		t.Helper()
		check.recordHeartbeat(&pb.StoreHeartbeatRequest{RemovalCheckId: id, VacatedSpans: []*pb.KeySpan{span}})
		if isComplete := check.checkStores(records); isComplete != expected {
			t.Fatalf("is_complete=%v after span={%v}: expected %v", isComplete, span, expected)
		}
	}
	checkAnswer(checkID+1, &pb.KeySpan{}, false)
	checkAnswer(checkID, &pb.KeySpan{EndKey: []byte("m")}, false)
	checkAnswer(checkID, &pb.KeySpan{StartKey: []byte("m")}, true)
	records = []*pb.NodeRecord{{NodeId: 7}} // The store has registered again.
	checkAnswer(checkID, &pb.KeySpan{}, false)
	checkAnswer(checkID, &pb.KeySpan{}, false)
}
