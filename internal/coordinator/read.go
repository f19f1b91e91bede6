package coordinator

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A read becomes a bulk read, which yields to other requests, beyond this many keys, rows or pages.
const (
	foregroundKeyCount  = 256
	foregroundRowCount  = 1024
	foregroundPageCount = 8
)

// IsBulkRead reports whether a GetValues of keyCount keys is a bulk read.
func IsBulkRead(keyCount int) bool { return keyCount > foregroundKeyCount }

// GetValue reads key at readTS.
func (c *Coordinator) GetValue(ctx context.Context, readTS kv.Timestamp, key []byte) ([]byte, bool, error) {
	return c.readKey(ctx, readTS, key, false)
}

// GetNewestValue is GetValue at a new timestamp, except that an undecided transaction may still commit below currentTS.
func (c *Coordinator) GetNewestValue(ctx context.Context, currentTS kv.Timestamp, key []byte) ([]byte, bool, error) {
	return c.readKey(ctx, currentTS, key, true)
}

// keyRead holds both messages of a read of one key, and the backing arrays of their repeated fields.
type keyRead struct {
	request      pb.GetRequest
	response     pb.GetResponse
	keys, values [1][]byte
}

// keyReadPool holds zero values.
var keyReadPool syncutil.Pool[keyRead]

func (c *Coordinator) readKey(ctx context.Context, readTS kv.Timestamp, key []byte, skipsPush bool) ([]byte, bool, error) {
	read := keyReadPool.Get()
	defer func() { // CallKey uses neither message after it returns.
		*read = keyRead{}
		keyReadPool.Put(read)
	}()
	read.keys[0], read.request.SkipsPush, read.request.IsLowPriority = key, skipsPush, admission.IsLowPriority(ctx)
	read.request.ReadTs, read.request.Keys, read.response.Values = readTS, read.keys[:], read.values[:0]
	read.request.IsRestore, read.request.AcceptsFence = hasRestoreAccess(ctx), c.meta.AcceptsFence()
	response := chargeResponse(ctx, &read.response)
	if err := c.router.CallKey(ctx, key, transport.MethodGet, &read.request, response); err != nil {
		return nil, false, err
	}
	if _, err := unwrapResponse(response); err != nil {
		return nil, false, err
	}
	if err := validateGetResponse(&read.response, 1); err != nil || !read.response.Found[0] {
		return nil, false, err
	}
	return clipValue(read.response.Values[0]), true, nil
}

// clipValue makes value non-nil, and makes an append to it copy instead of overwriting the rest of its message.
func clipValue(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return slices.Clip(value)
}

func validateGetResponse(response *pb.GetResponse, keyCount int) error {
	if count := len(response.Found); count == 0 || count > keyCount || count != len(response.Values) {
		return kv.NewError(pb.Code_CODE_INTERNAL, "a store answered %d keys with %d values and %d flags",
			keyCount, len(response.Values), count)
	}
	return nil
}

// GetValues reads keys at readTS. It calls visit on the caller's goroutine, in no defined order, once for each distinct
// key that has a value.
func (c *Coordinator) GetValues(
	ctx context.Context, readTS kv.Timestamp, keys [][]byte, visit func(key, value []byte),
) error {
	isBackground, isLowPriority := IsBulkRead(len(keys)), admission.IsLowPriority(ctx)
	return sendByRange(ctx, c.router, sortKeys(keys), rangeOperation[[]byte]{
		isRead:       true,
		describeItem: describeKey,
		newCall: func(keys [][]byte) routing.Call {
			request := &pb.GetRequest{
				ReadTs: readTS, Keys: keys, IsBackground: isBackground, IsLowPriority: isLowPriority, IsRestore: hasRestoreAccess(ctx),
				AcceptsFence: c.meta.AcceptsFence(),
			}
			response := &pb.GetResponse{Values: make([][]byte, 0, len(keys))}
			return routing.Call{Method: transport.MethodGet, Request: request, Response: chargeResponse(ctx, response)}
		},
		finishCall: func(keys [][]byte, call *routing.Call) ([][]byte, error) {
			if call.Err != nil {
				return nil, nil
			}
			message, err := unwrapResponse(call.Response)
			if err != nil {
				return nil, err
			}
			response := message.(*pb.GetResponse)
			if err := validateGetResponse(response, len(keys)); err != nil {
				return nil, err
			}
			for i, found := range response.Found {
				if found {
					visit(keys[i], clipValue(response.Values[i]))
				}
			}
			return keys[len(response.Found):], nil
		},
	})
}

// Scan selects the rows of [StartKey, EndKey) at ReadTS. An empty EndKey is unbounded.
type Scan struct {
	ReadTS           kv.Timestamp
	StartKey, EndKey []byte
	Limit            int // 0 means no limit.
	IsReverse        bool
	IsKeyOnly        bool
	KeepsPages       bool          // Otherwise a admission.MemoryCharge covers only the last two pages.
	MaxCommitTS      kv.Timestamp  // See pb.ScanRequest.
	PageTimeout      time.Duration // If positive, it limits the retries of each page.
}

// scanCursor is the unread remainder of a Scan.
type scanCursor struct {
	Scan
	rowCount, pageCount int
	previousRowCount    int // Of the previous page, which predicts the size of the next.
	isFinished          bool
}

