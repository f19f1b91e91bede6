package client

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// KeyValue is one row of a scan.
type KeyValue struct{ Key, Value []byte }

// ScanOptions configures a scan.
type ScanOptions struct {
	Limit    int  // 0 means no limit.
	Reverse  bool // Yield the rows in descending key order.
	KeysOnly bool // Yield each row with a nil Value, which the stores then neither read nor send.
}

// Reader is implemented by *Snapshot and *Transaction, which sees its own writes. The caller owns returned bytes.
type Reader interface {
	// GetTimestamp returns the timestamp at which the reads happen.
	GetTimestamp() Timestamp
	// GetValue reads one key.
	GetValue(ctx context.Context, key []byte) (value []byte, found bool, err error)
	// GetValues reads many keys, from their ranges in parallel. Absent keys are omitted.
	GetValues(ctx context.Context, keys [][]byte) (map[string][]byte, error)
	// ScanRange streams [start, end); an empty end is unbounded. The sequence ends after an error.
	ScanRange(ctx context.Context, start, end []byte, options ScanOptions) iter.Seq2[KeyValue, error]
}

// Snapshot reads the database as of one timestamp. It takes no locks and is safe for concurrent use.
type Snapshot struct {
	client        *Client
	hold          holdEntry
	isTransaction bool
	priority      priorityDefault
	hasRead       atomic.Bool
}

// OpenSnapshot returns a snapshot that shows every transaction that was acknowledged before this call.
func (c *Client) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	priority := c.getSnapshotPriority(ctx) // After the wait, ctx would be in another processor's cache.
	ts, err := c.fetchStartTimestamp(ctx, true)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{client: c, priority: priority}
	c.selectHolder(ctx).addEntry(&snapshot.hold, ts)
	return snapshot, nil
}

func (c *Client) fetchStartTimestamp(ctx context.Context, isNewWork bool) (kv.Timestamp, error) {
	if err := c.checkOpen(); err != nil {
		return 0, err
	}
	ticket, err := c.startCall(c.priority.applyTo(ctx), event.CallBegin, isNewWork)
	if err != nil {
		return 0, err
	}
	ts, err := c.connection.Meta.GetTimestamp(ctx)
	ticket.finishCall(err)
	return ts, convertError(err)
}

// OpenSnapshotAt returns the snapshot at ts. A ts below the GC safe point yields ErrSnapshotTooOld, and one ahead of
// the oracle ErrFutureTimestamp.
func (c *Client) OpenSnapshotAt(ctx context.Context, ts Timestamp) (*Snapshot, error) {
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	if err := c.validatePastTimestamp(ctx, ts); err != nil {
		return nil, convertError(err)
	}
	snapshot := &Snapshot{client: c, priority: c.getSnapshotPriority(ctx)}
	if err := c.selectHolder(ctx).addPastEntry(ctx, &snapshot.hold, kv.Timestamp(ts)); err != nil {
		return nil, convertError(err)
	}
	return snapshot, nil
}

// unixTimeRatio is at most the ratio of a timestamp to the Unix time of the same instant, in s, ms or us.
const unixTimeRatio = 128

// validatePastTimestamp refuses a timestamp ahead of the oracle, and a Unix time that was taken for a timestamp. The GC
// safe point refuses the latter too, but it is 0 in a new cluster.
func (c *Client) validatePastTimestamp(ctx context.Context, ts Timestamp) error {
	meta := c.connection.Meta
	// Validating at least 1 makes a new client learn the oracle's time.
	if err := meta.ValidateTimestamp(ctx, max(kv.Timestamp(ts), 1)); err != nil {
		return err
	}
	if kv.Timestamp(ts) < meta.GetHighestTimestamp()/unixTimeRatio {
		return kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD,
			"timestamp %d (%s) predates the cluster: expected Unix milliseconds << 18, not a Unix time",
			ts, ts.GetTime().UTC().Format(time.RFC3339))
	}
	return nil
}

// Close releases the snapshot, which holds back GC for as long as it is open. Further calls have no effect.
func (s *Snapshot) Close() { s.hold.releaseHold() }

// GetTimestamp implements Reader.
func (s *Snapshot) GetTimestamp() Timestamp { return Timestamp(s.hold.ts) }

func (s *Snapshot) checkOpen() error {
	if s.hold.isReleased.Load() {
		return newError(ErrClosed, "the snapshot or transaction at timestamp %d has ended", s.hold.ts)
	}
	return s.client.checkOpen()
}

