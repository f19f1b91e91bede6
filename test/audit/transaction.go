package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/client"
)

// drawMutations returns a mutation for each key that a transaction has read, and for some keys a second one.
func (w *worker) drawMutations(read *readRecord) (operations []operation) {
	for _, key := range read.Keys {
		var current value
		if index := slices.IndexFunc(read.Rows, func(r row) bool { return r.Key == key }); index >= 0 {
			current = read.Rows[index].Value
		}
		switch choice := w.random.IntN(10); {
		case choice == 0:
			operations = append(operations, operation{Kind: operationLock, Key: key})
		case key%counterStride == 0:
			operations = append(operations, newNumberOperation(operationSet, key, current.Number+w.random.Int64N(999)-499))
		case choice < 4 && current.IsPresent:
			operations = append(operations, operation{Kind: operationDelete, Key: key})
		case choice < 5 || choice < 8 && !current.IsPresent:
			operations = append(operations, w.newWrite(operationInsert, key))
		default:
			operations = append(operations, w.newWrite(operationSet, key))
		}
		// client-go combines the mutations of a key by its own rules.
		if key%counterStride != 0 && !isTiKV(read.Interface) && w.random.IntN(8) == 0 {
			operations = append(operations, w.drawSecondMutation(operations[len(operations)-1]))
		}
	}
	return operations
}

// drawSecondMutation returns any mutation of the same key that the client accepts after first.
func (w *worker) drawSecondMutation(first operation) operation {
	switch choice := w.random.IntN(4); {
	case choice == 0:
		return operation{Kind: operationLock, Key: first.Key}
	case choice == 1:
		return operation{Kind: operationDelete, Key: first.Key}
	case choice == 2 && first.Kind != operationSet && first.Kind != operationInsert:
		return w.newWrite(operationInsert, first.Key)
	}
	return w.newWrite(operationSet, first.Key)
}

func (w *worker) runTransaction(name string) {
	w.commitAfterRead(&readRecord{Interface: name, Keys: w.drawWrittenKeys(1+w.random.IntN(5), 0.05)}, w.drawMutations)
}

// commitAfterRead runs one transaction. The result has a CommitTS if it committed.
func (w *worker) commitAfterRead(read *readRecord, drawMutations func(*readRecord) []operation) *writeRecord {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	write := &writeRecord{Interface: read.Interface + ".transaction"}
	var transaction openTransaction
	if w.recordRead(read, func() (err error) {
		transaction, err = w.frontEnds[read.Interface].beginTransaction(ctx, read)
		return err
	}) != nil {
		return write
	}
	defer transaction.releaseTransaction()
	write.StartTS, write.Operations = read.Timestamp, drawMutations(read)
	err := transaction.bufferOperations(ctx, write.Operations) // client-go refuses an empty value.
	if err == nil && !isTiKV(read.Interface) && read.Keys[0] < keyCount && w.random.IntN(8) == 0 {
		err = w.readOwnWrites(ctx, transaction, read, write.Operations)
	}
	if err != nil {
		return write
	}
	if w.random.IntN(32) == 0 {
		resolveOutcome, err := transaction.getResolver()
		if err != nil {
			w.recordFailure(fmt.Sprintf("get the commit token of %+v: %v", *write, err))
			return write
		}
		setOutcome := w.startLateResolution(write.Interface, resolveOutcome)
		defer func() { setOutcome(write.CommitTS) }()
	}
	gateway, isGateway := transaction.(*gatewayTransaction)
	isIncomplete := isGateway && w.random.IntN(32) == 0 && gateway.dropMutation()
	if w.recordWrite(write, transaction.commitWrite); isIncomplete {
		if w.incrementCount("incomplete_transactions"); write.CommitTS != 0 {
			w.recordFailure(fmt.Sprintf("the gateway committed a transaction without its last mutation: %+v", *write))
		}
	}
	return write
}

// readOwnWrites repeats firstRead, or scans around one of its keys, after the transaction has buffered operations.
func (w *worker) readOwnWrites(
	ctx context.Context, transaction openTransaction, firstRead *readRecord, operations []operation,
) error {
	read := &readRecord{Interface: firstRead.Interface + ".own", Timestamp: firstRead.Timestamp, OwnWrites: operations}
	if w.random.IntN(2) == 0 {
		read.Keys = firstRead.Keys
	} else {
		w.drawScan(read, operations[w.random.IntN(len(operations))].Key)
	}
	return w.recordRead(read, func() error { return transaction.readRows(ctx, read) })
}

// runQueuedTransaction uses RunTransaction, which reserves contended keys and runs its function again.
func (w *worker) runQueuedTransaction() {
	native, keys := w.frontEnds["native"].(nativeFrontEnd), w.drawWrittenKeys(2, 0.3)
	w.recordWrite(&writeRecord{Interface: "native.queued"}, func(ctx context.Context, write *writeRecord) error {
		commitTS, err := native.database.RunTransaction(ctx, func(transaction *client.Transaction) error {
			read := &readRecord{Interface: "native", Keys: keys, Timestamp: uint64(transaction.GetTimestamp())}
			w.recordTimestamp("native", write.Invoke, read.Timestamp)
			if err := w.recordRead(read, func() error { return native.readFrom(ctx, transaction, read) }); err != nil {
				return err
			}
			write.StartTS, write.Operations, write.Invoke = read.Timestamp, w.drawMutations(read), w.getTime()
			return nativeTransaction{native, transaction}.bufferOperations(ctx, write.Operations)
		})
		write.CommitTS = uint64(commitTS)
		return native.convertCommitError(write, err)
	})
}
