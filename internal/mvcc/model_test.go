package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// modelKeys is sorted, and has keys that contain the escape, terminator and suffix bytes, or extend each other.
var modelKeys = []string{
	"\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01\x09", "a\x09", "\xff", "\xff\xff",
}

// modelRecord is a lock while commitTS is 0, and then a commit record.
type modelRecord struct {
	request               *pb.PrewriteRequest
	mutation              *pb.Mutation
	minCommitTS, commitTS kv.Timestamp
}

func (r *modelRecord) isVersion() bool { return r.mutation.Kind != pb.MutationKind_MUTATION_KIND_LOCK }

// modelKey keeps every record forever.
type modelKey struct {
	lock      *modelRecord
	commits   []*modelRecord
	rollbacks []kv.Timestamp
}

func (k *modelKey) getVersion(readTS kv.Timestamp) (value string, commitTS kv.Timestamp) {
	for _, record := range slices.Backward(k.commits) {
		if record.commitTS > readTS || !record.isVersion() {
			continue
		}
		if record.mutation.Kind == pb.MutationKind_MUTATION_KIND_DELETE {
			return absentValue, record.commitTS
		}
		return string(record.mutation.Value), record.commitTS
	}
	return absentValue, 0
}

func (k *modelKey) getCommitTS(startTS kv.Timestamp) kv.Timestamp {
	for _, record := range k.commits {
		if record.request.StartTs == startTS {
			return record.commitTS
		}
	}
	return 0
}

func (k *modelKey) isLockedBy(startTS kv.Timestamp) bool {
	return k.lock != nil && k.lock.request.StartTs == startTS
}

func (k *modelKey) isBlocked(options ReadOptions) bool {
	if k.lock == nil {
		return false
	}
	_, isIgnored := options.IgnoredStartTS[k.lock.request.StartTs]
	return k.lock.isVersion() && k.lock.minCommitTS <= options.ReadTS && !isIgnored
}

// resolve commits the transaction's lock, or rolls the transaction back if commitTS is 0.
func (k *modelKey) resolve(startTS, commitTS kv.Timestamp) {
	if commitTS == 0 {
		k.rollbacks = append(k.rollbacks, startTS)
	} else if k.isLockedBy(startTS) {
		k.lock.commitTS, k.commits = commitTS, append(k.commits, k.lock)
	}
	if k.isLockedBy(startTS) {
		k.lock = nil
	}
}

// listPrewriteOutcomes returns every outcome that the key justifies, for a transaction without a lock or commit here.
func (k *modelKey) listPrewriteOutcomes(request *pb.PrewriteRequest, mutation *pb.Mutation) (outcomes []string) {
	isPrimary := string(mutation.Key) == string(request.PrimaryKey)
	if slices.ContainsFunc(k.rollbacks, func(ts kv.Timestamp) bool {
		return ts == request.StartTs || isPrimary && slices.Contains(request.BatchIds, ts)
	}) {
		outcomes = append(outcomes, "CODE_ROLLED_BACK")
	}
	if slices.ContainsFunc(k.commits, func(record *modelRecord) bool {
		return record.commitTS > request.StartTs ||
			mutation.HasReadTs && record.isVersion() && record.commitTS > mutation.ReadTs
	}) {
		return append(outcomes, "CODE_WRITE_CONFLICT")
	}
	if value, _ := k.getVersion(maxTimestamp); k.lock != nil {
		return append(outcomes, "locked")
	} else if mutation.RequireAbsent && value != absentValue {
		return append(outcomes, "CODE_KEY_EXISTS")
	}
	return outcomes
}

// modelMachine compares the leader with the model, and the follower with the leader.
type modelMachine struct {
	keys             map[string]*modelKey
	transactions     []*pb.PrewriteRequest
	now, safePoint   kv.Timestamp
	logs             rangeLogs
	leader, follower *testNode
	outcomeModel
}

func TestEngineMatchesModel(t *testing.T) { compareWithModel(t, func(*modelMachine) {}) }

// TestQueuedPassesMatchModel makes every range count as large, so that version GC follows the queues.
func TestQueuedPassesMatchModel(t *testing.T) {
	compareWithModel(t, func(m *modelMachine) {
		for _, node := range []*testNode{m.leader, m.follower} {
			for _, replica := range node.replicas {
				replica.mutex.Lock()
				replica.statistics.versions.count = maxQueueSize
				replica.mutex.Unlock()
			}
		}
	})
}

