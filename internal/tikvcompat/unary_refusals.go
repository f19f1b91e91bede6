package tikvcompat

import (
	"context"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// These unary methods belong to unsupported features. They answer in their response type, because clients retry the gRPC
// code Unimplemented.

func newRawAPIError() error { return newUnsupportedError("the raw key-value API") }

func (s *storeService) KvPessimisticLock(
	ctx context.Context, request *kvrpcpb.PessimisticLockRequest,
) (*kvrpcpb.PessimisticLockResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_PessimisticLock{PessimisticLock: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetPessimisticLock)
}

func (s *storeService) KVPessimisticRollback(
	ctx context.Context, request *kvrpcpb.PessimisticRollbackRequest,
) (*kvrpcpb.PessimisticRollbackResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_PessimisticRollback{PessimisticRollback: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetPessimisticRollback)
}

func (s *storeService) KvFlush(
	ctx context.Context, request *kvrpcpb.FlushRequest,
) (*kvrpcpb.FlushResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Flush{Flush: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetFlush)
}

func (s *storeService) KvBufferBatchGet(
	ctx context.Context, request *kvrpcpb.BufferBatchGetRequest,
) (*kvrpcpb.BufferBatchGetResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_BufferBatchGet{BufferBatchGet: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetBufferBatchGet)
}

func (s *storeService) KvCheckSecondaryLocks(
	ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest,
) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks{CheckSecondaryLocks: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetCheckSecondaryLocks)
}

func (s *storeService) KvCleanup(
	ctx context.Context, request *kvrpcpb.CleanupRequest,
) (*kvrpcpb.CleanupResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Cleanup{Cleanup: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetCleanup)
}

func (s *storeService) Coprocessor(
	ctx context.Context, request *coprocessor.Request,
) (*coprocessor.Response, error) {
	command := &tikvpb.BatchCommandsRequest_Request_Coprocessor{Coprocessor: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetCoprocessor)
}

func (s *storeService) RawGet(
	ctx context.Context, request *kvrpcpb.RawGetRequest,
) (*kvrpcpb.RawGetResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawGet{RawGet: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawGet)
}

func (s *storeService) RawPut(
	ctx context.Context, request *kvrpcpb.RawPutRequest,
) (*kvrpcpb.RawPutResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawPut{RawPut: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawPut)
}

func (s *storeService) RawBatchPut(
	ctx context.Context, request *kvrpcpb.RawBatchPutRequest,
) (*kvrpcpb.RawBatchPutResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawBatchPut{RawBatchPut: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawBatchPut)
}

func (s *storeService) RawDelete(
	ctx context.Context, request *kvrpcpb.RawDeleteRequest,
) (*kvrpcpb.RawDeleteResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawDelete{RawDelete: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawDelete)
}

func (s *storeService) RawBatchDelete(
	ctx context.Context, request *kvrpcpb.RawBatchDeleteRequest,
) (*kvrpcpb.RawBatchDeleteResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawBatchDelete{RawBatchDelete: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawBatchDelete)
}

func (s *storeService) RawDeleteRange(
	ctx context.Context, request *kvrpcpb.RawDeleteRangeRequest,
) (*kvrpcpb.RawDeleteRangeResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawDeleteRange{RawDeleteRange: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawDeleteRange)
}

func (s *storeService) RawBatchGet(
	ctx context.Context, request *kvrpcpb.RawBatchGetRequest,
) (*kvrpcpb.RawBatchGetResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawBatchGet{RawBatchGet: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawBatchGet)
}

func (s *storeService) RawScan(
	ctx context.Context, request *kvrpcpb.RawScanRequest,
) (*kvrpcpb.RawScanResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawScan{RawScan: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawScan)
}

func (s *storeService) RawBatchScan(
	ctx context.Context, request *kvrpcpb.RawBatchScanRequest,
) (*kvrpcpb.RawBatchScanResponse, error) {
	command := &tikvpb.BatchCommandsRequest_Request_RawBatchScan{RawBatchScan: request}
	return executeUnary(ctx, s, commandRequest{Cmd: command}, (*commandResponse).GetRawBatchScan)
}

func (*storeService) RawCompareAndSwap(context.Context, *kvrpcpb.RawCASRequest) (*kvrpcpb.RawCASResponse, error) {
	return &kvrpcpb.RawCASResponse{Error: newRawAPIError().Error()}, nil
}

func (*storeService) RawGetKeyTTL(context.Context, *kvrpcpb.RawGetKeyTTLRequest) (*kvrpcpb.RawGetKeyTTLResponse, error) {
	return &kvrpcpb.RawGetKeyTTLResponse{Error: newRawAPIError().Error()}, nil
}

func (*storeService) RawChecksum(context.Context, *kvrpcpb.RawChecksumRequest) (*kvrpcpb.RawChecksumResponse, error) {
	return &kvrpcpb.RawChecksumResponse{RegionError: newFinalRegionError(newRawAPIError())}, nil
}
