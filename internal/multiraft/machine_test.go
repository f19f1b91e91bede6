package multiraft

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errRefusedCommand = errors.New("command refused by the state machine")

// listState is the list of the applied commands, each cut at its first space.
type listState struct {
	Index, Term uint64
	Membership  *pb.Membership
	Values      []string
}

// safetyOracle fails the test if two replicas apply different entries at one index, or serve in one term.
type safetyOracle struct {
	t      *testing.T
	mutex  *sync.Mutex
	claims map[string]string
}

func newSafetyOracle(t *testing.T) safetyOracle {
	return safetyOracle{t: t, mutex: &sync.Mutex{}, claims: map[string]string{}}
}

func (o safetyOracle) checkClaim(key, value string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if expected, exists := o.claims[key]; exists && expected != value {
		o.t.Errorf("%s is %s: expected %s", key, value, expected)
	}
	o.claims[key] = value
}

func (o safetyOracle) clearClaims() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	clear(o.claims)
}

// testProcess is one run of a node, and its Application.
type testProcess struct {
	node      *testNode
	host      *Host
	server    *transport.Server
	pool      *transport.Pool
	failure   atomic.Pointer[error]
	isCrashed atomic.Bool

	// onStep, if set, is called before each step of a state machine or snapshot sink. It may block.
	onStep          atomic.Pointer[func(step string)]
	snapshotPadding atomic.Int64 // Bytes of white space that precede the data of a snapshot.
	installCount    atomic.Int64

	mutex            sync.Mutex
	machines         map[uint64]*listMachine
	written, flushed map[uint64]listState // flushed is immutable.
}

func (p *testProcess) close() {
	if p.host != nil {
		_ = p.host.Close()
	}
	p.pool.Close()
	p.server.Close()
}

func (p *testProcess) getFailure() error {
	if err := p.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *testProcess) setStepHook(hook func(step string)) { p.onStep.Store(&hook) }

func (p *testProcess) beginStep(step string) {
	if hook := p.onStep.Load(); hook != nil {
		(*hook)(step)
	}
}

func (p *testProcess) addGroup(groupID uint64, state listState, campaign bool) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m := &listMachine{process: p, groupID: groupID, state: state}
	checkpoint := Checkpoint{state.Index, state.Term, state.Membership}
	if m.group, err = p.host.AddGroup(groupID, checkpoint, m, campaign); err == nil {
		p.machines[groupID], p.written[groupID] = m, m.getStateLocked()
	}
	return err
}