// compareWithModel runs random actions, and calls prepareAction before each.
func compareWithModel(t *testing.T, prepareAction func(*modelMachine)) {
	testtier.RequireIntegration(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &modelMachine{keys: map[string]*modelKey{}, now: 1, logs: rangeLogs{1: nil}}
		for _, key := range modelKeys {
			m.keys[key] = &modelKey{}
		}
		m.leader, m.follower = newTestNode(t), newTestNode(t)
		defer func() { requireNoError(t, errors.Join(m.leader.engine.Close(), m.follower.engine.Close())) }()
		actions := []func(*rapid.T){
			m.runTransaction, m.runTransaction, m.runTransaction, m.beginTransaction, m.prewriteAny, m.commitAny,
			m.resolveAny, m.checkStatus, m.resolveBatch, m.checkGet, m.checkGet, m.checkScan, m.checkLatestValue,
			m.splitRange, m.advanceFollower, m.writeCheckpoint, m.flushNode, m.collectGarbage, m.crashNode,
			m.installSnapshot, m.destroyRange, m.swapLeader,
			m.skipBuckets, m.enableOutcomes, m.expireOutcomes, m.resolveOldTransactions, m.collectGarbage,
		}
		for range 185 {
			prepareAction(m)
			actions[rapid.IntRange(0, 1<<20).Draw(t, "action")%len(actions)](t)
		}
		m.swapLeader(t)
	})
}

func (m *modelMachine) fetchTimestamp() kv.Timestamp {
	m.now++
	return m.now
}

func (m *modelMachine) drawReadTS(t *rapid.T) kv.Timestamp {
	return m.now - rapid.Uint64Range(0, m.now-m.safePoint).Draw(t, "age")
}

func drawKey(t *rapid.T) string { return rapid.SampledFrom(modelKeys).Draw(t, "key") }

func (m *modelMachine) drawNode(t *rapid.T) *testNode {
	return []*testNode{m.leader, m.follower}[rapid.IntRange(0, 1).Draw(t, "node")]
}

func (m *modelMachine) drawTransaction(t *rapid.T) *pb.PrewriteRequest {
	if len(m.transactions) == 0 {
		m.beginTransaction(t)
	}
	return m.transactions[len(m.transactions)-1-rapid.IntRange(0, len(m.transactions)-1).Draw(t, "transaction")]
}

func (m *modelMachine) propose(t *rapid.T, replica *testReplica, entry logEntry) {
	m.logs[replica.getRangeID()] = append(m.logs[replica.getRangeID()], entry)
	m.leader.applyLog(t, m.logs, replica.getRangeID(), 1, false)
}

func (m *modelMachine) beginTransaction(t *rapid.T) {
	request := &pb.PrewriteRequest{LockTtlMs: testTTLMS}
	for range rapid.IntRange(0, 2).Draw(t, "batchCount") {
		request.BatchIds = append(request.BatchIds, m.fetchTimestamp())
	}
	request.StartTs = m.fetchTimestamp()
	for _, key := range rapid.SliceOfNDistinct(rapid.SampledFrom(modelKeys), 1, 3, rapid.ID).Draw(t, "keys") {
		mutation := &pb.Mutation{Key: []byte(key), RequireAbsent: rapid.IntRange(0, 9).Draw(t, "absent") == 5}
		if mutation.Kind = pb.MutationKind(rapid.IntRange(0, 3).Draw(t, "kind") % 3); mutation.Kind == 0 {
			size := rapid.SampledFrom([]int{8, 0, 9, 200, 255, 256, 5000}).Draw(t, "size")
			mutation.Value = []byte(strings.Repeat(fmt.Sprint(request.StartTs, key), size)[:size])
		}
		if rapid.IntRange(0, 4).Draw(t, "hasReadTS") == 2 {
			mutation.HasReadTs, mutation.ReadTs = true, m.drawReadTS(t)
		}
		request.Mutations = append(request.Mutations, mutation)
	}
	request.PrimaryKey, m.transactions = request.Mutations[0].Key, append(m.transactions, request)
}

