package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The tests of package client cover Commit and the reads. These cover what only other callers use.

type fixture struct {
	*testing.T
	*coordinator.Coordinator
	cluster   *testcluster.Cluster
	keys      [][]byte // One for each of three ranges.
	mutations []*pb.Mutation
}

func runWithRanges(t *testing.T, test func(*fixture)) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &fixture{T: t, Coordinator: cluster.Admin.Coordinator, cluster: cluster, keys: [][]byte{{'m'}, {'z'}, {'a'}}}
		for _, key := range f.keys {
			f.mutations = append(f.mutations, &pb.Mutation{Key: key, Value: key})
		}
		f.requireSuccess(f.SplitRanges(t.Context(), f.keys))
		test(f)
	})
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) getTimestamp() kv.Timestamp {
	ts, err := f.cluster.Admin.Meta.GetTimestamp(f.Context())
	f.requireSuccess(err)
	return ts
}

func (f *fixture) requireValueCount(expected int) {
	f.Helper()
	count := 0
	f.requireSuccess(f.GetValues(f.Context(), f.getTimestamp(), f.keys, func(_, _ []byte) { count++ }))
	if count != expected {
		f.Fatalf("value_count=%d: expected %d", count, expected)
	}
}

func TestCallerDrivesTheProtocol(t *testing.T) {
	runWithRanges(t, func(f *fixture) {
		ctx := f.Context()
		prewrite := coordinator.Prewrite{StartTS: f.getTimestamp(), PrimaryKey: f.keys[0], LockTTL: time.Second}
		f.requireSuccess(f.RollbackKeys(ctx, prewrite.StartTS, f.keys))
		if _, err := f.PrewriteKeys(ctx, prewrite, f.mutations); !kv.HasCode(err, pb.Code_CODE_ROLLED_BACK) {
			f.Fatalf("prewrite after rollback: err=%v", err)
		}

		prewrite.StartTS = f.getTimestamp()
		_, err := f.PrewriteKeys(ctx, prewrite, f.mutations)
		f.requireSuccess(err)
		f.requireValueCount(0)
		commitTS, err := f.CommitPrimary(ctx, prewrite.StartTS, f.getTimestamp(), f.keys[0])
		f.requireSuccess(err)
		f.requireSuccess(f.ResolveLocks(ctx, prewrite.StartTS, commitTS, f.keys[1:]))
		f.requireValueCount(3)
		if recordedTS, err := f.PrewriteKeys(ctx, prewrite, f.mutations); err != nil || recordedTS != commitTS {
			f.Fatalf("duplicate prewrite: commit_ts=%d err=%v: expected %d", recordedTS, err, commitTS)
		}
	})
}

func TestBatchIDsResolveAtThePrimary(t *testing.T) {
	runWithRanges(t, func(f *fixture) {
		ctx, batchIDs := f.Context(), []kv.Timestamp{f.getTimestamp(), f.getTimestamp(), f.getTimestamp()}
		if commitTS, _, err := f.ResolveBatch(ctx, f.keys[0], batchIDs[2]); commitTS != 0 || err != nil {
			f.Fatalf("unsent batch: commit_ts=%d err=%v", commitTS, err)
		}
		_, err := f.Commit(ctx, &coordinator.Transaction{StartTS: f.getTimestamp(), Mutations: f.mutations,
			BatchIDs: batchIDs})
		if !kv.HasCode(err, pb.Code_CODE_ROLLED_BACK) {
			f.Fatalf("commit of a resolved batch: err=%v", err)
		}
		f.requireValueCount(0)

		f.mutations[1].Kind = pb.MutationKind_MUTATION_KIND_CHECK
		commitTS, err := f.Commit(ctx,
			&coordinator.Transaction{StartTS: f.getTimestamp(), Mutations: f.mutations, BatchIDs: batchIDs[:2]})
		f.requireSuccess(err)
		f.requireValueCount(2)
		if resolvedTS, sequence, err := f.ResolveBatch(ctx, f.keys[0], batchIDs[1]); resolvedTS != commitTS || sequence != 1 {
			f.Fatalf("commit_ts=%d sequence=%d err=%v: expected %d and 1", resolvedTS, sequence, err, commitTS)
		}
	})
}

func TestSplitRangesTakesManyKeys(t *testing.T) {
	runWithRanges(t, func(f *fixture) {
		const keyCount = 300
		keys := append([][]byte(nil), f.keys...)
		for i := range keyCount {
			keys = append(keys, fmt.Appendf(nil, "%c%d", "bn"[i%2], i))
		}
		f.requireSuccess(f.SplitRanges(f.Context(), keys))
		ranges, err := f.cluster.ListRanges(f.Context())
		if err != nil || len(ranges) != len(keys)+1 {
			f.Fatalf("range_count=%d err=%v: expected %d", len(ranges), err, len(keys)+1)
		}
	})
}