// isLong reports whether the next page is fetched ahead of the consumer.
func (s *scanCursor) isLong() bool {
	return s.rowCount >= foregroundKeyCount || s.pageCount >= foregroundPageCount
}

// isBulk reports whether the next page waits for the store's share of low-priority work.
func (s *scanCursor) isBulk() bool {
	return s.rowCount >= foregroundRowCount || s.pageCount >= foregroundPageCount
}

// ScanPages yields the pages of scan in order, and ends after an error. A page may be empty. A long scan fetches one
// page ahead, so at most two pages are in memory.
func (c *Coordinator) ScanPages(ctx context.Context, scan Scan) iter.Seq2[*pb.ScanResponse, error] {
	return func(yield func(*pb.ScanResponse, error) bool) {
		if charge := admission.GetMemoryCharge(ctx); charge != nil && !scan.KeepsPages {
			yield = releasePassedPages(charge, yield)
		}
		cursor := scanCursor{Scan: scan, isFinished: !kv.IsBeforeEnd(scan.StartKey, scan.EndKey)}
		for !cursor.isFinished && !cursor.isLong() {
			if page, err := c.readPage(ctx, &cursor); !yield(page, err) {
				return
			}
		}
		if !cursor.isFinished {
			c.streamPages(ctx, cursor, yield)
		}
	}
}

// streamPages reads the next page while yield consumes the current one.
func (c *Coordinator) streamPages(ctx context.Context, cursor scanCursor, yield func(*pb.ScanResponse, error) bool) {
	type result struct {
		page *pb.ScanResponse
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan result)
	go func() {
		defer close(results)
		for !cursor.isFinished {
			page, err := c.readPage(ctx, &cursor)
			results <- result{page, err}
		}
	}()
	defer func() {
		cancel()
		for range results { // Waits for the goroutine, whose next read fails.
		}
	}()
	for next := range results {
		if !yield(next.page, next.err) {
			return
		}
	}
}

// readPage returns the next page and advances cursor. An error finishes cursor.
func (c *Coordinator) readPage(ctx context.Context, cursor *scanCursor) (*pb.ScanResponse, error) {
	cursor.isFinished = true
	if cursor.PageTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, cursor.PageTimeout)
		defer cancel()
	}
	request := &pb.ScanRequest{
		ReadTs: cursor.ReadTS, StartKey: cursor.StartKey, EndKey: cursor.EndKey, MaxCommitTs: cursor.MaxCommitTS,
		IsReverse: cursor.IsReverse, IsKeyOnly: cursor.IsKeyOnly, IsBackground: cursor.isBulk(),
		IsLowPriority: admission.IsLowPriority(ctx), PriorRowCount: uint64(cursor.rowCount), IsRestore: hasRestoreAccess(ctx),
		AcceptsFence: c.meta.AcceptsFence(),
	}
	if cursor.Limit > 0 {
		request.Limit = uint32(min(cursor.Limit-cursor.rowCount, math.MaxInt32))
	}
	// The first page is short, because a caller without a limit may stop after a few rows.
	maxRowCount := uint32(foregroundKeyCount)
	if cursor.rowCount >= foregroundKeyCount {
		maxRowCount = foregroundRowCount - foregroundKeyCount
	}
	if !request.IsBackground && (request.Limit == 0 || request.Limit > maxRowCount) {
		request.Limit = maxRowCount
	}
	capacity := max(cursor.previousRowCount, 16)
	if request.Limit != 0 {
		capacity = min(capacity, int(request.Limit))
	}
	page := &pb.ScanResponse{Keys: make([][]byte, 0, capacity), Values: make([][]byte, 0, capacity)}
	call := routing.Call{Method: transport.MethodScan, Request: request, Response: chargeResponse(ctx, page), Key: cursor.StartKey}
	if cursor.IsReverse {
		call.Key, call.IsReverse = cursor.EndKey, true
	}
	if err := c.router.Send(ctx, &call); err != nil {
		return nil, err
	}
	if _, err := unwrapResponse(call.Response); err != nil {
		return nil, err
	}
	if !cursor.IsKeyOnly && len(page.Values) != len(page.Keys) ||
		page.HasMore && len(page.ResumeKey) == 0 && len(call.Key) > 0 { // The scan would restart.
		return nil, kv.NewError(pb.Code_CODE_INTERNAL, "a store answered a scan with %d keys, %d values and resume_key=%q",
			len(page.Keys), len(page.Values), page.ResumeKey)
	}
	for i, key := range page.Keys {
		page.Keys[i] = slices.Clip(key)
	}
	for i, value := range page.Values {
		page.Values[i] = clipValue(value)
	}

	cursor.rowCount += len(page.Keys)
	cursor.pageCount++
	cursor.previousRowCount = len(page.Keys)
	if !page.HasMore || cursor.Limit > 0 && cursor.rowCount >= cursor.Limit {
		return page, nil
	}
	// The consumer owns the bytes of the page, which ResumeKey may share.
	if resumeKey := bytes.Clone(page.ResumeKey); cursor.IsReverse {
		cursor.EndKey = resumeKey
	} else {
		cursor.StartKey = resumeKey
	}
	cursor.isFinished = !kv.IsBeforeEnd(cursor.StartKey, cursor.EndKey)
	return page, nil
}