func (m *modelMachine) runTransaction(t *rapid.T) {
	m.beginTransaction(t)
	request := m.transactions[len(m.transactions)-1]
	for _, mutation := range request.Mutations {
		m.prewriteRange(t, request, mutation.Key)
	}
	m.commitPrimary(t, request, m.fetchTimestamp())
	m.resolveTransaction(t, request)
}

func (m *modelMachine) prewriteAny(t *rapid.T) {
	request := m.drawTransaction(t)
	m.prewriteRange(t, request, rapid.SampledFrom(request.Mutations).Draw(t, "mutation").Key)
}

// selectMutations returns the part of request that belongs to the range of key.
func (m *modelMachine) selectMutations(request *pb.PrewriteRequest, key []byte) (*testReplica, *pb.PrewriteRequest) {
	replica, part := m.leader.findReplica(string(key)), request.CloneVT()
	part.Mutations = slices.DeleteFunc(part.Mutations,
		func(mutation *pb.Mutation) bool { return !kv.ContainsKey(replica.state.Range, mutation.Key) })
	return replica, part
}

func describeOutcome(commitTS kv.Timestamp, lock *Lock, err error) string {
	switch {
	case errors.Is(err, ErrCommitTSExpired):
		return "expired"
	case err != nil:
		return kv.ConvertError(err).Code.String()
	case lock != nil:
		return "locked"
	}
	return fmt.Sprint("commit_ts=", commitTS)
}

func expectOutcome(t *rapid.T, actual string, expected ...string) {
	t.Helper()
	if !slices.Contains(expected, actual) {
		t.Fatalf("outcome is %.200q: expected one of %.200q", actual, expected)
	}
}

func (m *modelMachine) prewriteRange(t *rapid.T, request *pb.PrewriteRequest, key []byte) {
	replica, part := m.selectMutations(request, key)
	// Only leader-timed locks get flagSecondary. The primary's lock is never leader-timed, so no read ignores a lock.
	part.IsLeaderTimed = !kv.ContainsKey(replica.state.Range, request.PrimaryKey)
	var outcomes []string
	var unlocked []*pb.Mutation
	for _, mutation := range part.Mutations {
		state := m.keys[string(mutation.Key)]
		if mutation.HasReadTs && mutation.ReadTs < m.safePoint { // This may conflict spuriously.
			return
		}
		if commitTS := state.getCommitTS(request.StartTs); commitTS != 0 {
			outcomes = append(outcomes, describeOutcome(commitTS, nil, nil))
		} else if !state.isLockedBy(request.StartTs) {
			outcomes, unlocked = append(outcomes, state.listPrewriteOutcomes(request, mutation)...), append(unlocked, mutation)
		}
	}
	var effects Effects
	actual := describeOutcome(replica.EvaluatePrewrite(&effects, part, m.now))
	if len(outcomes) > 0 {
		expectOutcome(t, actual+string(effects.Data), outcomes...)
		return
	}
	expectOutcome(t, actual, "commit_ts=0")
	for _, mutation := range unlocked {
		m.keys[string(mutation.Key)].lock = &modelRecord{request, mutation, max(m.now, request.StartTs+1), 0}
	}
	m.propose(t, replica, logEntry{effects: effects.Data})
}

func (m *modelMachine) commitAny(t *rapid.T) {
	m.commitPrimary(t, m.drawTransaction(t), m.fetchTimestamp())
}

func (m *modelMachine) commitPrimary(t *rapid.T, request *pb.PrewriteRequest, commitTS kv.Timestamp) {
	primary, startTS := m.keys[string(request.PrimaryKey)], request.StartTs
	var expected string
	switch recordedTS := primary.getCommitTS(startTS); {
	case recordedTS != 0:
		commitTS, expected = recordedTS, describeOutcome(recordedTS, nil, nil)
	case !primary.isLockedBy(startTS):
		expected = "CODE_ROLLED_BACK"
	case slices.ContainsFunc(request.Mutations,
		func(mutation *pb.Mutation) bool { return !m.keys[string(mutation.Key)].isLockedBy(startTS) }):
		return // A coordinator commits only after every prewrite.
	default:
		expected = describeOutcome(commitTS, nil, nil)
	}
	replica, part := m.selectMutations(request, request.PrimaryKey)
	var effects Effects
	recordedTS, err := replica.EvaluateCommit(&effects, listKeys(part.Mutations), startTS, m.now)
	if expectOutcome(t, describeOutcome(recordedTS, nil, err), expected); err == nil {
		for _, mutation := range part.Mutations {
			m.keys[string(mutation.Key)].resolve(startTS, commitTS)
		}
		m.propose(t, replica, logEntry{effects: effects.Data})
	}
}