// startRead is startCall for a read. A snapshot was admitted together with its first read, and a transaction with all
// of its reads. A bulk read is never new work, because the stores already throttle it.
func (s *Snapshot) startRead(ctx context.Context, kind event.Call) (callTicket, error) {
	isFirst := !s.hasRead.Load() && !s.hasRead.Swap(true)
	return s.client.startCall(ctx, kind, !isFirst && !s.isTransaction && kind != event.CallBulk)
}

// GetValue implements Reader.
func (s *Snapshot) GetValue(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if err := s.checkOpen(); err != nil {
		return nil, false, err
	}
	if err := kv.ValidateKey(key); err != nil {
		return nil, false, convertError(err)
	}
	ctx = s.priority.applyTo(ctx)
	ticket, err := s.startRead(ctx, event.CallRead)
	if err != nil {
		return nil, false, err
	}
	defer func() { ticket.finishCall(err) }()
	value, found, err = s.client.connection.Coordinator.GetValue(ctx, s.hold.ts, key)
	return value, found, convertError(err)
}

// GetValues implements Reader.
func (s *Snapshot) GetValues(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	if err := validateKeys(keys); err != nil {
		return nil, err
	}
	ctx = s.priority.applyTo(ctx)
	kind := event.CallRead
	if coordinator.IsBulkRead(len(keys)) {
		kind = event.CallBulk
	}
	ticket, err := s.startRead(ctx, kind)
	if err != nil {
		return nil, err
	}
	defer func() { ticket.finishCall(err) }()
	values := make(map[string][]byte, len(keys))
	err = s.client.connection.Coordinator.GetValues(ctx, s.hold.ts, keys, func(key, value []byte) {
		values[string(key)] = value
	})
	if err != nil {
		return nil, convertError(err)
	}
	return values, nil
}

// ScanRange implements Reader. It keeps at most two pages in memory.
func (s *Snapshot) ScanRange(ctx context.Context, start, end []byte, options ScanOptions) iter.Seq2[KeyValue, error] {
	start, end = cloneKeyValue(start, end)
	return func(yield func(KeyValue, error) bool) {
		if err := s.validateScan(start, end, options); err != nil {
			yield(KeyValue{}, err)
			return
		}
		s.scanRows(ctx, start, end, options, yield)
	}
}

func (s *Snapshot) validateScan(start, end []byte, options ScanOptions) error {
	if options.Limit < 0 {
		return newError(ErrInvalidArgument, "scan limit=%d: expected 0 (no limit) or more", options.Limit)
	}
	if err := validateBounds(start, end); err != nil {
		return err
	}
	return s.checkOpen()
}

// validateBounds accepts the successor of the longest key too.
func validateBounds(start, end []byte) error {
	if size := max(len(start), len(end)); size > kv.MaxKeySize+1 {
		return newError(ErrTooLarge, "scan bound has %d bytes: the limit for a key is %d bytes (4 KiB)", size, kv.MaxKeySize)
	}
	return nil
}

func (s *Snapshot) scanRows(
	ctx context.Context, start, end []byte, options ScanOptions, yield func(KeyValue, error) bool,
) {
	scan := coordinator.Scan{
		ReadTS: s.hold.ts, StartKey: start, EndKey: end, Limit: options.Limit, IsReverse: options.Reverse, IsKeyOnly: options.KeysOnly,
	}
	ctx = s.priority.applyTo(ctx)
	ticket, err := s.startRead(ctx, event.CallScan)
	if err != nil {
		yield(KeyValue{}, err)
		return
	}
	finishRead := func(err error) { // The call ends with its first page, because yield runs the application's code.
		ticket.finishCall(err)
		ticket = callTicket{}
	}
	defer finishRead(nil)
	observer, rowCount := coordinator.GetScanObserver(ctx), 0
	for page, err := range s.client.connection.Coordinator.ScanPages(ctx, scan) {
		finishRead(err)
		if err = convertError(err); err == nil {
			err = s.checkOpen()
		}
		if err != nil {
			yield(KeyValue{}, err)
			return
		}
		for i, key := range page.Keys {
			row := KeyValue{Key: key}
			if !options.KeysOnly {
				row.Value = page.Values[i]
			}
			if !yield(row, nil) {
				return
			}
		}
		rowCount += len(page.Keys)
		hasNextPage := page.HasMore && (options.Limit == 0 || rowCount < options.Limit)
		if observer != nil && hasNextPage && len(page.ResumeKey) > 0 && !observer(page.ResumeKey) {
			return
		}
	}
}

// cloneKeyValue copies key and value with one allocation. Neither result is nil.
func cloneKeyValue(key, value []byte) (keyCopy, valueCopy []byte) {
	buffer := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	return buffer[:len(key):len(key)], buffer[len(key):]
}
