// Package scenario scripts failure scenarios on a simulated cluster. Its methods fail the test on an unexpected error.
//
// Every scenario ends with the same checks: each expected value is readable, and all replicas hold the same data.
package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// FailoverBound is the documented time within which every key is served again.
	FailoverBound = 2 * time.Second
	// ClientHost is the simulated host of Scenario.Client.
	ClientHost = "client"
	// Absent is the value that the methods of Scenario use for a key without a value.
	Absent = "(absent)"

	scenarioTimeout = 5 * time.Minute // Of virtual time.
)

// Scenario is a running cluster with one client.
type Scenario struct {
	*testcluster.Cluster
	T       *testing.T
	Context context.Context
	Client  *client.Client

	mutex          sync.Mutex
	expectedValues map[string]string
	registries     map[*testcluster.Node]*prometheus.Registry // Of each node's latest process.
}

// Run calls script, heals the network and makes the final checks.
func Run(t *testing.T, config testcluster.Config, script func(*Scenario)) {
	t.Helper()
	s := &Scenario{expectedValues: map[string]string{}, registries: map[*testcluster.Node]*prometheus.Registry{}}
	configureNode := config.ConfigureNode
	config.ConfigureNode = func(n *testcluster.Node, nodeConfig *node.Config) {
		if configureNode != nil {
			configureNode(n, nodeConfig)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.registries[n] = prometheus.NewRegistry()
		nodeConfig.Metrics = s.registries[n]
	}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
		defer cancel()
		s.Cluster, s.T, s.Context, s.Client = cluster, t, ctx, cluster.MustNewClient(t)
		script(s)
		s.Network.SetFilter(nil)
		s.Network.HealPartitions()
		s.Require(s.WaitUntilHealthy(s.Context))
		s.CheckValues()
		s.Require(s.CheckAllRanges(s.Context))
	})
}

// Require ends the test unless err is nil.
func (s *Scenario) Require(err error) {
	s.T.Helper()
	if err != nil {
		s.T.Fatal(err)
	}
}

// RequireCode ends the test unless err has one of codes.
func (s *Scenario) RequireCode(err error, codes ...pb.Code) {
	s.T.Helper()
	if !slices.ContainsFunc(codes, func(code pb.Code) bool { return kv.HasCode(err, code) }) {
		s.T.Fatalf("error is %v: expected one of the codes %v", err, codes)
	}
}

// RequireDuration ends the test if action takes longer than limit, in virtual time.
func (s *Scenario) RequireDuration(limit time.Duration, action func()) {
	s.T.Helper()
	startTime := time.Now()
	action()
	if elapsed := time.Since(startTime); elapsed > limit {
		s.T.Fatalf("the action took %v: expected at most %v", elapsed, limit)
	}
}

// WithTimeout returns a context that ends after timeout.
func (s *Scenario) WithTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context, timeout)
	s.T.Cleanup(cancel)
	return ctx
}

// WriteValues sets keys to value in one transaction. If that succeeds, the final check expects the value.
func (s *Scenario) WriteValues(ctx context.Context, value string, keys ...string) error {
	_, err := s.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
		for _, key := range keys {
			if err := transaction.SetValue([]byte(key), []byte(value)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		s.ExpectValues(value, keys...)
	}
	return err
}

// SetValues is WriteValues for a transaction that must commit.
func (s *Scenario) SetValues(value string, keys ...string) {
	s.T.Helper()
	s.Require(s.WriteValues(s.Context, value, keys...))
}

// ExpectValues makes CheckValues expect value at each of keys.
func (s *Scenario) ExpectValues(value string, keys ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.expectedValues[key] = value
	}
}

// CheckValues compares a new snapshot with the expected values.
func (s *Scenario) CheckValues() {
	s.T.Helper()
	s.mutex.Lock()
	expectedValues := maps.Clone(s.expectedValues)
	s.mutex.Unlock()
	snapshot, err := s.Client.OpenSnapshot(s.Context)
	s.Require(err)
	defer snapshot.Close()
	values, err := snapshot.GetValues(s.Context, ConvertKeys(slices.Collect(maps.Keys(expectedValues))))
	s.Require(err)
	for key, expected := range expectedValues {
		if value, isFound := values[key]; isFound == (expected == Absent) || isFound && string(value) != expected {
			s.T.Fatalf("key=%q has value=%.64q is_found=%t: expected %.64q", key, value, isFound, expected)
		}
	}
}

// SumMetric adds the counters and gauges called name over the latest processes of nodes.
func (s *Scenario) SumMetric(name string, nodes ...*testcluster.Node) (sum float64) {
	s.T.Helper()
	isFound := false
	for _, n := range nodes {
		s.mutex.Lock()
		registry := s.registries[n]
		s.mutex.Unlock()
		families, err := registry.Gather()
		s.Require(err)
		for _, family := range families {
			for _, metric := range family.Metric {
				if family.GetName() == name {
					sum, isFound = sum+metric.GetCounter().GetValue()+metric.GetGauge().GetValue(), true
				}
			}
		}
	}
	if !isFound {
		s.T.Fatalf("no node has the metric %q", name)
	}
	return sum
}

// ConvertKeys returns keys as byte slices.
func ConvertKeys(keys []string) (converted [][]byte) {
	for _, key := range keys {
		converted = append(converted, []byte(key))
	}
	return converted
}
