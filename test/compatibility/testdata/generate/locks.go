package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	batchCount         = 16 // In each case.
	remoteKeysPerBatch = 4
	minGroupBatchCount = 2
)

type callID struct {
	caller, server string
	id             uint64
}

// interceptor drops every request that resolves a lock on another store, and every reply to a batch other than a sequenced one. It keeps a group
// of the cases called "undecided" from committing by dropping the reply to its remote prewrite.
type interceptor struct {
	requests  sync.Map // By callID.
	responses sync.Map // *pb.ExecuteBatchResponse by batch id.
	undecided sync.Map // The remote *pb.PrewriteRequest, which has been applied, by start timestamp.
	prewrites sync.Map // The keys of the applied prewrites.
}

func (i *interceptor) filterFrame(from, to string, frame simnet.FrameInfo) simnet.Action {
	switch frame.Method {
	case transport.MethodResolveLocks, transport.MethodCheckStatus, transport.MethodRollback, transport.MethodResolveBatch:
		return simnet.Action{Drop: !frame.IsReply() && !bytes.Contains(frame.Payload, []byte("/row/"))}
	case transport.MethodExecuteBatch, transport.MethodPrewrite:
	default:
		return simnet.Action{}
	}
	if !frame.IsReply() {
		i.requests.Store(callID{from, to, frame.ID}, bytes.Clone(frame.Payload))
	}
	if frame.Kind != transport.FrameReply {
		return simnet.Action{}
	}
	payload, _ := i.requests.Load(callID{to, from, frame.ID})
	if bytes.Contains(payload.([]byte), []byte("/sequence")) {
		return simnet.Action{}
	}
	if frame.Method == transport.MethodExecuteBatch {
		request, response := &pb.ExecuteBatchRequest{}, &pb.ExecuteBatchResponse{}
		checkError(errors.Join(request.UnmarshalVT(payload.([]byte)), response.UnmarshalVT(frame.Payload)))
		i.responses.Store(request.BatchId, response)
		return simnet.Action{Drop: true}
	}
	request := &pb.PrewriteRequest{}
	checkError(request.UnmarshalVT(payload.([]byte)))
	for _, mutation := range request.Mutations {
		i.prewrites.Store(string(mutation.Key), true)
	}
	isUndecided := strings.HasPrefix(to, "store") && bytes.Contains(request.PrimaryKey, []byte("-undecided")) &&
		len(request.Mutations) >= minGroupBatchCount*remoteKeysPerBatch
	if isUndecided {
		i.undecided.Store(request.StartTs, request)
	}
	return simnet.Action{Drop: isUndecided}
}

// sendKeepAlives keeps the undecided primaries from expiring, on whichever store leads them.
func (g *generator) sendKeepAlives() {
	for range time.Tick(20 * time.Millisecond) {
		for startTS, primaryKey := range g.livePrimaries.Range {
			request := &pb.KeepAliveRequest{PrimaryKey: primaryKey.([]byte), StartTs: startTS.(uint64), LockTtlMs: 3000}
			for _, n := range g.ListStores() {
				go g.Admin.Pool.GetPeer(n.Address, transport.LaneRequest).Call(ctx, transport.MethodKeepAlive, request, &pb.Empty{}, 0)
			}
		}
	}
}

// selectPrefixes returns key prefixes in two ranges with different leaders, whose requests to each other are intercepted.
func (g *generator) selectPrefixes(name string) (home, remote string) {
	home = "home/" + name + "/"
	for index := range remoteRangeCount {
		remote = fmt.Sprintf("remote%d/%s/", index, name)
		if checkResult(g.FindRangeLeader(ctx, []byte(home))) != checkResult(g.FindRangeLeader(ctx, []byte(remote))) {
			return home, remote
		}
	}
	panic("one store leads every remote range")
}

func (g *generator) createOrphanedLocks(stage string) {
	for point := coordinator.CrashAfterSecondaryPrewrite; point <= coordinator.CrashAfterPrimaryCommit; point++ {
		g.abandonTransaction(fmt.Sprintf("%s/transaction/crash-point-%d", stage, point), point)
	}
	g.abandonExternalTransaction(stage+"/transaction/external-pushed", false)
	g.abandonExternalTransaction(stage+"/transaction/external-committed", true)
	for _, name := range []string{"/hot-committed", "/shared-committed"} {
		batches := g.prepareBatches(stage + name)
		batches.sendBatches()
		g.recordBatches(batches)
	}
}

