package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runExternalCoordinator commits as TiKV clients do: it fetches the commit timestamp itself, so readers must push its
// locks. Package client leaves that to the primary's leader, and never exercises the push.
func (s *simulation) runExternalCoordinator(ctx context.Context, random *rand.Rand) {
	cluster, err := connection.Open(ctx, s.cluster.GetHostNetwork(getClientHost(0)), nil, s.cluster.Endpoints)
	if err != nil {
		s.cluster.Logger.Info("simulation: no external coordinator", "error", err) // An early fault cut off the host.
		return
	}
	defer cluster.Close()
	for ctx.Err() == nil {
		time.Sleep(drawDuration(random, 0, 200*time.Millisecond))
		s.commitExternally(cluster, random)
	}
}

func (s *simulation) commitExternally(cluster *connection.Connection, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	invokeTime := s.recorder.GetTime()
	startTS, err := cluster.Meta.GetTimestamp(ctx)
	if err != nil {
		return
	}
	s.recorder.Append(history.Record{Kind: history.KindTimestamp, InvokeTime: invokeTime, Timestamp: startTS})
	var mutations []*pb.Mutation
	var operations []history.Operation
	for _, keyIndex := range random.Perm(s.keyCount)[:1+random.IntN(3)] {
		key, value := s.drivers[0].GetKey(keyIndex), fmt.Appendf(nil, "external-%d", startTS)
		mutations = append(mutations, &pb.Mutation{Key: key, Value: value})
		operations = append(operations,
			history.Operation{Kind: history.OperationSet, Key: history.Key(key), Value: history.NewValue(value)})
	}
	outcome := history.Record{Kind: history.KindOutcome, Status: history.StatusAborted}
	outcome.ID = s.recorder.AppendWrite(history.KindTransaction, startTS, operations)
	outcome.InvokeTime = s.recorder.GetTime()
	defer func() { s.recorder.Append(outcome) }()

	// The stores are left to settle the secondaries, and all locks of an abort.
	lockTTL := drawDuration(random, time.Millisecond, 300*time.Millisecond)
	prewrite := coordinator.Prewrite{StartTS: startTS, PrimaryKey: mutations[0].Key, LockTTL: lockTTL}
	if _, err := cluster.Coordinator.PrewriteKeys(ctx, prewrite, mutations); err != nil {
		return
	}
	commitTS, err := cluster.Meta.GetTimestamp(ctx)
	if err != nil {
		return
	}
	time.Sleep(drawDuration(random, 0, 100*time.Millisecond))
	if commitTS, err = cluster.Coordinator.CommitPrimary(ctx, startTS, commitTS, prewrite.PrimaryKey); err == nil {
		outcome.Status, outcome.Timestamp = history.StatusCommitted, commitTS
	} else if kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
		outcome.Status = history.StatusUnknown
	}
}