func (p *testProcess) Flush() error {
	p.node.flushCount.Add(1)
	time.Sleep(time.Duration(p.node.flushDelay.Load()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushed = maps.Clone(p.written)
	return nil
}

// listMachine is guarded by its process's mutex. The command "split=ID" creates a group, and "refuse" fails.
type listMachine struct {
	process    *testProcess
	groupID    uint64
	group      *Group
	state      listState
	leadership Leadership
	entryCount int
}

func (m *listMachine) getNodeID() kv.NodeID { return m.process.node.id }

func (m *listMachine) getState() listState {
	m.process.mutex.Lock()
	defer m.process.mutex.Unlock()
	return m.getStateLocked()
}

func (m *listMachine) getStateLocked() listState {
	state := m.state
	state.Values = slices.Clip(state.Values)
	return state
}

// advanceIndex requires the mutex.
func (m *listMachine) advanceIndex(index, term uint64, content any) error {
	if index != m.state.Index+1 {
		return fmt.Errorf("index=%d: expected %d", index, m.state.Index+1)
	}
	m.state.Index, m.state.Term = index, term
	if !m.process.isCrashed.Load() {
		m.process.node.cluster.oracle.checkClaim(fmt.Sprintf("entry of group_id=%d at index=%d", m.groupID, index),
			fmt.Sprint(term, len(m.state.Values), content))
	}
	return nil
}

func (m *listMachine) ApplyCommands(index, term uint64, commands []Command) error {
	m.process.beginStep("apply")
	var values []string
	for i, command := range commands {
		value, _, _ := strings.Cut(string(command.Data), " ")
		var childID uint64
		if _, err := fmt.Sscanf(value, "split=%d", &childID); err == nil {
			m.process.beginStep("split")
			state := listState{Index: InitialIndex, Term: InitialTerm, Membership: m.state.Membership}
			err := m.process.addGroup(childID, state, m.leadership.IsServing)
			if err != nil && !errors.Is(err, ErrReplicaRemoved) && !errors.Is(err, ErrGroupExists) {
				return err
			}
			m.process.host.getLoop(m.groupID).groups[m.groupID].WaivePromises(childID)
		} else if value == "refuse" {
			commands[i].Result = errRefusedCommand
		}
		values = append(values, value)
	}
	m.process.mutex.Lock()
	defer m.process.mutex.Unlock()
	m.state.Values, m.entryCount = append(m.state.Values, values...), m.entryCount+1
	return m.advanceIndex(index, term, values)
}

func (m *listMachine) ApplyMembership(index, term uint64, membership *pb.Membership) error {
	m.process.beginStep("membership")
	m.process.mutex.Lock()
	defer m.process.mutex.Unlock()
	m.state.Membership = membership
	return m.advanceIndex(index, term, fmt.Sprint(membership.Voters, membership.OutgoingVoters, membership.Learners))
}

func (m *listMachine) SetLeadership(leadership Leadership) {
	m.leadership = leadership
	if leadership.LeaderNodeID != 0 && !m.process.isCrashed.Load() {
		m.process.node.cluster.oracle.checkClaim(
			fmt.Sprintf("leader of group_id=%d in term=%d", m.groupID, leadership.Term), fmt.Sprint(leadership.LeaderNodeID))
	}
}

func (m *listMachine) WriteCheckpoint() error {
	m.process.mutex.Lock()
	defer m.process.mutex.Unlock()
	m.process.written[m.groupID] = m.getStateLocked()
	return nil
}

func (m *listMachine) OpenSnapshot() (SnapshotSource, error) {
	values, header := m.getState().Values, "header"
	for _, value := range values {
		if strings.HasPrefix(value, "split=") {
			header += " " + value
		}
	}
	data, err := json.Marshal(values)
	return &listSnapshot{header: header, data: data, paddingSize: int(m.process.snapshotPadding.Load())}, err
}

func (m *listMachine) Destroy() error {
	m.process.mutex.Lock()
	defer m.process.mutex.Unlock()
	delete(m.process.machines, m.groupID)
	delete(m.process.written, m.groupID)
	return nil
}

// startProposal returns a channel for the result.
func (m *listMachine) startProposal(value string) chan error {
	result := make(chan error, 1)
	m.group.Propose(m.group.GetTerm(), []byte(value), func(err error) { result <- err })
	return result
}

func (m *listMachine) proposeValue(value string) error { return <-m.startProposal(value) }

func (m *listMachine) startConfirmation(term uint64) chan error {
	result := make(chan error, 1)
	m.group.ConfirmLeadership(term, func(err error) { result <- err })
	return result
}

func (m *listMachine) confirmLeadership() error { return <-m.startConfirmation(m.group.GetTerm()) }

// listSnapshot is both ends of a snapshot.
type listSnapshot struct {
	header      string // "header" and the applied split commands, separated by spaces.
	paddingSize int
	data        []byte
	machine     *listMachine
}

func (s *listSnapshot) GetHeader() []byte { return []byte(s.header) }
func (s *listSnapshot) Close()            {}

func (s *listSnapshot) ReadChunk() ([]byte, error) {
	if size := min(s.paddingSize, 256<<10); size > 0 {
		s.paddingSize -= size
		return bytes.Repeat([]byte{' '}, size), nil
	}
	if len(s.data) == 0 {
		return nil, io.EOF
	}
	chunk := s.data[:min(len(s.data), 16+len(s.data)/2)]
	s.data = s.data[len(chunk):]
	return chunk, nil
}

func (p *testProcess) ReceiveSnapshot(groupID uint64, checkpoint Checkpoint, header []byte) (SnapshotSink, error) {
	p.beginStep("receive")
	if !bytes.HasPrefix(header, []byte("header")) {
		return nil, fmt.Errorf("header=%q is wrong", header)
	}
	if groupID == 1 && checkpoint.Index < p.node.minSnapshotIndex {
		return nil, fmt.Errorf("index=%d: expected at least %d", checkpoint.Index, p.node.minSnapshotIndex)
	}
	state := listState{Index: checkpoint.Index, Term: checkpoint.Term, Membership: checkpoint.Membership}
	return &listSnapshot{header: string(header), machine: &listMachine{process: p, groupID: groupID, state: state}}, nil
}

func (s *listSnapshot) WriteChunk(chunk []byte) error {
	s.machine.process.beginStep("chunk")
	s.data = append(s.data, chunk...)
	return nil
}

func (s *listSnapshot) Finish() error {
	s.machine.process.beginStep("finish")
	return json.Unmarshal(s.data, &s.machine.state.Values)
}

func (s *listSnapshot) Install(group *Group) (StateMachine, error) {
	m, p := s.machine, s.machine.process
	p.beginStep("install")
	p.mutex.Lock()
	m.group, p.machines[m.groupID], p.written[m.groupID] = group, m, m.getStateLocked()
	p.mutex.Unlock()
	err := p.Flush()
	p.installCount.Add(1)
	p.beginStep("installed")
	return m, err
}