// abandonTransaction leaves locks of every mutation kind in two ranges.
func (g *generator) abandonTransaction(name string, point coordinator.CrashPoint) {
	home, remote := g.selectPrefixes(name)
	var writes []client.KeyValue
	for _, prefix := range []string{home, remote} {
		var initial []client.KeyValue
		for suffix := range strings.FieldsSeq("short long deleted locked inserted") {
			key := []byte(prefix + suffix)
			initial = append(initial, client.KeyValue{Key: key, Value: []byte("initial")})
			if point == coordinator.CrashAfterPrewrite || (prefix == home) == (point == coordinator.CrashAfterPrimaryPrewrite) {
				g.LockedKeys = append(g.LockedKeys, key)
			}
		}
		g.writeRows(initial[:4]...)
		writes = append(writes, client.KeyValue{Key: initial[0].Key, Value: []byte("new")},
			client.KeyValue{Key: initial[1].Key, Value: newLongValue(initial[1].Key)},
			client.KeyValue{Key: initial[2].Key}, client.KeyValue{Key: initial[4].Key, Value: []byte{}})
	}
	transaction := g.beginTransaction(writes)
	checkError(errors.Join(transaction.LockKey([]byte(home+"locked")), transaction.LockKey([]byte(remote+"locked"))))
	result := outcome{Name: name, Token: checkResult(transaction.GetCommitToken())}
	startTS := uint64(transaction.GetTimestamp())
	g.livePrimaries.Store(startTS, writes[0].Key)
	_, err := transaction.Commit(coordinator.WithCrashPoint(ctx, point))
	if !errors.Is(err, client.ErrCommitUnknown) {
		log.Fatalf("%s: error is %v: expected ErrCommitUnknown", name, err)
	}
	if point == coordinator.CrashAfterPrimaryCommit { // A repeated commit returns the recorded timestamp.
		result.CommitTS = client.Timestamp(checkResult(g.Admin.Coordinator.CommitPrimary(ctx, startTS, 0, writes[0].Key)))
		g.Commits = append(g.Commits, commit{result.CommitTS, writes})
	}
	g.Outcomes = append(g.Outcomes, result)
}

// abandonExternalTransaction leaves locks that are not leader-timed, as a TiKV client does.
func (g *generator) abandonExternalTransaction(name string, isCommitted bool) {
	home, remote := g.selectPrefixes(name)
	primaryKey, secondaryKey, value := []byte(home), []byte(remote), []byte("external")
	startTS := checkResult(g.Admin.Meta.GetTimestamp(ctx))
	g.livePrimaries.Store(startTS, primaryKey)
	checkResult(g.Admin.Coordinator.PrewriteKeys(ctx,
		coordinator.Prewrite{StartTS: startTS, PrimaryKey: primaryKey, LockTTL: 3 * time.Second},
		[]*pb.Mutation{{Key: primaryKey, Value: value}, {Key: secondaryKey, Value: value}}))
	g.LockedKeys = append(g.LockedKeys, secondaryKey)
	laterTS := checkResult(g.Admin.Meta.GetTimestamp(ctx))
	if isCommitted {
		commitTS := client.Timestamp(checkResult(g.Admin.Coordinator.CommitPrimary(ctx, startTS, laterTS, primaryKey)))
		g.Commits = append(g.Commits, commit{commitTS, []client.KeyValue{{Key: primaryKey, Value: value}, {Key: secondaryKey, Value: value}}})
		return
	}
	g.LockedKeys = append(g.LockedKeys, primaryKey)
	_, _, err := g.Admin.Coordinator.GetValue(ctx, laterTS, primaryKey) // Raises the lock's minimum commit timestamp.
	checkError(err)
}

// batchCase is concurrent transfers of 1 from distinct remote keys, to one hot key or, at a shared home, to distinct keys.
type batchCase struct {
	name, home, remote string
	isShared           bool
	database           *client.Client
	tokens             [batchCount]client.CommitToken
}

