package workload

import (
	"context"
	"errors"

	"github.com/perkv/perkv/client"
)

// database is the part of the client that the workload uses. Tests substitute one that gives wrong answers.
type database interface {
	OpenSnapshot(ctx context.Context) (snapshot, error)
	RunTransaction(ctx context.Context, run func(transaction) error) (client.Timestamp, error)
	ExecuteBatch(ctx context.Context, operations ...client.Operation) (client.BatchResult, error)
	// ResolveCommit decides the commit that failed with unknownErr, an ErrCommitUnknown.
	ResolveCommit(ctx context.Context, unknownErr error) (commitTS client.Timestamp, isCommitted bool, err error)
	SplitRanges(ctx context.Context, keys [][]byte) error
	LoadRows(ctx context.Context, rows []client.KeyValue, options client.LoadOptions) error
}

type snapshot interface {
	client.Reader
	Close()
}

type transaction interface {
	client.Reader
	SetValue(key, value []byte) error
	InsertValue(key, value []byte) error
}

// clientDatabase adapts a client to the database interface.
type clientDatabase struct{ *client.Client }

func (d clientDatabase) OpenSnapshot(ctx context.Context) (snapshot, error) {
	return d.Client.OpenSnapshot(ctx)
}

func (d clientDatabase) RunTransaction(ctx context.Context, run func(transaction) error) (client.Timestamp, error) {
	return d.Client.RunTransaction(ctx, func(t *client.Transaction) error { return run(t) })
}

func (d clientDatabase) ResolveCommit(ctx context.Context, unknownErr error) (client.Timestamp, bool, error) {
	unknown, hasToken := errors.AsType[*client.CommitUnknownError](unknownErr)
	if !hasToken {
		return 0, false, unknownErr
	}
	return d.Client.ResolveCommit(ctx, unknown.Token)
}
