package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"
)

const modelGroupCount = 3

type modelGroup struct {
	state   groupState
	entries []*raftpb.Entry // Never modified in place, because the history shares them.
}

// modelState is the content of the log after a prefix of the mutations.
type modelState [modelGroupCount]modelGroup

func (m modelState) isEqual(other modelState) bool {
	return slices.EqualFunc(m[:], other[:], func(a, b modelGroup) bool {
		return a.state == b.state && areEntriesEqual(a.entries, b.entries)
	})
}

func readModelState(t testingT, l *Log) (actual modelState) {
	for groupID := range actual {
		g, state := l.GetGroup(uint64(groupID)), &actual[groupID].state
		state.replicaID, state.tombstone = g.GetReplicaID(), g.GetTombstone()
		state.term, state.vote, state.commit = g.GetHardState()
		firstIndex, _ := g.FirstIndex()
		term, err := g.Term(firstIndex - 1)
		requireNoError(t, err)
		state.truncatedIndex, state.truncatedTerm = firstIndex-1, term
		actual[groupID].entries = readAllEntries(t, g)
	}
	return actual
}

// logModel compares a Log with the history of its mutations. Each modifying file operation of the writer and the
// recycler waits for a permit, so that a crash can occur between any two of them.
type logModel struct {
	fs          *vfs.MemFS
	log         *Log
	permits     chan struct{} // Closing it fails all further modifications, like the exit of the process.
	random      *rand.Rand
	current     modelState   // What readers see.
	history     []modelState // One element per record.
	syncedIndex atomic.Int64 // The newest element of history that a callback acknowledged.

	relocation         *Relocation // Started and not finished, or nil.
	isRelocationSynced *atomic.Bool
}

func (m *logModel) cloneAfterPowerLoss(t *rapid.T) *vfs.MemFS {
	percent := rapid.SampledFrom([]int{0, 30, 60, 90, 100}).Draw(t, "unsyncedPercent")
	return m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: m.random})
}

// openLog runs Open for up to permitCount file operations, and reports whether it completed.
func (m *logModel) openLog(t *rapid.T, permitCount int) bool {
	permits := make(chan struct{})
	m.permits = permits
	config := newTestConfig(errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if _, isAlive := <-permits; !isAlive {
				return errorfs.ErrInjected
			}
		}
		return nil
	})))
	config.SegmentSize = rapid.SampledFrom([]int64{32 << 10, 32 << 10, 64 << 10}).Draw(t, "segmentSize")
	config.CacheSize = rapid.SampledFrom([]int64{1, 20000, 0}).Draw(t, "cacheSize")
	result := make(chan error, 1)
	go func() {
		var err error
		m.log, err = Open(config)
		result <- err
	}()
	for synctest.Wait(); len(result) == 0 && permitCount > 0; permitCount-- {
		m.permitOperations(1)
	}
	if len(result) > 0 {
		requireNoError(t, <-result)
		return true
	}
	close(permits)
	if err := <-result; !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("interrupted Open returned error=%v, expected the injected one", err)
	}
	return false
}

func (m *logModel) permitOperations(count int) {
	for synctest.Wait(); count > 0; count-- {
		select {
		case m.permits <- struct{}{}:
			synctest.Wait()
		default:
			return
		}
	}
}

func (m *logModel) killProcess() {
	if m.log != nil {
		synctest.Wait()
		close(m.permits)
		_ = m.log.Close()
		m.log, m.relocation = nil, nil
	}
}

// restartLog crashes the process, with or without a power loss, possibly again during recovery.
func (m *logModel) restartLog(t *rapid.T) {
	var position Position
	if m.log != nil {
		position = m.log.GetPosition()
	}
	m.killProcess()
	for isOpen := false; !isOpen; {
		if rapid.IntRange(0, 2).Draw(t, "crashKind") < 2 {
			m.fs = m.cloneAfterPowerLoss(t)
		}
		isOpen = m.openLog(t, 30-rapid.IntRange(0, 30).Draw(t, "withheldPermitCount"))
	}
	actual := readModelState(t, m.log)
	if !slices.ContainsFunc(m.history[m.syncedIndex.Load():], actual.isEqual) {
		t.Fatalf("recovered state is no prefix of the mutations that includes the %d synced ones", m.syncedIndex.Load())
	}
	if recovered := m.log.GetPosition(); recovered.Sequence < position.Sequence {
		t.Fatalf("recovered position=%+v, expected at least %+v", recovered, position)
	}
	m.current, m.history = actual, []modelState{actual}
	m.syncedIndex.Store(0)
}

