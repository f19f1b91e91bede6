package mvcc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// spanMachine sends versions to a range on every path, and compares each scan with one that has no empty spans.
type spanMachine struct {
	*fixture
	random         *rand.Rand
	keys           []string // Those of the range, in order.
	now, safePoint kv.Timestamp
	skippingCount  int // The scans that met fewer records than their reference.
}

func TestScansMatchScansWithoutEmptySpans(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &spanMachine{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), now: 10}
			m.engine.emptySpanPolicy.minRecordCount = 1 + seed%4*2
			for _, first := range modelKeys {
				m.keys = append(m.keys, first, first+"\x00\x02", first+"b")
			}
			slices.Sort(m.keys)
			for range 400 {
				m.runAction()
				m.compareScans()
				m.compareScans()
			}
			if m.skippingCount < 50 {
				t.Fatalf("skipping_count=%d: expected at least 50", m.skippingCount)
			}
		})
	}
}

func (m *spanMachine) runAction() {
	m.now += 2
	switch choice := m.random.IntN(200); {
	case choice < 160:
		m.writeKeys()
	case choice < 180:
		m.ingestKeys(choice == 160)
	case choice < 192:
		m.safePoint = m.drawReadTS()
		requireNoError(m.t, m.CollectGarbage(context.Background(), m.safePoint))
	case choice < 195:
		requireNoError(m.t, m.engine.Flush())
	case choice < 197:
		m.installSnapshot()
	default:
		m.narrowRange(choice == 197)
	}
}

func (m *spanMachine) drawKeys() []string {
	first := m.random.IntN(len(m.keys))
	return m.keys[first:min(first+1+m.random.IntN(6), len(m.keys))]
}

func (m *spanMachine) drawReadTS() kv.Timestamp {
	return m.now - min(m.random.Uint64N(40)*m.random.Uint64N(2), m.now-m.safePoint)
}

func (m *spanMachine) getState() *pb.RangeState {
	return newState(m.getRangeID(), string(m.span.StartKey), string(m.span.EndKey), 0)
}

func (m *spanMachine) writeKeys() {
	var mutations []*pb.Mutation
	for _, key := range m.drawKeys() {
		mutation := newDelete(key)
		if m.random.IntN(4) == 0 {
			mutation = newPut(key, strings.Repeat(fmt.Sprint(m.now), []int{0, 1, 300}[m.random.IntN(3)]))
		}
		mutations = append(mutations, mutation)
	}
	request := newPrewrite(m.now-1, mutations...)
	m.prewrite(request)
	m.compareScans()
	var effects Effects
	_, err := m.EvaluateCommit(&effects, listKeys(mutations), m.now-1, m.now)
	requireNoError(m.t, err)
	apply := []func([][]byte) error{m.Apply, m.DeferEffects}[m.random.IntN(2)]
	requireNoError(m.t, apply([][]byte{effects.Data}))
	requireNoError(m.t, m.FinishDeferredEffects())
}

// ingestKeys loads the absent keys of a run. If isLarge, their tables may enter Pebble as files.
func (m *spanMachine) ingestKeys(isLarge bool) {
	var rows []byte
	for _, key := range m.drawKeys() {
		value := []byte("loaded")
		if isLarge {
			value, isLarge = make([]byte, minIngestedSize), false
		}
		rows = kv.AppendRow(rows, []byte(key), value)
	}
	var effects Effects
	_, _, err := m.EvaluateIngestion(&effects, rows, IngestionOptions{ReadTS: m.now - 2, StartTS: m.now - 1, CommitTS: m.now})
	if requireNoError(m.t, err); len(effects.Data) > 0 {
		apply := []func([]byte) error{m.ApplyIngestion, m.DeferIngestion}[m.random.IntN(2)]
		requireNoError(m.t, apply(effects.Data))
		requireNoError(m.t, m.FinishDeferredEffects())
	}
}

// installSnapshot replaces the range by a copy on another engine that has received further writes.
func (m *spanMachine) installSnapshot() {
	original, other := m.Range, newFixture(m.t)
	header, chunks := readSnapshot(m.t, original, m.getState())
	var err error
	m.Range, err = installSnapshot(other.engine, header, chunks, other.Range)
	requireNoError(m.t, err)
	for range 3 {
		m.now += 2
		m.writeKeys()
	}
	header, chunks = readSnapshot(m.t, m.Range, m.getState())
	m.Range, err = installSnapshot(original.engine, header, chunks, original)
	requireNoError(m.t, err)
}

// narrowRange removes one key from the range, and continues with either part of a split or the result of Reassign.
func (m *spanMachine) narrowRange(isReassigned bool) {
	keepsRight := m.random.IntN(2) == 0
	splitKey, keys := m.keys[len(m.keys)-1], m.keys[:len(m.keys)-1]
	if keepsRight {
		splitKey, keys = m.keys[1], m.keys[1:]
	}
	left, right := m.getState(), newState(m.getRangeID()+1, splitKey, string(m.span.EndKey), 0)
	left.Range.EndKey, m.keys = []byte(splitKey), keys
	var parts []*Range
	var err error
	if isReassigned {
		parts, err = m.Reassign([]*pb.RangeState{left, right})
	} else {
		parts, err = m.Split(left, []*pb.RangeState{right})
		parts = append([]*Range{m.Range}, parts...)
	}
	requireNoError(m.t, err)
	if m.Range = parts[0]; keepsRight {
		m.Range = parts[1]
	}
}

func (m *spanMachine) compareScans() {
	request := &pb.ScanRequest{
		StartKey: m.span.StartKey, EndKey: m.span.EndKey, Limit: m.random.Uint32N(4), IsReverse: m.random.IntN(2) == 0, IsKeyOnly: true,
	}
	for _, bound := range []*[]byte{&request.StartKey, &request.EndKey} {
		if m.random.IntN(3) == 0 {
			*bound = []byte(m.drawKeys()[0])
		}
	}
	options := ReadOptions{ReadTS: m.drawReadTS()}
	if m.random.IntN(8) == 0 {
		request.MaxCommitTs = m.drawReadTS()
	}
	if m.random.IntN(4) == 0 {
		options.IgnoredStartTS = map[kv.Timestamp]struct{}{m.now - 1: {}}
	}
	counter, policy, spans := &m.engine.scannedCount, m.engine.emptySpanPolicy, m.emptySpans.spans
	counter.Store(0)
	m.emptySpans.spans, m.engine.emptySpanPolicy.minRecordCount = nil, 1<<60
	expected, _ := scanRows(m.t, m.Range, request, options)
	referenceCount := counter.Swap(0)
	m.emptySpans.spans, m.engine.emptySpanPolicy = spans, policy
	if actual, _ := scanRows(m.t, m.Range, request, options); !slices.Equal(actual, expected) {
		m.t.Fatalf("rows of %v at read_ts=%d are %q: expected %q", request, options.ReadTS, actual, expected)
	}
	if counter.Load() < referenceCount {
		m.skippingCount++
	}
}
