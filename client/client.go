// Package client is the Go client of perkv, a distributed key-value database with snapshot isolation.
//
// A [Client] is safe for concurrent use, and a process needs only one. [Client.RunTransaction] reads and writes;
// [Client.OpenSnapshot] only reads. A context limits only the call that receives it, and calls retry routing errors
// and failovers until it ends.
//
// A commit has three outcomes. A nil error means committed. [ErrCommitUnknown] means that the outcome was not learnt
// in time; [Client.ResolveCommit] learns it later. Every other error means that the transaction never commits.
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
)

// Timestamp is Unix milliseconds << 18, plus a counter.
type Timestamp uint64

// NewTimestamp returns the first timestamp of t's millisecond, for a report as of a wall clock time.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(kv.NewTimestamp(t)) }

// GetTime returns the oracle's wall clock time that ts encodes.
func (ts Timestamp) GetTime() time.Time { return kv.GetTime(kv.Timestamp(ts)) }

// Config configures a Client.
type Config struct {
	Endpoints []string    // Addresses of any meta members.
	TLS       *tls.Config // Nil selects plaintext.
	// ClusterID is the id that `perkv status` prints. If it is set, the client ignores every endpoint of another cluster.
	// If it is empty, the client uses the cluster that most of the answering endpoints belong to.
	ClusterID string
	// Name identifies the application to operators: `perkv status` shows it in the hold of the client's open snapshots,
	// and `perkv events`, the dashboard and the metrics with its slow calls and its load. It is optional, and has at most 64 bytes of
	// printable text.
	Name string
	// Priority applies to the calls whose context has none. See WithPriority.
	Priority Priority
	// Logger, if not nil, receives a rate-limited log of slow calls, with their stages. The cluster receives them in any case.
	Logger *slog.Logger
	// SlowCallThreshold is the duration from which a call is slow, beside eight round trips of the network. Zero selects 100 ms.
	SlowCallThreshold time.Duration
}

const maxNameSize = 64

func (c *Config) validateOptions() error {
	if c.Priority > PriorityLow {
		return newError(ErrInvalidArgument, "Config.Priority=%d: expected PriorityNormal or PriorityLow", c.Priority)
	}
	if c.SlowCallThreshold < 0 {
		return newError(ErrInvalidArgument, "Config.SlowCallThreshold=%s: expected 0 (the default) or more", c.SlowCallThreshold)
	}
	isUnprintable := func(character rune) bool { return !unicode.IsGraphic(character) }
	if len(c.Name) > maxNameSize || !utf8.ValidString(c.Name) || strings.ContainsFunc(c.Name, isUnprintable) {
		return newError(ErrInvalidArgument, "Config.Name=%.100q: expected at most %d bytes of printable UTF-8", c.Name, maxNameSize)
	}
	return nil
}

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	connection     *connection.Connection
	ownsConnection bool
	holder         *snapshotHolder
	readOnlyHolder readOnlyHolder
	batchSender    *batch.Sender
	limiter        *admission.Limiter
	priority       priorityDefault
	crashQueue     *coordinator.CrashQueue // Nil outside package perkvtest.
	isClosed       atomic.Bool
	closeOnce      sync.Once
}

// NewClient connects to the cluster. It tries each endpoint once, and fails with ErrUnavailable, naming each cause,
// if none is reachable, the cluster is not initialized, or none belongs to config.ClusterID.
func NewClient(ctx context.Context, config Config) (*Client, error) {
	if err := config.validateOptions(); err != nil {
		return nil, err
	}
	endpoints := make([]string, len(config.Endpoints))
	for index, endpoint := range config.Endpoints {
		endpoints[index] = strings.TrimSpace(endpoint) // Splitting "a, b" at its comma leaves a space.
	}
	clusterID, err := kv.ParseClusterID(config.ClusterID)
	if err != nil {
		return nil, convertError(err)
	}
	opened, isOwned, err := connection.GetOrOpen(ctx, config.TLS, endpoints, clusterID)
	if err != nil {
		return nil, convertError(err)
	}
	if isOwned {
		opened.Meta.SetName(config.Name)
		opened.Pool.Events.SetConfig(event.Config{Logger: config.Logger, Threshold: config.SlowCallThreshold})
	}
	holder, batchSender := newSnapshotHolder(opened.Meta, config.Name, false), batch.NewSender(ctx, opened)
	batchSender.HoldBatchID = holder.holdTimestamp
	return &Client{
		connection: opened, ownsConnection: isOwned, holder: holder, batchSender: batchSender, limiter: opened.Router.Limiter,
		crashQueue: coordinator.GetCrashQueue(ctx),
		priority:   priorityDefault{priority: config.Priority, isSet: config.Priority != PriorityNormal},
	}, nil
}

// Close gives background commits of secondary keys up to a second, releases the client's hold on garbage collection
// and closes its connections. Later calls fail with ErrClosed. Committed transactions do not depend on Close.
func (c *Client) Close() error {
	c.closeOnce.Do(func() {
		c.isClosed.Store(true)
		c.holder.stopUpdates()
		c.readOnlyHolder.stopUpdates()
		if c.ownsConnection {
			c.connection.Close()
		}
	})
	return nil
}

func (c *Client) checkOpen() error {
	if c.isClosed.Load() {
		return newError(ErrClosed, "the client is closed")
	}
	return nil
}

// GetClusterID returns the id of the cluster, as `perkv status` prints it. It never changes.
func (c *Client) GetClusterID() string { return fmt.Sprintf("%016x", c.getClusterID()) }

func (c *Client) getClusterID() uint64 { return c.connection.Meta.GetCluster().ClusterId }

// checkClusterID refuses the argument argumentName if its clusterID is not the client's.
func (c *Client) checkClusterID(argumentName string, clusterID uint64) error {
	if clusterID != c.getClusterID() {
		return newError(ErrInvalidArgument, "%s belongs to cluster %016x: connected to cluster %016x",
			argumentName, clusterID, c.getClusterID())
	}
	return nil
}

// SplitRanges makes each key the start of a range and spreads the new ranges over the stores, so that a bulk load uses
// every store from its first write. Ranges also split by themselves. After an error, the call may be repeated.
func (c *Client) SplitRanges(ctx context.Context, keys [][]byte) error {
	if err := c.checkOpen(); err != nil || len(keys) == 0 {
		return err
	}
	if err := validateKeys(keys); err != nil {
		return err
	}
	return convertError(c.connection.Coordinator.SplitAndScatterRanges(ctx, keys))
}

func validateKeys(keys [][]byte) error {
	for _, key := range keys {
		if err := kv.ValidateKey(key); err != nil {
			return convertError(err)
		}
	}
	return nil
}
