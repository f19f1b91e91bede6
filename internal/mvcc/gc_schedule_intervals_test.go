package mvcc

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Lock records add weight but no versions, so one retention can have any number of intervals.
func TestSteadyLockRecordsDoNotPostponeAFullPass(t *testing.T) {
	f, puts := newLargeFixture(t)
	var locks []*pb.Mutation
	for _, put := range puts[:largeRowCount/intervalRatio] {
		locks = append(locks, &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_LOCK, Key: put.Key})
	}
	const writeCount, firstTS, stepTS = 2 * maxIntervalCount, 20, 10
	for index := range kv.Timestamp(writeCount) {
		f.write(firstTS+index*stepTS, locks...)
	}
	if !f.garbage.isFullPassDue(&f.statistics, firstTS+writeCount/4*stepTS, false) {
		t.Fatal("no full pass is due, although the writes below the safe point outweigh the range")
	}
}
