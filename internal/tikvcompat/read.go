package tikvcompat

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// latestTimestamp reads the newest data. In CheckTxnStatus, it forces a rollback or asks for no push.
const latestTimestamp = math.MaxUint64

const maxScanTimeoutMS = 600_000 // Also the timeout of a scan request that states none.

// readRequest is a get, batch get or scan.
type readRequest interface {
	GetContext() *kvrpcpb.Context
	GetVersion() uint64
}

// resolveReadTS checks the options of request and returns the timestamp at which stores serve it.
func (s *storeService) resolveReadTS(ctx context.Context, request readRequest) (kv.Timestamp, error) {
	if err := s.checkClusterID(request.GetContext().GetClusterId()); err != nil {
		return 0, err
	}
	if options, ok := request.(interface{ GetNeedCommitTs() bool }); ok && options.GetNeedCommitTs() {
		return 0, newUnsupportedError("need_commit_ts")
	}
	switch {
	case request.GetContext().GetIsolationLevel() == kvrpcpb.IsolationLevel_RCCheckTS:
		return 0, newUnsupportedError("the isolation level RCCheckTS")
	case request.GetVersion() == 0:
		return 0, errZeroTimestamp
	case request.GetVersion() == latestTimestamp:
		return s.Cluster.Meta.GetTimestamp(ctx)
	}
	return request.GetVersion(), s.Cluster.Meta.ValidateTimestamp(ctx, request.GetVersion())
}

func (s *storeService) getValue(ctx context.Context, request *kvrpcpb.GetRequest) *kvrpcpb.GetResponse {
	response, isFound := &kvrpcpb.GetResponse{}, false
	readTS, err := s.resolveReadTS(ctx, request)
	getValue := s.Cluster.Coordinator.GetValue
	if request.Version == latestTimestamp {
		getValue = s.Cluster.Coordinator.GetNewestValue
	}
	if err == nil {
		response.Value, isFound, err = getValue(ctx, readTS, request.Key)
	}
	if err == nil && isFound {
		err = checkValue(request.Key, response.Value)
	}
	response.NotFound = err == nil && !isFound
	response.RegionError, response.Error = convertError(request.Context, err)
	return response
}

// checkValue refuses to answer a get with an empty value, which a native client can write: client-go would report the
// key as absent.
func checkValue(key, value []byte) error {
	if len(value) > 0 {
		return nil
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
		"key=%.64q has an empty value, which TiKV clients take for an absent key: use a scan or the native client", key)
}

// rowBuffer collects the rows of one response, up to maxMessageSize.
type rowBuffer struct {
	rows []*kvrpcpb.KvPair
	size int
}

func (b *rowBuffer) addRow(key, value []byte) {
	const rowOverhead = 128
	if b.size += len(key) + len(value) + rowOverhead; b.size <= maxMessageSize {
		b.rows = append(b.rows, &kvrpcpb.KvPair{Key: key, Value: value})
	}
}

// getRows fails if rows were dropped, because a client takes a short response for a complete one.
func (b *rowBuffer) getRows() ([]*kvrpcpb.KvPair, error) {
	if b.size > maxMessageSize {
		return nil, kv.NewError(pb.Code_CODE_TOO_LARGE,
			"the rows of one response exceed %d bytes: request fewer keys or use a smaller scan batch size", maxMessageSize)
	}
	return b.rows, nil
}

func (s *storeService) getValues(ctx context.Context, request *kvrpcpb.BatchGetRequest) *kvrpcpb.BatchGetResponse {
	response, buffer := &kvrpcpb.BatchGetResponse{}, rowBuffer{rows: make([]*kvrpcpb.KvPair, 0, len(request.Keys))}
	readTS, err := s.resolveReadTS(ctx, request)
	if err == nil {
		err = s.Cluster.Coordinator.GetValues(ctx, readTS, request.Keys, buffer.addRow)
	}
	if err == nil {
		response.Pairs, err = buffer.getRows()
	}
	for _, row := range response.Pairs {
		err = cmp.Or(err, checkValue(row.Key, row.Value))
	}
	if response.RegionError, response.Error = convertError(request.Context, err); err != nil {
		response.Pairs = nil
	}
	return response
}

// scanRange applies RequestTimeout to each page. It fails shortly before the client's own timeout, after which the
// client would start the same scan again.
func (s *storeService) scanRange(ctx context.Context, request *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
	timeoutMS := min(cmp.Or(request.Context.GetMaxExecutionDurationMs(), maxScanTimeoutMS), maxScanTimeoutMS)
	timeout := time.Duration(timeoutMS) * time.Millisecond / 20 * 19
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	rows, err := s.collectRows(ctx, request)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = kv.NewError(pb.Code_CODE_TOO_LARGE, "the scan found neither limit=%d rows nor its end within %s: "+
			"use a narrower span or the native client: %v", request.Limit, timeout, err)
	}
	response := &kvrpcpb.ScanResponse{Pairs: rows}
	response.RegionError, response.Error = convertError(request.Context, err)
	return response
}

// collectRows returns request.Limit rows, or fewer only if the span has no more.
func (s *storeService) collectRows(ctx context.Context, request *kvrpcpb.ScanRequest) ([]*kvrpcpb.KvPair, error) {
	if request.SampleStep != 0 {
		return nil, newUnsupportedError("sample_step")
	}
	timestampCtx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	readTS, err := s.resolveReadTS(timestampCtx, request)
	if err != nil || request.Limit == 0 {
		return nil, err
	}
	scan := coordinator.Scan{
		ReadTS: readTS, StartKey: request.StartKey, EndKey: request.EndKey, Limit: int(request.Limit),
		IsReverse: request.Reverse, IsKeyOnly: request.KeyOnly, PageTimeout: s.RequestTimeout, KeepsPages: true,
	}
	if request.Reverse { // TiKV's start_key is then the exclusive upper bound.
		scan.StartKey, scan.EndKey = request.EndKey, request.StartKey
	}
	var buffer rowBuffer
	for page, err := range s.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, err
		}
		for index, key := range page.Keys {
			if request.KeyOnly {
				buffer.addRow(key, nil)
			} else {
				buffer.addRow(key, page.Values[index])
			}
		}
		if buffer.size > maxMessageSize {
			break
		}
	}
	return buffer.getRows()
}
