package multiraft

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
)

func newTestAppend() *message {
	return &message{
		kind: raftpb.MsgApp, groupID: 1, from: kv.NewReplicaID(1, 1), to: kv.NewReplicaID(2, 2), term: 7, logTerm: 6,
		index: 11, commit: 10, entries: []*raftpb.Entry{{Term: new(uint64(7)), Data: appendBytes(nil, []byte("value"))}},
	}
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	for name, damage := range map[string]func(*message){
		"local type":          func(m *message) { m.kind, m.entries = raftpb.MsgProp, nil },
		"snapshot":            func(m *message) { m.kind, m.entries = raftpb.MsgSnap, nil },
		"no term":             func(m *message) { m.kind, m.entries, m.term = raftpb.MsgVote, nil, 0 },
		"index overflow":      func(m *message) { m.index = math.MaxUint64 },
		"storage thread id":   func(m *message) { m.from = math.MaxUint64 },
		"entry of later term": func(m *message) { m.entries[0].Term = new(uint64(8)) },
		"truncated command":   func(m *message) { m.entries[0].Data = []byte{9} },
		"empty membership": func(m *message) {
			m.entries[0].Type, m.entries[0].Data = raftpb.EntryConfChangeV2.Enum(), nil
		},
	} {
		m := newTestAppend()
		damage(m)
		d := decoder{data: appendMessage(nil, m)}
		if d.readMessage(&frame{from: 1, to: 2}); d.err == nil {
			t.Errorf("%s: the message was accepted", name)
		}
	}
}

func FuzzMessageRoundTrip(f *testing.F) {
	f.Add(appendMessage(nil, newTestAppend()))
	f.Fuzz(func(t *testing.T, data []byte) {
		first := decoder{data: data}
		encoded := appendMessage(nil, new(first.readMessage(&frame{})))
		if first.err != nil {
			return
		}
		second := decoder{data: encoded}
		reencoded := appendMessage(nil, new(second.readMessage(&frame{})))
		if second.err != nil || !bytes.Equal(encoded, reencoded) {
			t.Errorf("error=%v encoding=%x: expected %x", second.err, reencoded, encoded)
		}
	})
}

func TestMalformedAndMisaddressedFramesLeaveTheGroupIntact(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2)
		connection := c.getProcess(3).pool.GetPeer(getAddress(1), transport.LaneRaft)
		c.allowsMalformedFrames.Store(true)
		random := rand.NewChaCha8([32]byte{})
		for i := range 400 {
			body := make([]byte, i/4)
			_, _ = random.Read(body)
			_ = connection.Send(methodMessages+transport.Method(i%4), &frame{from: 3, to: 1, body: body})
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Second)
		vote := appendMessage(nil, &message{kind: raftpb.MsgVote, groupID: 1, from: 3 << 32, to: 1 << 32, term: 99})
		checkNoError(t, connection.Send(methodMessages, &frame{from: 3, to: 4, body: vote}))
		time.Sleep(time.Second)
		checkNoError(t, leader.proposeValue("value"))
		checkTerm(t, leader, InitialTerm+1)
	})
}
