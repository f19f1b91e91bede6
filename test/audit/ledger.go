package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

// The ledger has wallets with a balance, a counter and sequenced entries, outside the numbered keys. An entry holds the id of its
// posting and the resulting balance.
const (
	walletCount    = 64
	hotWalletCount = 2
	// The counter of every remoteCounterStride-th wallet is far from its entries, so that a split separates them.
	remoteCounterStride = 3
	ledgerCallStride    = 4 // A worker makes a ledger call after one in so many of its other calls.
	noteKeyCount        = 256
	entrySize           = 16
)

// posting changes the balance of Wallet and inserts an entry. With an Amount of 0 it has no entry, and takes the paths of a plain batch.
type posting struct {
	Wallet int
	ID     uint64
	Amount int64
	// Number and Balance are the results. Number is 0 if the reply was lost.
	Number, Balance int64
}

type entry struct {
	Number  int64
	ID      uint64
	Balance int64
}

// statementRecord is one wallet in one snapshot.
type statementRecord struct {
	Wallet         int
	Timestamp      uint64
	Count, Balance int64
	Entries        []entry
}

// deletionRecord is a DeleteRange of the entries of Wallet below EndNumber. InvokeTS was issued before it, and ReturnTS after it.
type deletionRecord struct {
	Wallet             int
	EndNumber          int64
	InvokeTS, ReturnTS uint64
	IsComplete         bool
}

// ledgerHistory keeps its writes and deletions for the whole run, and its statements for one round.
type ledgerHistory struct {
	Writes     []*writeRecord // Those that committed with postings.
	Deletions  []deletionRecord
	Statements []statementRecord
}

func (k keySpace) getBalanceKey(wallet int) []byte {
	return fmt.Appendf(nil, "%swallet/%02d/balance", k, wallet)
}

func (k keySpace) getCounterKey(wallet int) []byte {
	if wallet%remoteCounterStride == 0 {
		return fmt.Appendf(nil, "%scounter/%02d", k, wallet)
	}
	return fmt.Appendf(nil, "%swallet/%02d/count", k, wallet)
}

func (k keySpace) getEntryPrefix(wallet int) []byte {
	return fmt.Appendf(nil, "%swallet/%02d/entry/", k, wallet)
}

func (k keySpace) getEntryKey(wallet int, number int64) []byte {
	return binary.BigEndian.AppendUint64(k.getEntryPrefix(wallet), uint64(number))
}

func (k keySpace) getNoteKey(p posting) []byte {
	return fmt.Appendf(nil, "%swallet/%02d/balance/note/%d", k, p.Wallet, p.ID%noteKeyCount)
}

func (p posting) encodeID() []byte { return binary.BigEndian.AppendUint64(nil, p.ID) }

func decodeNumber(content []byte) int64 { return newValue(content, content != nil).Number }

func drawWallet(random *rand.Rand) int {
	return random.IntN([]int{hotWalletCount, walletCount}[random.IntN(2)])
}

// drawEntryKey returns a key among the present or the next entries of a wallet.
func (k keySpace) drawEntryKey(random *rand.Rand) []byte {
	return k.getEntryKey(drawWallet(random), random.Int64N(1<<random.IntN(12)))
}

// appendNativePostings appends two operations for each posting.
func (k keySpace) appendNativePostings(operations []client.Operation, postings []posting) []client.Operation {
	for _, p := range postings {
		second := client.SetValue(k.getNoteKey(p), nil)
		if p.Amount != 0 {
			second = client.InsertSequencedValue(k.getCounterKey(p.Wallet), k.getEntryPrefix(p.Wallet), p.encodeID()).AppendResult(len(operations))
		}
		operations = append(operations, client.AddInt64(k.getBalanceKey(p.Wallet), p.Amount), second)
	}
	return operations
}

// appendGatewayPostings is appendNativePostings for the gateway.
func (k keySpace) appendGatewayPostings(operations []*pb.Operation, postings []posting) []*pb.Operation {
	for _, p := range postings {
		second := &pb.Operation{Key: k.getNoteKey(p), Action: &pb.Operation_SetValue{SetValue: []byte{}}}
		if p.Amount != 0 {
			second = &pb.Operation{Key: k.getCounterKey(p.Wallet), Action: &pb.Operation_InsertSequencedValue{
				InsertSequencedValue: &pb.InsertSequencedValue{
					KeyPrefix: k.getEntryPrefix(p.Wallet), Value: p.encodeID(), AppendResults: []uint32{uint32(len(operations))},
				},
			}}
		}
		addition := &pb.Operation{Key: k.getBalanceKey(p.Wallet), Action: &pb.Operation_AddInt64{AddInt64: &pb.AddInt64{Delta: p.Amount}}}
		operations = append(operations, addition, second)
	}
	return operations
}

// setResults takes the results of a batch that has offset operations before write.Operations, of which the last are its postings.
func (write *writeRecord) setResults(results []value, offset int) {
	if len(results) < max(offset, 1) {
		return
	}
	write.Results = results[offset:]
	for index := range write.Postings {
		pair := results[offset-2*(len(write.Postings)-index):]
		write.Postings[index].Balance, write.Postings[index].Number = pair[0].Number, pair[1].Number
	}
}

