package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxLoadRequestSize is the size at which a request of LoadRows ends. A store syncs a file for each request, and
// suspends the range while it processes one.
const maxLoadRequestSize = 4 << 20

// RowLoad describes rows in strictly ascending key order, and the fields of their pb.LoadRowsRequest.
type RowLoad struct {
	RowCount   int
	GetRow     func(index int) (key, value []byte)
	ReadTS     kv.Timestamp
	FillsCache bool
}

// LoadRows sends the rows to their ranges, one request at a time and in key order.
func (c *Coordinator) LoadRows(ctx context.Context, load RowLoad) error {
	var block []byte
	for startIndex := 0; startIndex < load.RowCount; {
		call := routing.Call{Method: transport.MethodLoadRows, Response: &pb.Empty{}}
		call.Key, _ = load.GetRow(startIndex)
		route, err := c.router.LocateKey(ctx, call.Key)
		if err != nil {
			return err
		}
		endIndex, size := load.measureRequest(startIndex, route.Range.EndKey)
		block = slices.Grow(block[:0], size)
		for index := startIndex; index < endIndex; index++ {
			key, value := load.GetRow(index)
			block, call.LastKey = kv.AppendRow(block, key, value), key
		}
		call.Request = &pb.LoadRowsRequest{
			ReadTs: load.ReadTS, Rows: block, FillsCache: load.FillsCache, IsLowPriority: admission.IsLowPriority(ctx), IsRestore: hasRestoreAccess(ctx),
		}
		// A store reports a lock only after it has waited for it.
		switch err := c.router.Send(ctx, &call); {
		case err == nil:
			startIndex = endIndex
		case !errors.Is(err, routing.ErrRangeSplit) && !kv.HasCode(err, pb.Code_CODE_KEY_LOCKED):
			return err
		}
	}
	return nil
}

// measureRequest returns the end and approximate size of the request that begins at startIndex, in a range that ends at
// endKey. A small remainder joins the last request.
func (l *RowLoad) measureRequest(startIndex int, endKey []byte) (endIndex, size int) {
	const lengthPrefixSize = 3
	var fullIndex, fullSize int
	for endIndex = startIndex; endIndex < l.RowCount; endIndex++ {
		key, value := l.GetRow(endIndex)
		if endIndex > startIndex && !kv.IsBeforeEnd(key, endKey) {
			break
		}
		if size < maxLoadRequestSize {
			fullIndex, fullSize = endIndex+1, size+len(key)+len(value)+lengthPrefixSize
		} else if size >= maxLoadRequestSize+maxLoadRequestSize/4 {
			return fullIndex, fullSize
		}
		size += len(key) + len(value) + lengthPrefixSize
	}
	return endIndex, size
}
