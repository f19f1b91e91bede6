package cli_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

func TestGatewayTokenResolvesUntilTheOutcomeRetentionEnds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1", "--store-count", "1", "--gc-retention", "2s", "--outcome-retention", "1h")
	gateway := newGatewayClient(t, cluster, nil)
	begun, err := gateway.BeginTransaction(t.Context(), &pb.BeginTransactionRequest{
		Mutations: []*pb.Mutation{{Key: []byte("k"), Action: &pb.Mutation_SetValue{SetValue: []byte("1")}}},
	})
	requireSuccess(t, err)
	committed, err := gateway.CommitTransaction(t.Context(),
		&pb.CommitTransactionRequest{TransactionId: begun.TransactionId, ExpectedMutationCount: new(uint32(1))})
	requireSuccess(t, err)
	requireSuccess(t, writeThroughGateway(t.Context(), gateway, "k", "2"))
	// Several GC rounds then have followed the overwrite, and so has a pass.
	waitUntil(t, "the GC safe point is 3 s past the commit", func() bool {
		return s.getStatus().GCSafePoint > committed.CommitTs+3000<<kv.LogicalBits
	})
	request := &pb.ResolveCommitRequest{CommitToken: begun.CommitToken}
	if outcome, err := gateway.ResolveCommit(t.Context(), request); err != nil || outcome.CommitTs != committed.CommitTs {
		t.Fatalf("the token has outcome={%v} error=%v: expected commit_ts=%d", outcome, err, committed.CommitTs)
	}

	s.runCommand("settings", "set", "outcome-retention", "1s")
	waitUntil(t, "the token has expired", func() bool {
		outcome, err := gateway.ResolveCommit(t.Context(), request)
		if err == nil && outcome.CommitTs != committed.CommitTs {
			t.Fatalf("the token has outcome={%v}: expected commit_ts=%d or an error", outcome, committed.CommitTs)
		}
		return connect.CodeOf(err) == connect.CodeOutOfRange
	})
	if safePoint := s.getStatus().OutcomeSafePoint; safePoint < committed.CommitTs {
		t.Errorf("outcome_safe_point=%d: expected at least commit_ts=%d", safePoint, committed.CommitTs)
	}
}
