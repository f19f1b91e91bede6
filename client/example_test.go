package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// startCluster runs a cluster in this process. An application uses the endpoints of `perkv cluster start` instead.
func startCluster() (endpoints []string, stop func()) {
	cluster, err := testcluster.Start(testcluster.Config{MetaCount: 1})
	exitOnError(err)
	return cluster.Endpoints, cluster.Close
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	endpoints, stop := startCluster()
	defer stop()
	ctx := context.Background()
	db, err := client.NewClient(ctx, client.Config{Endpoints: endpoints})
	exitOnError(err)
	defer db.Close()

	_, err = db.RunTransaction(ctx, func(transaction *client.Transaction) error {
		return errors.Join(
			transaction.InsertValue([]byte("user/ada"), []byte("London")),
			transaction.InsertValue([]byte("user/grace"), []byte("New York")))
	})
	exitOnError(err)

	snapshot, err := db.OpenSnapshot(ctx)
	exitOnError(err)
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(ctx, []byte("user/"), []byte("user0"), client.ScanOptions{}) {
		exitOnError(err)
		fmt.Printf("%s: %s\n", row.Key, row.Value)
	}
	// Output:
	// user/ada: London
	// user/grace: New York
}

// A process that saves the token before Commit can learn the outcome after a crash or ErrCommitUnknown.
func ExampleClient_ResolveCommit() {
	endpoints, stop := startCluster()
	defer stop()
	ctx := context.Background()
	db, err := client.NewClient(ctx, client.Config{Endpoints: endpoints})
	exitOnError(err)
	defer db.Close()

	transaction, err := db.BeginTransaction(ctx)
	exitOnError(err)
	defer transaction.Rollback()
	exitOnError(transaction.SetValue([]byte("order/1"), []byte("paid")))
	token, err := transaction.GetCommitToken()
	exitOnError(err)
	savedText := token.String()
	if _, err := transaction.Commit(ctx); !errors.Is(err, client.ErrCommitUnknown) {
		exitOnError(err)
	}

	var savedToken client.CommitToken
	exitOnError(savedToken.UnmarshalText([]byte(savedText)))
	_, committed, err := db.ResolveCommit(ctx, savedToken)
	exitOnError(err)
	fmt.Println("committed:", committed)
	// Output: committed: true
}
