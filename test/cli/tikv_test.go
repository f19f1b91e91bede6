package cli_test

import (
	"errors"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestClusterStartRunsTiKVFrontEndOnRequest(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--meta-count", "1")
	if len(cluster.TiKVEndpoints) != 0 {
		t.Fatalf("tikv_endpoints is %q: expected none without --tikv", cluster.TiKVEndpoints)
	}
	s.runCommand("cluster", "start", "--directory", cluster.Directory, "--tikv")
	cluster = loadCluster(t, cluster.Directory)
	tikv, err := txnkv.NewClient(cluster.TiKVEndpoints)
	requireSuccess(t, err)
	defer tikv.Close()
	writeValue := func(value string) {
		transaction, err := tikv.Begin()
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(transaction.Set([]byte("k"), []byte(value)), transaction.Commit(t.Context())))
		s.requireOutput(value, "get", "k")
	}
	writeValue("1")
	requireSuccess(t, localcluster.KillNodes(cluster.Nodes[1]))
	writeValue("2")

	s.runCommand("cluster", "stop", "--directory", cluster.Directory)
	if isListening(cluster.TiKVEndpoints[0]) {
		t.Error("the front end listens after cluster stop")
	}
}
