package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/client"
)

// frontEnd is one interface to the cluster. A write returns nil with CommitTS or Failure set, an *unknownOutcome, or
// another error if the documentation says that it never commits.
type frontEnd interface {
	// readRows fills read.Rows, and read.Timestamp if that is 0.
	readRows(ctx context.Context, read *readRecord) error
	// beginTransaction reads read.Keys at a new timestamp. The first key is the lowest, and will be written.
	beginTransaction(ctx context.Context, read *readRecord) (openTransaction, error)
}

// openTransaction is a transaction of a frontEnd. The caller uses its methods in this order, and each at most once.
type openTransaction interface {
	bufferOperations(ctx context.Context, operations []operation) error
	// readRows fills read.Rows from the snapshot and the buffered operations.
	readRows(ctx context.Context, read *readRecord) error
	getResolver() (resolveFunc, error)
	commitWrite(ctx context.Context, write *writeRecord) error
	// releaseTransaction ends a transaction that has not been committed.
	releaseTransaction()
}

type commitFunc func(ctx context.Context, write *writeRecord) error

// resolveFunc is the documented way to learn the commit timestamp of a write, which is 0 after an abort.
type resolveFunc func(ctx context.Context) (commitTS uint64, err error)

type batchExecutor interface {
	// executeBatch first inserts markerKey, which is unique, and then applies write.Postings and write.Operations.
	// Only the Go client accepts a nil markerKey, which omits that insert.
	executeBatch(ctx context.Context, markerKey []byte, write *writeRecord) error
	deleteRange(ctx context.Context, startKey, endKey []byte) error
}

type unknownOutcome struct {
	resolveOutcome resolveFunc
	hasToken       bool // resolveOutcome may then be called at any later time.
}

func (*unknownOutcome) Error() string { return "the outcome is unknown" }

type nativeFrontEnd struct {
	keySpace
	database *client.Client
	resolver *client.Client // Another client, since a token must work in any.
}

func (n nativeFrontEnd) readRows(ctx context.Context, read *readRecord) (err error) {
	var snapshot *client.Snapshot
	if read.Timestamp == 0 {
		snapshot, err = n.database.OpenSnapshot(ctx)
	} else {
		snapshot, err = n.database.OpenSnapshotAt(ctx, client.Timestamp(read.Timestamp))
	}
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return n.readFrom(ctx, snapshot, read)
}

func (n nativeFrontEnd) readFrom(ctx context.Context, reader client.Reader, read *readRecord) error {
	read.Timestamp, read.Rows = uint64(reader.GetTimestamp()), nil
	if len(read.Keys) == 1 {
		content, isFound, err := reader.GetValue(ctx, n.encodeKey(read.Keys[0]))
		read.addRow(read.Keys[0], content, isFound)
		return err
	} else if read.Keys != nil {
		contents, err := reader.GetValues(ctx, n.encodeKeys(read.Keys))
		for _, key := range read.Keys {
			content, isFound := contents[string(n.encodeKey(key))]
			read.addRow(key, content, isFound)
		}
		return err
	}
	options := client.ScanOptions{Limit: read.Limit, Reverse: read.IsReverse}
	for scanned, err := range reader.ScanRange(ctx, n.encodeKey(read.StartKey), n.encodeKey(read.EndKey), options) {
		if err != nil {
			return err
		}
		read.addRow(n.decodeKey(scanned.Key), scanned.Value, true)
	}
	return nil
}

func (r *readRecord) addRow(key int, content []byte, isFound bool) {
	if isFound {
		r.Rows = append(r.Rows, row{key, newValue(content, true)})
	}
}

type nativeTransaction struct {
	nativeFrontEnd
	transaction *client.Transaction
}

func (n nativeFrontEnd) beginTransaction(ctx context.Context, read *readRecord) (openTransaction, error) {
	transaction, err := n.database.BeginTransaction(ctx)
	if err != nil {
		return nil, err
	}
	if err := n.readFrom(ctx, transaction, read); err != nil {
		transaction.Rollback()
		return nil, err
	}
	return nativeTransaction{n, transaction}, nil
}

func (n nativeTransaction) bufferOperations(_ context.Context, operations []operation) (err error) {
	for _, o := range operations {
		switch key := n.encodeKey(o.Key); o.Kind {
		case operationSet:
			err = errors.Join(err, n.transaction.SetValue(key, o.content))
		case operationInsert:
			err = errors.Join(err, n.transaction.InsertValue(key, o.content))
		case operationDelete:
			err = errors.Join(err, n.transaction.DeleteKey(key))
		default:
			err = errors.Join(err, n.transaction.LockKey(key))
		}
	}
	return err
}

func (n nativeTransaction) readRows(ctx context.Context, read *readRecord) error {
	return n.readFrom(ctx, n.transaction, read)
}

func (n nativeTransaction) commitWrite(ctx context.Context, write *writeRecord) error {
	commitTS, err := n.transaction.Commit(ctx)
	write.CommitTS = uint64(commitTS)
	return n.convertCommitError(write, err)
}

func (n nativeTransaction) releaseTransaction() { n.transaction.Rollback() }

func (n nativeTransaction) getResolver() (resolveFunc, error) {
	token, err := n.transaction.GetCommitToken()
	return n.newResolver(token), err
}

func (n nativeFrontEnd) convertCommitError(write *writeRecord, err error) error {
	if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
		return &unknownOutcome{n.newResolver(unknown.Token), true}
	} else if errors.Is(err, client.ErrKeyExists) {
		write.Failure = &conditionFailure{}
		return nil
	}
	return err
}

func (n nativeFrontEnd) newResolver(issued client.CommitToken) resolveFunc {
	return func(ctx context.Context) (uint64, error) {
		var token client.CommitToken
		if err := token.UnmarshalText([]byte(issued.String())); err != nil {
			return 0, err
		}
		commitTS, isCommitted, err := n.resolver.ResolveCommit(ctx, token)
		if err == nil && isCommitted != (commitTS != 0) {
			err = fmt.Errorf("ResolveCommit returned committed=%t with commit_ts=%d", isCommitted, commitTS)
		}
		return uint64(commitTS), err
	}
}

func (n nativeFrontEnd) executeBatch(ctx context.Context, markerKey []byte, write *writeRecord) error {
	var operations []client.Operation
	if markerKey != nil {
		operations = append(operations, client.InsertValue(markerKey, []byte(markerValue)))
	}
	operations = n.appendNativePostings(operations, write.Postings)
	offset := len(operations)
	for _, o := range write.Operations {
		key := n.encodeKey(o.Key)
		operations = append(operations, [...]client.Operation{
			operationSet: client.SetValue(key, o.content), operationInsert: client.InsertValue(key, o.content),
			operationDelete: client.DeleteKey(key), operationCompare: client.CompareValue(key, o.content),
			operationRequire: client.RequireKey(key), operationAdd: client.AddInt64(key, o.Operand.Number),
			operationDebit: client.AddInt64WithMinimum(key, o.Operand.Number, 0),
		}[o.Kind])
	}
	result, err := n.database.ExecuteBatch(ctx, operations...)
	if failed, isFailed := errors.AsType[*client.OperationError](err); isFailed {
		write.Failure = &conditionFailure{failed.Index - offset, new(newValue(failed.Value, failed.Value != nil))}
		return nil
	}
	write.CommitTS, write.Sequence = uint64(result.CommitTS), result.Sequence
	var results []value
	for _, content := range result.Values {
		results = append(results, newValue(content, content != nil))
	}
	write.setResults(results, offset)
	return n.convertCommitError(write, err)
}
