package cli_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/gateway"
)

// clusterPair is a primary with three meta members and a gateway, and its standby with one member, so that most endpoints are the
// primary's.
type clusterPair struct {
	t                              *testing.T
	source, standby                *shell
	sourceCluster, standbyCluster  *localcluster.Cluster
	sourceID, standbyID, directory string
	uploader, applier              *invocation
}

func startClusterPair(t *testing.T) *clusterPair {
	p := &clusterPair{t: t, source: newShell(t), standby: newShell(t), directory: t.TempDir()}
	p.sourceCluster = p.source.startCluster("--meta-count", "3", "--store-count", "1")
	p.standbyCluster = p.standby.startCluster("--meta-count", "1", "--store-count", "1")
	p.uploader = p.source.startCommand("backup", "--output", p.directory, "--follow")
	p.applier = p.standby.startCommand("restore", "--input", p.directory, "--follow")
	p.standby.waitForStandby(p.source.putKey("step", "standby"))
	p.sourceID, p.standbyID = p.source.getStatus().ClusterID, p.standby.getStatus().ClusterID
	return p
}

func (p *clusterPair) listAllEndpoints() []string {
	return slices.Concat(p.sourceCluster.Endpoints, p.standbyCluster.Endpoints)
}

func (p *clusterPair) connectClient(endpoints []string, clusterID string) (*client.Client, error) {
	database, err := client.NewClient(p.t.Context(), client.Config{Endpoints: endpoints, ClusterID: clusterID})
	if err == nil {
		p.t.Cleanup(func() { _ = database.Close() })
	}
	return database, err
}

func (p *clusterPair) requireClient(endpoints []string, clusterID, expectedID string) *client.Client {
	p.t.Helper()
	database, err := p.connectClient(endpoints, clusterID)
	if requireSuccess(p.t, err); database.GetClusterID() != expectedID {
		p.t.Fatalf("endpoints=%q select cluster %s: expected %s", endpoints, database.GetClusterID(), expectedID)
	}
	return database
}

func isReplacedError(err error) bool {
	return err != nil && strings.Contains(err.Error(), "`perkv promote` has replaced")
}

func (p *clusterPair) waitForRejection(description string, call func(context.Context) error) {
	p.t.Helper()
	waitUntil(p.t, description+" is rejected", func() bool {
		ctx, cancel := context.WithTimeout(p.t.Context(), 500*time.Millisecond)
		defer cancel()
		return isReplacedError(call(ctx))
	})
}

func newSnapshotCall(database *client.Client) func(context.Context) error {
	return func(ctx context.Context) error {
		snapshot, err := database.OpenSnapshot(ctx)
		if err == nil {
			snapshot.Close()
		}
		return err
	}
}