func (m *modelMachine) resolveAny(t *rapid.T) { m.resolveTransaction(t, m.drawTransaction(t)) }

// resolveTransaction rolls back the primary unless it has committed, and resolves the other keys.
func (m *modelMachine) resolveTransaction(t *rapid.T, request *pb.PrewriteRequest) {
	primary, startTS := m.keys[string(request.PrimaryKey)], request.StartTs
	commitTS, replica := primary.getCommitTS(startTS), m.leader.findReplica(string(request.PrimaryKey))
	var effects Effects
	actual := describeOutcome(0, nil, replica.EvaluateRollback(&effects, [][]byte{request.PrimaryKey}, startTS))
	if commitTS != 0 {
		expectOutcome(t, actual, "CODE_ALREADY_COMMITTED")
	} else {
		expectOutcome(t, actual, "commit_ts=0")
		primary.resolve(startTS, 0)
	}
	m.propose(t, replica, logEntry{effects: effects.Data})
	for _, mutation := range request.Mutations[1:] {
		replica, effects := m.leader.findReplica(string(mutation.Key)), Effects{}
		requireNoError(t, replica.EvaluateResolution(&effects,
			&pb.LockResolution{StartTs: startTS, CommitTs: commitTS, Keys: [][]byte{mutation.Key, mutation.Key}}))
		if state := m.keys[string(mutation.Key)]; state.isLockedBy(startTS) {
			state.resolve(startTS, commitTS)
		}
		m.propose(t, replica, logEntry{effects: effects.Data})
	}
}

func (m *modelMachine) checkStatus(t *rapid.T) {
	transaction := m.drawTransaction(t)
	request := &pb.CheckStatusRequest{PrimaryKey: transaction.PrimaryKey, StartTs: transaction.StartTs,
		ReadTs: m.drawReadTS(t), RollbackIfAbsent: rapid.Bool().Draw(t, "rollbackIfAbsent")}
	primary, replica := m.keys[string(request.PrimaryKey)], m.leader.findReplica(string(request.PrimaryKey))
	expected := &pb.CheckStatusResponse{CommitTs: primary.getCommitTS(request.StartTs)}
	switch {
	case primary.isLockedBy(request.StartTs):
		if primary.lock.minCommitTS <= request.ReadTs {
			primary.lock.minCommitTS = m.now + 1
		}
		expected.State, expected.MinCommitTs = pb.TransactionState_TRANSACTION_STATE_LOCKED, primary.lock.minCommitTS
	case expected.CommitTs != 0:
		expected.State = pb.TransactionState_TRANSACTION_STATE_COMMITTED
	case request.RollbackIfAbsent || slices.Contains(primary.rollbacks, request.StartTs):
		expected.State = pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK
		if !slices.Contains(primary.rollbacks, request.StartTs) {
			expected.ReplacedState = pb.TransactionState_TRANSACTION_STATE_ABSENT.Enum()
		}
		primary.resolve(request.StartTs, 0)
	}
	var effects Effects
	var actual pb.CheckStatusResponse
	requireNoError(t, replica.EvaluateStatus(&effects, request, m.now+1, &actual))
	if actual.RemainingTtlMs = 0; !actual.EqualVT(expected) {
		t.Fatalf("status is %v: expected %v", &actual, expected)
	}
	m.propose(t, replica, logEntry{effects: effects.Data})
}