// getKeys returns the payee, the payer, the ledger entry, a deleted key and a compared key of a batch.
func (c *batchCase) getKeys(index int) (keys [][]byte) {
	keys = [][]byte{[]byte(c.home + "payee")}
	if c.isShared {
		keys[0] = fmt.Appendf(keys[0], "%02d", index)
	}
	for suffix := range strings.FieldsSeq("payer entry deleted compared") {
		keys = append(keys, fmt.Appendf(nil, "%s%02d/%s", c.remote, index, suffix))
	}
	return keys
}

func (g *generator) prepareBatches(name string) *batchCase {
	c := &batchCase{name: name, isShared: strings.Contains(name, "shared")}
	c.home, c.remote = g.selectPrefixes(name)
	clientContext := batch.WithoutFastPath(ctx) // Only a home forms groups.
	if c.isShared {
		clientContext = batch.WithSharedHomes(clientContext)
	}
	c.database = checkResult(g.NewClient(clientContext, strings.ReplaceAll(name, "/", "-")))
	var initial []client.KeyValue
	for index := range batchCount {
		for _, keyIndex := range []int{1, 3, 4} {
			initial = append(initial, client.KeyValue{Key: c.getKeys(index)[keyIndex], Value: encodeInt64(100)})
		}
	}
	g.writeRows(initial...)
	snapshot := checkResult(c.database.OpenSnapshot(ctx))
	defer snapshot.Close()
	checkResult(snapshot.GetValues(ctx, c.getKeys(0))) // Connects to the leaders.
	return c
}

// sendBatches returns once every batch has timed out with a commit token.
func (c *batchCase) sendBatches() {
	callContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for index := range batchCount {
		calls.Go(func() {
			keys := c.getKeys(index)
			_, err := c.database.ExecuteBatch(callContext, client.AddInt64(keys[0], 1), client.AddInt64WithMinimum(keys[1], -1, 0),
				client.InsertValue(keys[2], newLongValue(keys[2])), client.DeleteKey(keys[3]), client.CompareValue(keys[4], encodeInt64(100)))
			unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err)
			if !isUnknown {
				log.Fatalf("%s: error is %v: expected ErrCommitUnknown", c.name, err)
			}
			c.tokens[index] = unknown.Token
		})
	}
	calls.Wait()
}

// recordBatches adds the outcomes, writes and locks that the intercepted frames of c imply to the manifest.
func (g *generator) recordBatches(c *batchCase) {
	groups := map[client.Timestamp][]int{}
	for index, token := range c.tokens {
		result := outcome{Name: fmt.Sprint(c.name, "/", index), Token: token}
		batchID := binary.BigEndian.Uint64(checkResult(base64.RawURLEncoding.DecodeString(token.String()))[10:])
		if response, isFound := g.interceptor.responses.Load(batchID); isFound {
			result.CommitTS = client.Timestamp(response.(*pb.ExecuteBatchResponse).CommitTs)
		}
		if result.CommitTS != 0 {
			groups[result.CommitTS] = append(groups[result.CommitTS], index)
		}
		g.Outcomes = append(g.Outcomes, result)
	}
	balances := map[string]int64{}
	var committedSizes, undecidedSizes []int
	for _, commitTS := range slices.Sorted(maps.Keys(groups)) {
		var writes []client.KeyValue
		for _, index := range groups[commitTS] {
			keys := c.getKeys(index)
			balances[string(keys[0])]++
			writes = append(writes, client.KeyValue{Key: keys[0], Value: encodeInt64(balances[string(keys[0])])},
				client.KeyValue{Key: keys[1], Value: encodeInt64(99)}, client.KeyValue{Key: keys[2], Value: newLongValue(keys[2])},
				client.KeyValue{Key: keys[3]})
			g.LockedKeys = append(g.LockedKeys, keys[1:]...)
		}
		g.Commits, committedSizes = append(g.Commits, commit{commitTS, writes}), append(committedSizes, len(groups[commitTS]))
	}
	for _, request := range g.listUndecidedGroups(c) {
		g.livePrimaries.Store(request.StartTs, request.PrimaryKey)
		g.LockedKeys = append(g.LockedKeys, request.PrimaryKey)
		undecidedSizes = append(undecidedSizes, len(request.Mutations)/remoteKeysPerBatch)
		for index := range batchCount {
			keys := c.getKeys(index)
			if slices.ContainsFunc(request.Mutations, func(m *pb.Mutation) bool { return bytes.Equal(m.Key, keys[1]) }) {
				g.LockedKeys = append(g.LockedKeys, slices.DeleteFunc(keys, func(key []byte) bool { return bytes.Equal(key, request.PrimaryKey) })...)
			}
		}
	}
	for index := range batchCount { // An aborted attempt keeps its remote locks, unless its retry has resolved them.
		keys := c.getKeys(index)
		_, isPrewritten := g.interceptor.prewrites.Load(string(keys[2]))
		if isPrewritten && !slices.ContainsFunc(g.LockedKeys, func(key []byte) bool { return bytes.Equal(key, keys[2]) }) {
			g.abortedKeys = append(g.abortedKeys, keys[1:]...)
		}
	}
	log.Printf("%s: committed groups of %v batches, undecided groups of %v", c.name, committedSizes, undecidedSizes)
	if len(undecidedSizes) == 0 && slices.Max(committedSizes) < minGroupBatchCount {
		log.Fatal("no group has formed: run the command again")
	}
}