// Nothing fences the old primary here, so only the epoch of the promoted cluster keeps the clients from it.
func TestClientsThatSeeBothClustersUseOnlyThePromotedOne(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	p := startClusterPair(t)
	endpoints := p.listAllEndpoints()
	running, pinned := p.requireClient(endpoints, "", p.sourceID), p.requireClient(endpoints, p.sourceID, p.sourceID)
	gatewayAddress := findFreeAddress(t)
	p.source.startCommand("gateway", "--listen", gatewayAddress, "--endpoints", strings.Join(endpoints, ","), "--timeout", "5s")
	gateway := newGatewayClient(t, &localcluster.Cluster{GatewayAddress: gatewayAddress}, nil)
	waitUntil(t, "the gateway serves", func() bool { return writeThroughGateway(t.Context(), gateway, "k", "before") == nil })

	if promotion := decodeJSON[backup.Promotion](t, p.standby.runCommand("promote", "--json")); promotion.Epoch != 1 || promotion.IsSourceFenced {
		t.Fatalf("promotion=%+v: expected epoch 1 without a fence", promotion)
	}
	p.waitForRejection("a running client", newSnapshotCall(running))
	p.waitForRejection("a client with the old cluster id", newSnapshotCall(pinned))
	waitUntil(t, "the gateway is rejected", func() bool { return isReplacedError(writeThroughGateway(t.Context(), gateway, "k", "after")) })
	// On a loaded machine, the promoted cluster may respond only after the client has stopped waiting for it.
	var restarted *client.Client
	waitUntil(t, "a restarted client selects the promoted cluster", func() bool {
		restarted, _ = p.connectClient(endpoints, "")
		return restarted != nil && restarted.GetClusterID() == p.standbyID
	})
	waitUntil(t, "a restarted client with the old cluster id is rejected", func() bool {
		_, err := p.connectClient(endpoints, p.sourceID)
		return isReplacedError(err)
	})

	// The old primary's cursor is now above the promoted cluster's safe point, so only the cluster id reveals it.
	unaware := p.requireClient(p.sourceCluster.Endpoints, "", p.sourceID)
	transaction, err := unaware.BeginTransaction(t.Context())
	requireSuccess(t, err)
	requireSuccess(t, transaction.SetValue([]byte("lost"), nil))
	token, err := transaction.GetCommitToken()
	requireSuccess(t, err)
	cursor, err := transaction.Commit(t.Context())
	requireSuccess(t, err)
	if _, _, err := restarted.ResolveCommit(t.Context(), token); !errors.Is(err, client.ErrSnapshotTooOld) {
		t.Errorf("the old primary's token has error=%v: expected ErrSnapshotTooOld, which means unknown", err)
	}
	for _, err := range restarted.WatchChanges(t.Context(), nil, nil, client.WatchOptions{After: cursor, Until: cursor, ClusterID: p.sourceID}) {
		if !errors.Is(err, client.ErrSnapshotTooOld) {
			t.Errorf("the old primary's cursor has error=%v: expected ErrSnapshotTooOld", err)
		}
	}
	page, err := newGatewayClient(t, p.sourceCluster, nil).WatchPage(t.Context(), &pb.WatchRequest{AfterTs: uint64(cursor)})
	requireSuccess(t, err)
	_, err = newGatewayClient(t, p.standbyCluster, nil).WatchPage(t.Context(), &pb.WatchRequest{AfterTs: uint64(cursor), ClusterId: page.ClusterId})
	if connect.CodeOf(err) != connect.CodeOutOfRange {
		t.Errorf("the cursor of the old primary's gateway has error=%v: expected the code of a snapshot that is too old", err)
	}
	p.standby.waitForExit(p.applier, 0)
	if content, err := os.ReadFile(filepath.Join(p.directory, "promotion.json")); !strings.Contains(string(content), p.standbyID) {
		t.Errorf("promotion.json has %q and error=%v: expected cluster %s", content, err, p.standbyID)
	}

	// The operator fences the old primary later. A client of the promoted cluster has kept serving beside it.
	p.standby.requireFailure("pass --no-wait", "promote", "--source-endpoints", p.sourceCluster.Endpoints[0])
	p.standby.waitForExit(p.standby.startCommand("promote", "--no-wait", "--source-endpoints", p.sourceCluster.Endpoints[0]), 0, "may lack commits")
	p.waitForRejection("a client that lists only the old primary", newSnapshotCall(unaware))
	_, err = restarted.ExecuteBatch(t.Context(), client.SetValue([]byte("k"), nil))
	requireSuccess(t, err)
}

func TestFencedPrimaryLosesNoCommitAndServesNoApplicationAfterARestart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	p := startClusterPair(t)
	lastTS := p.source.putKey("step", "last")
	promotion := decodeJSON[backup.Promotion](t, p.standby.runCommand("promote", "--json", "--source-endpoints", strings.Join(p.sourceCluster.Endpoints, ",")))
	if !promotion.HasEveryCommit || promotion.Timestamp < lastTS {
		t.Fatalf("promotion=%+v: expected every commit, up to at least %d", promotion, lastTS)
	}
	p.standby.requireOutput("last", "get", "step")
	requireSuccess(t, p.uploader.Process.Signal(syscall.SIGTERM))
	p.source.waitForExit(p.uploader, 0)

	p.source.runCommand("cluster", "stop", "--directory", p.sourceCluster.Directory)
	p.source.runCommand("cluster", "start", "--directory", p.sourceCluster.Directory)
	p.source.requireFailure("has replaced it", "put", "step", "stale")
	p.source.waitForExit(p.source.startCommand("get", "step"), 0, "has replaced this cluster with cluster "+p.standbyID)
	waitUntil(t, "a restarted client is rejected", func() bool { // A member that lags may respond first.
		_, err := p.connectClient(p.sourceCluster.Endpoints, p.sourceID)
		return isReplacedError(err)
	})
	gateway := newGatewayClient(t, p.sourceCluster, nil)
	waitUntil(t, "the restarted gateway is rejected", func() bool { return isReplacedError(writeThroughGateway(t.Context(), gateway, "k", "stale")) })
	p.source.requireFailure("`perkv promote` has replaced", "tikv", "--listen", findFreeAddress(t))
}
