// Command example moves money between two wallets of the cluster that PERKV_ENDPOINTS names.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/perkv/perkv/client"
)

func main() {
	ctx := context.Background()
	db, err := client.NewClient(ctx, client.Config{Endpoints: strings.Split(os.Getenv("PERKV_ENDPOINTS"), ",")})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	alice, bob := []byte("balance/alice"), []byte("balance/bob")

	// A transaction reads one snapshot and commits atomically. The function runs again after a conflict.
	_, err = db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		if _, found, err := transaction.GetValue(ctx, alice); err != nil || found {
			return err
		}
		return transaction.SetValue(alice, binary.BigEndian.AppendUint64(nil, 100))
	})
	if err != nil {
		log.Fatal(err)
	}

	// A batch is a transaction that the stores evaluate. This one fails unless alice can pay.
	result, err := db.ExecuteBatch(ctx, client.AddInt64WithMinimum(alice, -30, 0), client.AddInt64(bob, 30))
	if err != nil {
		log.Fatal(err)
	}

	// A snapshot takes no locks, and may lie in the past.
	snapshot, err := db.OpenSnapshotAt(ctx, result.CommitTS)
	if err != nil {
		log.Fatal(err)
	}
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(ctx, []byte("balance/"), []byte("balance0"), client.ScanOptions{}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %d\n", row.Key, binary.BigEndian.Uint64(row.Value))
	}
}
