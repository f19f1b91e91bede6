package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"

	"github.com/perkv/perkv/client"
)

// A unique key is inserted once and never changed, like the id of a payment. Lookups of absent keys among them make their ranges build
// key filters, and a key that a filter lacks would be read as absent or inserted twice.
const (
	uniqueKeyInterval  = 50 * time.Millisecond
	insertedKeyCount   = 4
	lookupKeyCount     = 96 // Of the absent keys in one read.
	uniqueValueRepeats = 3  // The value then exceeds the 64 bytes up to which a write fills the version cache.
)

func (k keySpace) getUniqueKey(id uint64) []byte { return fmt.Appendf(nil, "%sunique/%016x", k, id) }

func getUniqueValue(key []byte) []byte { return bytes.Repeat(key, uniqueValueRepeats) }

// rowInserters are the ways to insert rows. Each returns client.ErrKeyExists if a key has a value.
var rowInserters = []func(ctx context.Context, a *Audit, rows []client.KeyValue) error{
	func(ctx context.Context, a *Audit, rows []client.KeyValue) error {
		var operations []client.Operation
		for _, inserted := range rows {
			operations = append(operations, client.InsertValue(inserted.Key, inserted.Value))
		}
		_, err := a.database.ExecuteBatch(ctx, operations...)
		return err
	},
	func(ctx context.Context, a *Audit, rows []client.KeyValue) error {
		_, err := a.database.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
			for _, inserted := range rows {
				err = errors.Join(err, transaction.InsertValue(inserted.Key, inserted.Value))
			}
			return err
		})
		return err
	},
	func(ctx context.Context, a *Audit, rows []client.KeyValue) error {
		transaction, err := a.frontEnds["tikv_one_phase"].(tikvFrontEnd).openTransaction()
		if err != nil {
			return err
		}
		for _, inserted := range rows {
			if err := transaction.GetMemBuffer().SetWithFlags(inserted.Key, inserted.Value, kv.SetPresumeKeyNotExists); err != nil {
				return err
			}
		}
		if err = transaction.Commit(ctx); tikverr.IsErrKeyExist(err) {
			return client.ErrKeyExists
		}
		return err
	},
}

// runUniqueKeyCalls inserts new keys, reads inserted and absent ones, and repeats an insert with another value.
func (w *worker) runUniqueKeyCalls() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	w.insertUniqueKeys(ctx)
	if len(w.uniqueKeys) == 0 {
		return
	}
	w.readUniqueKeys(ctx)
	key := w.drawInsertedKey()
	switch err := rowInserters[w.random.IntN(len(rowInserters))](ctx, w.Audit, []client.KeyValue{{Key: key, Value: []byte("repeated")}}); {
	case err == nil:
		w.recordFailure(fmt.Sprintf("unique keys: key=%q was inserted twice", key))
	case errors.Is(err, client.ErrKeyExists):
		w.incrementCount("unique_keys.rejected_inserts")
	}
}

// drawInsertedKey prefers the recent keys, whose inserts may have overlapped the build of a filter.
func (w *worker) drawInsertedKey() []byte {
	return w.uniqueKeys[len(w.uniqueKeys)-1-w.random.IntN(min(len(w.uniqueKeys), 1<<w.random.IntN(18)))]
}

func (w *worker) insertUniqueKeys(ctx context.Context) {
	rows := make([]client.KeyValue, insertedKeyCount)
	for index := range rows {
		key := w.getUniqueKey(w.random.Uint64())
		rows[index] = client.KeyValue{Key: key, Value: getUniqueValue(key)}
	}
	var err error
	if w.random.IntN(128) == 0 { // A load drops the filter of its range, so it is rare.
		slices.SortFunc(rows, func(a, b client.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		err = w.database.LoadRows(ctx, rows, client.LoadOptions{})
	} else {
		err = rowInserters[w.random.IntN(len(rowInserters))](ctx, w.Audit, rows)
	}
	if errors.Is(err, client.ErrKeyExists) {
		w.recordFailure(fmt.Sprintf("unique keys: the first insert of key=%q failed: %v", rows[0].Key, err))
	} else if err == nil {
		for _, inserted := range rows {
			w.uniqueKeys = append(w.uniqueKeys, inserted.Key)
		}
	}
}

func (w *worker) readUniqueKeys(ctx context.Context) {
	var keys [][]byte
	expected := map[string][]byte{}
	for index := range lookupKeyCount {
		if keys = append(keys, w.getUniqueKey(w.random.Uint64())); index%8 == 0 {
			key := w.drawInsertedKey()
			keys, expected[string(key)] = append(keys, key), getUniqueValue(key)
		}
	}
	snapshot, err := w.database.OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	actual, err := snapshot.GetValues(ctx, keys)
	if err != nil {
		return
	}
	w.incrementCount("unique_keys.reads")
	for _, key := range keys {
		if !bytes.Equal(actual[string(key)], expected[string(key)]) {
			w.recordFailure(fmt.Sprintf("unique keys: key=%q has value=%q at read_ts=%d: expected %q",
				key, actual[string(key)], snapshot.GetTimestamp(), expected[string(key)]))
		}
	}
}