func (g *generator) listUndecidedGroups(c *batchCase) (requests []*pb.PrewriteRequest) {
	for _, value := range g.interceptor.undecided.Range {
		if request := value.(*pb.PrewriteRequest); bytes.HasPrefix(request.PrimaryKey, []byte("home/"+c.name)) {
			if batch.IsSharedHomeKey(request.PrimaryKey) != c.isShared {
				log.Fatalf("%s has primary_key=%q", c.name, request.PrimaryKey)
			}
			requests = append(requests, request)
		}
	}
	return requests
}

// startUndecidedGroups kills the stores while a group at a hot key and one at a shared home hold all of their locks.
func (g *generator) startUndecidedGroups(stage string) {
	cases := []*batchCase{g.prepareBatches(stage + "/hot-undecided"), g.prepareBatches(stage + "/shared-undecided")}
	var calls sync.WaitGroup
	for _, c := range cases {
		calls.Go(c.sendBatches)
	}
	killTimer := time.After(180 * time.Millisecond) // A group's prewrite timeout is at least 200 ms.
	// An earlier split would make placement move leaders.
	checkError(g.SplitRange(ctx, []byte("a/"+stage+"/row/0100")))
	<-killTimer
	for _, n := range g.ListStores() {
		g.Network.PauseHost(n.Name)
	}
	for _, n := range g.ListStores() {
		n.Kill()
	}
	calls.Wait()
	for _, n := range g.ListStores() {
		g.Network.ResumeHost(n.Name)
	}
	for _, c := range cases {
		if len(g.listUndecidedGroups(c)) == 0 {
			log.Fatalf("%s has no undecided group: run the command again", c.name)
		}
		g.recordBatches(c)
	}
}

// checkCheckpoints verifies that each store's tables hold the locks of the stage "checkpoint", and no others.
func (g *generator) checkCheckpoints() {
	expected := slices.DeleteFunc(slices.Clone(g.LockedKeys), func(key []byte) bool { return bytes.Contains(key, []byte("/log/")) })
	slices.SortFunc(expected, bytes.Compare)
	for _, n := range g.ListStores() {
		disk := n.CopyDisk()
		directory := checkResult(datadir.Open(disk, "/data", "store")).GetNodePath("engine")
		_, ranges, err := mvcc.OpenEngine(mvcc.Config{
			ClusterID: g.Admin.Meta.GetCluster().ClusterId,
			Config:    engine.Config{FS: disk, Directory: directory, MemoryLimit: 32 << 20, Logger: g.Logger},
		})
		checkError(err)
		var actual [][]byte
		for _, r := range ranges {
			for _, lock := range r.ListLocks(len(g.LockedKeys), func(*mvcc.Lock) bool { return true }) {
				if !slices.ContainsFunc(g.abortedKeys, func(key []byte) bool { return bytes.Equal(key, lock.Key) }) {
					actual = append(actual, lock.Key)
				}
			}
		}
		slices.SortFunc(actual, bytes.Compare)
		if !slices.EqualFunc(actual, expected, bytes.Equal) {
			log.Fatalf("%s has %d locks in its checkpoints: expected %d: run the command again", n.Name, len(actual), len(expected))
		}
	}
}