func (w *worker) runLedgerCall(name string, executor batchExecutor) {
	wallet := drawWallet(w.random)
	switch choice := w.random.IntN(32); {
	case choice < 2:
		w.runDeletion(executor, wallet)
	case choice < 6:
		w.runStatement(wallet)
	case choice < 8:
		w.runPostingTransaction(wallet)
	case choice < 14:
		w.recordBatch(&writeRecord{Interface: name + ".batch", Postings: []posting{{Wallet: wallet, ID: w.random.Uint64()}}}, executor)
	default:
		write := &writeRecord{Interface: "sequenced"}
		for range 1 + w.random.IntN(3) {
			write.Postings = append(write.Postings, w.newPosting(wallet))
			if w.random.IntN(4) != 0 {
				wallet = w.random.IntN(walletCount)
			}
		}
		if w.random.IntN(4) == 0 { // These follow the postings, and may fail the batch.
			write.Operations = w.drawBatchOperations(w.random.IntN(warmKeyCount))
		}
		w.recordBatch(write, executor)
	}
}

func (w *worker) newPosting(wallet int) posting {
	return posting{Wallet: wallet, ID: w.random.Uint64(), Amount: 2*w.random.Int64N(1000) - 999}
}

// runPostingTransaction writes what a sequenced insert would, in an interactive transaction.
func (w *worker) runPostingTransaction(wallet int) {
	native := w.frontEnds["native"].(nativeFrontEnd)
	balanceKey, counterKey := w.getBalanceKey(wallet), w.getCounterKey(wallet)
	write := &writeRecord{Interface: "posting_transaction", Postings: []posting{w.newPosting(wallet)}}
	w.recordWrite(write, func(ctx context.Context, write *writeRecord) error {
		transaction, err := w.database.BeginTransaction(ctx)
		if err != nil {
			return err
		}
		defer transaction.Rollback()
		write.StartTS = uint64(transaction.GetTimestamp())
		stored, err := transaction.GetValues(ctx, [][]byte{balanceKey, counterKey})
		if err != nil {
			return err
		}
		p := &write.Postings[0]
		p.Number, p.Balance = decodeNumber(stored[string(counterKey)])+1, decodeNumber(stored[string(balanceKey)])+p.Amount
		if err := errors.Join(
			transaction.SetValue(balanceKey, client.EncodeInt64(p.Balance)), transaction.SetValue(counterKey, client.EncodeInt64(p.Number)),
			transaction.SetValue(w.getEntryKey(wallet, p.Number), append(p.encodeID(), client.EncodeInt64(p.Balance)...)),
		); err != nil {
			return err
		}
		return nativeTransaction{native, transaction}.commitWrite(ctx, write)
	})
}

func (w *worker) runStatement(wallet int) {
	ctx, cancel := w.newCallContext()
	defer cancel()
	if w.recordStatement(ctx, wallet) != nil {
		w.incrementCount("statements.errors")
	}
}

func (a *Audit) recordStatement(ctx context.Context, wallet int) error {
	snapshot, err := a.database.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	balanceKey, counterKey := a.getBalanceKey(wallet), a.getCounterKey(wallet)
	stored, err := snapshot.GetValues(ctx, [][]byte{balanceKey, counterKey})
	if err != nil {
		return err
	}
	statement := statementRecord{
		Wallet: wallet, Timestamp: uint64(snapshot.GetTimestamp()),
		Count: decodeNumber(stored[string(counterKey)]), Balance: decodeNumber(stored[string(balanceKey)]),
	}
	prefix, end := client.GetPrefixRange(a.getEntryPrefix(wallet))
	for scanned, err := range snapshot.ScanRange(ctx, prefix, end, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		found := entry{Number: decodeNumber(scanned.Key[len(prefix):])}
		if len(scanned.Value) == entrySize { // Otherwise the checker reports an unknown id.
			found.ID, found.Balance = binary.BigEndian.Uint64(scanned.Value), decodeNumber(scanned.Value[entrySize/2:])
		}
		statement.Entries = append(statement.Entries, found)
	}
	appendRecord(&a.recorder, &a.ledger.Statements, statement, "statements")
	return nil
}

// recordAllStatements follows the last call of a round.
func (a *Audit) recordAllStatements() error {
	for wallet := range walletCount {
		if err := retryCall(func(ctx context.Context) error { return a.recordStatement(ctx, wallet) }); err != nil {
			return err
		}
	}
	return nil
}

// runDeletion deletes the first entries of wallet or all of them, while others are inserted.
func (w *worker) runDeletion(executor batchExecutor, wallet int) {
	deletion := deletionRecord{Wallet: wallet, EndNumber: math.MaxInt64, InvokeTS: w.latestTS.Load(), ReturnTS: math.MaxUint64}
	if w.random.IntN(2) == 0 {
		deletion.EndNumber = 1 + w.random.Int64N(1<<w.random.IntN(12))
	}
	ctx, cancel := w.newCallContext()
	defer cancel()
	err := executor.deleteRange(ctx, w.getEntryKey(wallet, 0), w.getEntryKey(wallet, deletion.EndNumber))
	counterName := "deletions.errors" // The request may still be on its way, so it has no ReturnTS.
	if err == nil {
		if current, err := w.database.ExecuteBatch(ctx); err == nil {
			counterName, deletion.ReturnTS, deletion.IsComplete = "deletions", uint64(current.CommitTS), true
		}
	}
	appendRecord(&w.recorder, &w.ledger.Deletions, deletion, counterName)
}

func (n nativeFrontEnd) deleteRange(ctx context.Context, startKey, endKey []byte) error {
	return n.database.DeleteRange(ctx, startKey, endKey)
}

func (g gatewayFrontEnd) deleteRange(ctx context.Context, startKey, endKey []byte) error {
	for len(startKey) > 0 {
		response, err := g.gateway.DeleteRange(ctx, &pb.DeleteRangeRequest{StartKey: startKey, EndKey: endKey})
		if err != nil {
			return err
		}
		startKey = response.ResumeKey
	}
	return nil
}
