package mvcc

import (
	"fmt"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestCheckpointOfManyLocksAllocatesAboutItsSize(t *testing.T) {
	f := newFixture(t)
	var mutations []*pb.Mutation
	for index := range 22_000 { // The pages take just over 4 MiB.
		mutations = append(mutations, newPut(fmt.Sprintf("%0190d", index), ""))
	}
	f.prewrite(newPrewrite(10, mutations...))
	batch := f.newCheckpointBatch()
	defer batch.Close()
	f.addCheckpoint(batch, f.getState())
	if size, capacity := len(batch.Repr()), cap(batch.Repr()); capacity > size+size/8 {
		t.Fatalf("the batch has size=%d capacity=%d: expected at most an eighth more", size, capacity)
	}
}