// mutateGroup applies one random mutation to the log and the model.
func (m *logModel) mutateGroup(t *rapid.T) {
	groupID := rapid.IntRange(0, modelGroupCount-1).Draw(t, "groupID")
	g, expected := m.log.GetGroup(uint64(groupID)), &m.current[groupID]
	state := &expected.state
	value := rapid.Uint64Range(1, 300).Draw(t, "value")
	switch operation := rapid.SampledFrom([]string{
		"append", "append", "append", "truncate", "truncate", "commit", "vote", "replica", "reset", "remove", "release",
	}).Draw(t, "operation"); operation {
	case "append":
		keptCount := len(expected.entries) - rapid.IntRange(0, min(2, len(expected.entries))).Draw(t, "replacedCount")
		expected.entries = slices.Clone(expected.entries[:keptCount])
		sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 50, 3000, 9000, 40000}), 1, 3).Draw(t, "sizes")
		for _, size := range sizes {
			index := state.truncatedIndex + uint64(len(expected.entries)) + 1
			expected.entries = append(expected.entries, newEntry(index, value, size))
		}
		g.Append(expected.entries[keptCount:])
	case "truncate":
		count := len(expected.entries) - rapid.IntRange(0, len(expected.entries)).Draw(t, "keptCount")
		g.Truncate(state.truncatedIndex + uint64(count))
		if count == 0 {
			return
		}
		state.truncatedIndex += uint64(count)
		state.truncatedTerm = expected.entries[count-1].GetTerm()
		expected.entries = expected.entries[count:]
	case "commit":
		state.commit = value
		g.SetHardState(state.term, state.vote, state.commit)
		return
	case "vote":
		state.term, state.vote = state.term+1, value
		g.SetHardState(state.term, state.vote, state.commit)
	case "replica":
		state.replicaID = value
		g.SetReplicaID(value)
	case "reset":
		state.truncatedIndex, state.truncatedTerm, expected.entries = value, value+1, nil
		g.Reset(value, value+1)
	case "remove":
		*expected = modelGroup{state: groupState{tombstone: max(state.tombstone, value)}}
		g.Remove(value)
	case "release":
		g.ReleaseCache(state.truncatedIndex + value%4)
		return
	}
	written := m.history[len(m.history)-1]
	written[groupID] = *expected
	m.history = append(m.history, written)
}

func (m *logModel) requestSync(*rapid.T) {
	index := int64(len(m.history) - 1)
	m.log.Sync(func() { m.syncedIndex.Store(index) })
}

// relocateEntries finishes the pending relocation if it is synced, and otherwise starts one. Neither changes what readers see.
func (m *logModel) relocateEntries(t *rapid.T) {
	if m.relocation != nil && m.isRelocationSynced.Load() {
		m.relocation.Finish()
		m.relocation = nil
	}
	for groupID := uint64(0); groupID < modelGroupCount && m.relocation == nil; groupID++ {
		relocation, err := m.log.GetGroup(groupID).StartRelocation()
		requireNoError(t, err)
		isSynced := &atomic.Bool{}
		m.relocation, m.isRelocationSynced = relocation, isSynced
		m.log.Sync(func() { isSynced.Store(true) })
	}
	m.permitOperations(rapid.IntRange(0, 40).Draw(t, "permitCount"))
}

func (m *logModel) checkInvariants(t *rapid.T) {
	synctest.Wait()
	if !readModelState(t, m.log).isEqual(m.current) {
		t.Fatalf("readers see a state that differs from the model")
	}
	var cachedSize int64
	for _, g := range m.log.groups {
		cachedSize += sumEntrySizes(g.cachedEntries)
	}
	if cachedSize != m.log.cache.size {
		t.Fatalf("cache size=%d, expected %d", m.log.cache.size, cachedSize)
	}
}

func TestRecoveryRestoresPrefixThatIncludesSyncedMutations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			m := &logModel{
				fs:      vfs.NewCrashableMem(),
				random:  rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
				history: []modelState{{}},
			}
			defer m.killProcess()
			m.restartLog(t)
			permitOperations := func(t *rapid.T) { m.permitOperations(rapid.IntRange(1, 40).Draw(t, "permitCount")) }
			t.Repeat(map[string]func(*rapid.T){
				"": m.checkInvariants,
				"mutate": func(t *rapid.T) {
					for range rapid.IntRange(1, 6).Draw(t, "mutationCount") {
						m.mutateGroup(t)
						synctest.Wait()
					}
				},
				"mutateAndSync": func(t *rapid.T) {
					m.mutateGroup(t)
					m.requestSync(t)
					permitOperations(t)
				},
				"relocate": func(t *rapid.T) {
					for range rapid.IntRange(1, 6).Draw(t, "relocationCount") {
						m.relocateEntries(t)
					}
				},
				"permit":  permitOperations,
				"sync":    m.requestSync,
				"restart": m.restartLog,
			})
			m.restartLog(t)
		})
	})
}
