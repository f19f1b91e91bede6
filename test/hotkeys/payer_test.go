package hotkeys

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
)

var endpoints = flag.String("endpoints", "", "meta members of a running plaintext cluster, separated by commas")

// Each round funds the payer and lets every caller pay until it is refused. The balance only falls meanwhile, so a
// refusal is right only if the caller then reads 0. Package client has the test in virtual time.
func TestHotPayerOnARunningClusterPaysExactlyItsFunds(t *testing.T) {
	if *endpoints == "" {
		t.Skip("-endpoints is not set")
	}
	const roundCount, callerCount, funds = 50, 1000, 1500
	ctx, startTime := t.Context(), time.Now()
	database, err := client.NewClient(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	payerKey := fmt.Appendf(nil, "hotkeys/%d/payer", startTime.UnixNano())
	requireEmptyPayer := func() error {
		snapshot, err := database.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		value, _, err := snapshot.GetValue(ctx, payerKey)
		if err == nil && string(value) != string(make([]byte, 8)) {
			return fmt.Errorf("the payer has value=%x after a refusal: expected a balance of 0", value)
		}
		return err
	}
	for round := range roundCount {
		if _, err := database.ExecuteBatch(ctx, client.AddInt64(payerKey, funds)); err != nil {
			t.Fatal(err)
		}
		var paidCount atomic.Int64
		var callers errgroup.Group
		for index := range callerCount {
			callers.Go(func() error {
				for payeeKey := fmt.Appendf(nil, "%s/%d", payerKey, index); ; paidCount.Add(1) {
					_, err := database.ExecuteBatch(ctx, client.AddInt64WithMinimum(payerKey, -1, 0), client.AddInt64(payeeKey, 1))
					if errors.Is(err, client.ErrConditionFailed) {
						return requireEmptyPayer()
					} else if err != nil {
						return err
					}
				}
			})
		}
		if err := callers.Wait(); err != nil || paidCount.Load() != funds {
			t.Fatalf("round %d has %d payments and err=%v: expected %d and no error", round, paidCount.Load(), err, funds)
		}
	}
	t.Logf("%d payments and %d refusals in %v", roundCount*funds, roundCount*callerCount, time.Since(startTime))
}
