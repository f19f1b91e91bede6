package scenario

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Transaction is a transaction whose steps the script performs one by one. Nothing keeps it alive.
type Transaction struct {
	coordinator.Prewrite
	scenario *Scenario
	Value    string // Written to every key.
}

// GetTimestamp returns a new timestamp.
func (s *Scenario) GetTimestamp() kv.Timestamp {
	s.T.Helper()
	ts, err := s.Admin.Meta.GetTimestamp(s.Context)
	s.Require(err)
	return ts
}

// BeginTransaction takes a start timestamp.
func (s *Scenario) BeginTransaction(primaryKey, value string, lockTTL time.Duration) *Transaction {
	s.T.Helper()
	prewrite := coordinator.Prewrite{StartTS: s.GetTimestamp(), PrimaryKey: []byte(primaryKey), LockTTL: lockTTL}
	return &Transaction{Prewrite: prewrite, scenario: s, Value: value}
}

// PrewriteKeys locks keys. The result is not 0 if the transaction has already committed.
func (t *Transaction) PrewriteKeys(keys ...string) (kv.Timestamp, error) {
	var mutations []*pb.Mutation
	for _, key := range keys {
		mutations = append(mutations, &pb.Mutation{Key: []byte(key), Value: []byte(t.Value)})
	}
	return t.scenario.Admin.Coordinator.PrewriteKeys(t.scenario.Context, t.Prewrite, mutations)
}

// LockKeys is PrewriteKeys for a prewrite that must succeed.
func (t *Transaction) LockKeys(keys ...string) *Transaction {
	t.scenario.T.Helper()
	_, err := t.PrewriteKeys(keys...)
	t.scenario.Require(err)
	return t
}

// CommitPrimary commits the primary alone, at commitTS if that is valid.
func (t *Transaction) CommitPrimary(commitTS kv.Timestamp) (kv.Timestamp, error) {
	return t.scenario.Admin.Coordinator.CommitPrimary(t.scenario.Context, t.StartTS, commitTS, t.PrimaryKey)
}

// RequireCommit commits the primary alone, and expects the value at keys.
func (t *Transaction) RequireCommit(keys ...string) kv.Timestamp {
	t.scenario.T.Helper()
	commitTS, err := t.CommitPrimary(0)
	t.scenario.Require(err)
	t.scenario.ExpectValues(t.Value, keys...)
	return commitTS
}

// RequireValueAt reads key at readTS from the admin host.
func (s *Scenario) RequireValueAt(key string, readTS kv.Timestamp, expected string) {
	s.T.Helper()
	value, isFound, err := s.Admin.Coordinator.GetValue(s.Context, readTS, []byte(key))
	s.Require(err)
	if !isFound {
		value = []byte(Absent)
	}
	if string(value) != expected {
		s.T.Fatalf("key=%q read_ts=%d has value=%q: expected %q", key, readTS, value, expected)
	}
}

// CallNode sends one request from the admin host to n, whatever n leads, and does not retry.
func (s *Scenario) CallNode(
	ctx context.Context, n *testcluster.Node, method transport.Method, request, response transport.Message,
) error {
	return s.Admin.Pool.GetPeer(n.Address, transport.LaneRequest).Call(ctx, method, request, response, 0)
}
