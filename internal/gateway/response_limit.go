package gateway

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file keeps the outcome of a commit within the size that its caller accepts.

// maxGRPCMessageSize is the default of gRPC libraries, which replace a larger message by the code resource_exhausted.
const maxGRPCMessageSize = 4 << 20

// getExcessSize returns the bytes by which response exceeds the limit of the caller's protocol, or 0.
func getExcessSize(ctx context.Context, response proto.Message) int {
	if call, isHTTP := connect.CallInfoForHandlerContext(ctx); isHTTP && call.Peer().Protocol == connect.ProtocolConnect {
		return 0
	}
	return max(proto.Size(response)-maxGRPCMessageSize, 0)
}

func reportsCommit(result *pb.CallResult) bool {
	return result.GetExecuteBatch() != nil || result.GetCommitTransaction() != nil ||
		result.GetError().GetDetail().GetReason() == pb.Reason_REASON_COMMIT_UNKNOWN
}

// limitCallsResponse shrinks an oversized response that reports a commit. It omits the values of batches, and then
// fails reads, in both cases from the largest.
func (s *service) limitCallsResponse(ctx context.Context, response *pb.ExecuteCallsResponse) {
	if !slices.ContainsFunc(response.Results, reportsCommit) {
		return
	}
	excessSize := getExcessSize(ctx, response)
	if excessSize == 0 {
		return
	}
	results := slices.Clone(response.Results)
	slices.SortStableFunc(results, func(a, b *pb.CallResult) int { return proto.Size(b) - proto.Size(a) })
	for _, result := range results {
		if batch := result.GetExecuteBatch(); batch != nil && excessSize > 0 {
			excessSize -= proto.Size(result)
			batch.Values = nil
			excessSize += proto.Size(result)
		}
	}
	failure := newErrorResult(fmt.Errorf("%w: a gRPC response that reports a commit is limited to %d bytes: "+
		"send this read in another request", client.ErrTooLarge, maxGRPCMessageSize))
	for _, result := range results {
		begun := result.GetBeginTransaction()
		if excessSize <= 0 || begun == nil && result.GetGetValues() == nil && result.GetScanPage() == nil {
			continue
		}
		if begun != nil { // The call fails only if the transaction has already expired.
			request := &pb.RollbackTransactionRequest{TransactionId: begun.TransactionId}
			_, _ = s.RollbackTransaction(context.WithoutCancel(ctx), request)
		}
		excessSize -= proto.Size(result)
		result.Response = failure
		excessSize += proto.Size(result)
	}
}
