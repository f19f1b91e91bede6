// Package perkvtest runs a perkv cluster inside a test.
//
//	cluster := perkvtest.StartCluster(t)
//	service := NewService(cluster.GetClient())
//	cluster.InjectUnknownOutcome(perkvtest.Committed)
//
// The cluster has the real servers, one meta member and one store, on loopback ports and in-memory disks. Package client does not
// import this package, so the servers and their dependencies are linked only into tests.
package perkvtest

import (
	"slices"
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	endpoints []string
	client    *client.Client
	crashes   coordinator.CrashQueue
}

// StartCluster returns an empty cluster, which stops when t ends. If t fails, the end of the servers' log is printed. Clusters are
// independent, so parallel tests may each start one.
func StartCluster(t testing.TB) *Cluster {
	t.Helper()
	nodes := testcluster.StartLoopback(t, testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}})
	c := &Cluster{endpoints: nodes.Endpoints}
	var err error
	if c.client, err = nodes.NewClient(coordinator.WithCrashQueue(t.Context(), &c.crashes), "client"); err != nil {
		t.Fatalf("connect to the test cluster: %v", err)
	}
	t.Cleanup(func() { // A store that outlives meta would wait for it.
		_ = c.client.Close() // It never fails.
		if err := nodes.ListStores()[0].Stop(); err != nil {
			t.Errorf("stop the store of the test cluster: %v", err)
		}
	})
	return c
}

// GetClient returns the cluster's client. Every call returns the same one, and the end of the test closes it.
func (c *Cluster) GetClient() *client.Client { return c.client }

// GetEndpoints returns the value of client.Config.Endpoints, for code that opens its own client. InjectUnknownOutcome does not affect
// such a client.
func (c *Cluster) GetEndpoints() []string { return slices.Clone(c.endpoints) }

// Outcome is what happens to a commit whose caller gets client.ErrCommitUnknown.
type Outcome bool

// The outcomes, as Client.ResolveCommit reports them.
const (
	Committed    Outcome = true
	NotCommitted Outcome = false
)

// InjectUnknownOutcome makes the next commit of GetClient return a *client.CommitUnknownError at once, although its real result is
// outcome. That is the next ExecuteBatch, Commit or RunTransaction that would have succeeded and has something to commit. One that
// fails, such as by a condition, returns its own error and leaves the injection pending. Several calls apply to successive commits.
func (c *Cluster) InjectUnknownOutcome(outcome Outcome) {
	if outcome == Committed {
		c.crashes.AddPoint(coordinator.CrashAfterPrimaryCommit)
	} else {
		c.crashes.AddPoint(coordinator.CrashAfterPrewrite)
	}
}
