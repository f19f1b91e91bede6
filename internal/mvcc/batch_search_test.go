package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	testAnchor    = "anchor"
	groupInterval = 1000 // Between the commit timestamps of two groups.
)

func (f *fixture) commitGroup(kind pb.MutationKind, commitTS kv.Timestamp, batchIDs ...kv.Timestamp) {
	request := newPrewrite(commitTS-1, &pb.Mutation{Kind: kind, Key: []byte(testAnchor)})
	request.BatchIds = batchIDs
	f.prewrite(request)
	f.commit(listKeys(request.Mutations), commitTS-1, commitTS)
}

// resolveBatch takes the two steps of a store, calls afterSearch between them, and does not apply the effects.
func (f *fixture) resolveBatch(batchID kv.Timestamp, afterSearch func()) *pb.ResolveBatchResponse {
	request, response := &pb.ResolveBatchRequest{AnchorKey: []byte(testAnchor), BatchId: batchID}, new(pb.ResolveBatchResponse)
	search, err := f.SearchBatchCommit(request, response)
	requireNoError(f.t, err)
	if afterSearch(); response.CommitTs == 0 {
		_, err = f.EvaluateBatchResolution(new(Effects), request, search, response)
		requireNoError(f.t, err)
	}
	return response
}

func TestBatchSearchFindsEveryCommitHoweverLate(t *testing.T) {
	testtier.RequireIntegration(t)
	const groupCount = 6000
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	expectedCommitTS := map[kv.Timestamp]kv.Timestamp{}
	var batchIDs []kv.Timestamp
	checkRandomID := func() {
		batchID := batchIDs[random.IntN(len(batchIDs))]
		if r := f.resolveBatch(batchID, func() {}); r.CommitTs != expectedCommitTS[batchID] || r.CommitTs != 0 && r.Sequence != 1 {
			t.Fatalf("batch_id=%d has {%v}: expected commit_ts=%d and sequence=1", batchID, r, expectedCommitTS[batchID])
		}
	}
	for group := range uint64(groupCount) {
		commitTS := (group + 1) * groupInterval
		batchID := commitTS - 2
		if random.IntN(20) == 0 { // An id that is up to 2,000 groups old.
			batchID -= random.Uint64N(min(group+1, 2000))*groupInterval + 10 + group%900
		}
		if expectedCommitTS[batchID] != 0 {
			continue
		}
		kind := []pb.MutationKind{pb.MutationKind_MUTATION_KIND_PUT, pb.MutationKind_MUTATION_KIND_LOCK}[random.IntN(2)]
		f.commitGroup(kind, commitTS, commitTS-3, batchID)
		expectedCommitTS[batchID], batchIDs = commitTS, append(batchIDs, batchID, commitTS-4)
		checkRandomID()
	}
	for range groupCount {
		checkRandomID()
	}
	const lateID, lateCommitTS = groupInterval - 5, (groupCount + 1) * groupInterval
	response := f.resolveBatch(lateID, func() { f.commitGroup(pb.MutationKind_MUTATION_KIND_PUT, lateCommitTS, lateID) })
	if response.CommitTs != lateCommitTS {
		t.Fatalf("a commit after the search gave commit_ts=%d: expected %d", response.CommitTs, lateCommitTS)
	}
}

func TestUncommittedBatchIDsShareOnePassOutsideTheLatch(t *testing.T) {
	const groupCount, idCount, maxBlockCountPerID, maxLatchedBlockCount = 100_000, 500, 40, 20
	config := newConfig(vfs.NewMem())
	config.MemoryLimit = 1 << 30
	f := newFixtureWithConfig(t, config)
	for commitTS := kv.Timestamp(groupInterval); commitTS <= groupCount*groupInterval; commitTS += groupInterval {
		f.commitGroup(pb.MutationKind_MUTATION_KIND_PUT, commitTS, commitTS-2, commitTS-3)
	}
	f.flushCheckpoint()
	getBlockReadCount := func() int64 {
		metrics := f.engine.db.Metrics().BlockCache
		return metrics.Hits + metrics.Misses
	}
	startCount := getBlockReadCount()
	countRecords(t, f.engine, columnWrite)
	passCount := getBlockReadCount() - startCount
	// Descending ids are the worst order, because each is older than all that were searched before.
	for index := range uint64(idCount) {
		var searchEndCount int64
		batchID := (idCount-index)*(groupCount/idCount)*groupInterval - 4
		response := f.resolveBatch(batchID, func() { searchEndCount = getBlockReadCount() })
		if latchedCount := getBlockReadCount() - searchEndCount; response.CommitTs != 0 || latchedCount > maxLatchedBlockCount {
			t.Fatalf("batch_id=%d has commit_ts=%d after %d latched block reads: expected 0 after at most %d",
				batchID, response.CommitTs, latchedCount, maxLatchedBlockCount)
		}
	}
	readCount := getBlockReadCount() - startCount - passCount
	t.Logf("%d ids read %d blocks, and one pass reads %d", idCount, readCount, passCount)
	if maxCount := 4*passCount + idCount*maxBlockCountPerID; readCount > maxCount {
		t.Fatalf("%d ids read %d blocks: expected at most %d", idCount, readCount, maxCount)
	}
}
