// Package node holds the configuration and the metric registration that store and meta processes share.
package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
)

// Config describes one node. The disk, the network and the wall clock are injected, so that one process can run a
// whole cluster. Timers use package time, which testing/synctest replaces.
type Config struct {
	FS               vfs.FS
	Network          transport.Network
	GetWallTime      func() time.Time     // Only the oracle reads it.
	GetCPUTime       func() time.Duration // Of the process. It is nil if several nodes share the process.
	DataDirectory    string
	ListenAddress    string
	AdvertiseAddress string
	HTTPAddress      string   // Reported in the cluster status. The caller serves it.
	JoinAddresses    []string // Addresses of meta members.
	ClusterID        uint64   // If not 0, the node belongs to this existing cluster, and joins no other.
	Zone             string
	MemoryLimit      int64       // In bytes. Caches, queues and log segments are sized from it; at least 32 MiB.
	ServerTLS        *tls.Config // Nil selects plaintext.
	ClientTLS        *tls.Config
	GetReloadFailure func() string // Returns why the node has rejected its current certificate files. It may be nil.
	Logger           *slog.Logger
	Metrics          prometheus.Registerer
	// The shares of process.DescriptorBudget. Zero selects the default of the transport or of the storage engine.
	MaxConnectionCount, MaxOpenTableCount int
	// MaxOracleRequestRate is the number of timestamp requests per second above which a meta leader paces its callers
	// and then directs them to relays. Zero selects a rate that follows GOMAXPROCS.
	MaxOracleRequestRate int
	Build                string // Reported in the cluster status.
	// MaxClusterVersion makes a test's node negotiate as an earlier release does. Zero selects version.Latest.
	MaxClusterVersion version.Version
	// GetWorkTime is engine.Config.GetWorkTime. A simulation sets it, because computation takes no virtual time.
	GetWorkTime func(startTime time.Time) time.Duration
	// SlowCallThreshold is event.Config.Threshold.
	SlowCallThreshold time.Duration
	// DetectsPauses makes the node report when its process has not run. It is for a node that has a process of its own.
	DetectsPauses bool
	// PrefersLazyFollowers is multiraft.Config.PrefersLazyFollowers.
	PrefersLazyFollowers bool
	// RelocatesAllLogs is multiraft.Config.RelocatesAllLogs, for a store.
	RelocatesAllLogs bool
}

// DescribeCertificateFault returns why the node still uses earlier certificate files, or "".
func (c *Config) DescribeCertificateFault() string {
	if c.GetReloadFailure == nil {
		return ""
	}
	return strings.ToValidUTF8(c.GetReloadFailure(), "?")
}

// CheckClusterID returns an error if storedID, which is 0 for an empty data directory, contradicts c.ClusterID.
func (c *Config) CheckClusterID(storedID uint64) error {
	if c.ClusterID != 0 && storedID != 0 && storedID != c.ClusterID {
		return fmt.Errorf("data directory %q belongs to cluster %016x, but --cluster-id is %016x: correct --cluster-id or "+
			"--data-directory, and keep the directory's data", c.DataDirectory, storedID, c.ClusterID)
	}
	return nil
}
