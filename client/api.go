// Package client is the Go client of perkv.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
)

// Timestamp is Unix milliseconds << 18, plus a counter.
type Timestamp uint64

// NewTimestamp returns the first timestamp of t's millisecond.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(kv.NewTimestamp(t)) }

// KeyValue is one row of a scan.
type KeyValue struct{ Key, Value []byte }

// Config configures a Client.
type Config struct {
	Endpoints []string
	TLS       *tls.Config
}

// ScanOptions configures a scan.
type ScanOptions struct {
	Limit   int
	Reverse bool
}

// Errors for errors.Is.
var (
	ErrConflict         = errors.New("transaction conflict")
	ErrCommitUnknown    = errors.New("commit outcome unknown")
	ErrKeyExists        = errors.New("key exists")
	ErrConditionFailed  = errors.New("condition failed")
	ErrSnapshotTooOld   = errors.New("snapshot too old")
	ErrFutureTimestamp  = errors.New("future timestamp")
	ErrTooLarge         = errors.New("too large")
	ErrOverloaded       = errors.New("cluster overloaded")
	ErrUnavailable      = errors.New("cluster unavailable")
	ErrDiskFull         = errors.New("disk full")
	ErrInvalidArgument  = errors.New("invalid argument")
	ErrPermissionDenied = errors.New("permission denied")
	ErrClosed           = errors.New("closed")
)

type CommitToken struct{}

func (t CommitToken) String() string                   { panic("unimplemented") }
func (t CommitToken) MarshalText() ([]byte, error)     { panic("unimplemented") }
func (t *CommitToken) UnmarshalText(text []byte) error { panic("unimplemented") }

type CommitUnknownError struct{ Token CommitToken }

func (e *CommitUnknownError) Error() string { panic("unimplemented") }

type Client struct{ connection *connection.Connection }

func NewClient(ctx context.Context, config Config) (*Client, error) { panic("unimplemented") }
func (c *Client) Close() error                                      { panic("unimplemented") }
func (c *Client) RunTransaction(ctx context.Context, fn func(*Transaction) error) (Timestamp, error) {
	panic("unimplemented")
}
func (c *Client) BeginTransaction(ctx context.Context) (*Transaction, error) { panic("unimplemented") }
func (c *Client) OpenSnapshot(ctx context.Context) (*Snapshot, error)        { panic("unimplemented") }
func (c *Client) OpenSnapshotAt(ctx context.Context, ts Timestamp) (*Snapshot, error) {
	panic("unimplemented")
}
func (c *Client) ResolveCommit(ctx context.Context, token CommitToken) (commitTS Timestamp, committed bool, err error) {
	panic("unimplemented")
}
func (c *Client) CreateHold(ctx context.Context, name string, ts Timestamp, ttl time.Duration) error {
	panic("unimplemented")
}
func (c *Client) DeleteHold(ctx context.Context, name string) error    { panic("unimplemented") }
func (c *Client) SplitRanges(ctx context.Context, keys [][]byte) error { panic("unimplemented") }

type Reader interface {
	GetTimestamp() Timestamp
	GetValue(ctx context.Context, key []byte) (value []byte, found bool, err error)
	GetValues(ctx context.Context, keys [][]byte) (map[string][]byte, error)
	ScanRange(ctx context.Context, start, end []byte, options ScanOptions) iter.Seq2[KeyValue, error]
}

type Snapshot struct{ Reader }

func (s *Snapshot) Close() { panic("unimplemented") }

type Transaction struct{ Reader }

func (t *Transaction) SetValue(key, value []byte) error              { panic("unimplemented") }
func (t *Transaction) InsertValue(key, value []byte) error           { panic("unimplemented") }
func (t *Transaction) DeleteKey(key []byte) error                    { panic("unimplemented") }
func (t *Transaction) LockKey(key []byte) error                      { panic("unimplemented") }
func (t *Transaction) GetCommitToken() (CommitToken, error)          { panic("unimplemented") }
func (t *Transaction) Commit(ctx context.Context) (Timestamp, error) { panic("unimplemented") }
func (t *Transaction) Rollback()                                     { panic("unimplemented") }
