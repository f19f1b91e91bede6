package client_test

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
)

// A fraud check that starts from a snapshot, and resumes from its saved cursor after a restart.
func ExampleClient_WatchChanges() {
	endpoints, stop := startCluster()
	defer stop()
	ctx := context.Background()
	db, err := client.NewClient(ctx, client.Config{Endpoints: endpoints})
	exitOnError(err)
	defer db.Close()

	snapshot, err := db.OpenSnapshot(ctx)
	exitOnError(err)
	cursor, clusterID := snapshot.GetTimestamp(), db.GetClusterID() // An application stores both together with its results.
	snapshot.Close()

	for _, payee := range []string{"bob", "carol"} {
		result, err := db.ExecuteBatch(ctx,
			client.InsertValue([]byte("ledger/alice/"+payee), []byte("-30")), client.InsertValue([]byte("ledger/"+payee+"/alice"), []byte("+30")))
		exitOnError(err)

		// Without Until, the loop runs until ctx ends.
		options := client.WatchOptions{After: cursor, ClusterID: clusterID, Until: result.CommitTS, HoldName: "fraud", HoldTTL: 24 * time.Hour}
		for batch, err := range db.WatchChanges(ctx, []byte("ledger/"), []byte("ledger0"), options) {
			exitOnError(err)
			for _, change := range batch.Changes {
				fmt.Printf("%s %s\n", change.Key, change.Value)
			}
			cursor = batch.ResolvedTS
		}
	}
	// Output:
	// ledger/alice/bob -30
	// ledger/bob/alice +30
	// ledger/alice/carol -30
	// ledger/carol/alice +30
}