func (m *modelMachine) resolveBatch(t *rapid.T) {
	transaction := m.drawTransaction(t)
	sequence := len(transaction.BatchIds) - 1
	if sequence < 0 || transaction.BatchIds[sequence] < m.safePoint {
		return
	}
	request := &pb.ResolveBatchRequest{AnchorKey: transaction.PrimaryKey, BatchId: transaction.BatchIds[sequence]}
	anchor, replica := m.keys[string(request.AnchorKey)], m.leader.findReplica(string(request.AnchorKey))
	var effects Effects
	var response pb.ResolveBatchResponse
	search, err := replica.SearchBatchCommit(request, &response)
	requireNoError(t, err)
	lock, err := replica.EvaluateBatchResolution(&effects, request, search, &response)
	actual, commitTS := describeOutcome(response.CommitTs, lock, err), anchor.getCommitTS(transaction.StartTs)
	if anchor.isLockedBy(transaction.StartTs) {
		expectOutcome(t, actual, "locked")
	} else if expectOutcome(t, actual, describeOutcome(commitTS, nil, nil)); commitTS == 0 {
		anchor.resolve(request.BatchId, 0)
	} else if int(response.Sequence) != sequence {
		t.Fatalf("sequence is %d: expected %d", response.Sequence, sequence)
	}
	m.propose(t, replica, logEntry{effects: effects.Data})
}

func (m *modelMachine) splitRange(t *rapid.T) {
	key := drawKey(t)
	if replica := m.leader.findReplica(key); string(replica.state.Range.StartKey) != key && len(m.logs) < 4 {
		rightID := kv.RangeID(len(m.logs) + 1)
		m.logs[rightID] = nil
		m.propose(t, replica, logEntry{splitKey: key, rightID: rightID})
	}
}

func (m *modelMachine) advanceFollower(t *rapid.T) {
	for _, rangeID := range m.follower.listRangeIDs() {
		m.follower.applyLog(t, m.logs, rangeID, rapid.IntRange(0, 40).Draw(t, "entryCount"), rapid.Bool().Draw(t, "isDeferred"))
	}
}

func (m *modelMachine) writeCheckpoint(t *rapid.T) {
	if replica := m.drawNode(t).findReplica(drawKey(t)); replica != nil {
		requireNoError(t, replica.WriteCheckpoint(replica.state))
	}
}

func (m *modelMachine) flushNode(t *rapid.T) { requireNoError(t, m.drawNode(t).engine.Flush()) }

// collectGarbage also runs on a follower that lags or has not finished its replay.
func (m *modelMachine) collectGarbage(t *rapid.T) {
	m.safePoint = m.drawReadTS(t)
	for len(m.transactions) > 0 && m.transactions[0].StartTs < m.safePoint {
		m.resolveTransaction(t, m.transactions[0])
		m.oldTransactions, m.transactions = append(m.oldTransactions, m.transactions[0]), m.transactions[1:]
	}
	for _, request := range m.transactions {
		if len(request.BatchIds) > 0 { // A store refuses batch ids below the safe point.
			m.safePoint = min(m.safePoint, request.BatchIds[0])
		}
	}
	node := m.drawNode(t)
	if !node.engine.keepsOutcomes() {
		m.lostTS = max(m.lostTS, m.safePoint)
	}
	for _, replica := range node.replicas {
		requireNoError(t, replica.CollectGarbage(context.Background(), m.safePoint))
	}
}

func (m *modelMachine) crashNode(t *rapid.T) {
	m.drawNode(t).crash(t, rapid.IntRange(0, 100).Draw(t, "unsyncedPercent"), m.now)
	m.leader.catchUp(t, m.logs, nil)
}

func (m *modelMachine) installSnapshot(t *rapid.T) {
	m.follower.copyRange(t, m.leader.findReplica(drawKey(t)))
}

func (m *modelMachine) destroyRange(t *rapid.T) {
	if replica := m.follower.findReplica(drawKey(t)); replica != nil {
		requireNoError(t, replica.Destroy())
		delete(m.follower.replicas, replica.getRangeID())
	}
}

func (m *modelMachine) swapLeader(t *rapid.T) {
	m.follower.catchUp(t, m.logs, m.leader)
	for rangeID, replica := range m.leader.replicas {
		checksum := getOutcomeChecksum(t, replica.Range, m.safePoint, max(m.lostTS, 1))
		if getOutcomeChecksum(t, m.follower.replicas[rangeID].Range, m.safePoint, max(m.lostTS, 1)) != checksum {
			t.Fatalf("replicas of range %d differ", rangeID)
		}
	}
	if m.leader.engine.GetLockSize() != m.follower.engine.GetLockSize() {
		t.Fatalf("lock sizes differ: %d and %d", m.leader.engine.GetLockSize(), m.follower.engine.GetLockSize())
	}
	m.leader, m.follower = m.follower, m.leader
}
