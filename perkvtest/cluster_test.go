package perkvtest_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/perkvtest"
)

func requireCount(t *testing.T, database *client.Client, key []byte, expected int64) {
	t.Helper()
	result, err := database.ExecuteBatch(t.Context(), client.AddInt64(key, 0))
	if err != nil {
		t.Fatal(err)
	}
	if count, err := client.DecodeInt64(result.Values[0]); err != nil || count != expected {
		t.Errorf("key=%q has count=%d err=%v: expected %d", key, count, err, expected)
	}
}

func requireOutcome(t *testing.T, database *client.Client, commitErr error, expected perkvtest.Outcome) {
	t.Helper()
	unknown, isUnknown := errors.AsType[*client.CommitUnknownError](commitErr)
	if !isUnknown {
		t.Fatalf("err=%v: expected an unknown outcome", commitErr)
	}
	if _, isCommitted, err := database.ResolveCommit(t.Context(), unknown.Token); err != nil || isCommitted != bool(expected) {
		t.Errorf("is_committed=%t err=%v: expected %t", isCommitted, err, expected)
	}
}

func TestInjectedOutcomeAppliesToEveryKindOfCommit(t *testing.T) {
	cluster := perkvtest.StartCluster(t)
	database := cluster.GetClient()
	for name, writeOne := range map[string]func(context.Context, []byte) error{
		"batch": func(ctx context.Context, key []byte) error {
			_, err := database.ExecuteBatch(ctx, client.InsertSequencedValue(key, key, nil))
			return err
		},
		"large batch": func(ctx context.Context, key []byte) error {
			_, err := database.ExecuteBatch(ctx, slices.Repeat([]client.Operation{client.SetValue(key, client.EncodeInt64(1))}, 2000)...)
			return err
		},
		"transaction": func(ctx context.Context, key []byte) error {
			_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error {
				return transaction.SetValue(key, client.EncodeInt64(1))
			})
			return err
		},
	} {
		cluster.InjectUnknownOutcome(perkvtest.NotCommitted)
		cluster.InjectUnknownOutcome(perkvtest.Committed)
		abortedKey, committedKey := fmt.Append(nil, name, "/aborted"), fmt.Append(nil, name, "/committed")
		abortedErr, committedErr := writeOne(t.Context(), abortedKey), writeOne(t.Context(), committedKey)
		requireCount(t, database, abortedKey, 0) // The locks of the interrupted commit do not block a writer.
		requireCount(t, database, committedKey, 1)
		requireOutcome(t, database, abortedErr, perkvtest.NotCommitted)
		requireOutcome(t, database, committedErr, perkvtest.Committed)
	}
}

func TestInjectionWaitsForACommitThatWouldSucceed(t *testing.T) {
	cluster := perkvtest.StartCluster(t)
	database, key := cluster.GetClient(), []byte("key")
	other, err := client.NewClient(t.Context(), client.Config{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	cluster.InjectUnknownOutcome(perkvtest.Committed)
	requireCount(t, other, key, 0)
	if _, err := database.ExecuteBatch(t.Context(), client.InsertValue(key, nil)); !errors.Is(err, client.ErrKeyExists) {
		t.Errorf("err=%v: expected ErrKeyExists from the batch", err)
	}
	_, err = database.RunTransaction(t.Context(), func(transaction *client.Transaction) error { return transaction.InsertValue(key, nil) })
	if !errors.Is(err, client.ErrKeyExists) {
		t.Errorf("err=%v: expected ErrKeyExists from the transaction", err)
	}
	if _, err := database.RunTransaction(t.Context(), func(*client.Transaction) error { return nil }); err != nil {
		t.Errorf("err=%v: expected a success without writes", err)
	}
	_, err = database.ExecuteBatch(t.Context(), client.AddInt64(key, 1))
	requireOutcome(t, database, err, perkvtest.Committed)
	requireCount(t, database, key, 1)
}

func TestClientLinksNoServerAndOnlyItsOwnModules(t *testing.T) {
	testtier.RequireIntegration(t)
	expectedModules := []string{
		"github.com/perkv/perkv", "github.com/cespare/xxhash/v2", "github.com/planetscale/vtprotobuf", "github.com/tidwall/btree",
		"golang.org/x/sync", "golang.org/x/sys", "golang.org/x/time", "google.golang.org/protobuf",
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{.ImportPath}} {{with .Module}}{{.Path}}{{end}}", "../client").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(output)) {
		path, module, _ := strings.Cut(strings.TrimSpace(line), " ")
		isTestSupport := path == "testing" || strings.Contains(path, "/testutil/") || strings.HasSuffix(path, "/perkvtest")
		if isTestSupport || module != "" && !slices.Contains(expectedModules, module) {
			t.Errorf("package client imports %s: expected no test support, and only the modules %q", path, expectedModules)
		}
	}
}
