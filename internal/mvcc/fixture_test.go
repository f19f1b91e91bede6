package mvcc

import (
	"context"
	"errors"
	"io"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	testClusterID = 7
	testTTLMS     = 3_600_000
)

// failer is the part of testing.TB that *rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func newConfig(fs vfs.FS) Config {
	return Config{Config: engine.Config{FS: fs, Directory: "engine", MemoryLimit: engine.MinMemoryLimit}, ClusterID: testClusterID}
}

func newState(rangeID kv.RangeID, startKey, endKey string, appliedIndex uint64) *pb.RangeState {
	return &pb.RangeState{
		Range:        &pb.RangeDescriptor{RangeId: rangeID, StartKey: []byte(startKey), EndKey: []byte(endKey)},
		AppliedIndex: appliedIndex,
	}
}

func newPut(key, value string) *pb.Mutation {
	return &pb.Mutation{Key: []byte(key), Value: []byte(value)}
}

func newDelete(key string) *pb.Mutation {
	return &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_DELETE, Key: []byte(key)}
}

func newPrewrite(startTS kv.Timestamp, mutations ...*pb.Mutation) *pb.PrewriteRequest {
	return &pb.PrewriteRequest{StartTs: startTS, PrimaryKey: mutations[0].Key, Mutations: mutations, LockTtlMs: testTTLMS}
}

func listKeys(mutations []*pb.Mutation) (keys [][]byte) {
	for _, mutation := range mutations {
		keys = append(keys, mutation.Key)
	}
	return keys
}

// fixture is an engine with one range, and the log of the effects that it has applied.
type fixture struct {
	*Range
	t      testing.TB
	memory *vfs.MemFS
	log    [][]byte
	hasLog bool
}

// newFixture returns a fixture on a crashable file system, whose range covers all keys and is durable.
func newFixture(t testing.TB) *fixture {
	memory := vfs.NewCrashableMem()
	f := newFixtureWithConfig(t, newConfig(memory))
	f.memory, f.hasLog = memory, true
	return f
}

func newFixtureWithConfig(t testing.TB, config Config) *fixture {
	engine, _, err := OpenEngine(config)
	requireNoError(t, err)
	// Background reads would race with the tests that count records or inject faults.
	engine.emptySpanPolicy.probeInterval, engine.readAheads.maxRunningCount = 0, 0
	engine.keyFilters.checkInterval = math.MaxInt64
	f := &fixture{t: t}
	f.Range, err = engine.CreateRange(newState(1, "", "", 0))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, engine.Close()) })
	requireNoError(t, engine.Flush())
	return f
}

// openFixture recovers the first range from memory, without replay.
func openFixture(t testing.TB, memory *vfs.MemFS) *fixture {
	engine, ranges, err := OpenEngine(newConfig(memory))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, engine.Close()) })
	return &fixture{Range: ranges[0], t: t, memory: memory, hasLog: true}
}

// crashAndReplay returns the fixture that recovers from a power loss at this instant.
func (f *fixture) crashAndReplay() *fixture {
	recovered := openFixture(f.t, f.memory.CrashClone(vfs.CrashCloneCfg{}))
	recovered.log = append(recovered.log, f.log...)
	requireNoError(f.t, recovered.Apply(f.log[recovered.GetLoadedState().AppliedIndex:]))
	return recovered
}

func (f *fixture) getState() *pb.RangeState { return newState(1, "", "", uint64(len(f.log))) }

func (f *fixture) flushCheckpoint() {
	requireNoError(f.t, f.WriteCheckpoint(f.getState()))
	requireNoError(f.t, f.engine.Flush())
}

func (f *fixture) applyEffects(effects *Effects) {
	if f.hasLog {
		f.log = append(f.log, effects.Data)
	}
	requireNoError(f.t, f.Apply([][]byte{effects.Data}))
}

