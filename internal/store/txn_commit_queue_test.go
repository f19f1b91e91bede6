package store

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A pipelined round ends its turn when it is proposed. If a split voids its command, and another writer then occupies the key,
// commitInQueue calls executeCalls again.
func TestRoundThatIsRepeatedAfterItsTurnLeavesTheQueueUnchanged(t *testing.T) {
	s, key := new(store), []byte("q")
	s.callContext.Store(new(t.Context()))
	newCall := func() *operationsCall {
		return &operationsCall{store: s, keys: [][]byte{key}, queuedKeys: mvcc.QueuedKeys{key}, queuedHash: reservation.HashKey(key)}
	}
	first := newCall()
	s.commitQueues.joinQueue(first)
	round := commitRound{store: s, keys: first.queuedKeys, hash: first.queuedHash, calls: []*operationsCall{first}, hasTurn: true}
	round.finishTurn()
	if err := round.executeCalls(); !kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH) {
		t.Fatalf("error=%v on a store without replicas: expected CODE_RANGE_MISMATCH", err)
	}
	round.finishTurn()
	if isLeader, _ := s.commitQueues.joinQueue(newCall()); !isLeader {
		t.Error("a call waits in the queue although no round has the turn: expected it to run the next round")
	}
}