func (f *fixture) prewrite(request *pb.PrewriteRequest) {
	f.t.Helper()
	var effects Effects
	if commitTS, lock, err := f.EvaluatePrewrite(&effects, request, 0); commitTS != 0 || lock != nil || err != nil {
		f.t.Fatalf("prewrite at %d: commit_ts=%d lock=%v err=%v", request.StartTs, commitTS, lock, err)
	}
	f.applyEffects(&effects)
}

func (f *fixture) commit(keys [][]byte, startTS, commitTS kv.Timestamp) {
	f.t.Helper()
	var effects Effects
	_, err := f.EvaluateCommit(&effects, keys, startTS, commitTS)
	requireNoError(f.t, err)
	f.applyEffects(&effects)
}

// write commits mutations at commitTS, in a transaction that starts just before.
func (f *fixture) write(commitTS kv.Timestamp, mutations ...*pb.Mutation) {
	f.t.Helper()
	request := newPrewrite(commitTS-1, mutations...)
	request.IsLeaderTimed = true
	f.prewrite(request)
	f.commit(listKeys(mutations), commitTS-1, commitTS)
}

func (f *fixture) rollback(startTS kv.Timestamp, key string) {
	f.t.Helper()
	var effects Effects
	requireNoError(f.t, f.EvaluateRollback(&effects, [][]byte{[]byte(key)}, startTS))
	f.applyEffects(&effects)
}

const absentValue = "<absent>"

// getValue returns the value of an unlocked key, or absentValue.
func getValue(t failer, r *Range, key string, readTS kv.Timestamp) string {
	t.Helper()
	var response pb.GetResponse
	if lock, err := r.GetValues([][]byte{[]byte(key)}, ReadOptions{ReadTS: readTS}, &response); lock != nil || err != nil {
		t.Fatalf("read of %q at %d: lock=%v err=%v", key, readTS, lock, err)
	}
	if !response.Found[0] {
		return absentValue
	}
	return string(response.Values[0])
}

func (f *fixture) expectValue(key string, readTS kv.Timestamp, expected string) {
	f.t.Helper()
	if actual := getValue(f.t, f.Range, key, readTS); actual != expected {
		f.t.Fatalf("value of %q at %d is %.40q: expected %.40q", key, readTS, actual, expected)
	}
}

func getChecksum(t failer, r *Range, safePoint kv.Timestamp) uint64 {
	t.Helper()
	checksum, err := r.OpenChecksum(safePoint, 0)(context.Background())
	requireNoError(t, err)
	return checksum
}

// readSnapshot returns the header and chunks of r's snapshot.
func readSnapshot(t failer, r *Range, state *pb.RangeState) (header []byte, chunks [][]byte) {
	source, err := r.OpenSnapshot(state)
	requireNoError(t, err)
	defer source.Close()
	for {
		chunk, err := source.ReadChunk()
		if errors.Is(err, io.EOF) {
			return source.GetHeader(), chunks
		}
		requireNoError(t, err)
		chunks = append(chunks, append([]byte(nil), chunk...))
	}
}

func installSnapshot(engine *Engine, header []byte, chunks [][]byte, replaced *Range) (*Range, error) {
	sink, err := engine.ReceiveSnapshot(header)
	if err != nil {
		return nil, err
	}
	defer sink.Close()
	for _, chunk := range chunks {
		if err := sink.WriteChunk(chunk); err != nil {
			return nil, err
		}
	}
	if err := sink.Finish(replaced); err != nil {
		return nil, err
	}
	return sink.Install(replaced)
}

// countRecords returns the number of live keys in a column of the whole engine.
func countRecords(t failer, engine *Engine, column byte) (count int) {
	iterator, err := engine.db.NewIter(nil)
	requireNoError(t, err)
	for iterator.SeekGE([]byte{column}); iterator.Valid() && iterator.Key()[0] == column; iterator.Next() {
		count++
	}
	requireNoError(t, iterator.Close())
	return count
}
